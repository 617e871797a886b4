"""A command runs the programs and libraries that its search paths name, or says which mount it lacks."""

import asyncio
import shutil
import subprocess
import tempfile
from contextlib import nullcontext
from pathlib import Path

import pytest

from forerun.messages.trees import HoldTrees
from forerun.messages.worker import ErrorKind
from forerun.worker.request import ExecutionError
from forerun.worker.trees import search_listings
from tests.unit.executor.harness import JOB_KEY
from tests.unit.executor.test_programs import DEFAULT_PATH, read_tools
from tests.unit.executor.tree_files import install_program, write_file


@pytest.mark.parametrize(
    ("name", "command"),
    [
        ("basename", "basename /system"),
        ("basename", "find /dev/null -exec basename {} ';'"),
        ("basename", "[[ $(basename /system) == site ]] || exit 65; echo site"),
        ("only-here", "only-here"),
        ("basename", "/usr/bin/basename x > /dev/null; basename /system"),
        ("basename", "$(which basename) /system"),
        ("bash", "bash -c 'echo system'"),
        ("only-here", "if command -v only-here > /dev/null; then only-here; else echo skipped; fi"),
        ("only-here", "only-here 2> /dev/null || echo skipped"),
    ],
)
def test_hidden_directory_of_the_search_path_is_refused_until_it_is_mounted(worker, tmp_path, name, command):
    install_program(path := tmp_path / "opt/bin" / name, "#!/bin/sh\necho site")
    environment = {"PATH": f"{path.parent}:{DEFAULT_PATH}"}
    error = worker.get_error(f"exec > out; {command}", environment=environment)
    assert error.kind == ErrorKind.TASK_FAILED and error.is_inconclusive
    mount = str(error).partition("add '")[2].partition("'")[0]
    assert worker.read_stdout(command, mounts=[mount], environment=environment) == "site\n"


@pytest.mark.parametrize(("name", "is_first"), [("unused", True), ("bash", True), ("basename", False)])
def test_hidden_program_that_the_command_would_not_run_is_not_refused(worker, tmp_path, name, is_first):
    install_program(path := tmp_path / "opt/bin" / name, "#!/bin/sh\necho site")
    search_path = f"{path.parent}:{DEFAULT_PATH}" if is_first else f"{DEFAULT_PATH}:{path.parent}"
    assert worker.read_stdout("basename /system", environment={"PATH": search_path}) == "system\n"


@pytest.mark.parametrize(
    "command",
    [
        "printf '#!/usr%s/bin/cat\\n' '' > s; chmod +x s; ./s",
        "echo '#!/usr/bin/cat' | /usr/bin/cat",
        "root=/usr; echo '#!/usr/bin/'cat | $root/bin/cat",
    ],
)
def test_program_that_is_started_by_its_path_is_not_refused(worker, tmp_path, command):
    install_program(path := tmp_path / "opt/bin/cat", "#!/bin/sh\necho site")
    assert worker.read_stdout(command, environment={"PATH": f"{path.parent}:{DEFAULT_PATH}"}) == "#!/usr/bin/cat\n"


def test_hidden_program_cannot_be_read_and_its_directory_may_have_mounts(worker, tmp_path):
    for name in "hidden", "mounted", "more/nested":
        install_program(tmp_path / "bin" / name, f"#!/bin/sh\necho {name}")
    mounts = [str(tmp_path / "bin" / name) for name in ("mounted", "more")]
    options = {"mounts": mounts, "environment": {"PATH": f"{tmp_path}/bin:{tmp_path}/bin/more:{DEFAULT_PATH}"}}
    command = 'mounted; nested; cat "$(command -v hidden)" || echo unreadable'
    assert worker.read_stdout(command, **options) == "mounted\nmore/nested\nunreadable\n"
    assert "`mounts`" in str(worker.get_error("hidden > out", **options))


