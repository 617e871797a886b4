"""Exports a job to a run's directory. An earlier export is deleted only if the new one has all of its results."""

import filecmp
import json
import shutil
from pathlib import Path

from forerun.atomic import sync_path
from forerun.client.api import Client, generate_job_id

_LEDGER_NAME, _CALLS_NAME, _ARCHIVES_NAME = "ledger.jsonl", "calls", "previous"


def replace_export(client: Client, job_id: str, directory: Path) -> None:
    archive = directory / _ARCHIVES_NAME / generate_job_id()
    if paths := [path for path in (directory / _LEDGER_NAME, directory / _CALLS_NAME) if path.exists()]:
        archive.mkdir(parents=True)
        for path in paths:
            path.rename(archive / path.name)
        for path in archive, archive.parent, directory:
            sync_path(path)
    _export_job(client, job_id, directory)
    if paths:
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


def _delete_redundant_archive(archive: Path, directory: Path) -> None:
    if _read_digests(archive) <= _read_digests(directory) and all(
        (copy := directory / path.relative_to(archive)).is_file() and filecmp.cmp(path, copy, shallow=False)
        for path in (archive / _CALLS_NAME).rglob("*")
        if not path.is_dir()
    ):
        shutil.rmtree(archive)
        if not any(archive.parent.iterdir()):
            archive.parent.rmdir()


def _read_digests(directory: Path) -> set[tuple[str, str]]:
    ledger = directory / _LEDGER_NAME
    lines = map(json.loads, ledger.read_bytes().splitlines() if ledger.exists() else ())
    return {(line.get("id"), line.get("digest")) for line in lines}
