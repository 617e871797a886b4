"""Run benchmarks/bucket.py against several storage servers of equal size (journal/bucket.md#several-servers).

TMPDIR=/dev/shm python -m experiments.bucket_servers.measure --servers 4 --total-mb 3200 --compute-s 14

Each is a SeaweedFS gateway and volume server on its own loopback address and cores.
"""

import json
import os
import runpy
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from benchmarks import bucket
from benchmarks.night.storage import list_commands, wait_until_writable
from forerun.programs import find_program
from tests.harness.s3 import S3Server

S3_PORT = 8333


class ServerGroup(S3Server):
    def __init__(self, hosts):
        super().__init__(S3_PORT, host=hosts[0])
        self.hosts = hosts

    def create_bucket(self):
        name = f"bucket-{os.urandom(6).hex()}"
        for host in self.hosts:
            wait_until_writable(f"http://{host}:{S3_PORT}", name, host, self.hosts[0])
        return name


def main():
    parser = bucket.create_parser(__doc__)
    parser.add_argument("--servers", type=int, default=2)
    parser.add_argument("--server-cores", type=int, default=4)
    arguments = parser.parse_args()
    group = ServerGroup([f"127.0.41.{index + 1}" for index in range(arguments.servers)])
    os.environ.update(group.environment, GATEWAY_HOSTS=" ".join(group.hosts), GATEWAY_PORT=str(S3_PORT))
    os.environ["PYTHONPATH"] = str(Path(__file__).parent)
    runpy.run_path(str(Path(__file__).with_name("sitecustomize.py")))
    credentials = [{"accessKey": group.access_key, "secretKey": group.secret_key}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for index, host in enumerate(group.hosts):
            (directory := root / host).mkdir()
            (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
            cores = f"{index * arguments.server_cores}-{(index + 1) * arguments.server_cores - 1}"
            for command in list_commands(host, group.hosts[0], S3_PORT):
                process = subprocess.Popen(
                    ["taskset", "-c", cores, find_program("weed", "seaweedfs"), "-logtostderr", *command],
                    cwd=directory,
                    env={"PATH": os.environ["PATH"], "HOME": str(directory)},
                    stderr=subprocess.DEVNULL,
                )
                stack.enter_context(process)
                stack.callback(process.kill)
                group.process_ids.append(process.pid)
        bucket.run_measurements(group, root, arguments)


if __name__ == "__main__":
    main()
