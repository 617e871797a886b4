"""A worker reports the host files that a command used, whatever its script names."""

import os
import shlex
import shutil
import struct
import subprocess
import time
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from forerun.messages.worker import ErrorKind
from forerun.sandbox.path_recorder import Trace, read_identity
from forerun.sandbox.seccomp import CAN_TRACE
from forerun.tools.modules import decode_module_names
from forerun.tools.names import (
    ABSENT,
    DIRECTORY,
    FILE,
    INSTALLATION,
    LIBRARY_NAME,
    LINK,
    MODULE_NAME,
    PROGRAM_DIRECTORY,
    PROGRAM_FILE,
    SEARCH_DIRECTORY,
    STAMP,
    TRACING,
    UNLISTED_FILE,
    UNREADABLE_PROGRAM,
    get_requirement,
    is_generated,
    resolve_proxy,
    split_host_tool,
)
from forerun.tools.sets import decode_tool_set
from forerun.worker.host import used_files
from forerun.worker.host import versions as host_versions
from forerun.worker.host.mount_table import MountTable
from forerun.worker.request import ExecutionError
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_images import store_image
from tests.unit.executor.test_mounts import (
    WAIT_FOR_TEST,
    get_seen_versions,
    read_version,
    replace_link,
    run_during_change,
    write_file,
)
from tests.unit.executor.test_programs import DEFAULT_PATH, install_program, list_conflicts, read_tools

pytestmark = pytest.mark.skipif(not CAN_TRACE, reason="tracing needs x86-64")

OVERFLOW = "for n in $(seq 40001); do [ ! -e /usr/$n ]; done"


def mount_before(command, source, filesystem_type="none", options=""):
    """Run command with source mounted at x. mount(8) refuses a user without a mapping."""
    code = f"@a = @ARGV; syscall(165, @a[0..2], {0 if options else 4096}, $a[3]) and die $!; exec 'sh', '-c', $a[4]"
    arguments = shlex.join([code, source, "x", filesystem_type, options, command])
    return f"unshare -Um --keep-caps perl -e {arguments}"


@pytest.mark.parametrize(
    "command",
    [
        "name=tool; cat {root}/$name.awk",
        "awk -f{root}/tool.awk",
        "(cd {root}/bin; cat ../tool.awk)",
        "ln -s {root} x; cat x/tool.awk",
        "ln -s {root}/tool.awk x; stat -Lc %s x",
        "cat {mount}/link",
        "(cd {root}; cat /proc/self/cwd/tool.awk)",
        "cat /proc/$$/root{root}/tool.awk",
        "cat /dev/fd/5/tool.awk 5< {root}",
        "ln -s {root} /dev/shm/x; cat /dev/shm/x/tool.awk",
        "python3 -c 'import threading; threading.Thread(target=open, args=[\"{root}/tool.awk\"]).start()'",
        "(setsid sh -c 'sleep 0.1; cat {root}/tool.awk' &)",
    ],
)
def test_used_file_is_reported(worker, system_root, tmp_path, command):
    write_file(path := system_root / "tool.awk", "BEGIN { print 1 }")
    (mount := tmp_path / "mount").mkdir()
    (mount / "link").symlink_to(path)
    command, mounts = command.format(root=system_root, mount=mount), [str(mount)]
    before = read_tools(worker, command, mounts=mounts)
    path.write_text("BEGIN { print 2 }")
    after = read_tools(worker, command, mounts=mounts)
    assert f"{FILE}{path}" in list_conflicts(before, after)
    assert read_version(worker, f"{FILE}{path}") == after.versions[f"{FILE}{path}"]


def test_shell_and_its_libraries_are_reported_but_no_host_specific_file(worker):
    versions = read_tools(worker, "echo $(< /etc/hostname) $(< /etc/passwd)").versions
    assert versions[f"{FILE}/bin/bash"] and versions[f"{LIBRARY_NAME}libc.so.6"]
    assert versions[TRACING] == read_version(worker, TRACING) != ABSENT
    assert not [tool for tool in versions if tool.endswith(("hostname", "passwd", "ld.so.cache", INSTALLATION))]


@pytest.mark.parametrize("confined", [True, False])
def test_generated_files_are_reported_except_the_package_database(worker, confined):
    paths = [f"/var/lib/dpkg/alternatives{suffix}" for suffix in ("", "/awk", "/missing")]
    command = "ls {}; cat {}; [ ! -e {} ]; head -1 /var/lib/dpkg/status".format(*paths)
    versions = read_tools(worker, command, confined=confined).versions
    tools = list(filter(is_generated, versions))
    assert {split_host_tool(tool)[1] for tool in tools} == set(paths) and f"{DIRECTORY}{paths[0]}" in tools
    assert all(read_version(worker, tool) == versions[tool] for tool in tools)


def test_configuration_file_is_reported(worker):
    tool = f"{FILE}/etc/profile"
    assert read_tools(worker, "name=profile; cat /etc/$name").versions[tool] == read_version(worker, tool) != ABSENT


