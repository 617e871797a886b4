"""Time the broadcast of blobs from one worker's executor to all others. Run from the repository root.

python -m experiments.broadcast.compare local --count 2 --mb 2147 --round-s 40 direct swarm
python -m experiments.broadcast.compare node --config worker.json --hosts a,b,c --index 1 --start-at UNIX_TIME swarm

A round is `raw` (one TCP copy), `direct` (everyone reads from the source), `chain`, `tree` (binary) or `swarm`. The
suffix `:8` sends eight blobs at once, and `swarm,MAX_PEER_COUNT=4` overrides a constant. Rounds start by the clock.
"""

import argparse
import asyncio
import resource
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from functools import cache
from hashlib import sha256
from pathlib import Path
from unittest.mock import patch

import uvloop
from msgspec.structs import replace

from experiments.broadcast.tree import use_tree
from forerun.blobs import pieces
from forerun.cluster.provision import create_cluster_files
from forerun.config import NodeConfig, load_cluster_config
from forerun.machine import limit_malloc_arenas, retain_transfer_buffers
from forerun.messages.worker import PartitionKey
from forerun.net.tls import Role
from forerun.outputs import FileSet, OutputFile
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionError
from forerun.worker.transfer import downloads, inputs, swarm
from forerun.worker.transfer.inputs import plan_inputs

MB = 1_000_000
FIRST_PORT = 12_100


def generate_blob(number, mb):
    return ((number * mb + index).to_bytes(8, "big") * (MB // 8) for index in range(mb))


@cache
def compute_digest(number, mb):
    hasher = sha256()
    for chunk in generate_blob(number, mb):
        hasher.update(chunk)
    return hasher.digest()


def select_design(description):
    design, *overrides = description.split(",")
    stack = use_tree({"chain": 1, "tree": 2}[design]) if design in ("chain", "tree") else ExitStack()
    if design == "direct":
        stack.enter_context(patch.object(inputs, "MIN_SWARM_BYTES", 1 << 60))
    for name, value in (override.split("=") for override in overrides):
        module = next(each for each in (swarm, pieces, downloads) if hasattr(each, name))
        stack.enter_context(patch.object(module, name, type(getattr(module, name))(value)))
    return stack


def send_raw(listener, mb):
    data = bytes(MB)
    with listener.accept()[0] as connection:
        for _ in range(mb):
            connection.sendall(data)


def receive_raw(host):
    buffer = bytearray(MB)
    with socket.create_connection((host, FIRST_PORT - 1)) as connection:
        while connection.recv_into(buffer):
            pass


async def fetch_blobs(executor, digests, mb, source):
    outputs = [FileSet([OutputFile("output", digest, mb * MB)], "task", True, [source]) for digest in digests]
    plan = await plan_inputs(PartitionKey(1, 0), outputs)
    async with executor._fetcher.hold_inputs(plan):
        pass


async def run_node(options, data_dir):
    hosts, index = options.hosts.split(","), options.index
    address = f"{hosts[index]}:{FIRST_PORT + index}"
    node = NodeConfig(name="worker", role=Role.WORKER, address=address, data_dir=data_dir, listen_host=options.listen)
    executor = Executor(replace(load_cluster_config(options.config, Role.WORKER), stores=[]), node)
    await executor.start()
    rounds = [(text, text.partition(":")[0], int(text.partition(":")[2] or 1)) for text in options.rounds]
    digests = [compute_digest(number, options.mb) for number in range(max(count for *_, count in rounds))]
    if index == 0:
        listener = socket.create_server((options.listen, FIRST_PORT - 1))
        for number, digest in enumerate(digests):
            with open(executor._cache.directory.get_path(digest), "wb") as file:
                file.writelines(generate_blob(number, options.mb))
    start_at, results = options.start_at, []
    for number, (text, design, blob_count) in enumerate(rounds):
        duration_s = options.round_s * (1 + blob_count) / 2
        with select_design(design):
            await asyncio.sleep(start_at - time.time())
            cpu_s, transfer = time.process_time(), None
            if design == "raw" and index == 0:
                await asyncio.to_thread(send_raw, listener, options.mb)
            elif design == "raw" and index == 1 + number % (len(hosts) - 1):
                transfer = asyncio.to_thread(receive_raw, hosts[0])
            elif design != "raw" and index:
                transfer = fetch_blobs(executor, digests[:blob_count], options.mb, f"{hosts[0]}:{FIRST_PORT}")
            try:
                if transfer:
                    await asyncio.wait_for(transfer, duration_s - 1)
                    results.append(f"{number}/{text} {time.time() - start_at:.2f} {time.process_time() - cpu_s:.2f}")
            except (TimeoutError, ExecutionError):
                results.append(f"{number}/{text} inf inf")
            start_at += duration_s
            await asyncio.sleep(start_at - 0.8 - time.time())
        await executor._fetcher._downloads.close()
        await executor._cache.evict_all()
        executor._fetcher._downloads._server._swarms.clear()
    print("round seconds cpu_seconds", *results, sep="\n")
    print("peak_rss_mb", resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10)
    await executor.close()


def run_local(options, directory):
    create_cluster_files(directory / "cluster", ["127.0.0.1"] * 3, ["127.0.0.1"])
    command = [sys.executable, "-m", "experiments.broadcast.compare", "node", *options.rounds]
    command += [f"--config={directory / 'cluster'}", f"--hosts={','.join(['127.0.0.1'] * options.count)}"]
    command += [
        f"--mb={options.mb}",
        f"--round-s={options.round_s}",
        f"--start-at={time.time() + 5 + options.mb / 100}",
    ]
    for process in [subprocess.Popen([*command, f"--index={index}"]) for index in range(options.count)]:
        process.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["local", "node"])
    parser.add_argument("rounds", nargs="+")
    parser.add_argument("--mb", type=int, default=100, help="the size of each blob")
    parser.add_argument("--round-s", type=float, default=12, help="the time for a round with one blob")
    parser.add_argument("--count", type=int, default=8, help="local: the number of processes")
    parser.add_argument("--config", type=Path, help="node: a worker's configuration file")
    parser.add_argument("--hosts", help="node: all hosts, the source first")
    parser.add_argument("--index", type=int, help="node: this host's index in --hosts")
    parser.add_argument("--listen", default="127.0.0.1")
    parser.add_argument("--start-at", type=float)
    options = parser.parse_intermixed_args()
    limit_malloc_arenas()
    retain_transfer_buffers()
    with tempfile.TemporaryDirectory() as directory:
        if options.mode == "local":
            run_local(options, Path(directory))
        else:
            uvloop.run(run_node(options, Path(directory)))


if __name__ == "__main__":
    main()
