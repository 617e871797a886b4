"""Source tasks that start while their job file is still being read. The file is a pipe, which the test fills."""

import json
import os
import secrets
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psutil
import pytest

from forerun import Client, InvalidInputError
from forerun.job.compile.compiler import MIN_EARLY_START_CHUNK_COUNT
from forerun.job.format.reader import CHUNK_BYTES
from tests.harness.support import wait_until

PADDING = (" " * (CHUNK_BYTES - 1) + "\n") * (MIN_EARLY_START_CHUNK_COUNT + 2)


def list_sleeps(duration):
    return [each for each in psutil.process_iter(["cmdline"]) if each.info["cmdline"] == ["sleep", duration]]


@contextmanager
def start_submission(client, path, job_id):
    """Yield the open job file, the submission's future and a function that lists its source's two sleeps."""
    duration = f"600.{secrets.randbits(60)}"
    command = f"sleep {duration} || true; head -c 300000 /dev/zero > reference"
    os.mkfifo(path)
    with ThreadPoolExecutor(1) as executor:
        submission = executor.submit(client.submit, path, job_id=job_id)
        with path.open("w") as file:
            print(json.dumps({"id": "source", "command": command, "outputs": ["reference"]}), PADDING, file=file)
            wait_until(lambda: len(list_sleeps(duration)) == 2)
            yield file, submission, lambda: list_sleeps(duration)


@pytest.fixture
def two_worker_client(start_cluster):
    """A third worker could get a duplicate of an execution that lags behind its partner."""
    with Client(start_cluster(workers=2).directory) as client:
        yield client


@pytest.mark.parametrize("ends_before_acknowledgement", [False, True])
def test_the_job_uses_the_output_of_its_early_executions(two_worker_client, tmp_path, ends_before_acknowledgement):
    client, job_id = two_worker_client, secrets.token_hex()
    with start_submission(client, tmp_path / "job.jsonl", job_id) as (file, submission, list_processes):
        processes = list_processes()
        for process in processes if ends_before_acknowledgement else ():
            process.send_signal(signal.SIGUSR1)
        assert client.get_status(ended_job_limit=0).jobs == []
        consumer = {"id": "size", "inputs": ["source"], "command": "wc -c < inputs/source/reference > size"}
        print(json.dumps(consumer | {"outputs": ["size"]}), file=file)
    submission.result()
    for process in () if ends_before_acknowledgement else processes:
        process.send_signal(signal.SIGUSR1)

    report = client.wait(job_id, timeout_s=60)

    assert (report.state, report.execution_count, report.recomputed_count) == ("succeeded", 4, 0)
    assert [result.read_text() for result in client.iterate_results(job_id)] == ["300000\n"]


def test_an_error_in_the_last_line_leaves_no_job_and_no_process(client, tmp_path):
    job_id = secrets.token_hex()
    with start_submission(client, tmp_path / "job.jsonl", job_id) as (file, submission, list_processes):
        print(json.dumps({"id": "last", "inputs": ["absent"], "synthetic": {}}), file=file)

    with pytest.raises(InvalidInputError, match="unknown input"):
        submission.result()
    wait_until(lambda: not list_processes())
    with pytest.raises(InvalidInputError, match=job_id):
        client.get_report(job_id)