def test_version_of_a_library_name_is_its_path_in_the_cache_of_the_loader(worker, tmp_path, monkeypatch):
    library = next(tool for tool in read_tools(worker, "true").versions if "/libc.so" in tool).removeprefix(FILE)
    monkeypatch.setattr(host_versions, "_LOADER_CACHE", cache := str(tmp_path / "cache"))
    found_versions = []
    for names in "a", "ab", "ba":
        for name in names:
            (tmp_path / name).mkdir(exist_ok=True)
            shutil.copy(library, tmp_path / name)
        write_file(tmp_path / "conf", "".join(f"{tmp_path / name}\n" for name in names))
        subprocess.run(["/sbin/ldconfig", "-X", "-i", "-C", cache, "-f", tmp_path / "conf"], check=True)
        found_versions.append(read_version(worker, f"{LIBRARY_NAME}libc.so.6"))
    assert ABSENT != found_versions[0] == found_versions[1] != found_versions[2]


def test_version_of_a_library_name_covers_its_builds_for_processor_models(tmp_path, monkeypatch):
    monkeypatch.setattr(host_versions, "_LOADER_CACHE", cache := str(tmp_path / "cache"))
    write_file(tmp_path / "conf", f"{tmp_path}/lib\n")
    versions = set()
    for name in "lib", "lib/glibc-hwcaps/x86-64-v2":
        (tmp_path / name).mkdir(parents=True)
        shutil.copy("/lib/x86_64-linux-gnu/libm.so.6", tmp_path / name)
        subprocess.run(["/sbin/ldconfig", "-X", "-i", "-C", cache, "-f", tmp_path / "conf"], check=True)
        versions.add(host_versions.read_host_version(f"{LIBRARY_NAME}libm.so.6"))
    assert len(versions) == 2


def test_new_cache_of_the_loader_replaces_the_result_only_if_it_moves_a_used_library(tmp_path, monkeypatch):
    for module in host_versions, used_files:
        monkeypatch.setattr(module, "_LOADER_CACHE", cache := str(tmp_path / "cache"))
    write_file(tmp_path / "conf", f"{tmp_path}/a\n{tmp_path}/b\n")

    def install_library(path):
        (tmp_path / path).parent.mkdir(exist_ok=True)
        shutil.copy(f"/lib/x86_64-linux-gnu/{(tmp_path / path).name}", tmp_path / path)
        subprocess.run(["/sbin/ldconfig", "-X", "-i", "-C", cache, "-f", tmp_path / "conf"], check=True)

    install_library("b/libm.so.6")
    identities = {path: read_identity(path) for path in (cache, f"{tmp_path}/b/libm.so.6")}
    reader = used_files.TraceReader(
        Trace(identities, {}, *[set()] * 5, True, {}, {}, set()), [str(tmp_path)], [], [], 0
    )
    tools = reader.read_tools()
    install_library("a/libc.so.6")
    assert reader.read_tools() == tools
    install_library("a/libm.so.6")
    with pytest.raises(ExecutionError, match=r"location of libm\.so\.6 changed"):
        reader.read_tools()


@pytest.mark.parametrize("opened_directory", ["current", "private"])
def test_location_of_a_mounted_library_is_reported_if_the_cache_gives_it(
    worker, tmp_path, monkeypatch, opened_directory
):
    for name in "1", "private":
        (directory := tmp_path / "opt" / name).mkdir(parents=True)
        shutil.copy("/lib/x86_64-linux-gnu/libm.so.6", directory)
    (link := directory.parent / "current").symlink_to("1")
    read_index = host_versions._read_library_index
    monkeypatch.setattr(
        host_versions, "_read_library_index", lambda: read_index() | {"libm.so.6": [bytes(link / "libm.so.6")]}
    )
    monkeypatch.setattr(host_versions, "has_library_moved", lambda *_: False)
    monkeypatch.setattr(used_files, "has_library_moved", lambda *_: False)
    versions = read_tools(worker, f"cat {link.parent / opened_directory}/libm.so.6", mounts=[str(link.parent)]).versions
    assert (f"{LIBRARY_NAME}libm.so.6" in versions) == (opened_directory == "current")


@pytest.mark.parametrize(
    "confined",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="data is untraced"))],
)
def test_used_file_in_a_mounted_directory_that_the_worker_cannot_list_is_reported(
    worker, tmp_path, monkeypatch, confined
):
    def scan_directory(path, scandir=os.scandir):
        if path == bytes(panel.parent):
            raise PermissionError
        return scandir(path)

    write_file(panel := tmp_path / "lab/panels/genes", "v1")
    monkeypatch.setattr(os, "scandir", scan_directory)
    before = read_tools(worker, f"cat {panel}", mounts=[str(tmp_path / "lab")], confined=confined)
    panel.write_text("v2")
    after = read_tools(worker, f"cat {panel}", mounts=[str(tmp_path / "lab")], confined=confined)
    assert list_conflicts(before, after) == [tool := f"{UNLISTED_FILE}{panel}"]
    assert read_version(worker, tool) == after.versions[tool]


