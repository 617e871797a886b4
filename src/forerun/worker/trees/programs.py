"""Describes the programs that a command has executed, for the ledger. All functions block."""

import glob
import os
import re
import shutil
import subprocess
import zlib
from contextlib import suppress
from pathlib import Path

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.tools.sets import Program
from forerun.worker.command.files import get_version
from forerun.worker.trees.calls import STALL_TIMEOUT_S, report_progress
from forerun.worker.trees.content import hash_version
from forerun.worker.trees.layout import RootView

_DPKG_DIRECTORY, _RPM_DIRECTORY = "/var/lib/dpkg", "/var/lib/rpm"
_DATABASE_PATHS = (f"{_DPKG_DIRECTORY}/status", f"{_RPM_DIRECTORY}/rpmdb.sqlite", f"{_RPM_DIRECTORY}/Packages")
_CACHE_FILE_COUNT = 4096  # A collision only causes another query.
_PACKAGE_FORMAT = StoredFormat("program-package", 1, tuple[str, list[str]])


def describe_program(path: str, view: RootView) -> Program | None:
    """Return None unless a tree has a file at path, which is one of the sandbox."""
    with suppress(OSError, ValueError):
        if host_path := view.find_host_path(real_path := view.resolve_path(path)):
            digest = hash_version(os.fsencode(host_path), _read_identity(host_path))
            path = os.path.normpath(path) if view.resolve_path(os.path.normpath(path)) == real_path else real_path
            package = _get_package(real_path, digest, view)
            return Program(os.fsencode(path).decode(errors="replace"), digest.hex(), *package)
    return None


def name_programs(programs: list[Program]) -> dict[str, Program]:
    """A program has its base name as its key, unless another with that name comes first."""
    named_programs: dict[str, Program] = {}
    for program in programs:
        other = named_programs.setdefault(os.path.basename(program.path), program)
        if other.sha256 != program.sha256:
            named_programs.setdefault(program.path, program)
    return named_programs


def _read_identity(path: str | None) -> tuple[int, ...]:
    with suppress(OSError):
        return get_version(os.stat(path or ""))
    return ()


def _get_package(real_path: str, digest: bytes, view: RootView) -> list[str]:
    """The workers of a host share the results of _find_package."""
    records = view.find_host_path(real_path.rpartition("/bin/")[0] + "/conda-meta")
    identities = [_read_identity(each)[1:3] for each in (records, *map(view.find_host_path, _DATABASE_PATHS))]
    key = ascii((real_path, digest, identities))

    def update_entry(entry: tuple[str, list[str]] | None) -> tuple[str, list[str]]:
        return entry if entry and entry[0] == key else (key, _find_package(real_path, records, view))

    name = f"package-{zlib.crc32(os.fsencode(real_path)) % _CACHE_FILE_COUNT}"
    return update_cached_value(name, _PACKAGE_FORMAT, update_entry)[1]


def _find_package(real_path: str, conda_records: str | None, view: RootView) -> list[str]:
    """Return the name and the version of the conda, Debian or RPM package that has the file, or nothing."""
    for path in glob.glob(f"{glob.escape(conda_records)}/*-*-*.json") if conda_records else ():
        with suppress(OSError):
            if os.fsencode(f'"bin/{real_path.rpartition("/bin/")[2]}"') in Path(path).read_bytes():
                return os.path.basename(path).rsplit("-", 2)[:2]
    if directory := view.find_host_path(_DPKG_DIRECTORY):
        query = ["dpkg-query", f"--admindir={directory}"]
        owners = _read_output([*query, "--search", real_path, real_path.removeprefix("/usr")])  # As one of /bin too.
        if match := re.search(r"^([^\s,]+)(?:, .*)?: /", owners, re.MULTILINE):
            return _read_output([*query, "--show", "--showformat=${Package} ${Version} ", match[1]]).split()[:2]
    if directory := view.find_host_path(_RPM_DIRECTORY):
        query = ["rpm", f"--dbpath={directory}", "--query", "--queryformat=%{NAME} %{EVR}"]
        if len(fields := _read_output([*query, "--file", real_path]).split()) == 2:
            return fields
    return []


def _read_output(command: list[str]) -> str:
    report_progress()
    with suppress(subprocess.TimeoutExpired):
        if shutil.which(command[0], path=os.defpath):
            environment = {"PATH": os.defpath, "LC_ALL": "C"}
            process = subprocess.run(command, env=environment, capture_output=True, timeout=STALL_TIMEOUT_S / 2)
            return process.stdout.decode(errors="replace")
    return ""
