"""Clients that submit, read, follow, cancel, retry and delete jobs. They only record; checks.py evaluates it."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .jobs import compute_digest, write_job


def hash_exported_files(output_directory):
    paths = [path for path in output_directory.rglob("*") if ".forerun-staging" not in path.parts and path.is_file()]
    return {str(path.relative_to(output_directory)): compute_digest(path.read_bytes()) for path in paths}


class JobClient:
    def __init__(self, cluster, job_id, seed, deadline, earlier_ids=()):
        """The job is an edited copy of the jobs earlier_ids, and reuses them."""
        self.cluster = cluster
        self.job_id = job_id
        self.rng = random.Random(f"{seed}/{job_id}")
        self.deadline = deadline
        self.directory = cluster.root / "jobs" / job_id
        self.has_ended = threading.Event()
        self.reused_ids = [each for each in earlier_ids if each not in cluster.deleted_ids][-2:]
        self.first_id = (*earlier_ids, job_id)[0]

    def run_command(self, command, *arguments, **options):
        return self.cluster.run_client(command, self.job_id, *arguments, job_id=self.job_id, **options)

    def repeat_until_answered(self, *arguments):
        while self.cluster.run_client(*arguments, job_id=self.job_id)["exit_status"] == 3:
            if time.time() > self.deadline:
                return

    def export_results(self, name, *arguments, **options):
        """Run `results` into the ledger and directory called name, and record what it left there."""
        ledger, output_directory = self.directory / f"{name}.jsonl", self.directory / name
        arguments = ["--ledger", ledger, "--output-dir", output_directory, *arguments]
        event = self.run_command("results", *arguments, kind=name, **options)
        text = ledger.read_text(errors="replace") if ledger.exists() else ""
        fields = {"name": name, "ledger": text, "files": hash_exported_files(output_directory)}
        self.cluster.record_event("export", job_id=self.job_id, start=event["start"], **fields)

    def read_logs(self):
        """Look up the same few tasks as the jobs that this one reuses, commands first."""
        records = json.loads((self.directory / "expected.json").read_text())["records"]
        task_ids = random.Random(self.first_id).sample(sorted(records), len(records))
        for task_id in [*sorted(task_ids, key=lambda each: not records[each]["stderr"])[:2], task_ids[-1]]:
            self.run_command("logs", task_id, "--json")

    def follow_with_crashes(self, rng):
        while not self.has_ended.is_set():
            self.export_results("follow", "--follow", kill_after_s=rng.choice([1.5, 3, 6, 12, 60]))
            self.has_ended.wait(1)

    def read_until_ended(self, deadline):
        while time.time() < deadline:
            self.run_command("results")
            event = self.run_command("status", "--json")
            if event["exit_status"] == 0 and json.loads(event["stdout"])["state"] != "running":
                return
            time.sleep(1)

    def run_job(self):
        rng = self.rng
        gate_directory = self.directory.parent / self.first_id / "gate"
        parameters = write_job(self.first_id, rng, self.directory, gate_directory, not self.cluster.connection_file)
        self.cluster.record_event("job", job_id=self.job_id, **parameters)
        submit = ["submit", self.directory / "job.jsonl", "--job-id", self.job_id]
        submit += ["--speculation", rng.choice(["on", "on", "on", "off"])]
        submit += ["--priority", rng.choice([-1, 0, 0, 1]), *(f"--reuse={each}" for each in self.reused_ids)]
        if rng.random() < 0.3:
            self.cluster.run_client(*submit, job_id=self.job_id, kill_after_s=rng.uniform(0.5, 1.5))
        self.repeat_until_answered(*submit)
        with ThreadPoolExecutor() as pool:
            follower = pool.submit(self.follow_with_crashes, random.Random(rng.random()))
            try:
                self.drive_job(submit, parameters["failure_mode"], gate_directory)
            finally:
                self.has_ended.set()
            follower.result()

    def drive_job(self, submit, failure_mode, gate_directory):
        rng = self.rng
        if rng.random() < 0.3:
            time.sleep(rng.uniform(0, 8))
            self.repeat_until_answered("cancel", self.job_id)
            self.run_command("results")
            time.sleep(rng.uniform(0, 3))
            self.run_command("results")
            self.repeat_until_answered("retry", self.job_id)
        if rng.random() < 0.3:
            self.repeat_until_answered(*submit)
            other_file = self.cluster.root / "probe.jsonl"
            self.cluster.run_client("submit", other_file, "--job-id", self.job_id, kind="conflict", job_id=self.job_id)
        (self.directory / "external.bin").write_bytes(b"changed after submission")
        for earlier_id in self.reused_ids if rng.random() < 0.3 else ():
            self.cluster.deleted_ids.add(earlier_id)
            self.cluster.run_client("delete", earlier_id, job_id=earlier_id)
        if rng.random() < 0.3:
            with self.cluster.backup_lock:
                self.cluster.run_client("backup", self.cluster.root / "backup", kill_after_s=rng.choice([1, 2, 30]))
        self.read_until_ended(self.deadline)
        if failure_mode:
            options = []
            if failure_mode == "gated":
                (gate_directory / "open").touch()
                options = ["--accept-changed-mounts"]
            self.repeat_until_answered("retry", self.job_id, *options)
            self.read_until_ended(self.deadline)

    def has_job(self):
        """A deletion that got no answer may not have happened."""
        return self.run_command("status", "--json", kind="status_after_delete")["exit_status"] == 0

    def read_final_state(self):
        self.run_command("status", "--json", is_final=True)
        self.export_results("final")
        self.read_logs()
        self.export_results("follow", "--follow", kill_after_s=40, is_final=True)


def run_jobs(cluster, client_index, seed, submit_deadline, completion_deadline):
    """Run one job after another until submit_deadline, and return their clients."""
    clients, earlier_ids = [], []
    while time.time() < submit_deadline:
        clients.append(
            JobClient(cluster, f"job-{seed}-{client_index}-{len(clients)}", seed, completion_deadline, earlier_ids)
        )
        clients[-1].run_job()
        earlier_ids = [*earlier_ids, clients[-1].job_id] if clients[-1].rng.random() < 0.6 else []
    return clients