def test_equal_copies_of_a_directory_that_the_worker_cannot_list_do_not_conflict(worker, tmp_path, monkeypatch):
    def scan_directory(path, scandir=os.scandir):
        if isinstance(path, bytes) and path.endswith(b"/panels"):
            raise PermissionError
        return scandir(path)

    monkeypatch.setattr(os, "scandir", scan_directory)
    link, tool_sets = tmp_path / "lab", []
    for disk in "disk0", "disk1":
        write_file(tmp_path / disk / "panels/genes", "v1")
        link.unlink(missing_ok=True)
        link.symlink_to(disk)
        read_version(worker, str(link))
        tool_sets.append(read_tools(worker, f"cat {link}/panels/genes", mounts=[str(link)]))
    assert list_conflicts(*tool_sets) == []
    assert all(each.versions[f"{UNLISTED_FILE}{link}/panels/genes"] for each in tool_sets)


def test_mounted_program_that_the_worker_cannot_read_is_reported_with_its_mtime(worker, tmp_path, monkeypatch):
    def check_access(path, mode, access=os.access, **options):
        return (path, mode) != (str(program), os.R_OK) and access(path, mode, **options)

    install_program(program := tmp_path / "lab/caller", "#!/bin/sh")
    monkeypatch.setattr(os, "access", check_access)
    before = read_tools(worker, str(program), mounts=[str(program.parent)])
    os.utime(program, (0, 0))
    after = read_tools(worker, str(program), mounts=[str(program.parent)])
    assert list_conflicts(before, after) == [f"{UNREADABLE_PROGRAM}{program}"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its mtime stands for an unreadable program's content")
def test_equal_unreadable_programs_with_different_mtimes_do_not_conflict(worker, tmp_path, monkeypatch):
    def check_access(path, mode, access=os.access, **options):
        return (path, mode) != (str(program), os.R_OK) and access(path, mode, **options)

    program, tool_sets = tmp_path / "lab/caller", []
    monkeypatch.setattr(os, "access", check_access)
    for mtime in 1000, 2000:
        install_program(program, "#!/bin/sh")
        os.utime(program, (mtime, mtime))
        tool_sets.append(read_tools(worker, str(program), mounts=[str(program.parent)]))
    assert list_conflicts(*tool_sets) == []


@pytest.mark.parametrize("is_copy_older", [True, False])
def test_file_that_an_outdated_copy_of_the_configuration_lacks_replaces_the_result(is_copy_older):
    changed_ns = os.lstat("/etc/profile").st_ctime_ns
    trace = Trace({"/etc/profile": ()}, {}, *[set()] * 5, True, {}, {}, set(), changed_ns + (not is_copy_older))
    reader = used_files.TraceReader(trace, ["/etc"], [], [], time.time_ns())
    with pytest.raises(ExecutionError, match="/etc/profile changed") if is_copy_older else nullcontext():
        assert reader.read_tools()[0].keys() == {f"{FILE}/etc/profile"}


def test_trace_has_the_time_of_the_last_scan_of_the_configuration(worker, monkeypatch):
    monkeypatch.setattr("forerun.worker.tools.TraceReader", spy := Mock(wraps=used_files.TraceReader))
    worker.run_command("touch out")
    assert 0 < spy.call_args.args[0].configuration_ns < time.time_ns()


def test_file_that_a_later_mount_adds_replaces_the_result(harness, worker, system_root, tmp_path, monkeypatch):
    """The sandbox hides the link's target, as it does the files of a later mount, and no ctime changes."""
    (tmp_path / "share").mkdir()
    (path := system_root / "bin/caller").symlink_to(tmp_path / "share")
    mounts = set()
    monkeypatch.setattr(MountTable, "list_mounts", lambda _: mounts.copy())
    worker.run_command(f"[ ! -e {path} ]; touch out")
    request = create_command(f"[ ! -e {path} ]; touch out; {WAIT_FOR_TEST}")
    task = run_during_change(harness, worker, request, lambda: mounts.add(("0:1", "", str(path.parent))))
    assert str(task.exception()) == f"the file {path} changed while the task ran"


@pytest.mark.parametrize(("name", "is_mounted"), [("panel/genes", True), ("other", False)])
def test_host_file_is_also_reported_for_the_mount_of_a_task_with_an_image(worker, system_root, name, is_mounted):
    for each in "panel/genes", "other":
        write_file(system_root / each)
    request, mount = create_command(f"cat {system_root / name} > out"), str(system_root / "panel")
    settings = replace(request.settings, task_mounts=[mount], image_summaries={b"digest": None})
    versions = decode_tool_set(worker.run(replace(request, settings=settings)).command.tool_set).versions
    proxies = [tool for tool in versions if resolve_proxy(tool) == mount]
    assert [versions[tool] for tool in proxies] == [read_version(worker, mount)] * is_mounted
    assert list(map(get_requirement, proxies)) == proxies


def test_failed_search_of_a_mounted_directory_does_not_report_the_mount(worker, system_root):
    write_file(system_root / "scripts/other")
    mount = str(system_root / "scripts")
    request = create_command(f"PATH={mount}:$PATH; [ -d {mount} ]; cat /dev/null > out")
    settings = replace(request.settings, task_mounts=[mount], image_summaries={b"digest": None})
    versions = decode_tool_set(worker.run(replace(request, settings=settings)).command.tool_set).versions
    assert versions[f"{FILE}{mount}/cat"] == ABSENT
    assert mount not in map(resolve_proxy, versions)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed lookup reports no proxy of the mount")
def test_missing_host_file_conflicts_with_an_image_tasks_mount_that_has_it(harness, worker, system_root):
    write_file(system_root / "panel/other")
    mount, image = str(system_root / "panel"), store_image(harness)

    def read_versions(command, **options):
        request = create_command(f"{command}; : > out", **options)
        settings = replace(request.settings, task_mounts=[mount], image_summaries={image.digest: None})
        versions = get_seen_versions(worker, replace(request, settings=settings))
        return {resolve_proxy(tool): version for tool, version in versions.items()}

    before = read_versions(f"[ ! -e {mount}/genes ]")
    write_file(system_root / "panel/genes")
    read_version(worker, mount)
    after = read_versions(f"cat {mount}/genes", image=image, mounts=[mount])
    assert any(after.get(tool, version) != version for tool, version in before.items())


def test_library_name_with_letters_in_its_version_is_reported(worker):
    command = "(python3 -c 'import ctypes; ctypes.CDLL(\"libfast.so.1t64\")' || true)"
    assert f"{LIBRARY_NAME}libfast.so.1t64" in read_tools(worker, command).versions


def test_absence_is_reported_only_after_a_lookup(worker):
    dlopen = "python3 -c 'import ctypes; ctypes.CDLL(\"libfast.so.1\")' || true"
    versions = read_tools(worker, f"if false; then untaken; fi; {dlopen}; bash -c 'optional || true'").versions
    assert versions[f"{FILE}/usr/bin/optional"] == versions[f"{LIBRARY_NAME}libfast.so.1"] == ABSENT
    assert "untaken" not in str(versions)


@pytest.mark.parametrize(
    "command", ["echo {}/*", "ls {}", "find {}", 'python3 -c \'import pathlib; print(*pathlib.Path("{}").glob("*"))\'']
)
def test_listed_names_are_reported(worker, system_root, command):
    write_file((directory := system_root / "panels") / "a.bed")
    before = read_tools(worker, command.format(directory))
    write_file(directory / "b.bed")
    after = read_tools(worker, command.format(directory))
    assert list_conflicts(before, after) == [tool := f"{DIRECTORY}{directory}"]
    assert read_version(worker, tool) == after.versions[tool]


def test_listing_covers_the_types_of_its_entries(worker, system_root):
    write_file(path := system_root / "panels/a.bed")
    before = read_tools(worker, command := f"find {path.parent} -type f")
    path.symlink_to(path.rename(system_root / "a.bed"))
    assert f"{DIRECTORY}{path.parent}" in list_conflicts(before, read_tools(worker, command))


def test_target_of_a_dangling_link_is_reported(worker, system_root):
    (link := system_root / "current").symlink_to("release-1")
    before = read_tools(worker, command := f"readlink {link}")
    replace_link(link, "release-2")
    assert list_conflicts(before, read_tools(worker, command)) == [f"{LINK}{link}"]
    link.unlink()
    assert list_conflicts(before, read_tools(worker, f"{command} || true")) == [f"{LINK}{link}"]


def test_dangling_link_that_a_path_search_skips_is_no_difference(worker, system_root):
    before = read_tools(worker, command := f"PATH={system_root}:$PATH; cat /dev/null")
    (system_root / "cat").symlink_to("/removed/cat")
    assert read_tools(worker, command).versions == before.versions


@pytest.mark.parametrize(("command", "name"), [("readlink {}/current", "current"), ("find {} -type f", "a.bed")])
def test_change_of_a_link_target_or_an_entry_type_replaces_the_result(harness, worker, system_root, command, name):
    write_file((directory := system_root / "panels") / "a.bed")
    (directory / "current").symlink_to("release-1")
    request = create_command(f"{command.format(directory)} > out; {WAIT_FOR_TEST}")
    error = run_during_change(harness, worker, request, lambda: replace_link(directory / name, "release-2")).exception()
    assert "changed while the task ran" in str(error)


def test_refused_lookup_in_the_root_of_another_process_leaves_the_trace_complete(worker):
    assert INSTALLATION not in read_tools(worker, "[ -e /proc/1/root/usr ] || true").versions


def test_module_that_shadows_a_used_one_conflicts_but_another_only_shows_in_its_directory(worker, system_root):
    write_file(system_root / "second/caller/__init__.py")
    command = f"PYTHONPATH={system_root}/bin:{system_root}/second python3 -B -c 'import caller'"
    before = read_tools(worker, command)
    write_file(system_root / "bin/unrelated.py")
    write_file(system_root / "second/caller/__pycache__/other.pyc")
    after = read_tools(worker, command)
    assert list_conflicts(before, after) == [tool := f"{SEARCH_DIRECTORY}{system_root}/bin"]
    assert decode_module_names(after.versions[tool]) == {"unrelated"}
    assert worker.runner.run(worker.executor.read_tool_versions(list(after.versions))) == after.versions
    write_file(system_root / "bin/caller.py")
    assert f"{MODULE_NAME}{system_root}/bin/caller" in list_conflicts(before, read_tools(worker, command))


@pytest.mark.parametrize("prefix", ["{0}/script", "[ -e {0}/ ]; [ -d {0}/ ]; [ -r {0}/ ]"])
def test_glob_pins_a_directory_that_also_is_or_seems_a_search_directory(worker, system_root, prefix):
    install_program((directory := system_root / "bin") / "script", "#!/usr/bin/python3\nimport json")
    before = read_tools(worker, command := f"{prefix.format(directory)}; echo {directory}/caller_v*")
    write_file(directory / "caller_v2")
    assert f"{DIRECTORY}{directory}" in list_conflicts(before, read_tools(worker, command))


@pytest.mark.parametrize("tests", ["path.resolve()", "path.exists(), path.is_dir()"])
def test_directory_that_python_tests_like_the_importer_is_pinned_by_a_glob(worker, system_root, tests):
    write_file((directory := system_root / "panels") / "a.bed")
    command = f'python3 -c \'import pathlib; path = pathlib.Path("{directory}"); {tests}; print(*path.glob("*"))\''
    before = read_tools(worker, command)
    write_file(directory / "b.bed")
    assert list_conflicts(before, read_tools(worker, command)) == [f"{DIRECTORY}{directory}"]


def test_program_that_a_python_script_selects_beside_itself_is_claimed(worker, system_root):
    code = "import glob, os, sys; os.system(max(glob.glob(sys.path[0] + '/caller_v*')))"
    for name, text in ("script", f"#!/usr/bin/python3\n{code}"), ("caller_v1", "true"), ("caller_v2", "true"):
        install_program(system_root / "bin" / name, text)
    versions = read_tools(worker, f"{system_root}/bin/script").versions
    assert "caller_v2" in decode_module_names(versions[f"{SEARCH_DIRECTORY}{system_root}/bin"])
    assert versions[f"{MODULE_NAME}{system_root}/bin/caller_v2"]


@pytest.mark.parametrize("search", ["pass", "importlib.metadata.entry_points()", "list(pkgutil.iter_modules())"])
@pytest.mark.parametrize("has_glob", [False, True])
def test_directory_of_a_python_script_is_pinned_only_by_a_glob(worker, system_root, search, has_glob):
    code = f"import glob, importlib.metadata, pkgutil, sys; {search}; {has_glob} and glob.glob(sys.path[0] + '/*')"
    install_program(script := system_root / "bin/script", f"#!/usr/bin/python3\n{code}")
    assert (f"{DIRECTORY}{script.parent}" in read_tools(worker, str(script)).versions) == has_glob


def test_glob_of_site_packages_is_pinned(worker, system_root):
    write_file((directory := system_root / "lib/python3/site-packages") / "panel_v1.bed")
    command = f"""PYTHONPATH={directory} python3 -c 'import glob; print(glob.glob("{directory}/panel_*"))'"""
    assert f"{DIRECTORY}{directory}" in read_tools(worker, command).versions


@pytest.mark.parametrize("is_linked", [False, True])
def test_installed_file_conflicts_between_tasks_with_and_without_its_mount(worker, system_root, tmp_path, is_linked):
    write_file(path := system_root / "caller/data", "1")
    (link := tmp_path / "link").symlink_to(path.parent)
    mount = link if is_linked else path.parent
    before = read_tools(worker, f"cat {mount}/data", mounts=[str(mount)])
    path.write_text("2")
    assert list_conflicts(before, read_tools(worker, f"cat {path}")) == [f"{FILE}{path}"]


@pytest.mark.parametrize("name", [".git/index", "conda-meta/history", "cache/fontconfig/fonts", "call.pyc"])
def test_entry_that_a_mount_ignores_is_not_pinned_as_an_installed_file(worker, system_root, name):
    root = system_root / "pipeline"
    for each in "call.py", "cache/data":
        write_file(root / each, "1")
    command = f"ls -A {root} {root}/cache; (cat {root}/{name} || true)"
    before = read_tools(worker, command, mounts=[str(root)])
    write_file(root / name, "1")
    assert list_conflicts(before, read_tools(worker, command, mounts=[str(root)])) == []
    assert read_tools(worker, command).versions[f"{FILE}{root}/{name}"]


def test_listing_of_the_configuration_is_changed_only_by_its_visible_names(worker):
    def read_trace(names):  # It starts before the last change of /etc.
        trace = Trace({}, {"/etc": names}, *[set()] * 5, True, {}, {}, set())
        return used_files.TraceReader(trace, ["/etc"], [], [], started_ns=0).read_tools()[0]

    names = set(worker.read_stdout("ls -A /etc").split())
    assert read_trace(names).keys() == {f"{DIRECTORY}/etc"}
    with pytest.raises(ExecutionError, match="/etc changed"):
        read_trace(names - {"profile"})


def test_scan_of_a_directory_does_not_require_the_targets_of_its_links(worker, system_root, tmp_path):
    install_program(target := tmp_path / "vendor/agent", "#!/bin/sh")
    (system_root / "bin/agent").symlink_to(target)
    code = "#!/usr/bin/python3\nimport pkgutil, shutil, sys; list(pkgutil.iter_modules())"
    install_program(script := system_root / "bin/script", code)
    assert read_tools(worker, str(script)).programs["script"]
    install_program(script, f"{code}; shutil.which('agent', path=sys.path[0])")
    assert str(target) in str(worker.get_error(f"{script} > out"))


def test_scan_that_misses_a_linked_data_file_is_refused(worker, system_root, tmp_path):
    write_file(target := tmp_path / "lab/b.bed")
    (system_root / "b.bed").symlink_to(target)
    assert str(target) in str(worker.get_error(f"find -L {system_root} -type f > out"))


def test_cache_of_the_loader_is_pinned_if_the_command_prints_it(worker):
    assert read_tools(worker, "/sbin/ldconfig -p").versions[f"{FILE}/etc/ld.so.cache"]


@pytest.mark.parametrize("name", ["site/caller.sh", "site"])
def test_configuration_that_the_sandbox_leaves_out_is_absent(worker, system_root, monkeypatch, name):
    monkeypatch.setattr(host_versions, "_CONFIGURATION_DIRECTORY", str(system_root))
    write_file(path := system_root / "site/caller.sh")
    listing = read_version(worker, directory := f"{DIRECTORY}{(system_root / name).parent}")
    assert read_version(worker, f"{FILE}{path}") != ABSENT
    (system_root / name).chmod(0o700)
    assert read_version(worker, f"{FILE}{path}") == ABSENT and read_version(worker, directory) != listing


@pytest.mark.parametrize("name", ["site/caller.sh", "site"])
def test_file_that_the_command_may_not_read_conflicts_with_a_readable_one(worker, system_root, name):
    write_file(path := system_root / "site/caller.sh")
    before = read_tools(worker, command := f"(cat {path} || true)")
    (system_root / name).chmod(0)
    try:
        assert list_conflicts(before, after := read_tools(worker, command)) == [tool := f"{FILE}{path}"]
        assert read_version(worker, tool) == after.versions[tool]
    finally:
        (system_root / name).chmod(0o700)


def test_missing_directory_of_packages_is_like_an_empty_one(worker, system_root):
    command = f"PYTHONPATH={system_root}/site-packages python3 -c 'import json'"
    before = read_tools(worker, command)
    assert worker.runner.run(worker.executor.read_tool_versions(list(before.versions))) == before.versions
    write_file(system_root / "site-packages/unrelated.py")
    assert list_conflicts(before, read_tools(worker, command)) == [f"{SEARCH_DIRECTORY}{system_root}/site-packages"]


@pytest.mark.parametrize(
    "command",
    [
        OVERFLOW + "; cat {0}/data",
        "mkdir x; " + mount_before("cat x/bin/../data", "{0}"),
        "mkdir x; " + mount_before("cd x/bin; cat link", "{0}"),
        "touch x; " + mount_before("cat x", "{0}/data"),
        "unshare -U --keep-caps perl -e 'chroot q({0}); open F, q(/../data) or die; print <F>'",
        "python3 -c 'import ctypes; ctypes.CDLL(None).prctl(4, 0); print(open(\"{0}/data\").read())'",
    ],
    ids=["many_paths", "bind_mount", "link", "bound_file", "chroot", "not_dumpable"],
)
def test_file_that_an_unusual_command_reads_conflicts_with_another_trace(worker, system_root, command):
    write_file(path := system_root / "data", "1")
    (system_root / "bin/link").symlink_to("../data")
    before = read_tools(worker, f"cat {path}")
    path.write_text("2")
    assert list_conflicts(before, read_tools(worker, command.format(system_root))) == [f"{FILE}{path}"]


def test_file_that_a_32_bit_program_opens_is_reported(worker, system_root):
    write_file(path := system_root / "data")
    base, header_size, code_size = 0x1000_0000, 84, 20
    code = b"\xbb" + struct.pack("<I", base + header_size + code_size)  # mov ebx, path
    code += bytes.fromhex("31c9 6a05 58 cd80 31db 6a01 58 cd80 90") + bytes(path) + b"\0"  # open(ebx, 0); exit(0)
    size = header_size + len(code)
    header = struct.pack("<16s2H5I6H", b"\x7fELF\1\1\1", 2, 3, 1, base + header_size, 52, 0, 0, 52, 32, 1, 0, 0, 0)
    install_program(program := system_root / "bin/tool", "")
    program.write_bytes(header + struct.pack("<8I", 1, 0, base, base, size, size, 5, 4096) + code)
    versions = read_tools(worker, str(program)).versions
    assert versions.get(f"{FILE}{path}") and INSTALLATION not in versions


@pytest.mark.parametrize("change", ["write", "undone write", "link", "rename", "creation", "listing"])
def test_change_of_a_used_path_replaces_the_result(harness, worker, system_root, change):
    for version in "12":
        write_file(system_root / version / "data", version)
    (link := system_root / "current").symlink_to("1")
    changes = {
        "write": lambda: (link / "data").write_text("2"),
        "undone write": lambda: [(link / "data").write_text(each) for each in "21"],
        "link": lambda: replace_link(link, "2"),
        "rename": lambda: [(system_root / old).rename(system_root / new) for old, new in ("10", "21")],
        "creation": (system_root / "2/optional").touch,
        "listing": (system_root / "bin/new").touch,
    }
    command = f"cat {link}/data > out; ls {system_root}/bin; [ -e {system_root}/2/optional ] || true; {WAIT_FOR_TEST}"
    error = run_during_change(harness, worker, create_command(command), changes[change]).exception()
    assert error.kind == ErrorKind.TERMINATED and str(error).endswith("changed while the task ran")


@pytest.mark.parametrize("change", ["link", "rename", "module"])
def test_upgrade_beside_the_used_version_is_noticed(harness, worker, system_root, change):
    for version in "12":
        write_file(system_root / version / "caller.py", version)
    (link := system_root / "current").symlink_to("1")
    changes = {
        "link": lambda: replace_link(link, "2"),
        "rename": lambda: [(system_root / old).rename(system_root / new) for old, new in ("10", "21")],
        "module": (system_root / "bin/caller.py").touch,
    }
    command = f"env -C {link} bash -c '(cd $0; {WAIT_FOR_TEST}); cat caller.py' $PWD > out"
    if change == "module":
        command = f"PYTHONPATH={system_root}/bin:{system_root}/1 python3 -c 'import caller' > out; {WAIT_FOR_TEST}"
    error = run_during_change(harness, worker, create_command(command), changes[change]).exception()
    assert error and error.kind == ErrorKind.TERMINATED and str(error).endswith("changed while the task ran")


def test_link_that_is_switched_and_restored_between_two_uses_replaces_the_result(harness, worker, system_root):
    for version in "12":
        write_file(system_root / version, version)
    (link := system_root / "current").symlink_to("1")
    wait = "echo > {0}; while [[ -s {0} ]]; do sleep 0.01; done"
    request = create_command(f"cat {link}; {wait.format('first')}; cat {link} > out; {wait.format('second')}")
    task = harness.start_task(worker.executor.run_request(request))
    for marker, version in ("first", "2"), ("second", "1"):
        harness.wait_until(lambda marker=marker: worker.find_marker(marker))
        replace_link(link, version)
        worker.find_marker(marker).write_text("")
    harness.wait_until(task.done)
    assert str(task.exception()) == f"the file {link} changed while the task ran"


def test_change_above_the_installation_is_no_change_of_an_unreachable_file(harness, worker, system_root):
    write_file(path := system_root / "site/caller.sh")
    path.parent.chmod(0)
    request = create_command(f"cat {path} > out || true; {WAIT_FOR_TEST}")
    try:
        assert run_during_change(harness, worker, request, system_root.with_name("unrelated").touch).result()
    finally:
        path.parent.chmod(0o700)


def test_installation_of_an_unused_module_does_not_replace_the_result(harness, worker, system_root):
    request = create_command(f"PYTHONPATH={system_root}/bin python3 -c 'import json' > out; {WAIT_FOR_TEST}")
    assert run_during_change(harness, worker, request, (system_root / "bin/other.py").touch).result()


@pytest.mark.parametrize(
    "command",
    [OVERFLOW, "mkdir x; " + mount_before("true", "none", "overlay", "lowerdir=/usr/bin:/usr/share")],
    ids=["overflow", "overlay"],
)
def test_execution_with_an_incomplete_trace_reports_the_installation(worker, command):
    versions = read_tools(worker, command).versions
    assert versions[INSTALLATION] == read_version(worker, INSTALLATION) != ABSENT and versions[f"{FILE}/bin/bash"]


def test_unconfined_command_reports_the_installation_and_its_search_path(worker, tmp_path):
    install_program(path := tmp_path / "bin/tool", "#!/bin/sh\necho v1")
    options = {"confined": False, "environment": {"PATH": f"{path.parent}:{DEFAULT_PATH}"}}
    before = read_tools(worker, "tool", **options)
    tools = [f"{PROGRAM_DIRECTORY}{path.parent}", f"{PROGRAM_FILE}{path}"]
    assert before.versions.keys() == {INSTALLATION, *tools}
    path.write_text("#!/bin/sh\necho v2")
    assert list_conflicts(before, read_tools(worker, "tool", **options)) == tools


def test_tool_of_an_earlier_release_is_absent(worker):
    assert read_version(worker, "program /bin/bash") == ABSENT


def test_command_that_cannot_be_started_says_why(worker):
    assert "cannot start the command" in str(worker.get_error("true", environment={"LONG": "x" * 200_000}))


def test_ignored_signal_does_not_interrupt_a_call(worker):
    code = """
import ctypes, select, subprocess
poller, child = select.epoll(), subprocess.Popen(["sleep", "0.2"])
print(ctypes.CDLL(None).epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 1000))"""
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)}") == "0\n"


