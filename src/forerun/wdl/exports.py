"""Exports a job to a run's directory. An earlier export is deleted only if the new one has all of its results."""

import filecmp
import json
import shutil
from pathlib import Path
from tempfile import TemporaryFile
from typing import BinaryIO, cast

from forerun.atomic import sync_path
from forerun.client.api import Client, generate_job_id
from forerun.client.export.destinations import has_digest

_LEDGER_NAME, _CALLS_NAME, _ARCHIVES_NAME = "ledger.jsonl", "calls", "previous"


def replace_export(client: Client, job_id: str, directory: Path) -> None:
    archive = directory / _ARCHIVES_NAME / generate_job_id()
    paths = [path for path in (directory / _LEDGER_NAME, directory / _CALLS_NAME) if path.exists()]
    if is_archived := bool(paths) and not _extends_export(client, job_id, directory):
        archive.mkdir(parents=True)
        for path in paths:
            path.rename(archive / path.name)
        for path in archive, archive.parent, directory:
            sync_path(path)
    _export_job(client, job_id, directory)
    if is_archived:
        _delete_redundant_archive(archive, directory)


def archive_job(client: Client, job_id: str, directory: Path) -> None:
    """Keep the results of a job that an interruption left unexported."""
    archive = directory / _ARCHIVES_NAME / generate_job_id()
    archive.mkdir(parents=True)
    _export_job(client, job_id, archive)
    for path in archive.parent, directory, directory.parent:
        sync_path(path)
    _delete_redundant_archive(archive, directory)


def _export_job(client: Client, job_id: str, directory: Path) -> None:
    client.export_results(job_id, ledger=directory / _LEDGER_NAME, output_directory=directory / _CALLS_NAME)


def _extends_export(client: Client, job_id: str, directory: Path) -> bool:
    """Return whether the job has every result and publishes every file in directory, which then need not move."""
    missing_results, calls = _read_digests(directory), directory / _CALLS_NAME
    file_digests, empty_directories = dict[Path, str](), set[Path]()
    with TemporaryFile() as ledger:
        client.export_results(job_id, ledger=cast(BinaryIO, ledger))
        ledger.seek(0)
        for line in map(json.loads, ledger):
            missing_results.discard((line["id"], line["digest"]))
            if line.get("published"):
                file_digests |= {calls / line["id"] / path: each for path, each in line.get("files", {}).items()}
                empty_directories.update(calls / line["id"] / path for path in line.get("directories", ()))

    def is_exported(path: Path) -> bool:
        if path.is_symlink():  # rglob does not follow it, but an export would.
            return False
        if path.is_dir():
            return path in empty_directories or any(path.iterdir())
        return path in file_digests and has_digest(path, file_digests[path])

    return not missing_results and all(map(is_exported, calls.rglob("*")))


def _delete_redundant_archive(archive: Path, directory: Path) -> None:
    def is_redundant(path: Path) -> bool:
        copy = directory / path.relative_to(archive)
        return not path.is_symlink() and (path.is_dir() or (copy.is_file() and filecmp.cmp(path, copy, shallow=False)))

    paths = (archive / _CALLS_NAME).rglob("*")
    if _read_digests(archive) <= _read_digests(directory) and all(map(is_redundant, paths)):
        shutil.rmtree(archive)
        if not any(archive.parent.iterdir()):
            archive.parent.rmdir()


def _read_digests(directory: Path) -> set[tuple[str, str] | None]:
    ledger = directory / _LEDGER_NAME
    return set(map(_parse_result, ledger.read_bytes().splitlines() if ledger.exists() else ()))


def _parse_result(line: bytes) -> tuple[str, str] | None:
    """Return the task id and digest. A damaged line yields None, which no job has, so its export is archived."""
    try:
        fields = json.loads(line)
        return fields["id"], fields["digest"]
    except (ValueError, TypeError, KeyError):
        return None
