"""Shared set-up of the scripts about operating the stores."""

import subprocess

from repro import Deployment, require

MIB = 1 << 20
STORE_NAMES = ["store-0", "store-1", "store-2"]


class SmallDiskDeployment(Deployment):
    """A running deployment with two workers, in which each store has a file system of size_mib."""

    def __init__(self, size_mib, **options):
        super().__init__(**options)
        for name in STORE_NAMES:
            (directory := self.get_data_directory(name)).mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)
        start_with_workers(self)

    def get_blob_mib(self, name):
        result = subprocess.run(["du", "-sm", self.get_data_directory(name) / "blobs"], capture_output=True)
        return int(result.stdout.split()[0])

    def list_blob_mib(self):
        return [self.get_blob_mib(name) for name in STORE_NAMES]


def start_with_workers(deployment, worker_count=2, slot_count=1):
    deployment.bootstrap()
    for index in range(worker_count):
        deployment.start_node(f"worker-{index}", "--slots", slot_count)
    require(deployment.wait_until_ready(worker_count), "the workers did not connect")
    return deployment
