"""A real S3 server, SeaweedFS, that listens on loopback and checks signatures."""

import json
import os
import secrets
import socket
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from forerun.cluster.ports import LOOPBACK_HOST, reserve_ports
from forerun.programs import find_program
from tests.harness.s3_proxy import S3Proxy

_START_TIMEOUT_S = 120
_PORT_OPTIONS = [f"-{name}.port{kind}" for name in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]


def create_environment(endpoint_url, access_key, secret_key):
    return {
        "AWS_ENDPOINT_URL": endpoint_url,
        "AWS_ACCESS_KEY_ID": access_key,
        "AWS_SECRET_ACCESS_KEY": secret_key,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }


def create_certificate(directory):
    """Return the paths of a self-signed certificate for loopback and of its key."""
    certificate, key = directory / "certificate", directory / "key"
    options = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=s3 -addext"
    command = ["openssl", "req", *options.split(), f"subjectAltName=IP:{LOOPBACK_HOST}"]
    subprocess.run([*command, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    return certificate, key


class S3Server:
    """client is a plain botocore client. environment configures a process for this server and no other."""

    def __init__(self, port, certificate=None, host=LOOPBACK_HOST):
        import botocore.session
        from botocore.config import Config

        self.port = port
        self.endpoint_url = f"{'https' if certificate else 'http'}://{host}:{port}"
        self.process_ids = []
        self.access_key, self.secret_key = f"key{secrets.token_hex(8)}", f"secret{secrets.token_hex(16)}"
        self.environment = create_environment(self.endpoint_url, self.access_key, self.secret_key)
        self.environment |= {"AWS_CA_BUNDLE": str(certificate)} if certificate else {}
        self.client = botocore.session.Session().create_client(
            "s3",
            region_name="us-east-1",
            endpoint_url=self.endpoint_url,
            aws_access_key_id=self.access_key,
            aws_secret_access_key=self.secret_key,
            verify=certificate and str(certificate),
            config=Config(retries={"total_max_attempts": 1}, request_checksum_calculation="when_required", proxies={}),
        )

    def create_bucket(self):
        name = f"bucket-{secrets.token_hex(6)}"
        self.client.create_bucket(Bucket=name)
        return name

    def list_keys(self, bucket, prefix=""):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        return [entry["Key"] for page in pages for entry in page.get("Contents", ())]

    def read_object(self, bucket, key):
        return self.client.get_object(Bucket=bucket, Key=key)["Body"].read()

    def write_object(self, bucket, key, data):
        return self.client.put_object(Bucket=bucket, Key=key, Body=data)


@contextmanager
def run_s3_server(directory, volume_size_mb=1024, uses_tls=False):
    """Yield an S3Server that keeps its data and its log in directory."""
    directory.mkdir(parents=True, exist_ok=True)
    ports = reserve_ports(directory, len(_PORT_OPTIONS))
    certificate, key = create_certificate(directory) if uses_tls else (None, None)
    server = S3Server(ports[0], certificate)
    credentials = [{"accessKey": server.access_key, "secretKey": server.secret_key}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List", "Tagging"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    (directory / "master.toml").write_text("[master.volume_growth]\ncopy_1 = 1\n")  # Each bucket has its own volumes.
    command = [
        *("setpriv", "--pdeathsig=KILL", find_program("weed", "seaweedfs"), "-logtostderr", "server", "-dir=.", "-s3"),
        *(f"-ip={LOOPBACK_HOST}", f"-ip.bind={LOOPBACK_HOST}", f"-s3.ip.bind={LOOPBACK_HOST}"),
        *(f"{option}={port}" for option, port in zip(_PORT_OPTIONS, ports, strict=True)),
        *("-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0", "-s3.config=s3.json"),
        *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"),
        *((f"-s3.cert.file={certificate}", f"-s3.key.file={key}") if uses_tls else ()),
        *(f"-master.volumeSizeLimitMB={volume_size_mb}", "-volume.max=10000", "-volume.minFreeSpace=100MiB"),
    ]
    environment = {"PATH": os.environ["PATH"], "HOME": str(directory)}
    with (
        open(directory / "log", "ab") as log,
        subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log) as process,
    ):
        try:
            server.process_ids.append(process.pid)
            _wait_until_writable(server, process, directory / "log")
            yield server
        finally:
            process.kill()
            for port in ports:  # No option moves these.
                for path in Path("/tmp").glob(f"seaweedfs-*-grpc-{port}.sock"):
                    path.unlink(missing_ok=True)


def _wait_until_writable(server, process, log_path):
    from botocore.exceptions import BotoCoreError, ClientError

    deadline = time.monotonic() + _START_TIMEOUT_S
    while True:
        try:
            # Once it has a volume, the server delays each write until 15 s after its start.
            for _ in range(2):
                server.write_object(server.create_bucket(), "probe", bytes(10_000))
            return
        except (BotoCoreError, ClientError):
            assert process.poll() is None and time.monotonic() < deadline, log_path.read_text()[-4000:]
            time.sleep(0.05)


@pytest.fixture(scope="session", autouse=True)
def isolate_from_aws():
    """Hide the user's AWS configuration. The default endpoint is a port of this process that refuses connections."""
    with pytest.MonkeyPatch.context() as patch, socket.socket() as unused:
        unused.bind((LOOPBACK_HOST, 0))
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        endpoint_url = f"http://{LOOPBACK_HOST}:{unused.getsockname()[1]}"
        for name, value in create_environment(endpoint_url, "unused-key", "unused-secret").items():
            patch.setenv(name, value)
        yield


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory):
    with (
        tempfile.TemporaryDirectory(prefix="s3-", dir=tmp_path_factory.getbasetemp()) as directory,
        run_s3_server(Path(directory)) as server,
    ):
        yield server


@pytest.fixture
def s3_bucket(s3_server, monkeypatch):
    """The name of an empty bucket. This process and those that it starts get the server's environment."""
    for name, value in s3_server.environment.items():
        monkeypatch.setenv(name, value)
    name = s3_server.create_bucket()
    yield name
    s3_server.client.delete_bucket(Bucket=name)  # SeaweedFS deletes its objects too, and frees their space.


@pytest.fixture
def s3_proxy(s3_server, s3_bucket, monkeypatch):
    """An S3Proxy, which this process and those that it starts use as their endpoint."""
    with S3Proxy(s3_server) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint_url)
        yield proxy