@pytest.mark.parametrize(
    "call", ["os.write(1, data)", "os.writev(1, [data[:9], data[9:500_000], b'', data[500_000:]])"]
)
@pytest.mark.parametrize("has_handler", [False, True])
def test_only_a_handled_signal_shortens_a_write(worker, call, has_handler):
    code = f"""
import os, signal, sys
signal.signal(signal.SIGWINCH, (lambda *_: None) if {has_handler} else signal.SIG_DFL)
data = open("data", "rb").read()
open("pid", "w").write(str(os.getpid()))
open("size", "w").write(str({call}))"""
    reader = "head -c 1; for n in 1 2 3 4 5; do kill -WINCH $(< pid) || true; sleep 0.05; head -c 150000; done; cat"
    command = f"seq 200000 > data; python3 -c {shlex.quote(code)} | {{ {reader}; }} > copy"
    command += "; cmp -n $(< size) data copy; stat -c %s data copy; cat size"
    data_size, copy_size, result = map(int, worker.read_stdout(command).split())
    assert copy_size == result and (result < data_size if has_handler else result == data_size)


def test_write_to_a_closed_pipe_ends_although_sigpipe_is_ignored(worker):
    command = "python3 -c 'import os, sys; print(os.write(1, bytes(10**6)) < 10**6, file=sys.stderr)' 2> log"
    assert worker.read_stdout(f"{command} | head -c 1 > /dev/null; cat log", timeout_s=30) == "True\n"