def test_link_to_a_hidden_program_fails_until_it_is_mounted(worker, system_root, tmp_path):
    install_program(tmp_path / "opt/tool-9/tool", "#!/bin/sh\necho site")
    (tmp_path / "opt/current").symlink_to("tool-9")
    (system_root / "bin/tool").symlink_to(tmp_path / "opt/current/tool")
    environment = {"PATH": f"{system_root}/bin:{DEFAULT_PATH}"}
    assert "`mounts`" in str(worker.get_error("tool > out", environment=environment))
    assert worker.read_stdout("tool", mounts=[str(tmp_path / "opt/current")], environment=environment) == "site\n"


def test_link_to_a_hidden_program_is_not_passed_over(worker, system_root, tmp_path):
    install_program(tmp_path / "opt/basename", "#!/bin/sh\necho site")
    (system_root / "bin/basename").symlink_to(tmp_path / "opt/basename")
    environment = {"PATH": f"{system_root}/bin:{DEFAULT_PATH}"}
    assert f"add '{tmp_path}/opt'" in str(worker.get_error("basename /system > out", environment=environment))


@pytest.mark.parametrize(
    "command",
    [
        "export PATH={0}:$PATH; basename /system",
        "site={0}; PATH=$site:$PATH; basename /system",
        'site={0}; env PATH="$site:$PATH" sh -c "basename /system" || echo failed',
        "site={0}; PATH=$site:$PATH; cat /dev/null; only-here 2> /dev/null || echo skipped",
        'PATH="{0}:$PATH"; only-here 2> /dev/null || echo skipped',
    ],
)
def test_hidden_directory_that_a_script_adds_to_the_search_path_is_refused(worker, tmp_path, command):
    for name in "basename", "only-here":
        install_program((directory := tmp_path / "opt/bin") / name, "#!/bin/sh\necho site")
    assert f"add '{directory}'" in str(worker.get_error(f"exec > out; {command.format(directory)}"))
    assert worker.read_stdout(command.format(directory), mounts=[str(directory)]) == "site\n"


@pytest.mark.parametrize("name", ["opt/bin", "missing"])
def test_script_may_add_a_hidden_directory_that_it_does_not_need(worker, tmp_path, name):
    install_program(tmp_path / "opt/bin/unused", "#!/bin/sh")
    command = f"site={tmp_path / name}; export PATH=$site:$PATH LD_LIBRARY_PATH=$site PERL5LIB=$site; basename /system"
    assert worker.read_stdout(f"{command}; perl -MFile::Spec -e 1") == "system\n"


@pytest.mark.parametrize("is_declared", [False, True])
def test_script_may_create_a_temporary_search_directory_that_the_host_has_too(worker, is_declared):
    with tempfile.TemporaryDirectory(dir="/tmp") as path:
        install_program(Path(path, "own"), "#!/bin/sh")
        command = (
            f"export PATH={path}:$PATH; cat /dev/null; mkdir {path}; cp /bin/echo {path}/own; own ran; rm -r {path}"
        )
        assert worker.read_stdout(command, environment={"PERL5LIB": path} if is_declared else {}) == "ran\n"


def test_walk_of_a_hidden_directory_of_programs_gives_no_empty_result(worker, tmp_path):
    install_program(tmp_path / "lab/tool", "#!/bin/sh")
    write_file(tmp_path / "lab/panel.bed")
    command = f"export PATH={tmp_path}/lab:$PATH; find {tmp_path}/lab -name '*.bed' > out"
    assert f"add '{tmp_path}/lab'" in str(worker.get_error(command, environment={"PATH": f"{tmp_path}/lab:/usr/bin"}))


@pytest.mark.parametrize("variable", ["PYTHONPATH", "PERL5LIB"])
@pytest.mark.parametrize("name", ["", "/panels"])
def test_walk_of_a_hidden_directory_gives_no_empty_result(worker, tmp_path, variable, name):
    for each in "genes.txt", "panels/genes.txt":
        write_file(tmp_path / "lab" / each, "BRCA1")
    command = f"find {tmp_path}/lab{name} -maxdepth 1 -type f -exec cat {{}} + > out"
    assert worker.get_error(command, environment={variable: f"{tmp_path}/lab"}).kind == ErrorKind.TASK_FAILED


