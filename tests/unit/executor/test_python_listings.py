"""A Python program's glob pins the names in a directory, and its search for modules does not."""

import pytest

from forerun.sandbox.seccomp import CAN_TRACE
from forerun.tools.names import DIRECTORY, MODULE_NAME, SEARCH_DIRECTORY
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_mounts import WAIT_FOR_TEST, run_during_change, write_file
from tests.unit.executor.test_programs import install_program, list_conflicts, read_tools

pytestmark = pytest.mark.skipif(not CAN_TRACE, reason="tracing needs x86-64")

PREAMBLE = """#!/usr/bin/python3 -BS
import os, sys
directory = sys.path[0]
def list_like_importer():
    return [os.stat(directory) for _ in range(3)] and os.listdir(directory)
"""
INVALIDATION = "import importlib; importlib.invalidate_caches()"


def is_listing_pinned(worker, system_root, code, command="{script}"):
    install_program(script := system_root / "bin/script", PREAMBLE + code)
    write_file(script.parent / "sibling.py", "")
    return f"{DIRECTORY}{script.parent}" in read_tools(worker, command.format(script=script)).versions


@pytest.mark.parametrize("pool", ["ThreadPoolExecutor", "ProcessPoolExecutor"])
@pytest.mark.parametrize("has_glob", [False, True])
def test_only_a_glob_in_a_pool_pins_the_listing(worker, system_root, pool, has_glob):
    call = "list_like_importer" if has_glob else "exec, 'import csv, sibling', {}"
    code = f"from concurrent.futures import {pool}\nwith {pool}(1) as pool: pool.submit({call}).result()"
    assert is_listing_pinned(worker, system_root, code) == has_glob


@pytest.mark.parametrize("interpreter", ["python3 -BSI", "python3 -BS -P", "PYTHONSAFEPATH=1 python3 -BS"])
def test_glob_of_a_script_directory_outside_the_search_path_pins_the_listing(worker, system_root, interpreter):
    code = "import csv; directory = os.path.dirname(__file__); list_like_importer()"
    assert is_listing_pinned(worker, system_root, code, interpreter + " {script}")


@pytest.mark.parametrize("has_python_path", [False, True])
@pytest.mark.parametrize("statement", ["pass", "import importlib.metadata as m; m.entry_points()"])
def test_cache_invalidation_does_not_pin_the_listing(worker, system_root, has_python_path, statement):
    write_file(system_root / "modules/other.py")
    prefix = f"PYTHONPATH={system_root}/modules:{system_root}/missing " if has_python_path else ""
    code = f"import bz2; {INVALIDATION}; import keyword; {INVALIDATION}; import colorsys; {statement}"
    assert not is_listing_pinned(worker, system_root, code, prefix + "{script}")


@pytest.mark.parametrize(
    "code",
    [
        f"{INVALIDATION}; list_like_importer(); import colorsys",
        f"{INVALIDATION}; import colorsys; list_like_importer()",
        "import keyword; list_like_importer(); import colorsys",
        "import keyword; del sys.path[0]; list_like_importer(); import colorsys",
    ],
)
def test_glob_next_to_an_import_pins_the_listing(worker, system_root, code):
    assert is_listing_pinned(worker, system_root, code)


def test_each_interpreter_has_its_own_importer_cache(worker, system_root):
    code = "import sibling; sys.argv[1:] or os.system(sys.argv[0] + ' child')"
    assert not is_listing_pinned(worker, system_root, code, "{script}; {script}")


def test_glob_before_the_first_import_pins_the_listing(worker, system_root):
    assert is_listing_pinned(worker, system_root, "list_like_importer()")


def test_sibling_import_after_cache_invalidation_does_not_pin_the_listing(worker, system_root):
    assert not is_listing_pinned(worker, system_root, f"{INVALIDATION}; import sibling")


@pytest.mark.parametrize(
    ("code", "is_pinned"),
    [
        ("import site; site.addsitedir(sys.path[1])", False),
        ("import importlib.metadata as m; m.version('caller')", False),
        ("[glob.glob(each + '/*.dist-info') for each in sys.path]", False),
        ("[glob.glob(each + '/*.dist-info') for each in sys.path]; glob.glob(sys.path[1] + '/*')", True),
        ("import pkgutil; list(pkgutil.iter_modules())", False),
        ("import pkgutil; list(pkgutil.iter_modules(sys.path[1:2]))", True),
        ("import pathlib; list(pathlib.Path(sys.path[1]).iterdir())", True),
    ],
)
def test_only_a_glob_pins_the_listing_of_site_packages(worker, system_root, code, is_pinned):
    directory = system_root / "lib/python3/site-packages"
    write_file(directory / "caller-1.dist-info/METADATA", "Name: caller\nVersion: 1\n")
    versions = read_tools(worker, f'PYTHONPATH={directory} python3 -BS -c "import glob, sys; {code}"').versions
    assert (f"{DIRECTORY}{directory}" in versions) == is_pinned