def test_exits_of_children_do_not_shorten_a_write_beside_other_threads(worker):
    code = """
import os, subprocess, threading
def poll_marker():
    while not os.path.exists("marker"):
        pass
script = "read line; sleep $0; touch $0.done"
children = [subprocess.Popen(["sh", "-c", script, str(index / 50)], stdin=subprocess.PIPE) for index in range(60)]
for _ in range(4):
    threading.Thread(target=poll_marker, daemon=True).start()
for child in children:
    child.stdin.close()
os.write(1, bytes(10**6))"""
    reader = "until [ -e 1.18.done ]; do sleep 0.1; done; wc -c"
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)} | ({reader})") == "1000000\n"


def test_slow_samples_of_memory_leave_time_for_traced_calls(worker):
    command = "for n in {1..900}; do exec {fd}< /dev/null; done; for n in {1..120}; do sleep 600 & done"
    command += "; for n in {1..3000}; do [ ! -e $n ]; done; kill $(jobs -p); wait; echo done"
    assert worker.read_stdout(command, timeout_s=60) == "done\n"


def test_ignored_signal_does_not_shorten_a_receive(worker):
    code = """
import socket, subprocess
reader, writer = socket.socketpair()
subprocess.Popen(["sh", "-c", "printf a; (sleep 3; printf b) & sleep 1.5"], stdout=writer)
print(reader.recv(2, socket.MSG_WAITALL))"""
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)}") == "b'ab'\n"


def test_stopped_process_stays_stopped_until_it_is_continued(worker):
    command = "(sh -c 'until [ -e go ]; do :; done; echo b' & kill -STOP $!; touch go"
    command += "; sleep 0.3; echo a; kill -CONT $!; wait)"
    assert worker.read_stdout(command) == "a\nb\n"


def test_nested_git_tag_changes_the_stamp_of_a_mount(worker, tmp_path):
    write_file(tmp_path / "pipeline/.git/refs/tags/release/1.0")
    subprocess.run(["touch", "-d", "1 hour ago", tmp_path / "pipeline/.git/refs/tags/release"], check=True)
    stamp = read_version(worker, tool := f"{STAMP}{tmp_path}/pipeline")
    write_file(tmp_path / "pipeline/.git/refs/tags/release/1.1")
    assert read_version(worker, tool) != stamp
