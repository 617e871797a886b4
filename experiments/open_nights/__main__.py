"""python -m experiments.open_nights DIRECTORY --seed 1 [--bucket]. DIRECTORY receives the logs and the histories."""

import argparse
import os
import sys
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from tests.faults.checker import summarize_history
from tests.faults.cluster import FaultCluster
from tests.faults.load import Load, read_all_jobs
from tests.harness.network import LoopbackNetwork
from tests.harness.s3 import run_s3_server

from .faults import FaultyOperator
from .users import User


def run_check(stack, options):
    """Return the problems."""
    server = bucket = None
    if options.bucket:
        server = stack.enter_context(run_s3_server(options.directory / "s3"))
        os.environ.update(server.environment)
        bucket = f"s3://{server.create_bucket()}"
    network = stack.enter_context(closing(LoopbackNetwork()))
    cluster = FaultCluster(options.directory, network, options.stores, worker_count=0, bucket=bucket)
    stack.enter_context(closing(cluster)).start_nodes(*cluster.nodes, bootstrap=True)
    cluster.wait_until_ready()
    operator, stopping = FaultyOperator(cluster, options.seed, server), threading.Event()
    max_pause_s = 12 if options.sparse else 2
    users = [User(f"user{index}", cluster, operator, options.seed, max_pause_s) for index in range(options.users)]
    operator.user_names = [each.name for each in users]
    load = stack.enter_context(closing(Load([cluster.connect_client("synthetic")], sample_count=3, is_open=True)))
    threads, deadline = ThreadPoolExecutor(), time.monotonic() + options.duration
    futures = [threads.submit(each.run_nights, stopping) for each in users]
    finishing = [threads.submit(load.finish_jobs)] if options.sparse else []
    while time.monotonic() < deadline and not any(each.done() for each in futures):
        operator.inject_fault()
    stopping.set()
    futures += finishing or [threads.submit(load.finish_jobs)]
    while not all(each.done() for each in futures):
        operator.wait_with_workers(1)
    read_all_jobs(cluster.connect_client("final"), cluster.history)
    print("faults:", dict(operator.counts))
    print("commands:", dict(sorted(sum((each.counts for each in users), Counter()).items())))
    print("synthetic:", summarize_history(cluster.history.read_events()))
    errors = filter(None, (each.exception() for each in futures))
    return ["".join(traceback.format_exception(each)) for each in errors] + cluster.list_problems()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="seconds of faults")
    parser.add_argument("--users", type=int, default=3)
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--bucket", action="store_true", help="start SeaweedFS on loopback")
    parser.add_argument("--sparse", action="store_true", help="pause until every worker has exited")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    with ExitStack() as stack:
        problems = run_check(stack, options)
    print(*problems, f"problem_count={len(problems)}", sep="\n")
    return bool(problems)


if __name__ == "__main__":
    sys.exit(main())
