"""Each kind of download reports its progress, which keeps the worker from returning its execution."""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.job.format.spec import Source, SyntheticSpec
from forerun.job.format.versions import format_file_version
from forerun.worker.request import Slot
from tests.unit.executor.harness import create_command, create_request

CHUNK_COUNT = 3
SIZE = CHUNK_COUNT * CHUNK_BYTES


class CountingSlot(Slot):
    progress_count = 0

    def record_progress(self):
        self.progress_count += 1


def count_progress(worker, request):
    worker.run(replace(request, slot=(slot := CountingSlot())))
    return slot.progress_count


def test_output_of_a_peer_reports_progress_unless_it_is_cached(worker, peer):
    output = peer.run(create_request(SyntheticSpec("producer", output_bytes=SIZE))).output
    request = create_request(SyntheticSpec("consumer"), [output])
    assert count_progress(worker, request) > CHUNK_COUNT
    assert count_progress(worker, request) == 0


@pytest.mark.parametrize("method_name", ["store_file", "share_file"])
def test_external_file_reports_progress(harness, worker, method_name):
    file = getattr(harness, method_name)("reads", os.urandom(SIZE))
    assert count_progress(worker, create_command("touch out", files=[file])) > CHUNK_COUNT


def test_source_reports_progress(harness, worker):
    file = harness.share_file("reads", os.urandom(SIZE))
    request = create_command("touch out", files=[replace(file, digest=b"")])
    source = Source("reads", b"key", [format_file_version(Path(file.shared_path).stat())])
    assert count_progress(worker, replace(request, spec=replace(request.spec, sources=[source]))) > CHUNK_COUNT
