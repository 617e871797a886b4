"""Compares the files in a directory or under a prefix with those that a ledger lists."""

import os
import stat
import tempfile
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

from forerun.blobs.checks import select_damaged_files
from forerun.client.export.destinations import describe_broken_link
from forerun.client.export.ledger import ListedFile
from forerun.client.export.ledger_file import get_lock_path
from forerun.client.export.locations import LedgerLocation
from forerun.client.export.staging import CONTROL_PATHS
from forerun.concurrency import run_for_each
from forerun.job.format.paths import STAGING_DIRECTORY_NAME, iterate_ancestors
from forerun.s3.locations import S3Location, is_url, parse_location

# The path of a directory ends in "/". An expected file that is present has the way in which it differs, or "".
_Findings = dict[str, str]


async def check_files(
    directory: Path | S3Location,
    ledger: LedgerLocation,
    expected_files: dict[str, ListedFile],
    add_difference: Callable[[str, str], None],
) -> int:
    """Return the number of files that were compared. Only paths that the directory has are read."""
    if isinstance(directory, Path):
        findings = await _inspect_directory(directory, ledger.local_path, expected_files)
    else:
        findings = await _inspect_prefix(directory, str(ledger), expected_files)
    for path in sorted(expected_files.keys() - findings.keys()):
        add_difference("missing directory" if path.endswith("/") else "missing file", repr(path))
    file_paths = sorted(path for path in findings if not path.endswith("/"))
    for path in file_paths:
        if path not in expected_files:
            add_difference("extra file", findings[path] or repr(path))
        elif findings[path]:
            add_difference("altered file", findings[path])
    return len(expected_files.keys() & file_paths)


async def _inspect_prefix(location: S3Location, ledger_url: str, expected_files: dict[str, ListedFile]) -> _Findings:
    """Objects have no modes."""
    from forerun.s3.prefix import CONCURRENT_REQUESTS, S3Prefix  # Imports botocore.

    prefix = S3Prefix(location)
    await prefix.check_access()
    objects = await prefix.list_files()
    if is_url(ledger_url):
        objects.pop(str(parse_location(ledger_url).normalize()).removeprefix(str(prefix.location.normalize())), None)

    async def find_unlisted_object(path: str) -> None:
        if not path.endswith("/") and (info := await prefix.find_file(path)):
            objects[path] = info

    # SeaweedFS omits some directories from its listings.
    await run_for_each(find_unlisted_object, expected_files.keys() - objects.keys(), CONCURRENT_REQUESTS)
    findings = dict.fromkeys(filter(None, objects), "")

    async def hash_object(path: str) -> None:
        digest = expected_files[path].digest
        if not await prefix.read_checked_file(objects[path], digest):
            findings[path] = _describe_mismatch(path, digest)

    await run_for_each(hash_object, findings.keys() & expected_files.keys(), CONCURRENT_REQUESTS)
    return findings


async def _inspect_directory(directory: Path, ledger: Path | None, expected_files: dict[str, ListedFile]) -> _Findings:
    expected_directories = {ancestor for path in expected_files for ancestor in iterate_ancestors(path)}
    findings = dict.fromkeys(_list_files(directory, expected_directories), "")
    for own_path in (ledger.resolve(), get_lock_path(ledger)) if ledger else ():
        findings.pop(os.path.relpath(own_path, directory.resolve()), None)
    paths = {path: f"{directory}/{path}" for path in findings if not path.endswith("/")}
    files = {path: expected_files[path] for path in paths.keys() & expected_files.keys()}
    damaged_paths = await select_damaged_files({paths[path]: file.digest for path, file in files.items()})
    has_modes = cache(partial(_has_modes, directory))
    for path, full_path in paths.items():
        if (file := files.get(path)) is None or full_path in damaged_paths:
            if file and os.path.isfile(full_path):
                open(full_path, "rb").close()  # An unreadable file is no difference.
            findings[path] = describe_broken_link(Path(full_path)) or (
                _describe_mismatch(path, file.digest) if file else ""
            )
        elif bool(os.stat(full_path).st_mode & stat.S_IXUSR) != file.executable and (file.executable or has_modes()):
            findings[path] = f"{path!r} is {'not ' * file.executable}executable"
    return findings


def _has_modes(directory: Path) -> bool:
    """exFAT and SMB show every file as executable, even a new one. So may a filesystem that is mounted read-only."""
    with suppress(OSError), tempfile.TemporaryFile(dir=directory) as file:
        return not os.fstat(file.fileno()).st_mode & stat.S_IXUSR
    return any(each.is_file() and not each.stat().st_mode & stat.S_IXUSR for each in directory.rglob("*"))


def _describe_mismatch(path: str, digest: bytes) -> str:
    return f"the SHA-256 of {path!r} is not {digest.hex()}"


def _list_files(directory: Path, expected_directories: set[str]) -> Iterator[str]:
    """Yield the relative path of everything under directory, with a final "/" for a directory.

    As in an export, a symbolic link is followed if it stands for one of expected_directories, so no loop is entered.
    """
    prefixes = [""]
    while prefixes:
        prefix = prefixes.pop()
        for entry in list(os.scandir(directory / prefix)):
            path = prefix + entry.name
            is_expected = path in expected_directories
            if not (
                os.path.isdir(entry) if is_expected and entry.is_symlink() else entry.is_dir(follow_symlinks=False)
            ):
                if path not in CONTROL_PATHS:
                    yield path
                continue
            if is_expected or STAGING_DIRECTORY_NAME not in path.split("/"):  # An idle follower keeps empty ones.
                yield f"{path}/"
            prefixes.append(f"{path}/")
