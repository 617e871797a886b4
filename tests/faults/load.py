"""Clients that submit, read, cancel and export random jobs without pause.

To record a history on any cluster until SIGTERM: python -m tests.faults.load CONNECTION_FILE DIRECTORY
"""

import argparse
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from tests.faults.history import HistoryFile
from tests.faults.recorder import RecordingClient, retry_operation
from tests.harness.support import wait_until

BLOB_BYTES = 20_000
DAY_MS = 86_400_000
PARTITION_COUNT = 3
READ_INTERVAL_S = 0.2
SAMPLE_COUNT = 8
STEP_COUNT = 5


def create_task(task_id, inputs=(), sleep_ms=0, output_bytes=32, **fields):
    synthetic = {"sleep_ms": sleep_ms, "output_bytes": output_bytes}
    return {"id": task_id, "inputs": list(inputs), "synthetic": synthetic, **fields}


def generate_tasks(job_id, sample_count=SAMPLE_COUNT, blob_bytes=BLOB_BYTES):
    """Return a reference, chains that read it and each other, and a join. Staggered audits spread the commits."""
    random = Random(job_id)
    tasks = [create_task(f"reference-{job_id}", output_bytes=blob_bytes, audit_delay_ms=100, corrupt_attempts=1)]
    ends = []
    for sample in range(sample_count):
        previous = tasks[0]
        for step in range(STEP_COUNT):
            other = random.choice(tasks) if random.random() < 0.3 else previous
            previous = create_task(
                f"sample-{sample}/step-{step}",
                sorted({previous["id"], other["id"]}),
                sleep_ms=random.randint(5, 100),
                output_bytes=random.choice([32, 32, 1000, blob_bytes]),
                group=f"sample-{sample}",
                audit_delay_ms=random.randint(0, 200 * step),
                publish=random.random() < 0.3,
            )
            tasks.append(previous)
        ends.append(previous["id"])
    return [*tasks, *_generate_gated_tasks(ends[0], ends[-1]), create_task("join", ends, output_bytes=blob_bytes)]


def _generate_gated_tasks(gate_id, other_id):
    """The only file of a synthetic task is "output"."""
    return [
        create_task("gated/run", [other_id], run_if={"input": gate_id, "exists": "output"}),
        create_task("gated/skip", [gate_id], run_if={"input": gate_id, "exists": "passed"}),
        create_task("gated/descendant", after=["gated/skip"], publish=True),
        create_task("gated/join", ["gated/descendant", "gated/run"], after=[gate_id], optional_inputs=True),
    ]


def split_appends(tasks):
    """Return the reference, each sample and the rest, with `keep` in each task that a later part reads."""
    parts = [list(part) for _, part in itertools.groupby(tasks, lambda task: task.get("group"))]
    read_ids = set()
    for part in reversed(parts):
        part[:] = [task | {"keep": task["id"] in read_ids} for task in part]
        for task in part:
            read_ids.update(task["inputs"], task.get("after", ()), [task.get("run_if", {}).get("input")])
    return parts