def test_hidden_archive_of_modules_is_not_passed_over(worker, tmp_path):
    write_file(path := tmp_path / "lib/site.jar")
    options = {"environment": {"CLASSPATH": str(path)}}
    assert f"add '{path}'" in str(worker.get_error('test -e "$CLASSPATH" || touch out', **options))
    assert worker.read_stdout("ls -lA /dev/shm > /dev/null; echo unused", **options) == "unused\n"


def test_silent_host_is_asked_once_and_uses_none_of_the_timeout(harness, worker, monkeypatch):
    async def query_peer(_, address, request):
        addresses.append(address)
        await asyncio.sleep(5)
        return []

    addresses = []
    monkeypatch.setattr(search_listings.SearchListings, "_query_peer", query_peer)
    harness.call(worker.executor.trees.hold_trees, HoldTrees(JOB_KEY, [], hosts=("silent",)))
    command = "for name in a b; do directory=/missing/$name; PATH=$directory:$PATH basename /$name; done"
    assert worker.read_stdout(command, timeout_s=4) == "a\nb\n" and addresses == ["silent"]


@pytest.mark.parametrize("is_declared", [False, True])
def test_hidden_library_is_not_replaced_by_that_of_the_system(worker, tmp_path, is_declared):
    library = next(word for word in worker.read_stdout("cat /proc/self/maps").split() if "/libc.so" in word)
    (directory := tmp_path / "lib").mkdir()
    shutil.copy(library, directory)
    environment = {"LD_LIBRARY_PATH": str(directory)} if is_declared else {}
    command = f"site={directory}; export LD_LIBRARY_PATH=$site; cat /proc/self/maps || true"
    error = worker.get_error(f"exec > out; {command}", environment=environment)
    assert f"'{directory}' of LD_LIBRARY_PATH" in str(error)
    for mount in directory, directory / "libc.so.6":
        assert f"{directory}/libc" in worker.read_stdout(command, mounts=[str(mount)], environment=environment)


def build_library(directory, text):
    directory.mkdir(parents=True)
    command = ["cc", "-shared", "-Wl,-soname,libsite.so.1", "-o", directory / "libsite.so.1", "-xc", "-"]
    subprocess.run(command, input=f'char *name = "{text}";', text=True, check=True)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("option", ["--enable-new-dtags,-rpath,$ORIGIN/../lib", "--disable-new-dtags,-rpath,{}", ""])
def test_library_that_a_run_path_or_the_cache_names_is_not_passed_over(worker, system_root, tmp_path, option):
    build_library(directory := tmp_path / "opt/lib", "site")
    (program := tmp_path / "opt/bin/tool").parent.mkdir()
    options = [f"-Wl,{option.format(directory)}"] if option else []
    source = "int puts(const char *); extern char *name; int main() { puts(name); }"
    command = ["cc", "-o", program, "-xc", "-", "-xnone", directory / "libsite.so.1", *options]
    subprocess.run(command, input=source, text=True, check=True)
    if not option:
        write_file((root := tmp_path / "root") / "etc/ld.so.conf", str(directory))
        shutil.copytree(directory, root / directory.relative_to("/"))
        subprocess.run(["/sbin/ldconfig", "-r", root], check=True)
        shutil.copy(root / "etc/ld.so.cache", tmp_path / "configuration")
    command = f"{program} || echo skipped"
    assert f"add '{directory}'" in str(worker.get_error(f"exec > out; {command}", mounts=[str(program.parent)]))
    assert worker.read_stdout(command, mounts=[str(tmp_path / "opt")]) == "site\n"


