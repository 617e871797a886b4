"""A user who runs one open job after another, records each call, and checks each reply."""

import itertools
import json
import shutil
import time
import warnings
from collections import Counter
from hashlib import sha256
from random import Random

from forerun import Client, ClusterUnavailableError
from forerun.cluster.users import add_user
from forerun.errors import AccessDeniedError
from forerun.net.access import UserRole
from tests.harness.support import run_forerun, wait_until, write_job_file

from .tasks import Plan

SAMPLE_COUNT = 4
JOB_TIMEOUT_S = 400


class Night:
    def __init__(self, job_id, plan, reused_ids):
        self.id, self.plan, self.reused_ids = job_id, plan, reused_ids
        self.records = {}  # Every record that a read has returned, unless a restore has undone it.
        self.submitted_count = 0


class User:
    def __init__(self, name, cluster, operator, seed, max_pause_s):
        self._max_pause_s = max_pause_s
        self.name, self.counts = name, Counter()
        self._cluster, self._operator, self._seed = cluster, operator, seed
        self._random = Random(f"{seed} {name}")
        self._directory = cluster.directory / name
        self._directory.mkdir()
        self._client = self._connect()
        self._backup_indices = itertools.count()

    def _connect(self):
        with self._operator.lock:
            return Client(add_user(self._operator.directory, self.name, UserRole.ADMIN))

    def run_nights(self, stopping):
        warnings.simplefilter("ignore", UserWarning)  # A repeated submission.
        previous = None
        for index in itertools.count():
            plan = Plan(self._random, self._create_random, self._directory, SAMPLE_COUNT)
            night = Night(f"{self.name}-{index}", plan, [previous.id] if previous else [])
            self._run_night(night, previous)
            self._call_client("delete", previous.id) if previous and previous.id in self._list_job_ids() else None
            previous = night
            if stopping.is_set():
                return self._client.close()

    def _create_random(self, task_id):
        return Random(f"{self._seed} {self.name} {task_id}")

    def _call_client(self, method, *arguments, **keywords):
        """Repeat a call until its outcome is known."""
        deadline = time.monotonic() + JOB_TIMEOUT_S
        while True:
            started_at, outcome = time.time(), "refused"
            try:
                result = getattr(self._client, method)(*arguments, **keywords)
                result, outcome = list(result) if method.startswith("iterate") else result, "ok"
                return result
            except AccessDeniedError:
                outcome = "denied"
                self._client.close()
                self._client = self._connect()
            except ClusterUnavailableError as error:
                outcome = f"unknown: {error}"
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.3)
            finally:
                self.counts[f"{method} {outcome.split(':')[0]}"] += 1
                with open(self._directory / "calls.jsonl", "a") as file:
                    print(
                        json.dumps([started_at, time.time(), method, str(arguments), str(keywords), outcome]), file=file
                    )

    def _list_job_ids(self):
        def list_jobs():
            status = self._call_client("get_status", ended_job_limit=None)
            return status.jobs is not None and [None, *(each.job_id for each in status.jobs)]

        return wait_until(list_jobs)

    def _run_night(self, night, previous):
        operations = [self._check_reads] * 4 + [self._cancel_and_retry, self._retry_job, self._rewind_job]
        for count in range(1, len(night.plan.submissions) + 1):
            self._submit_until(night, count)
            time.sleep(self._random.choice([0, 0, 0.5, self._max_pause_s]))
            if self._random.random() < 0.6:
                self._random.choice(operations)(night)
            if night.reused_ids and self._random.random() < 0.1:
                night.reused_ids = []
                self._call_client("delete", previous.id, files_only=True)
        self._call_client("close_job", night.id)
        if self._random.random() < 0.3:
            self._rewind_job(night)
            self._call_client("close_job", night.id)
        self._finish_job(night)
        if self._random.random() < 0.4:
            self._expire_and_restore(night)
        self.counts["nights"] += 1
        self.counts["commits"] += len(night.records)
        self.counts["skips"] += sum(each.skipped for each in night.records.values())
        self.counts["reused"] += sum(bool(each.reused_from) for each in night.records.values())

    def _submit_until(self, night, count):
        for index in range(night.submitted_count, count):
            header, lines = night.plan.submissions[index]
            path = write_job_file(self._directory / "append.jsonl", lines, **header)
            target = {"append": night.id} if index else {"job_id": night.id, "open": True}
            self._call_client("submit", path, reuse=night.reused_ids, **target)
        night.submitted_count = count

    def _read_records(self, night):
        results = self._call_client("iterate_results", night.id, follow=False, published_only=False)
        records = {each.id: each.record for each in results}
        assert len(records) == len(results), f"P3: {night.id} has a task that committed twice"
        for task_id, earlier in night.records.items():
            identities = [
                each and (each.attempt, each.digest, each.committed_at) for each in (earlier, records.get(task_id))
            ]
            assert identities[0] == identities[1], f"P1: {task_id} of {night.id} has changed: {identities}"
        for task_id in records.keys() - night.records.keys():
            night.plan.check_record(records[task_id], records)
        night.records = records

    def _check_reads(self, night):
        groups = self._call_client("iterate_released_groups", night.id, follow=False)
        output_directory, ledger = self._directory / "export", self._directory / "ledger"
        self._read_records(night)
        assert len(groups) == len(set(groups)), groups
        for group in groups:
            assert night.plan.list_group_tasks(group) <= night.records.keys(), (
                f"{group} of {night.id} was released early"
            )
        self._call_client("export_results", night.id, ledger=ledger, output_directory=output_directory)
        for record in night.records.values():
            for path, digest in (record.files or {}).items() if record.published else ():
                assert sha256((output_directory / record.id / path).read_bytes()).hexdigest() == digest, record
        shutil.rmtree(output_directory, ignore_errors=True)
        return groups

    def _cancel_and_retry(self, night):
        self._call_client("cancel", night.id)
        self._read_records(night)
        count = len(night.records)
        time.sleep(self._random.uniform(0, 1))
        self._read_records(night)
        assert len(night.records) == count, f"P3: {night.id} has committed after its cancellation"
        self._retry_job(night)

    def _retry_job(self, night):
        self._call_client("retry", night.id)

    def _back_up(self):
        directory = self._directory / f"backup-{next(self._backup_indices)}"
        self._call_client("backup", directory)
        return directory

    def _rewind_job(self, night):
        """Replace the job by a backup that was taken while it ran, and repeat its appends."""
        self._read_records(night)
        backup = self._back_up()
        time.sleep(self._random.uniform(0, 1))
        self._call_client("cancel", night.id)
        self._call_client("delete", night.id)
        time.sleep(self._random.choice([0, 2]))
        self._call_client("restore", backup, job_ids=night.id)
        shutil.rmtree(backup)
        self._read_records(night)
        count, night.submitted_count = night.submitted_count, self._random.randrange(night.submitted_count)
        self._submit_until(night, count)

    def _finish_job(self, night):
        """P5"""

        def get_final_report():
            return (report := self._call_client("get_report", night.id)).state != "running" and report

        report = wait_until(lambda: time.sleep(0.3) or get_final_report(), JOB_TIMEOUT_S)
        failed_ids = [each.id for each in report.failures]
        assert failed_ids == [night.plan.bad_id] * bool(night.plan.bad_id), report
        assert report.state == ("failed" if failed_ids else "succeeded") and not report.input_mismatch_count, report
        groups = self._check_reads(night)
        assert night.records.keys() == night.plan.models.keys() - night.plan.list_blocked_tasks(), report
        assert len(groups) == report.released_group_count == SAMPLE_COUNT - len(failed_ids), report
        if not failed_ids:
            run_forerun("verify", "--ledger", self._directory / "ledger")
        for name in "recomputed_count", "revoked_count", "invalidated_count":
            self.counts[name] += getattr(report, name)

    def _expire_and_restore(self, night):
        backup = self._back_up()
        self._call_client("delete", night.id, files_only=True)
        time.sleep(self._random.choice([0, 3]))
        self._read_records(night)
        self._call_client("restore", backup, job_ids=night.id)
        shutil.rmtree(backup)
        time.sleep(self._random.choice([0, 3]))
        self._check_reads(night)
