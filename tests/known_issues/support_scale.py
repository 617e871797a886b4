"""A night of sleeping tasks with a bucket, at a size that fits one machine."""

import json
import os
import random
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

import botocore.session
from botocore.config import Config
from repro import SCRATCH, Deployment, require, run_cli, wait_until

from forerun import Client, ForerunError
from forerun.programs import find_program

SMALL_BYTES, OBJECT_BYTES = 4097, 2**20 + 1
S3_PORT = 8333


def mount_tmpfs(directory, size_mb):
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mb}m", "tmpfs", directory], check=True)


def start_s3_server():
    """Start SeaweedFS with the buckets "cluster" and "backups", set the AWS variables, and return a client."""
    mount_tmpfs(Path("/tmp"), 1000)  # SeaweedFS has sockets there, named by port, which concurrent runs would share.
    mount_tmpfs(directory := SCRATCH / "s3", 16_000)
    identity = {"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}]}
    identity["actions"] = ["Admin", "Read", "Write", "List", "Tagging"]
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    (directory / "master.toml").write_text("[master.volume_growth]\ncopy_1 = 1\n")
    options = f"""-logtostderr server -dir=. -s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -s3.ip.bind=127.0.0.1
        -s3.port={S3_PORT}
        -master.telemetry=false -master.peers=none -s3.port.iceberg=0 -s3.config=s3.json -filer.localSocket=filer.sock
        -s3.localSocket=s3.sock -master.volumeSizeLimitMB=8192 -volume.max=100 -volume.minFreeSpace=100MiB"""
    environment = {"PATH": os.environ["PATH"], "HOME": str(directory), "GOMAXPROCS": "4"}
    command = [find_program("weed", "seaweedfs"), *options.split()]
    with open(directory / "log", "ab") as log:
        subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log)
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{S3_PORT}",
        AWS_ACCESS_KEY_ID="key",
        AWS_SECRET_ACCESS_KEY="secret",
        AWS_DEFAULT_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
        AWS_CONFIG_FILE=os.devnull,
        AWS_SHARED_CREDENTIALS_FILE=os.devnull,
    )
    config = Config(retries={"total_max_attempts": 1}, request_checksum_calculation="when_required", proxies={})
    client = botocore.session.Session().create_client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=config)

    def create_bucket(name):
        try:
            if name not in [each["Name"] for each in client.list_buckets()["Buckets"]]:
                client.create_bucket(Bucket=name)
            client.put_object(Bucket=name, Key="probe", Body=bytes(4096))
            client.copy_object(Bucket=name, Key="probe-copy", CopySource=f"{name}/probe")
            return True
        except Exception:
            return False

    require(all(wait_until(partial(create_bucket, name), 90) for name in ("cluster", "backups")), "no S3 server")
    return client


class NightCluster(Deployment):
    def __init__(self, scheduler_count, worker_count, slot_count, has_bucket=True):
        super().__init__(scheduler_count=scheduler_count)
        mount_tmpfs(self.directory / "data", 24_000)
        if has_bucket:
            run_cli("cluster", "add-bucket", self.directory / "config", "s3://cluster/data")
        self.stores = [name for name in self.ports if name.startswith("store")]
        self.schedulers = [name for name in self.ports if name.startswith("scheduler")]
        self.bootstrap()
        for index in range(worker_count):
            self.start_node(f"worker-{index}", "--slots", slot_count, "--memory-mb", 10**7, "--disk-mb", 2000)
        require(self.wait_until_ready(worker_count, timeout_s=150), "the workers did not connect")
        self.client = Client(self.connection)

    def get_counts(self, job_id):
        """Return the running, unverified, verified and committed counts and the first wait reason, or None."""
        try:
            report = self.client.get_report(job_id)
        except ForerunError:
            return None
        counts = report.running_count, report.unverified_count, report.verified_count, report.committed_count
        return *counts, "".join(report.wait_reasons[:1])[:70], report.state

    def get_cpu_s(self, name):
        fields = Path(f"/proc/{self.get_pid(name)}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def list_log_entries(self, text):
        lines = (line for path in self.directory.glob("*.log") for line in path.read_text().splitlines())
        return sorted((json.loads(line) for line in lines if line[:1] == "{" and text in line), key=lambda x: x["time"])


def throttle_process(pid, run_s, stop_s, is_done):
    """Stand in for a saturated core: let the process, but not its children, run for run_s of every run_s + stop_s."""

    def run_cycles():
        while not is_done():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(stop_s * random.uniform(0.5, 1.5))
            os.kill(pid, signal.SIGCONT)
            time.sleep(run_s)

    threading.Thread(target=run_cycles, daemon=True).start()
