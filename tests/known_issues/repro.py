"""Support for scripts that show a bug on unchanged forerun processes.

Importing this module restarts the script in its own network, PID and mount namespaces (as root). Its ports, firewall
rules and mounts are then private, its signals reach only its own processes, and every node ends with it.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

EXIT_HOLDS, EXIT_BUG, EXIT_INCONCLUSIVE = 0, 1, 2


def _restart_isolated():
    scratch = tempfile.mkdtemp(prefix="repro-", dir=os.environ.get("REPRO_ROOT", "/var/tmp"))
    os.chmod(scratch, 0o755)
    environment = os.environ | {"REPRO_SCRATCH": scratch, "PATH": os.environ["PATH"] + ":/usr/sbin"}
    # bash stays as PID 1 to reap orphaned nodes.
    command = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
    command += ["bash", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?', "bash"]
    command += [sys.executable, "-u", *sys.argv]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_INCONCLUSIVE))
    process = subprocess.Popen(command, env=environment)
    try:
        sys.exit(process.wait())
    finally:
        process.kill()
        process.wait()
        if os.environ.get("REPRO_KEEP"):
            print(f"kept {scratch}", file=sys.stderr)
        else:
            shutil.rmtree(scratch, ignore_errors=True)


def _exit_on_exception(*exception_info):
    traceback.print_exception(*exception_info)
    print(f"INCONCLUSIVE: {exception_info[1]!r}"[:300], flush=True)
    os._exit(EXIT_INCONCLUSIVE)


if "REPRO_SCRATCH" not in os.environ:
    _restart_isolated()
sys.excepthook = _exit_on_exception
SCRATCH = Path(os.environ["REPRO_SCRATCH"])
CONTROL = "--control" in sys.argv
FORERUN = [sys.executable, "-m", "forerun"]
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")


def report_verdict(holds, message):
    """End the script. message gives the expected and the observed value."""
    print(f"{'HOLDS' if holds else 'BUG'}: {message}", flush=True)
    os._exit(EXIT_HOLDS if holds else EXIT_BUG)


def require(condition, message):
    """End the script without a verdict if its set-up failed."""
    if not condition:
        print(f"INCONCLUSIVE: {message}", flush=True)
        os._exit(EXIT_INCONCLUSIVE)


def wait_until(predicate, timeout_s, interval_s=0.2):
    """Return the first true value of predicate(), or its last value after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def run_cli(*args, check=True, timeout_s=300, program=FORERUN, **options):
    options.setdefault("cwd", SCRATCH)
    result = subprocess.run([*program, *map(str, args)], capture_output=True, text=True, timeout=timeout_s, **options)
    require(not check or result.returncode == 0, f"{args[0]} exited {result.returncode}: {result.stderr[-300:]!r}")
    return result


def write_job(name, lines):
    path = SCRATCH / f"{name}.jsonl"
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def read_json_lines(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


class Cluster:
    """A cluster from `forerun cluster up`, which receives options."""

    def __init__(self, *options, name="cluster", program=FORERUN):
        self.directory = self.connection = SCRATCH / name
        self.program = program
        run_cli("cluster", "up", self.directory, *options, program=program)

    def run_cli(self, *args, **options):
        return run_cli(*args, "--cluster", self.connection, **({"program": self.program} | options))

    def get_pid(self, name):
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return next(node["pid"] for node in nodes if node["name"] == name)

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def signal_node(self, name, signal_number):
        """Signal the node's process group, which includes a store's etcd member."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.get_pid(name), signal_number)

    def kill_node(self, name):
        self.signal_node(name, signal.SIGKILL)
        time.sleep(0.3)

    def start_node(self, name):
        run_cli("cluster", "start-node", self.directory, name, program=self.program)

    def get_status(self):
        return json.loads(self.run_cli("status", "--json", check=False).stdout or "{}")

    def submit_job(self, path, *options):
        return self.run_cli("submit", path, *options).stdout.strip()

    def get_report(self, job_id):
        return json.loads(self.run_cli("status", job_id, "--json").stdout)

    def wait_for_report(self, job_id, timeout_s=120):
        """Return the job's report when it ends, or after timeout_s."""
        self.run_cli("wait", job_id, "--timeout", timeout_s, check=False, timeout_s=timeout_s + 60)
        return self.get_report(job_id)

    def export_results(self, job_id):
        """Return the ledger's lines and a new directory with the published files."""
        directory = Path(tempfile.mkdtemp(prefix="export-", dir=SCRATCH))
        self.run_cli("results", job_id, "--ledger", directory / "ledger.jsonl", "--output-dir", directory / "files")
        return read_json_lines(directory / "ledger.jsonl"), directory / "files"


class Deployment(Cluster):
    """A cluster deployed as on several machines: `cluster init`, then one command per node. It starts no workers."""

    def __init__(self, store_count=3, scheduler_count=1, name="deployment", first_port=7400, program=FORERUN):
        self.directory, self.program, self.processes = SCRATCH / name, program, {}
        self.connection = self.directory / "config/client.json"
        self.ports = {f"store-{index}": first_port + 3 * index for index in range(store_count)}
        self.ports |= {f"scheduler-{index}": first_port + 20 + index for index in range(scheduler_count)}
        options = [f"--{node.split('-')[0]}=127.0.0.1:{port}" for node, port in self.ports.items()]
        run_cli("cluster", "init", self.directory / "config", *options, program=program)

    def bootstrap(self):
        for name in self.ports:
            self.start_node(name, *["--bootstrap"] * name.startswith("store"))
        require(self.wait_until_ready(), "the stores did not start")
        return self

    def get_pid(self, name):
        return self.processes[name].pid

    def start_node(self, name, *options, prefix=(), environment=None):
        """prefix is a wrapper command, such as one that gives the node its own mounts."""
        role = name.split("-")[0]
        command = [*prefix, *self.program, role, "--config", self.directory / "config", "--name", name]
        command += ["--data-dir", self.get_data_directory(name), "--listen-host", "127.0.0.1"]
        if role == "worker":
            command += ["--port", 0, "--advertise-host", "127.0.0.1", "--failure-domain", name]
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, [*command, *options])), stdout=log, stderr=log, start_new_session=True, env=environment
            )

    def kill_node(self, name):
        self.signal_node(name, signal.SIGKILL)
        self.processes[name].wait()

    def wait_until_ready(self, worker_count=0, store_count=None, timeout_s=90):
        expected_count = store_count or sum(name.startswith("store") for name in self.ports)

        def is_ready():
            status = self.get_status()
            ready_count = sum(store["state"] == "ready" for store in status.get("stores", ()))
            return ready_count >= expected_count and len(status.get("workers", ())) >= worker_count

        return wait_until(is_ready, timeout_s)