@pytest.mark.parametrize("max_count", [1, 1000])
def test_hidden_module_is_not_replaced_by_that_of_the_system(worker, tmp_path, monkeypatch, max_count):
    monkeypatch.setattr(search_listings, "MAX_EXPANDED_ENTRY_COUNT", max_count)
    write_file(tmp_path / "lib/File/Basename.pm", "1;")
    write_file(tmp_path / "lib/other.pm", "1;")
    command = f"site={tmp_path}/lib; PERL5LIB=$site perl -M{{}} -e 'print 1'"
    assert "of PERL5LIB" in str(worker.get_error(f"{command.format('File::Basename')} > out"))
    assert worker.read_stdout(command.format("File::Spec" if max_count > 1 else "strict")) == "1"


@pytest.mark.parametrize(("owner_count", "is_refused"), [(1, False), (2, True)])
def test_host_without_a_hidden_directory_refuses_what_two_others_have(
    harness, worker, tmp_path, monkeypatch, owner_count, is_refused
):
    install_program(tmp_path / "opt/basename", "#!/bin/sh\necho site")
    hosts = [worker.address, *(harness.start_worker().address for _ in range(owner_count))]
    monkeypatch.setattr(worker.executor.trees._search_listings, "_private_paths", [tmp_path / "opt"])  # It lacks that.
    environment = {"PATH": f"{tmp_path}/opt:{DEFAULT_PATH}"}
    assert worker.read_stdout("basename /system", environment=environment) == "system\n"  # Before the others join.
    harness.call(worker.executor.trees.hold_trees, HoldTrees(JOB_KEY, [], hosts=tuple(hosts)))
    with pytest.raises(ExecutionError, match="of PATH") if is_refused else nullcontext():
        worker.read_stdout("basename /system", environment=environment)


def test_private_temporary_file_may_have_the_path_of_a_program_of_the_host(worker):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        install_program(path := Path(directory, "call.sh"), "#!/bin/sh")
        command = f"[ -e {path} ] || mkdir {directory}; echo own > {path}; mv {path} x; cat x"
        assert worker.read_stdout(command) == "own\n"


def test_installation_that_is_mounted_through_a_link_loads_its_own_libraries(worker, tmp_path):
    library = next(word for word in worker.read_stdout("cat /proc/self/maps").split() if "/libc.so" in word)
    for source, name in (library, "lib"), (shutil.which("cat", path=DEFAULT_PATH), "bin"):
        (directory := tmp_path / "tool-9" / name).mkdir(parents=True)
        shutil.copy(source, directory)
    (link := tmp_path / "current").symlink_to("tool-9")
    environment = {"PATH": f"{link}/bin:{DEFAULT_PATH}", "LD_LIBRARY_PATH": "$ORIGIN/../lib"}
    assert f"{link}/lib/libc" in worker.read_stdout("cat /proc/self/maps", mounts=[str(link)], environment=environment)


@pytest.mark.parametrize(
    "command",
    [
        "source {0}/activate; basename",
        "PATH={0}:$PATH basename",
        'eval "$(cat {0}/activate)"; basename',
        "{0}/conda run -n env basename",
        "{0}/wrapper",
    ],
)
def test_program_that_ran_is_listed_if_the_script_changes_the_search_path(worker, tmp_path, command):
    install_program((directory := tmp_path / "env") / "basename", "#!/bin/sh\necho site")
    write_file(directory / "activate", f"export PATH={directory}:$PATH")
    install_program(directory / "conda", '#!/bin/sh\nexec "${0%/*}/$4"')
    install_program(directory / "wrapper", f"#!/bin/sh\n. {directory}/activate\nbasename")
    tools = read_tools(worker, command.format(directory), mounts=[str(directory)])
    assert tools.programs["basename"].path == f"{directory}/basename"


def test_subcommand_is_not_listed_as_a_program(worker, tmp_path):
    install_program(path := tmp_path / "bin/toolkit", "#!/bin/sh")
    command = "toolkit sort 2>&1 | timeout 60 toolkit head x | /usr/bin/env cat | toolkit wc | wc"
    options = {"mounts": [str(path)], "environment": {"PATH": f"{path.parent}:{DEFAULT_PATH}"}}
    assert read_tools(worker, command, **options).programs.keys() == {
        "bash",
        "sh",
        "toolkit",
        "timeout",
        "env",
        "cat",
        "wc",
    }
