"""Source tasks that start while their job file is still being read. The file is a pipe, which the test fills."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

from forerun import Client, InvalidInputError
from forerun.job.compile.compiler import MIN_EARLY_START_CHUNK_COUNT
from forerun.job.format.reader import CHUNK_BYTES
from tests.harness.support import find_paths, wait_until

PADDING = (" " * (CHUNK_BYTES - 1) + "\n") * (MIN_EARLY_START_CHUNK_COUNT + 2)


OUTPUT_BYTES = 3_000_000


@pytest.fixture
def cluster(start_cluster):
    """A third worker could get a duplicate of an execution that lags behind its partner."""
    return start_cluster(workers=2)


def count_outputs(cluster):
    count = 0
    for path in find_paths(cluster.directory, "data/worker-*/executor/blobs/*"):
        with suppress(FileNotFoundError):
            count += path.stat().st_size == OUTPUT_BYTES
    return count


@contextmanager
def start_submission(cluster, client, path, job_id):
    """Yield the open job file and the submission's future, once both executions of its source have ended."""
    os.mkfifo(path)
    with ThreadPoolExecutor(1) as executor:
        submission = executor.submit(client.submit, path, job_id=job_id)
        with path.open("w") as file:
            print(json.dumps({"id": "source", "synthetic": {"output_bytes": OUTPUT_BYTES}}), PADDING, file=file)
            wait_until(lambda: count_outputs(cluster) == 2)
            yield file, submission


def test_the_job_uses_the_output_of_its_early_executions(cluster, tmp_path):
    with Client(cluster.directory) as client:
        with start_submission(cluster, client, tmp_path / "job.jsonl", "job") as (file, submission):
            assert client.get_status(ended_job_limit=0).jobs == []
            consumer = {"id": "size", "inputs": ["source"], "command": "wc -c < inputs/source/output > size"}
            print(json.dumps(consumer | {"outputs": ["size"]}), file=file)
        submission.result()

        report = client.wait("job", timeout_s=120)

        assert (report.state, report.execution_count, report.recomputed_count) == ("succeeded", 4, 0)
        assert [result.read_text() for result in client.iterate_results("job")] == [f"{OUTPUT_BYTES}\n"]


def test_an_error_in_the_last_line_leaves_no_job(cluster, tmp_path):
    with Client(cluster.directory) as client:
        with start_submission(cluster, client, tmp_path / "job.jsonl", "job") as (file, submission):
            print(json.dumps({"id": "last", "inputs": ["absent"], "synthetic": {}}), file=file)

        with pytest.raises(InvalidInputError, match="unknown input"):
            submission.result()
        with pytest.raises(InvalidInputError, match="job"):
            client.get_report("job")
