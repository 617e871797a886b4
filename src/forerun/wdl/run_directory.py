"""The directory of one run. Until the run has succeeded, the same invocation with the same files finds it again."""

import json
import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path

import msgspec
from msgspec import Struct
from WDL import Error

from forerun.atomic import open_atomically, sync_path
from forerun.client.api import generate_job_id
from forerun.client.export.destinations import create_output_directory, has_digest
from forerun.errors import InvalidInputError
from forerun.locks import hold_lock_file
from forerun.wdl.host_paths import MAX_SAMPLE_SHEET_BYTES, HostPaths
from forerun.wdl.input_versions import InputVersions, StagedSource
from forerun.wdl.listings import read_listing
from forerun.wdl.objects import ObjectTable
from forerun.wdl.paths import is_object_url

STATE_VERSION = 6


class RunState(Struct):
    run_id: str
    version: int = 1  # Version 1 has only run_id and job_ids.
    job_ids: list[str] = []  # Newest first, of this run and the one before.
    interrupted_job_id: str = ""  # That of the latest invocation, unless it has failed. Since version 5.
    unexported_job_ids: list[str] = []  # Those of job_ids whose results may be only in the sink.
    job_count: int = 0
    input_digest: str = ""
    cluster_run_id: str = ""  # Of the run whose directory holds the local cluster, if that is an earlier one.
    sheet_digests: dict[str, str] = {}  # Of each file that an expression has read. Since version 3.
    sources: dict[str, StagedSource] = {}  # By staged path. Since version 5.
    etags: dict[str, str] = {}  # Of the objects that are inputs, or that an expression has read. Since version 6.


class RunDirectory:
    """Other input content starts a new run, which takes over the local cluster and reuses the earlier run's jobs."""

    def __init__(self, state_file: Path, name: str, input_digest: str, objects: ObjectTable | None = None) -> None:
        self._state_file, self._name = state_file, name
        state = _read_state(state_file)
        if not state or (self._locate_run(state.run_id) / "outputs.json").exists():
            state = RunState(generate_job_id())
        elif (
            state.input_digest not in ("", input_digest)
            or _has_changed_file(state, self._locate_run(state.run_id))
            or _has_changed_object(state, objects or ObjectTable())
        ):
            own_ids = [each for each in state.job_ids if each.startswith(state.run_id)]
            state = RunState(
                generate_job_id(),
                job_ids=own_ids or state.job_ids,
                unexported_job_ids=state.unexported_job_ids,
                cluster_run_id=state.cluster_run_id or state.run_id,
            )
        if not (self._locate_run(state.cluster_run_id) / "cluster").exists():
            state.cluster_run_id = ""
        state.version, state.input_digest = STATE_VERSION, input_digest
        self._state, self.run_id, self.path = state, state.run_id, self._locate_run(state.run_id)
        self.cluster_path = self._locate_run(state.cluster_run_id or state.run_id) / "cluster"
        # These four describe the earlier invocations.
        self.earlier_job_ids, self.interrupted_job_id = state.job_ids, state.interrupted_job_id
        self.unexported_job_ids, self.sources = state.unexported_job_ids, dict(state.sources)
        self.path.mkdir(exist_ok=True)
        self._write_state()

    def create_job_id(self, suffix: str) -> str:
        self._state.job_count += 1
        return f"{self.run_id}-{self._state.job_count}-{suffix}"

    def locate_job(self, job_id: str) -> Path:
        """Return the directory of the run that submitted a job."""
        return self._locate_run(job_id.rsplit("-", 2)[0])

    def locate_job_file(self, index: int) -> Path:
        """index is 0 for the job's first submission."""
        return self.path / (f"appends/{index}.jsonl" if index else "job.jsonl")

    def discard_job_files(self) -> None:
        """The interrupted job cannot be continued without them."""
        self.record_failure()
        shutil.rmtree(self.locate_job_file(1).parent, ignore_errors=True)

    def record_job(self, job_id: str, input_versions: InputVersions) -> None:
        """The job may not be submitted yet."""
        state = self._state
        state.sheet_digests |= input_versions.list_sheet_digests()
        state.sources |= input_versions.sources
        state.etags |= input_versions.list_etags()
        state.interrupted_job_id = job_id
        state.job_ids = list(dict.fromkeys([job_id, *state.job_ids]))
        state.unexported_job_ids = list(dict.fromkeys([job_id, *state.unexported_job_ids]))
        self._write_state()

    def record_exports(self, job_ids: list[str]) -> None:
        self._state.unexported_job_ids = [each for each in self._state.unexported_job_ids if each not in job_ids]
        self._write_state()

    def record_failure(self) -> None:
        """Make the next invocation submit a new job, because only a submission compares the tools."""
        self._state.interrupted_job_id = ""
        self._write_state()

    def end_run(self, deletes_cluster: bool) -> None:
        """Let the same invocation start a new run."""
        self._state_file.unlink()
        sync_path(self._state_file.parent)
        if deletes_cluster:
            shutil.rmtree(self.cluster_path, ignore_errors=True)

    def _locate_run(self, run_id: str) -> Path:
        return self._state_file.with_name(f"{run_id}-{self._name}")

    def _write_state(self) -> None:
        with open_atomically(self._state_file) as file:
            file.write(msgspec.json.encode(self._state))


