"""Real executors on loopback, driven from synchronous tests."""

import asyncio
import itertools
import os
import time
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from forerun.blobs.directory import BlobDirectory
from forerun.blobs.pieces import PieceServer
from forerun.blobs.server import register_blob_handlers
from forerun.cluster.provision import create_cluster_files
from forerun.config import Member, NodeConfig, load_cluster_config
from forerun.job.format.spec import CommandSpec, ExternalFile, JobSettings
from forerun.messages.trees import HeldTrees, HoldTrees
from forerun.net.listener import Listener
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.outputs import FileSet, OutputFile
from forerun.store.objects.service import register_refusals
from forerun.trees.versions import SYSTEM, PinnedTree
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.trees.provider import TreeProvider
from tests.harness.blob_files import write_blob

JOB_KEY = 7
FIRST_INPUT_TASK = 1000
EXTERNAL_MTIME, SUBMITTED_AT = 1_600_000_000, 1_700_000_000
WAIT_FOR_TEST = "echo > started; while [[ -s started ]]; do sleep 0.01; done"
SYSTEM_TREES = {}  # The pin of every command. The first Harness adds this host's tree, as a job would.


def create_request(spec, inputs=(), task=0, cpus=1, memory_mb=0, corruption=None, **settings):
    input_tasks = list(range(FIRST_INPUT_TASK, FIRST_INPUT_TASK + len(inputs)))
    return ExecutionRequest(
        JOB_KEY, 0, task, spec, JobSettings(**settings), list(inputs), input_tasks, cpus, memory_mb, corruption
    )


def create_command(
    command, outputs=("out",), task_id="task", files=(), timeout_s=None, mtimes=None, trees=None, **options
):
    """mtimes has the times in seconds of some of files, by name. A mount that trees lacks is scanned for each run."""
    files = sorted(files, key=lambda file: file.name)
    mtimes = {file.name.removesuffix("/"): EXTERNAL_MTIME for file in files} | (mtimes or {})
    mtimes_ns = {name: int(mtime * 10**9) for name, mtime in mtimes.items()}
    spec = CommandSpec(task_id, 0, 0, command, list(outputs), files, timeout_s, mtimes_ns=mtimes_ns)
    return replace(create_request(spec, **options), submitted_at=SUBMITTED_AT, trees=trees or dict(SYSTEM_TREES))


def create_inline_input(task_id, path, data):
    return FileSet([OutputFile(path, sha256(data).digest(), len(data), data=data)], task_id)


def create_sleep_command():
    """Return a command line that no other process has."""
    return f"sleep 600.{time.time_ns()}"


def count_processes(command):
    return sum(process.info["cmdline"] == command.split() for process in psutil.process_iter(["cmdline"]))


async def hold_trees(provider, trees, sources, is_copied):
    pins = [(name, PinnedTree(tree_id, tuple(each.address for each in sources))) for name, tree_id in trees.items()]
    reports = asyncio.Queue()
    provider.set_listener(lambda message: isinstance(message, HeldTrees) and reports.put_nowait(message))
    report = provider.hold_trees(HoldTrees(JOB_KEY, pins, list(trees) * is_copied))
    while len(report.copied if is_copied else report.usable) < len(trees):
        if (report := await reports.get()).errors:
            break
    return report


async def pin_system_tree(config, directory):
    provider = TreeProvider(config, [], directory)
    SYSTEM_TREES[SYSTEM] = (await provider.own.report_trees([SYSTEM]))[SYSTEM].id
    assert not (await hold_trees(provider, SYSTEM_TREES, (), is_copied=True)).errors
    await provider.close()