class Load:
    """One thread per client, each running one job after another. Every fourth job is cancelled.

    With is_open, each sample is an append, and every call of the submission is made at least twice.
    """

    def __init__(self, clients, sample_count=SAMPLE_COUNT, blob_bytes=BLOB_BYTES, is_open=False):
        self._is_open = is_open
        self.client_names = [client.name for client in clients]
        self._sample_count = sample_count
        self._blob_bytes = blob_bytes
        self._stopping = threading.Event()
        self._aborted = threading.Event()
        self._ended_counts = dict.fromkeys(self.client_names, 0)
        self._partial_read_count = self._opened_count = 0
        self._threads = ThreadPoolExecutor(len(clients))
        self._futures = [self._threads.submit(self._run_jobs, *pair) for pair in enumerate(clients)]

    def wait_until_mid_job(self):
        """Return just after a client has read a partly committed job."""
        count = self._partial_read_count
        self._wait_until(lambda: self._partial_read_count > count)

    def wait_until_appending(self):
        """Return just after a client has opened a job."""
        count = self._opened_count
        self._wait_until(lambda: self._opened_count > count)

    def wait_for_jobs(self):
        """Wait until every client's present job has ended, and so has a job that is submitted from now on."""
        initial_counts = self._ended_counts.copy()

        def have_jobs_ended():
            increments = [self._ended_counts[name] - count for name, count in initial_counts.items()]
            return min(increments) >= 1 and max(increments) >= 2

        self._wait_until(have_jobs_ended)

    def finish_jobs(self):
        self._stopping.set()
        self._wait_until(lambda: all(future.done() for future in self._futures))

    def close(self):
        self._aborted.set()
        self._threads.shutdown()

    def _wait_until(self, condition):
        """Raises the exception of a thread that has failed."""
        wait_until(lambda: condition() or any(future.done() and future.exception() for future in self._futures))
        for future in self._futures:
            if future.done():
                future.result()

    def _run_jobs(self, first_index, client):
        for index in itertools.count(first_index):
            if self._stopping.is_set() or self._aborted.is_set():
                return
            self._run_job(client, f"{client.name}-{index}", seed=index, cancel=index % 4 == 3)
            self._ended_counts[client.name] += 1

    def _run_job(self, client, job_id, seed, cancel):
        tasks = generate_tasks(job_id, self._sample_count, self._blob_bytes)
        if cancel:  # "speculative" passes its own audit, and must never be released.
            tasks.append(create_task("unaudited", [tasks[0]["id"]], audit_delay_ms=DAY_MS))
            tasks.append(create_task("speculative", ["unaudited"], output_bytes=self._blob_bytes))
        inject = {"audit_failure_rate": 0.03, "seed": seed}
        calls = [partial(client.submit_job, job_id, tasks, PARTITION_COUNT, inject=inject)]
        if self._is_open:
            first, *appends = split_appends(tasks)
            calls = [partial(client.open_job, job_id, first, inject=inject)]
            calls += [
                *(partial(client.append_tasks, job_id, part) for part in appends),
                partial(client.close_job, job_id),
            ]
            calls *= 2
        for index, call in enumerate(calls):
            self._opened_count += index == 1
            while (outcome := call().outcome) == "unknown" or (outcome == "refused" and not self._is_open):
                if self._aborted.wait(READ_INTERVAL_S):
                    return
        for read_index in itertools.count(1):
            if self._aborted.wait(READ_INTERVAL_S):
                return
            read = client.read_sink(job_id) if read_index % 5 else client.export_results(job_id)
            commit_count = len(read.records) if read.outcome == "ok" else 0
            if cancel and commit_count > len(tasks) // 2:
                client.cancel_job(job_id)
            elif 0 < commit_count < len(tasks):
                self._partial_read_count += 1
            if client.read_state(job_id).state not in (None, "running"):
                client.read_sink(job_id)
                return


def read_all_jobs(client, history):
    """End a history: export every job into the client's own directory, so that any later loss is visible."""
    for job_id in {operation.job_id for operation in history.read_operations()}:
        for method in (client.read_state, client.export_results, client.read_sink):
            retry_operation(method, job_id)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("directory", type=Path, help="receives history.jsonl and the exports")
    parser.add_argument("--name", default="load", help="prefix of the client names and job ids")
    parser.add_argument("--clients", type=int, default=3)
    parser.add_argument("--samples", type=int, default=SAMPLE_COUNT, help=f"chains of {STEP_COUNT} tasks per job")
    parser.add_argument("--blob-bytes", type=int, default=BLOB_BYTES, help="above 1 MiB, a bucket gets the outputs")
    parser.add_argument("--open", action="store_true", help="submit each sample as an append")
    options = parser.parse_args()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    history = HistoryFile(options.directory / "history.jsonl")
    names = [f"{options.name}-{suffix}" for suffix in (*range(options.clients), "final")]
    clients = [RecordingClient(name, options.cluster, history, options.directory / name) for name in names]
    load = Load(clients[:-1], options.samples, options.blob_bytes, options.open)
    try:
        signal.sigwait([signal.SIGTERM])
        load.finish_jobs()
        read_all_jobs(clients[-1], history)
    finally:
        for resource in (load, *clients):
            resource.close()


if __name__ == "__main__":
    main()