def _has_changed_file(state: RunState, run_path: Path) -> bool:
    sheets, sources = state.sheet_digests.items(), state.sources.items()
    return any(Path(path).is_file() and not has_digest(Path(path), digest) for path, digest in sheets) or any(
        _has_changed_source(path, source) for path, source in sources if not path.startswith(f"{run_path}/")
    )


def _has_changed_object(state: RunState, objects: ObjectTable) -> bool:
    """A missing or unreadable one only fails the calls that stage it."""
    expected = [(url, {url: etag}) for url, etag in state.etags.items()]
    expected += [(url, source.digests) for url, source in state.sources.items() if is_object_url(url)]
    objects.expect_files(url for url, _ in expected)
    for url, etags in expected:
        with suppress(Error.InputError):
            if objects.list_etags(url) not in ({}, etags):
                return True
    return False


def _has_changed_source(root: str, source: StagedSource) -> bool:
    """A missing one only fails the calls that stage it. A file in a directory may grow, as a log does."""

    def is_unchanged(path: str) -> bool:
        size, digest = source.versions[path][0], source.digests.get(path, "")
        is_hashed = len(digest) == 2 * sha256().digest_size and size <= MAX_SAMPLE_SHEET_BYTES
        if is_hashed and (versions[path][0] == size if path == root else versions[path][0] > size):
            with suppress(OSError), open(path, "rb") as file:
                return sha256(file.read(size)).hexdigest() == digest
        return versions[path] == source.versions[path]

    versions = read_listing(root).versions
    return bool(versions) and not (versions.keys() == source.versions.keys() and all(map(is_unchanged, versions)))


def _read_state(state_file: Path) -> RunState | None:
    if not state_file.exists():
        return None
    try:
        state = msgspec.json.decode(state_file.read_bytes(), type=RunState)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{str(state_file)!r} is invalid; delete it to start a new run: {error}") from None
    if state.version > STATE_VERSION:
        raise InvalidInputError(f"{str(state_file)!r} has version {state.version}, which needs a newer release")
    if state.version == 1:
        state.unexported_job_ids = state.job_ids
        state.job_count = max((int(each.split("-")[-2]) for each in state.job_ids), default=0)
    return state


def compute_input_digest(host_paths: HostPaths, paths: Iterable[str], in_place: bool) -> str:
    """Covers the content of each stored file that can be a sample sheet, and the size and mtime of the other files."""
    digest = sha256()
    for path in sorted(host_paths.versions.keys() & paths):
        size, mtime_ns = host_paths.versions[path]
        is_hashed = not in_place and size <= MAX_SAMPLE_SHEET_BYTES
        version = host_paths.hash_file(path) if is_hashed else mtime_ns
        digest.update(json.dumps([path, size, version]).encode())
    return digest.hexdigest()


@contextmanager
def open_run_directory(
    parent: Path, name: str, invocation_key: object, input_digest: str, objects: ObjectTable
) -> Iterator[RunDirectory]:
    """invocation_key is JSON data that identifies the invocation."""
    create_output_directory(parent)
    state_file = parent / f".forerun-{sha256(json.dumps(invocation_key, sort_keys=True).encode()).hexdigest()[:16]}"
    conflict_message = f"another process runs {name!r} with the same inputs in {str(parent)!r}"
    with hold_lock_file(state_file.with_suffix(".lock"), conflict_message):
        yield RunDirectory(state_file, name, input_digest, objects)