def test_import_from_a_directory_that_a_script_adds_does_not_pin_the_listing(worker, system_root):
    code = "sys.path.append(os.path.dirname(__file__)); import sibling"
    assert not is_listing_pinned(worker, system_root, code, "python3 -BSI {script}")


@pytest.mark.parametrize(
    ("code", "filename"),
    [
        ("list(os.walk(root))", "os.py"),
        ("import glob; glob.glob(root + '/*/*.bed')", "os.py"),
        ("[os.listdir(root + each) for each in ('/bin', '/python3.11')]", "dist-packages/caller.py"),
    ],
)
def test_walk_through_a_python_directory_pins_the_listing(worker, system_root, code, filename):
    write_file(system_root / "python3.11" / filename)
    assert is_listing_pinned(worker, system_root, f"import sibling; root = os.path.dirname(directory); {code}")


def test_walk_that_starts_at_the_standard_library_pins_the_listing(worker, system_root):
    write_file((library := system_root / "python3.11") / "os.py")
    write_file(library / "site-packages/a.bed")
    # Iterative, like os.walk since Python 3.12.
    code = f"paths = ['{library}']\nfor path in paths: paths += filter(os.path.isdir, os.scandir(path))"
    versions = read_tools(worker, f'python3 -BS -c "import os; {code}"').versions
    assert f"{DIRECTORY}{library}/site-packages" in versions


@pytest.mark.parametrize(
    "code",
    [
        "paths = [library]\nfor path in paths: paths += filter(os.path.isdir, os.scandir(path))",
        "list(os.walk(library))",
        "glob.glob(library + '/*.py')",
        "glob.glob(library + '/**/*.bed', recursive=True)",
    ],
)
def test_walk_of_the_interpreters_own_library_pins_its_listing(worker, code):
    script = f"import glob, os; print(library := os.path.dirname(os.__file__), end='')\n{code}"
    library = worker.read_stdout(command := f'python3 -BS -c "{script}"')
    assert f"{DIRECTORY}{library}" in read_tools(worker, command).versions


def create_site_directories(system_root):
    """Return the first one, and a command that imports a module of the second."""
    first, second = (system_root / name / "site-packages" for name in ("first", "second"))
    write_file(first / "other.py", "")
    write_file(second / "labtools.py", "")
    code = f"import site; site.addsitedir('{first}'); site.addsitedir('{second}'); import labtools"
    return first, f'python3 -BS -c "{code}"'


@pytest.mark.parametrize("is_mounted", [False, True])
@pytest.mark.parametrize("name", ["labtools", "unused"])
def test_editable_installation_conflicts_only_if_it_shadows_a_module(worker, system_root, tmp_path, name, is_mounted):
    site, command = create_site_directories(system_root)
    write_file((source := (tmp_path if is_mounted else system_root) / "source") / f"{name}.py", "")
    mounts = [str(source)] * is_mounted
    before = read_tools(worker, command, mounts=mounts)
    write_file(site / "editable.pth", f"{source}\n")
    conflicts = list_conflicts(before, read_tools(worker, command, mounts=mounts))
    assert (f"{MODULE_NAME}{site}/labtools" in conflicts) == (name == "labtools")
    assert name == "labtools" or conflicts == [f"{SEARCH_DIRECTORY}{site}"]


def test_mounted_namespace_package_conflicts_with_its_installed_successor(worker, system_root, tmp_path):
    site, source = system_root / "site-packages", tmp_path / "source"
    write_file(source / "labtools/cli.py", "")
    write_file(path_file := site / "editable.pth", f"{source}\n")
    command = f"python3 -BS -c \"import site; site.addsitedir('{site}'); import labtools.cli\""
    before = read_tools(worker, command, mounts=[str(source)])
    path_file.unlink()
    write_file(site / "labtools/cli.py", "")
    assert f"{MODULE_NAME}{site}/labtools" in list_conflicts(before, read_tools(worker, command, mounts=[str(source)]))


