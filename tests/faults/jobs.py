"""Jobs of command tasks whose executions wait at a barrier, so that a test decides when each one ends."""

import asyncio
import signal
import time
from contextlib import suppress
from typing import NamedTuple

import psutil

from forerun.client.api import PreparedJob
from forerun.config import load_cluster_config
from forerun.job.compile.compiler import compile_tasks
from forerun.sink.client import SinkClient
from tests.harness.support import is_running, read_ledger, run_forerun, wait_until, write_job_file

_BARRIER_ARGUMENTS = ["sleep", "86400"]
BARRIER_WAIT = " ".join(_BARRIER_ARGUMENTS)
RELEASED_STATUS = 128 + signal.SIGUSR1
# A statement that blocks until its process gets SIGUSR1. Unlike a file, a signal also reaches a confined command.
BARRIER = f"{BARRIER_WAIT} || {{ status=$?; ((status == {RELEASED_STATUS})) || exit $status; }}"


def create_command(task_id, *statements, inputs=(), **fields):
    """Return a task whose result is the file `output`."""
    return {"id": task_id, "inputs": list(inputs), "command": "\n".join(statements), "outputs": ["output"], **fields}


class BlockedExecution(NamedTuple):
    worker: str
    task_id: str
    process: psutil.Process  # The barrier's.

    def is_running(self):
        return is_running(self.process)


def release_executions(executions, signal_number=signal.SIGUSR1):
    for execution in executions:
        with suppress(psutil.NoSuchProcess):
            execution.process.send_signal(signal_number)


class SubmittedJob:
    """Submits tasks to a FaultCluster. Only one running job of a cluster may use BARRIER."""

    def __init__(self, cluster, tasks, job_id="job", partition_count=None, is_open=False, **header):
        """partition_count overrides the compiler, which gives a small job one partition."""
        self.id = job_id
        self._cluster = cluster
        self._client = cluster.observer
        if partition_count is None:
            job = write_job_file(cluster.directory / f"{job_id}.jsonl", tasks, **header)
        else:
            job = PreparedJob(compile_tasks(tasks, partition_count, len(tasks) // 2, header), compile_s=0)
        self._client.submit(job, job_id=job_id, open=is_open)

    def run_command(self, name, *arguments):
        """Run `forerun NAME` on the cluster, and return its stdout."""
        with self._cluster.network.enter_host("observer"):
            return run_forerun(name, *arguments, "--cluster", self._cluster.config_directory).stdout

    def get_report(self):
        return self._client.get_report(self.id)

    def read_outputs(self):
        """Return the text of `output` for each published task that is committed."""
        return {each.id: each.read_text("output") for each in self._client.iterate_results(self.id, follow=False)}

    def read_ledger(self):
        """Return the records of a job that has succeeded, by task id, once `forerun verify` has accepted them."""
        path = self._cluster.directory / f"{self.id}.ledger"
        self._client.export_results(self.id, ledger=path)
        run_forerun("verify", "--ledger", path)
        return {record["id"]: record for record in read_ledger(path)}

    def list_blocked_executions(self, *workers):
        """Return the executions that wait at BARRIER on workers, by default on any."""
        executions = []
        for name in workers or self._cluster.processes.keys() & self._cluster.workers:
            for process in list_descendants(self._cluster.processes[name]):
                with suppress(psutil.Error, KeyError):  # The process has exited.
                    if process.cmdline() == _BARRIER_ARGUMENTS:
                        executions.append(BlockedExecution(name, process.environ()["FORERUN_TASK_ID"], process))
        return executions

    def wait_while_running(self, condition):
        """Return the first true value of condition(report). The job must not end before."""

        def check_report(report):
            assert report.state == "running", report
            return condition(report)

        return self._poll_reports(check_report)

    def check_keeps_running(self, duration_s):
        deadline = time.monotonic() + duration_s
        self.wait_while_running(lambda _: time.monotonic() > deadline)

    def wait_for_commits(self, count):
        """Wait until count tasks are committed. No task may fail before."""
        self.wait_while_running(lambda report: report.committed_count >= count or report.failed_count)
        assert self.get_report().failures == []

    def wait_for_logged_rows(self, count):
        """Wait until the logs have count committed or revocable rows. No task may fail before."""

        async def count_rows():
            async with SinkClient(load_cluster_config(self._cluster.config_directory)) as sink:
                return sum(each.committed_count + each.verified_count for each in (await sink.get_job(self.id))[1])

        def has_rows(report):
            with self._cluster.network.enter_host("observer"):
                return report.committed_count + report.verified_count >= count and asyncio.run(count_rows()) >= count

        self.wait_while_running(lambda report: report.failed_count or has_rows(report))
        assert self.get_report().failures == []

    def wait_for_blocked_executions(self, count, excluded=()):
        """Return the executions at BARRIER that are not in excluded, once there are at least count."""

        def list_executions(_):
            executions = [each for each in self.list_blocked_executions() if each not in excluded]
            return len(executions) >= count and executions

        return self.wait_while_running(list_executions)

    def wait_for_reason(self, noun):
        """Wait until one of the reasons why the job waits contains noun."""
        self.wait_while_running(lambda report: any(str(noun) in reason for reason in report.wait_reasons))

    def wait_for_status_line(self, *nouns):
        """Wait until one line of `forerun status` contains all of nouns."""

        def has_line(_):
            return any(all(str(noun) in line for noun in nouns) for line in self.run_command("status").splitlines())

        self.wait_while_running(has_line)

    def run_to_end(self, expected_state="succeeded", executions=None):
        """Release executions, by default all that reach BARRIER, and return the final report."""

        def get_final_report(report):
            release_executions(self.list_blocked_executions() if executions is None else executions)
            return report.state != "running" and report

        report = self._poll_reports(get_final_report)
        assert report.state == expected_state, report
        return report

    def stop_nodes(self, signal_number, *names):
        """Signal the nodes' main processes and wait for their exit. A worker that drains may finish its executions."""
        if signal_number == signal.SIGKILL:
            self._cluster.kill_nodes(*names)
            return
        for name in names:
            self._cluster.processes[name].send_signal(signal_number)
        draining = [name for name in names if name in self._cluster.workers and signal_number == signal.SIGTERM]

        def have_drained():
            release_executions(self.list_blocked_executions(*draining))
            return all(self._cluster.processes[name].poll() is not None for name in draining)

        if draining:
            wait_until(have_drained)
        self._cluster.wait_for_exits(*names)

    def _poll_reports(self, condition):
        try:
            return wait_until(lambda: condition(self.get_report()))
        except AssertionError as error:
            error.add_note(self.run_command("status"))
            raise


def list_descendants(popen):
    """Return the descendants of a node's process, each after its parent."""
    with suppress(psutil.NoSuchProcess):
        if popen.returncode is None:
            return psutil.Process(popen.pid).children(recursive=True)
    return []


def list_suspected_workers(cluster):
    """Return the names of the workers that are blamed, quarantined or on probation."""
    workers = cluster.get_status().workers
    return [each.name for each in workers if each.blame_count or each.state in ("quarantined", "probation")]