class Worker:
    def __init__(self, runner, config, data_dir, disk_mb):
        self.runner = runner
        self.data_dir = data_dir
        node = NodeConfig(
            name=data_dir.name, role=Role.WORKER, address="127.0.0.1:0", data_dir=data_dir, disk_mb=disk_mb
        )
        self.executor = Executor(config, node)
        self.address = runner.run(self.executor.start())

    def run(self, request):
        return self.runner.run(self.executor.run_request(request))

    def run_command(self, command, **options):
        return self.run(create_command(command, **options)).output

    def read_stdout(self, command, **options):
        (file,) = self.run_command(f"exec > out\n{command}", **options).files
        return self.read_file(file).decode()

    def read_outputs(self, command, **options):
        return {file.path: self.read_file(file) for file in self.run_command(command, **options).files}

    def get_error(self, command, **options):
        with pytest.raises(ExecutionError) as caught:
            self.run_command(command, **options)
        return caught.value

    def report_tree(self, name):
        return self.runner.run(self.executor.trees.own.report_trees([str(name)]))[str(name)]

    def pin_trees(self, *names):
        """Return the value of create_command's trees for this host's present versions."""
        reports = self.runner.run(self.executor.trees.own.report_trees(map(str, names)))
        assert [report.error for report in reports.values()] == [""] * len(names)
        return SYSTEM_TREES | {name: report.id for name, report in reports.items()}

    def hold_trees(self, trees, sources=(), is_copied=False):
        """Return the HeldTrees in which every tree is usable and, with is_copied, copied; or one has an error."""
        return self.runner.run(hold_trees(self.executor.trees, trees, sources, is_copied))

    def read_file(self, file):
        return self.get_blob_path(file.digest).read_bytes() if file.data is None else file.data

    def get_blob_path(self, digest):
        return self.data_dir / "executor" / "blobs" / digest.hex()

    def list_files(self):
        """Leaves out symbolic links, such as the /bin of the sandboxes' shared root."""
        paths = [Path(parent, name) for parent, _, names in os.walk(self.data_dir) for name in names]
        return [path.name for path in paths if not os.path.islink(path)]

    def find_files(self, name):
        """Directories of executions may be deleted meanwhile, which os.walk tolerates and Path.rglob does not."""
        return [Path(parent, name) for parent, _, names in os.walk(self.data_dir) if name in names]

    def find_marker(self, name="started"):
        """Return the file that a command in WAIT_FOR_TEST polls, or None. Emptying it lets the command continue."""
        for marker in self.find_files(name):
            with suppress(OSError):
                if marker.stat().st_size:
                    return marker
        return None


class Harness:
    """Workers and a blob server in the role of a store, on one event loop."""

    def __init__(self, runner, directory):
        self.runner = runner
        self.directory = directory
        self.workers = []
        self._worker_numbers = itertools.count()
        create_cluster_files(directory / "cluster", ["127.0.0.1"] * 3, ["127.0.0.1"])
        self.store_blobs = BlobDirectory(directory / "store")
        server = RpcServer()
        register_blob_handlers(server, self.store_blobs, [Role.WORKER])
        PieceServer(self.store_blobs).register_handlers(server)
        register_refusals(server, "store-0")
        credentials = load_cluster_config(directory / "cluster", Role.STORE).credentials
        self.store_listener = self.call(Listener, "127.0.0.1:0", credentials, server.get_acceptors())
        self.config = replace(
            load_cluster_config(directory / "cluster", Role.WORKER),
            stores=[Member("store-0", f"127.0.0.1:{self.store_listener.port}")],
        )
        if not SYSTEM_TREES:
            runner.run(pin_system_tree(self.config, directory / "trees"))

    def start_worker(self, data_dir=None, disk_mb=0):
        """By default the worker keeps no released blob, so that a leaked reference shows as a file."""
        data_dir = data_dir or self.directory / f"worker-{next(self._worker_numbers)}"
        self.workers.append(Worker(self.runner, self.config, data_dir, disk_mb))
        return self.workers[-1]

    def store_file(self, name, data, executable=False):
        return ExternalFile(name, self.runner.run(write_blob(self.store_blobs, data)), len(data), executable)

    def share_file(self, name, data):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
        return ExternalFile(name, sha256(data).digest(), len(data), shared_path=str(path))

    def call(self, function, *arguments):
        """Call a synchronous function on the event loop."""

        async def call_function():
            return function(*arguments)

        return self.runner.run(call_function())

    def start_task(self, coroutine):
        return self.runner.get_loop().create_task(coroutine)

    @contextmanager
    def pause_command(self, worker, first_command, second_command="true", **options):
        """Yield the task of a script that waits between two commands. The task is done after the block."""
        command = f"{first_command}; echo > paused; while [[ -s paused ]]; do sleep 0.01; done; {second_command}"
        task = self.start_task(worker.executor.run_request(create_command(command, **options)))
        self.wait_until(lambda: worker.find_marker("paused") or (task.done() and task.result()))
        marker = worker.find_marker("paused")
        self.wait_until(lambda: marker.stat().st_size)  # The file exists before `echo` has written to it.
        yield task
        marker.write_bytes(b"")  # An overlay would not notice its deletion.
        self.wait_until(lambda: task.done() and not marker.exists())

    def wait_until(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            assert time.monotonic() < deadline, "the condition did not become true"
            self.runner.run(asyncio.sleep(0.01))

    def close(self):
        self.call(self.store_listener.close)
        for worker in self.workers:
            self.runner.run(worker.executor.close())