def test_editable_installation_during_a_command_replaces_the_result(harness, worker, system_root):
    site, command = create_site_directories(system_root)
    write_file(system_root / "source/labtools.py", "")
    request = create_command(f"{command} > out; {WAIT_FOR_TEST}")
    task = run_during_change(harness, worker, request, lambda: write_file(site / "editable.pth", "../../source"))
    assert f"{site}/labtools changed" in str(task.exception())


@pytest.mark.parametrize(
    ("entry", "is_module"),
    [
        ("labtools.log", False),
        ("labtools/index.html", False),
        ("labtools/__init__.py", True),
        ("labtools.abi3.so", True),
    ],
)
def test_entry_of_an_editable_checkout_conflicts_only_if_it_is_a_module(
    worker, system_root, tmp_path, entry, is_module
):
    site, command = create_site_directories(system_root)
    write_file(site / "editable.pth", f"{tmp_path}/checkout\n")
    before = read_tools(worker, command)
    write_file(tmp_path / "checkout" / entry, "")
    assert list_conflicts(before, read_tools(worker, command)) == [f"{MODULE_NAME}{site}/labtools"] * is_module


@pytest.mark.parametrize(("is_mounted", "is_imported"), [(True, True), (False, True), (False, False)])
def test_module_of_an_import_hook_conflicts_with_its_installed_successor(
    worker, system_root, tmp_path, is_mounted, is_imported
):
    site, source = system_root / "site-packages", (tmp_path if is_mounted else system_root) / "source"
    write_file(source / "labtools/__init__.py", "")
    write_file(
        hook := site / "__editable___labtools_1_finder.py",
        f"""import importlib.util, sys
MAPPING: dict[str, str] = {{'labtools': '{source}/labtools'}}
class Finder:
    def find_spec(name, *_):
        if name in MAPPING:
            return importlib.util.spec_from_file_location(name, MAPPING[name] + '/__init__.py')
sys.meta_path.append(Finder)""",
    )
    write_file(path_file := site / "__editable__.labtools-1.pth", f"import {hook.stem}")
    command = f"python3 -BS -c \"import site; site.addsitedir('{site}'); {{}}\""
    before = read_tools(worker, command.format("import labtools" * is_imported), mounts=[str(source)] * is_mounted)
    hook.unlink()
    path_file.unlink()
    write_file(site / "labtools/__init__.py", "")
    conflicts = list_conflicts(before, read_tools(worker, command.format("import labtools")))
    assert (f"{MODULE_NAME}{site}/labtools" in conflicts) == is_imported


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the import hook of setuptools is read")
def test_module_of_another_build_tools_import_hook_conflicts_with_its_successor(worker, system_root, tmp_path):
    site, source = system_root / "site-packages", tmp_path / "source"
    write_file(source / "labtools/__init__.py", "")
    write_file(
        hook := site / "_labtools_editable_loader.py",
        f"""import importlib.util, sys
class Finder:
    def find_spec(name, *_):
        if name == 'labtools':
            return importlib.util.spec_from_file_location(name, '{source}/labtools/__init__.py')
sys.meta_path.insert(0, Finder)""",
    )
    write_file(path_file := site / "labtools-editable.pth", f"import {hook.stem}")
    command = f"python3 -BS -c \"import site; site.addsitedir('{site}'); import labtools\""
    before = read_tools(worker, command, mounts=[str(source)])
    hook.unlink()
    path_file.unlink()
    write_file(site / "labtools/__init__.py", "")
    assert f"{MODULE_NAME}{site}/labtools" in list_conflicts(before, read_tools(worker, command))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no trace shows which modules of a mount are imported")
def test_unused_directory_of_a_mounted_checkout_does_not_conflict(worker, system_root, tmp_path):
    (site, command), checkout = create_site_directories(system_root), tmp_path / "checkout"
    write_file(checkout / "tests/test_cli.py", "")
    write_file(site / "editable.pth", f"{checkout}\n")
    before = read_tools(worker, command, mounts=[str(checkout)])
    write_file(site / "tests/__init__.py", "")
    after = read_tools(worker, command, mounts=[str(checkout)])
    assert f"{MODULE_NAME}{site}/tests" not in list_conflicts(before, after)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a module's version does not depend on the task's mounts")
def test_module_in_an_unmounted_checkout_does_not_conflict(worker, system_root, tmp_path):
    site, command = create_site_directories(system_root)
    write_file(site / "editable.pth", f"{tmp_path}/checkout\n")
    before = read_tools(worker, command)
    write_file(tmp_path / "checkout/labtools.py", "raise SystemExit(1)")
    assert list_conflicts(before, read_tools(worker, command)) == []
