"""Sources whose filesystem fails or hangs."""

import asyncio
import errno
import threading
from hashlib import sha256
from math import inf
from unittest.mock import Mock

import pytest

from forerun.job.format.spec import ExternalFile
from forerun.job.format.versions import format_file_version
from forerun.messages.worker import Demand, DemandKey, Demands, ErrorKind, Grant, PartitionKey, Rank
from forerun.worker.request import ExecutionError
from forerun.worker.transfer import in_place, source_files, source_stalls
from forerun.worker.transfer.source_files import SourceFile, SourceFileReader
from tests.harness.coroutines import run_async, wait_until
from tests.unit.worker.test_slots import WorkerHarness

CONTENT = b"ACGT" * 600_000


@pytest.fixture
def reader(monkeypatch):
    monkeypatch.setattr(source_files, "StorePool", Mock())
    return SourceFileReader(None, [])


@pytest.fixture
def files(tmp_path):
    (path := tmp_path / "reads.fq").write_bytes(CONTENT)
    file = ExternalFile("reads", b"", len(CONTENT), shared_path=str(path))
    return [SourceFile(file, format_file_version(path.stat()))]


@run_async
async def test_read_continues_after_an_outage_of_the_filesystem(reader, files, monkeypatch):
    errors = [OSError(number, "outage") for number in (errno.ENOTCONN, errno.ESTALE, errno.EIO)]
    monkeypatch.setattr(in_place, "raise_if_cancelled", Mock(side_effect=[errors[0], None, *errors[1:], None, None]))
    assert await reader.hash_files(1, files) == [sha256(CONTENT).digest()]


@pytest.mark.parametrize(
    ("is_up", "expected_kind"), [(True, ErrorKind.BAD_IN_PLACE_FILE), (False, ErrorKind.SOURCE_UNAVAILABLE)]
)
@run_async
async def test_persistent_io_error_uses_a_retry_only_if_the_filesystem_answers(
    reader, files, monkeypatch, is_up, expected_kind
):
    monkeypatch.setattr(source_stalls, "OUTAGE_TIMEOUT_S", 2.0)
    monkeypatch.setattr(in_place, "raise_if_cancelled", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    if not is_up:
        monkeypatch.setattr(in_place.os, "statvfs", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    with pytest.raises(ExecutionError, match="Input/output error") as caught:
        await reader.hash_files(1, files)
    assert caught.value.kind is expected_kind


@run_async
async def test_hung_read_is_named_and_writes_nothing_later(reader, files, tmp_path, monkeypatch):
    monkeypatch.setattr(source_stalls, "OUTAGE_TIMEOUT_S", 0.1)
    has_returned = threading.Event()
    monkeypatch.setattr(in_place, "raise_if_cancelled", has_returned.wait)
    (directory := tmp_path / "cache").mkdir()
    try:
        with pytest.raises(ExecutionError, match=r"reads\.fq' is unavailable: no response") as caught:
            await reader.copy_files(1, files, directory, Mock(), Mock())
        await asyncio.sleep(0.5)
    finally:
        has_returned.set()
    assert caught.value.kind is ErrorKind.SOURCE_UNAVAILABLE
    await wait_until(lambda: (monitor := reader._monitors.get(1))._late_responses_s and not monitor._abandoned)
    assert not list(directory.iterdir())

    # Only that file gets more time, so that the next outage is noticed as soon.
    with pytest.raises(ExecutionError, match="no response for 0 s"):
        await reader._monitors.get(1).run_read("other", lambda _: asyncio.sleep(0.5))
    await reader._monitors.get(1).run_read(files[0].file.shared_path, lambda _: asyncio.sleep(0.2))


def test_job_with_a_stalled_source_yields_to_a_lower_priority():
    worker = WorkerHarness()
    (execution,) = worker.dispatch_commands(1)
    worker.slots.fail_execution(execution, ExecutionError(ErrorKind.SOURCE_UNAVAILABLE, "no response"))
    keys = [
        DemandKey(Rank(negated_priority, 0, 0), PartitionKey(key, 0), False, 1, 0)
        for key, negated_priority in ((1, -1), (2, 0))
    ]
    worker.send_message(Demands([Demand(key, 0, inf, False) for key in keys]))
    worker.run_until(0.2)
    assert [each.demand for each in worker.sent if isinstance(each, Grant)][-1] == keys[1]
