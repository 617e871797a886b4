"""A ProcessCluster with schedulers, workers and clients, whose history is recorded and checked."""

import errno
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from forerun import Client
from forerun.cluster.provision import add_bucket
from forerun.sink.objects.names import MIN_OBJECT_BYTES
from forerun.worker.cache.packs import PackStore
from tests.faults.checker import find_violations, summarize_history
from tests.faults.history import HistoryFile
from tests.faults.load import BLOB_BYTES, Load, read_all_jobs
from tests.faults.recorder import RecordingClient
from tests.harness.cluster import LaunchOptions, ProcessCluster
from tests.harness.disk_damage import flip_bits
from tests.harness.support import wait_until

SLOT_COUNT = 4
# Followed by a shell script, which may mount filesystems and set the hostname without affecting other processes.
NAMESPACE_PREFIX = ["unshare", "--map-root-user", "--mount", "--uts", "sh", "-c"]
# Followed by a directory and a command, which gets a private tmpfs there. etcd preallocates 128 MB.
TMPFS_PREFIX = [*NAMESPACE_PREFIX, 'mkdir -p "$0" && mount -t tmpfs -o size=300m tmpfs "$0" && exec "$@"']


def build_bind_prefix(source, target):
    """Return the prefix of a command that sees source at the path target."""
    return [*NAMESPACE_PREFIX, 'mount --bind "$0" "$1" && shift && exec "$@"', source, target]


class FaultCluster(ProcessCluster):
    def __init__(
        self, directory, network, store_count=3, scheduler_count=2, worker_count=4, tmpfs_nodes=(), bucket=None
    ):
        super().__init__(directory, network, store_count, scheduler_count)
        if bucket:
            add_bucket(self.config_directory, bucket)
        self._blob_bytes = MIN_OBJECT_BYTES if bucket else BLOB_BYTES
        self.workers = []
        self._define_workers(worker_count)
        for name in tmpfs_nodes:
            self.launch_options[name].prefix = [*TMPFS_PREFIX, super().get_data_dir(name)]
        self.history = HistoryFile(directory / "history.jsonl")
        self.history.path.touch()
        self._tmpfs_nodes = tmpfs_nodes
        self._loads = []
        self._resources = ExitStack()
        with network.enter_host("observer"):  # No test partitions this host.
            self.observer = self._resources.enter_context(Client(self.config_directory))

    @property
    def nodes(self):
        return self.stores + self.schedulers + self.workers

    def close(self):
        super().close()
        self._resources.close()

    # Clients

    def connect_client(self, name):
        with self.network.enter_host(name):
            client = RecordingClient(name, self.config_directory, self.history, self.directory / name)
        return self._resources.enter_context(closing(client))

    def start_load(self, name="client", client_count=3, is_open=False):
        load = Load(
            [self.connect_client(f"{name}-{index}") for index in range(client_count)],
            blob_bytes=self._blob_bytes,
            is_open=is_open,
        )
        self._loads.append(self._resources.enter_context(closing(load)))
        load.wait_until_mid_job()
        return load

    # Workers

    def add_workers(self, count, **keywords):
        """Start count more workers and return their names. keywords are those of _define_workers."""
        names = self._define_workers(count, **keywords)
        self.start_nodes(*names)
        return names

    def _define_workers(self, count, slot_count=SLOT_COUNT, domain="{name}", options=(), **launch_fields):
        """By default each worker is its own failure domain. domain=None omits --failure-domain."""
        names = [f"worker-{len(self.workers) + index}" for index in range(count)]
        self.workers = self.workers + names
        for name in names:
            domain_options = [] if domain is None else ["--failure-domain", domain.format(name=name)]
            all_options = ["--port", "0", "--slots", str(slot_count), *domain_options, *options]
            self.launch_options[name] = LaunchOptions(options=all_options, **launch_fields)
        return names

    # Disks

    def get_data_dir(self, name):
        path = super().get_data_dir(name)
        return Path(f"/proc/{self.processes[name].pid}/root{path}") if name in self._tmpfs_nodes else path

    def corrupt_blobs(self, name):
        """Flip one bit in each blob of a worker, and return their paths."""
        paths = []
        for path in (self.get_data_dir(name) / "executor/blobs").glob("?" * 64):
            with suppress(FileNotFoundError):
                path.chmod(0o600)
                flip_bits(path, [0])
                paths.append(path)
        packs = PackStore(self.get_data_dir(name) / "executor/blobs")
        for path, offset, _ in map(packs.locate_blob, packs.restore_packs()):
            with suppress(FileNotFoundError):
                flip_bits(path, [offset])
                paths.append(path)
        return paths

    @contextmanager
    def keep_disks_full(self, *names):
        assert set(names) <= set(self._tmpfs_nodes), f"names={names} must be in tmpfs_nodes={self._tmpfs_nodes}"
        paths = [self.get_data_dir(name) / "filler" for name in names]
        stopped = threading.Event()
        with ThreadPoolExecutor(len(paths)) as threads:
            futures = [threads.submit(_consume_free_space, path, stopped) for path in paths]
            try:
                wait_until(lambda: not any(shutil.disk_usage(path.parent).free for path in paths))
                yield
            finally:
                stopped.set()
        for path, future in zip(paths, futures, strict=True):
            future.result()
            path.unlink()

    # Observation

    def get_status(self):
        exited = [name for name, process in self.processes.items() if process.poll() is not None]
        assert not exited, f"{exited} exited; the logs are in {self.directory}"
        return self.observer.get_status(ended_job_limit=0)

    def get_scheduler_status(self, name):
        def get_ready_status():
            status = self.get_status().schedulers[self.schedulers.index(name)]
            return status.state == "ready" and status

        return wait_until(get_ready_status)

    def find_leader(self):
        return wait_until(lambda: [store.name for store in self.get_status().stores if store.is_leader])[0]

    def find_busiest_scheduler(self):
        return max(self.get_status().schedulers, key=lambda scheduler: scheduler.partition_count).name

    def wait_until_ready(self):
        """Wait until every store is ready and every scheduler has exactly the running workers."""

        def is_ready():
            status, worker_count = self.get_status(), len(self.processes.keys() & self.workers)
            return all(store.state == "ready" for store in status.stores) and all(
                scheduler.worker_count == worker_count for scheduler in status.schedulers
            )

        wait_until(is_ready)

    def finish_history(self):
        """Call when every fault has been repaired. Finishes the load and reads every job again."""
        self.wait_until_ready()
        for load in self._loads:
            load.finish_jobs()
        read_all_jobs(self.connect_client("final"), self.history)

    def check_history(self):
        """Check the history and the logs so far. Every job must have ended."""
        problems = self.list_problems()
        assert not problems, "\n".join([f"the history and the logs are in {self.directory}", *problems])
        assert summarize_history(self.history.read_events())["commits"] > 0

    def list_problems(self):
        """Return one example of each kind of violation, and the problems in the logs."""
        violations = {violation.kind: violation for violation in find_violations(self.history.read_events())}
        return [*map(str, violations.values()), *self.list_log_problems()]


def _consume_free_space(path, stopped):
    """Append to path until stopped is set, so that the space which a node frees is taken too."""
    with path.open("wb", buffering=0) as file:
        while not stopped.is_set():
            try:
                file.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                stopped.wait(0.005)
