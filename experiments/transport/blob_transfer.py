"""Times blob transfers between two processes against sha256sum on the same file.

python -m experiments.transport.blob_transfer [--mib 2048 | --readers 300]
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import subprocess
import tempfile
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

import uvloop

from experiments.transport.compare import start_process
from forerun.blobs.client import BlobClient
from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import hash_file, run_disk_io
from forerun.blobs.server import register_blob_handlers
from forerun.blobs.uploads import register_upload_handlers
from forerun.cluster.certificates import create_authority, issue_credentials
from forerun.net.listener import Listener
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from tests.harness.blob_files import write_blob

SMALL_BLOB_COUNT = 4096
SMALL_BLOB_BYTES = 8192
FAN_OUT_MIB = 6
FAN_OUT_PROCESS_COUNT = 10


def get_peak_rss_mb():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


@contextmanager
def report_speed(label, mib):
    start = time.perf_counter()
    yield
    duration_s = time.perf_counter() - start
    print(f"{label:24} {duration_s:6.2f} s {mib / duration_s:6.0f} MiB/s")


async def serve_blobs(root, credentials, pipe):
    server = RpcServer()
    directory = BlobDirectory(root)
    register_blob_handlers(server, directory, [Role.WORKER])
    register_upload_handlers(
        server, directory.temporary_directory, lambda bucket: nullcontext(directory), [Role.WORKER]
    )
    pipe.send(Listener("127.0.0.1:0", credentials, server.get_acceptors()).port)
    await asyncio.to_thread(pipe.recv)
    print(f"server peak RSS {get_peak_rss_mb()} MB")


async def measure_transfers(root, source, client, address, mib):
    with open(root / "input", "wb") as file:
        file.writelines([os.urandom(1 << 20)] * mib)
    digest, _ = await run_disk_io(hash_file, root / "input")
    await source.install_file(digest, root / "input")
    target = BlobDirectory(root / "target")
    for _ in range(3):
        with report_speed("sha256sum", mib):
            subprocess.run(["sha256sum", source.get_path(digest)], check=True, stdout=subprocess.DEVNULL)
        with report_speed("fetch", mib):
            await client.copy_blobs([digest], [address], target)
        source.delete_blob(digest)
        with report_speed("upload", mib):
            await client.upload_blobs(address, "0" * 32, {digest: target.get_path(digest)})
        target.delete_blob(digest)
    digests = [await write_blob(source, os.urandom(SMALL_BLOB_BYTES)) for _ in range(SMALL_BLOB_COUNT)]
    small_mib = SMALL_BLOB_COUNT * SMALL_BLOB_BYTES >> 20
    with report_speed("small, one a call", small_mib):
        for digest in digests:
            await client.copy_blobs([digest], [address], target)
    with report_speed("small, batch", small_mib):
        await client.copy_blobs(digests, [address], BlobDirectory(root / "batch"))
    print(f"client peak RSS {get_peak_rss_mb()} MB")


async def read_concurrently(credentials, address, digest, reader_count):
    clients = [BlobClient(credentials, Role.WORKER) for _ in range(reader_count)]
    await asyncio.gather(*(client.read_blobs([digest], [address]) for client in clients))


def measure_fan_out(source, credentials, address, reader_count):
    digest = uvloop.run(write_blob(source, os.urandom(FAN_OUT_MIB << 20)))
    arguments = (credentials, address, digest, reader_count // FAN_OUT_PROCESS_COUNT)
    with report_speed(f"{reader_count} readers", reader_count * FAN_OUT_MIB):
        for process in [start_process(read_concurrently, *arguments) for _ in range(FAN_OUT_PROCESS_COUNT)]:
            process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=2048)
    parser.add_argument("--readers", type=int, help="instead, let this many clients read one blob at once")
    options = parser.parse_args()
    credentials = issue_credentials(create_authority("experiment"), Role.WORKER)
    pipe, server_pipe = multiprocessing.Pipe()
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        source = BlobDirectory(root / "source")
        server = start_process(serve_blobs, source.root, credentials, server_pipe)
        address = f"127.0.0.1:{pipe.recv()}"
        if options.readers:
            measure_fan_out(source, credentials, address, options.readers)
        else:
            uvloop.run(measure_transfers(root, source, BlobClient(credentials, Role.WORKER), address, options.mib))
        pipe.send("stop")
        server.join()


if __name__ == "__main__":
    main()
