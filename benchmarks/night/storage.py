"""Run one machine's part of a SeaweedFS cluster, and upload its share of the reads.

Each machine is a volume server and an S3 gateway, which writes to its own volumes. The first is also the master and the
filer. Resolve the host of AWS_ENDPOINT_URL to different machines on different clients, as a load balancer would.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from functools import cache, partial
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, build_opener

import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from benchmarks.night.prepare import write_reads

START_TIMEOUT_S = 180
MASTER_PORT, FILER_PORT, VOLUME_PORT = 9333, 8888, 8080  # Each gRPC port is the next one.


@cache
def get_client(endpoint_url):
    config = Config(request_checksum_calculation="when_required", s3={"payload_signing_enabled": False}, proxies={})
    return botocore.session.Session().create_client("s3", endpoint_url=endpoint_url, config=config)


def list_commands(host, first_host, s3_port):
    def list_ports(port):
        return f"-port={port}", f"-port.grpc={port + 1}"

    master, filer = (f"{first_host}:{port}.{port + 1}" for port in (MASTER_PORT, FILER_PORT))
    address = f"-ip={host}", f"-ip.bind={host}"
    if host == first_host:
        options = "-mdir=.", "-peers=none", "-telemetry=false", "-volumeSizeLimitMB=30000"
        yield "master", *address, *list_ports(MASTER_PORT), *options
        yield "filer", *address, *list_ports(FILER_PORT), f"-master={master}", "-localSocket=filer.sock"
    options = f"-master={master}", f"-dataCenter={host}", "-dir=.", "-max=100", "-minFreeSpace=200MiB"
    yield "volume", *address, *list_ports(VOLUME_PORT), *options
    options = f"-filer={filer}", f"-dataCenter={host}", "-config=s3.json", "-localSocket=s3.sock", "-port.iceberg=0"
    yield "s3", f"-ip.bind={host}", *list_ports(s3_port), *options


def upload_reads(endpoint_url, reads_url, item):
    (sample, size), location = item, urlsplit(reads_url)
    with tempfile.TemporaryDirectory() as directory:
        write_reads(sample, size, Path(directory))
        content = Path(directory, sample).read_bytes()
    get_client(endpoint_url).put_object(Bucket=location.netloc, Key=f"{location.path[1:]}/{sample}", Body=content)


def wait_until_writable(endpoint_url, bucket, host, first_host):
    """The master would otherwise put every volume on the machines that registered first."""
    deadline, has_volumes = time.monotonic() + START_TIMEOUT_S, False
    while True:
        try:
            url = f"http://{first_host}:{MASTER_PORT}/vol/grow?collection={bucket}&count=2&dataCenter={host}"
            has_volumes = has_volumes or bool(build_opener(ProxyHandler({})).open(url).read())
            if host == first_host:
                with suppress(ClientError):  # It exists.
                    get_client(endpoint_url).create_bucket(Bucket=bucket)
            get_client(endpoint_url).put_object(Bucket=bucket, Key=f"probe/{os.getpid()}", Body=bytes(10_000))
            return get_client.cache_clear()  # Forked processes must not share its connections.
        except (BotoCoreError, ClientError, OSError):
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reads", type=Path, help="reads.json from prepare")
    parser.add_argument("directory", type=Path)
    parser.add_argument("index", type=int, help="of this machine in hosts")
    parser.add_argument("hosts", nargs="+")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    host, directory, reads = (
        arguments.hosts[arguments.index],
        arguments.directory,
        json.loads(arguments.reads.read_text()),
    )
    directory.mkdir(parents=True, exist_ok=True)
    credentials = [{"accessKey": os.environ["AWS_ACCESS_KEY_ID"], "secretKey": os.environ["AWS_SECRET_ACCESS_KEY"]}]
    identity = {"name": "night", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    (directory / "master.toml").write_text("[master.volume_growth]\ncopy_1 = 2\n")
    s3_port = urlsplit(os.environ["AWS_ENDPOINT_URL"]).port
    with ExitStack() as stack:
        for command in list_commands(host, arguments.hosts[0], s3_port):
            log = stack.enter_context(open(directory / f"{command[0]}.log", "ab"))
            environment = {"PATH": os.environ["PATH"], "HOME": str(directory)}
            server = subprocess.Popen(["weed", "-logtostderr", *command], cwd=directory, env=environment, stderr=log)
            stack.callback(server.kill)
        endpoint_url = f"http://{host}:{s3_port}"
        wait_until_writable(endpoint_url, urlsplit(reads["url"]).netloc, host, arguments.hosts[0])
        share, started_at = list(reads["sizes"].items())[arguments.index :: len(arguments.hosts)], time.monotonic()
        with ProcessPoolExecutor() as pool:
            list(pool.map(partial(upload_reads, endpoint_url, reads["url"]), share))
        print(f"uploaded {sum(size for _, size in share)} bytes in {time.monotonic() - started_at:.0f} s", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
