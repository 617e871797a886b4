"""Runs synthetic tasks with files: the streaming form of synthetic.compute_output."""

from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager
from hashlib import sha256, shake_256
from itertools import chain, count
from pathlib import Path

from forerun.blobs.files import DiskFullError, run_disk_io
from forerun.blocking import CHUNK_BYTES, raise_if_cancelled, run_blocking
from forerun.job.format.spec import SyntheticSpec
from forerun.outputs import SYNTHETIC_FILE_NAME, FileSet, OutputFile
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.request import ExecutionRequest, ProducedOutput
from forerun.worker.synthetic.outputs import corrupt_output
from forerun.worker.transfer.inputs import list_output_files


class SyntheticTaskRunner:
    """The task's sleep_ms and cpu_ms are left to the caller."""

    def __init__(self, cache: BlobCache) -> None:
        self._cache = cache
        self._execution_numbers = count()

    @asynccontextmanager
    async def run_task(self, request: ExecutionRequest) -> AsyncIterator[ProducedOutput]:
        spec = request.spec
        assert isinstance(spec, SyntheticSpec)
        await request.slot.acquire()
        path = self._cache.directory.temporary_directory / f"output-{next(self._execution_numbers)}"
        try:
            async with self._cache.reserve_space(spec.output_bytes):
                self._cache.disk.check_space("the output", spec.output_bytes)
                produced = await run_disk_io(self._produce_output, request, spec, path)
            request.slot.release()
            yield produced
        except BaseException as error:
            await run_blocking(lambda: path.unlink(missing_ok=True))
            if isinstance(error, DiskFullError):
                raise self._cache.disk.build_size_error("the output", spec.output_bytes) from error
            raise

    def _produce_output(self, request: ExecutionRequest, spec: SyntheticSpec, path: Path) -> ProducedOutput:
        input_files = list(chain.from_iterable(map(list_output_files, request.inputs)))
        chunks = generate_output(spec, self._cache.blobs.read_files(input_files), request.corruption)
        if spec.output_bytes <= request.inline_bytes:
            return ProducedOutput(b"".join(chunks), {})
        file = write_output(chunks, path)
        return ProducedOutput(FileSet([file], spec.id, synthetic=True), {file.digest: path})


def generate_output(spec: SyntheticSpec, input_chunks: Iterable[bytes], corruption: bytes | None) -> Iterator[bytes]:
    """Yield the task's output in chunks, within a run_blocking call."""
    chunks = _generate_shake_chunks(chain([spec.id.encode() + b"\0"], input_chunks), spec.output_bytes)
    if corruption is not None:
        yield corrupt_output(next(chunks), corruption)
    yield from chunks


def write_output(chunks: Iterable[bytes], path: Path) -> OutputFile:
    hasher = sha256()
    with open(path, "xb") as file:
        for chunk in chunks:
            hasher.update(chunk)
            file.write(chunk)
        return OutputFile(SYNTHETIC_FILE_NAME, hasher.digest(), file.tell())


def _generate_shake_chunks(message_chunks: Iterable[bytes], size: int) -> Iterator[bytes]:
    if size <= CHUNK_BYTES:
        hasher = shake_256()
        for chunk in message_chunks:
            hasher.update(chunk)
        yield hasher.digest(size)
        return
    # hashlib returns a SHAKE digest only whole. cryptography streams it, but is too large for every worker to import.
    from cryptography.hazmat.primitives.hashes import SHAKE256, XOFHash

    streaming_hasher = XOFHash(SHAKE256(size))
    for chunk in message_chunks:
        streaming_hasher.update(chunk)
    for offset in range(0, size, CHUNK_BYTES):
        raise_if_cancelled()
        yield streaming_hasher.squeeze(min(CHUNK_BYTES, size - offset))
