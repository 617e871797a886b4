"""Jobs that grow. The simulator and tests/faults add the faults, and tests/unit/job/test_appends.py the refusals."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from forerun import Client, ForerunError, InvalidInputError, Job, verify_ledger
from forerun.client.api import generate_job_id
from forerun.workloads import check_ledger
from tests.faults.load import create_task
from tests.harness.gate import build_gate_test, build_gate_wait
from tests.harness.objects import SIZE, BucketView, create_content, create_producer
from tests.harness.support import TIMEOUT_S, read_ledger, run_forerun, start_forerun, wait_until, write_job_file


def create_sample(name, **fields):
    return [
        create_task(f"{name}/align", ["reference"], output_bytes=20_000, group=name),
        create_task(f"{name}/call", [f"{name}/align"], output_bytes=20_000, group=name, keep=True, **fields),
        create_task(f"{name}/report", [f"{name}/call"], group=name),
    ]


def create_command(task_id, command, inputs=(), **fields):
    return {"id": task_id, "inputs": list(inputs), "command": command, "outputs": ["output"], **fields}


class OpenJob:
    def __init__(self, client, directory, tasks, reuse=(), **header):
        self.id, self.client, self._directory, self._reuse = generate_job_id(), client, directory, reuse
        client.submit(self.write_file(tasks, **header), job_id=self.id, open=True, reuse=reuse)

    def write_file(self, tasks, **header):
        return write_job_file(self._directory / f"{generate_job_id()}.jsonl", tasks, **header)

    def append(self, tasks, **header):
        self.client.submit(self.write_file(tasks, **header), append=self.id, reuse=self._reuse)

    def wait_until_idle(self):
        return wait_until(lambda: (report := self.client.get_report(self.id)).is_idle and report)

    def finish(self, expected_state="succeeded"):
        self.client.close_job(self.id)
        report = self.client.wait(self.id, timeout_s=TIMEOUT_S)
        assert report.state == expected_state, report
        return report

    def read_outputs(self):
        return {each.id: each.read_bytes() for each in self.client.iterate_results(self.id, follow=False)}


def test_night_in_appends_equals_one_file_and_releases_each_sample_once(shared_cluster, client, tmp_path):
    cluster, job_id, names = ["--cluster", shared_cluster.directory], generate_job_id(), ["s1", "s2", "s3"]
    parts = [[create_task("reference", keep=True, corrupt_attempts=1, audit_delay_ms=1500)], *map(create_sample, names)]
    parts.append([create_task("cohort", [f"{name}/call" for name in names])])
    paths = [write_job_file(tmp_path / f"{index}.jsonl", part) for index, part in enumerate(parts)]
    ledger, export = tmp_path / "ledger", ["--ledger", tmp_path / "ledger", "--output-dir", tmp_path / "out"]

    run_forerun("submit", paths[0], "--open", "--job-id", job_id, *cluster)
    with start_forerun("results", job_id, "--follow", "--print-groups", *export, *cluster) as follower:
        for path in paths[1:]:
            client.submit(path, append=job_id)
        assert run_forerun("submit", paths[1], "--append", job_id, *cluster).stdout == f"{job_id}\n"
        wait_until(lambda: client.get_report(job_id).is_idle)
        status = run_forerun("status", job_id, *cluster).stdout
        run_forerun("close", job_id, *cluster)
        stdout, stderr = follower.communicate(timeout=TIMEOUT_S)

    assert follower.returncode == 0, stderr
    assert "running: 11 of 11" in status and "open: 4 appends" in status and "3 of 3 released" in status
    assert sorted(json.loads(line)["group"] for line in stdout.splitlines()) == names
    tasks = check_ledger.load_job(write_job_file(tmp_path / "all.jsonl", [task for part in parts for task in part]))
    assert not list(check_ledger.find_record_violations(check_ledger.Expectation.compute(tasks), read_ledger(ledger)))
    assert sorted(each["id"] for each in read_ledger(ledger) if each.get("published")) == [
        "cohort",
        *(f"{name}/report" for name in names),
    ]
    run_forerun("verify", *export)
    run_forerun("results", job_id, "--follow", *export, *cluster)  # Resumes lines that lack final_task_count.
    assert len(read_ledger(ledger)) == 11
    run_forerun("submit", paths[2], "--append", job_id, *cluster)
    late = write_job_file(tmp_path / "late.jsonl", create_sample("s4"))
    assert "it is closed" in run_forerun("submit", late, "--append", job_id, *cluster, expected_status=2).stderr
    assert f"{job_id}" in run_forerun("status", "--find", "s3", *cluster).stdout


def test_ledger_without_the_last_append_fails_verification(client, tmp_path):
    job = OpenJob(client, tmp_path, [create_task("reference", keep=True)])
    job.wait_until_idle()
    client.export_results(job.id, ledger=tmp_path / "early")
    job.append([create_command("cohort", "exit 1", ["reference"])])
    job.finish("failed")
    client.export_results(job.id, ledger=tmp_path / "final")

    assert verify_ledger(tmp_path / "early").was_open
    assert verify_ledger(tmp_path / "final").difference_counts == {"missing lines": 1}
    assert verify_ledger(tmp_path / "final", partial=True).passed


def test_open_group_is_released_only_once_it_is_complete(client, tmp_path):
    job = OpenJob(client, tmp_path, [], open_groups=["tasks", "header", "close", "unused"])
    with ThreadPoolExecutor() as threads:
        released = threads.submit(lambda: list(client.iterate_released_groups(job.id)))
        late = threads.submit(client.wait_for_group, job.id, "late", timeout_s=TIMEOUT_S)
        names = ["tasks", "header", "close"]
        job.append([create_task(f"{name}/lane1", group=name, keep=True) for name in names], open_groups=names)
        report = job.wait_until_idle()
        assert (report.group_count, report.released_group_count) == (3, 0)
        assert client.get_group_status(job.id, "tasks").state == "waiting"
        with pytest.raises(ForerunError, match="it is open"):
            client.export_group(job.id, "tasks", ro_crate=tmp_path / "crate")

        job.append([create_task("tasks/merge", ["tasks/lane1"], group="tasks"), create_task("x", group="late")])
        job.append([], complete_groups=["header"])
        assert job.wait_until_idle().released_group_count == 3
        assert [client.get_group_status(job.id, name).released for name in names] == [True, True, False]
        with pytest.raises(InvalidInputError, match="group 'header' is complete"):
            job.append([create_task("header/lane2", group="header")])
        assert job.finish().released_group_count == 4
        assert sorted(released.result()) == ["close", "header", "late", "tasks"]
        assert late.result().released
    client.export_group(job.id, "tasks", ledger=tmp_path / "ledger")
    assert verify_ledger(tmp_path / "ledger").passed


def test_concurrent_clients_append_each_file_once(shared_cluster, client, tmp_path):
    job = OpenJob(client, tmp_path, [create_task("reference", keep=True)])
    paths = [job.write_file(create_sample(f"s{index}")) for index in range(6)]

    def append_files(first_index):
        with Client(shared_cluster.directory) as own_client:
            for path in paths[first_index:] + paths[:first_index]:
                own_client.submit(path, append=job.id)

    with ThreadPoolExecutor() as threads:
        list(threads.map(append_files, [0, 0, 2, 4]))
    report = job.finish()
    assert (report.append_count, report.committed_count, report.released_group_count) == (6, 19, 6)


def test_builder_appends_commands_with_new_files_and_mounts(client, tmp_path):
    (tools := tmp_path / "tools").mkdir()
    (tools / "suffix").write_text("mounted\n")
    first = Job(environment={"LABEL": "night"})
    seed = first.add_synthetic("seed", output_bytes=40, keep=True)
    reference = first.add_command("reference", "echo reference > output", outputs="output", keep=True)
    job_id = client.submit(first, open=True)
    wait_until(lambda: client.get_report(job_id).is_idle)

    (reads := tmp_path / "reads").write_text("reads\n")
    second = Job()
    command = "test {reference} -nt {reads}; (echo $LABEL; wc -c < {seed}; cat {reference} {reads} {suffix}) > output"
    values = {"seed": seed, "reference": reference, "reads": reads, "suffix": str(tools / "suffix")}
    second.add_command("sample", command, outputs="output", mounts=[tools], **values)
    client.submit(second, append=job_id)
    client.close_job(job_id)

    assert client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"
    assert [each.read_text() for each in client.iterate_results(job_id)] == ["night\n40\nreference\nreads\nmounted\n"]
    assert str(tools) in client.explain_task(job_id, "sample").tools.mounts


def test_retry_of_open_job_runs_failed_tasks_and_keeps_running_ones(client, tmp_path):
    slow = create_command("slow", f"{build_gate_wait(tmp_path / 'gate')}; echo slow > output", network=True)
    flaky = create_command(
        "flaky", f"{build_gate_test(tmp_path / 'fix')}; echo fixed > output", keep=True, network=True
    )
    job = OpenJob(client, tmp_path, [create_task("reference", keep=True)])
    assert not client.retry(job.id)
    job.append([slow])
    job.append([flaky])
    wait_until(lambda: client.get_report(job.id).failed_count)
    job.append([create_command("cohort", "cp inputs/flaky/output output", ["flaky"])])
    wait_until(lambda: client.get_report(job.id).blocked_count)
    wait_until(lambda: client.explain_task(job.id, "slow").task.state == "running")

    (tmp_path / "fix").touch()
    assert client.retry(job.id)
    wait_until(lambda: "cohort" in job.read_outputs())
    (tmp_path / "gate").touch()
    job.finish()
    assert job.read_outputs() == {"slow": b"slow\n", "cohort": b"fixed\n"}
    assert client.explain_task(job.id, "slow").task.attempt == 1


def test_cancelled_open_job_takes_appends_again_after_retry(client, tmp_path):
    job = OpenJob(client, tmp_path, [create_task("reference", keep=True, output_bytes=20_000)])
    job.wait_until_idle()
    client.cancel(job.id)
    with pytest.raises(InvalidInputError, match="it is cancelled"):
        job.append(create_sample("s1"))
    client.retry(job.id)
    job.append(create_sample("s1"))
    assert job.finish().committed_count == 4


def test_dry_run_of_append_has_the_outcome_of_the_append_and_changes_nothing(shared_cluster, client, tmp_path):
    job = OpenJob(client, tmp_path, [create_task("reference", keep=True)])
    first_path, second_path = job.write_file(create_sample("s1")), job.write_file(create_sample("s2"))
    options = ["--append", job.id, "--dry-run", "--cluster", shared_cluster.directory]
    assert run_forerun("submit", first_path, *options).stdout.startswith("3 tasks: 0 will be reused, 3 will run")
    assert client.get_task_count(job.id) == 1

    client.submit(first_path, append=job.id)
    job.finish()
    assert client.preview_reuse(first_path, (), append=job.id).task_count == 0
    with pytest.raises(InvalidInputError, match="it is closed"):
        client.preview_reuse(second_path, (), append=job.id)


def test_job_without_tasks_succeeds_when_it_is_closed(shared_cluster, client, tmp_path):
    job = OpenJob(client, tmp_path, [])
    run_forerun("status", "--cluster", shared_cluster.directory)
    assert job.finish().task_count == 0
    run_forerun("results", job.id, "--ledger", tmp_path / "ledger", "--cluster", shared_cluster.directory)
    client.delete(job.id)
    with pytest.raises(InvalidInputError, match="not submitted with --open"):
        client.submit(job.write_file([]), append=client.submit(job.write_file([create_task("task")])))


def test_append_with_reuse_can_be_repeated_after_the_earlier_job_is_deleted(client, tmp_path):
    earlier = OpenJob(client, tmp_path, tasks := [create_task("sample")])
    earlier.finish()
    job = OpenJob(client, tmp_path, [], reuse=earlier.id)
    job.append(tasks)
    client.delete(earlier.id)

    job.append(tasks)

    assert job.finish().append_count == 1


def test_results_are_reused_between_open_and_closed_jobs(client, tmp_path):
    parts = [
        [create_command("reference", "echo reference > output", keep=True)],
        [create_command("sample", "cat inputs/*/output > output", ["reference"], keep=True)],
        [create_command("cohort", "cat inputs/*/output > output", ["sample"])],
    ]
    first = OpenJob(client, tmp_path, parts[0])
    for part in parts[1:]:
        first.append(part)
    first.finish()
    whole = client.submit(first.write_file([task for part in parts for task in part]), reuse=first.id)
    assert client.wait(whole, timeout_s=TIMEOUT_S).reused_count == 3

    second = OpenJob(client, tmp_path, parts[0], reuse=whole)
    second.append(parts[1])
    assert client.preview_reuse(second.write_file(parts[2]), whole, append=second.id).task_count == 1
    second.append([*parts[2], create_command("new", "cat inputs/*/output > output", ["sample"])])
    assert second.finish().reused_count == 3
    assert second.read_outputs() == {"cohort": b"reference\n", "new": b"reference\n"}


def test_restored_open_job_continues_from_its_kept_outputs(start_cluster, tmp_path):
    (tmp_path / "reads").write_text("reads\n")
    with Client(start_cluster(workers=2).directory) as client:
        job = OpenJob(client, tmp_path, [create_producer("reference", 50_000, keep=True)])
        job.wait_until_idle()
        client.backup(tmp_path / "backup")
        job.append(
            [
                create_command(
                    "s1", "cat reads inputs/*/output > output", ["reference"], files={"reads": "reads"}, keep=True
                )
            ]
        )
        job.wait_until_idle()
        client.backup(tmp_path / "backup")
        assert client.restore(tmp_path / "backup", number=1).unchanged_count == 1

    with Client(start_cluster(workers=2).directory) as job.client:
        assert job.client.restore(tmp_path / "backup").unchanged_count == 0
        job.append([create_command("cohort", "cp inputs/s1/output output", ["s1"])])
        assert job.finish().recomputed_count == 0
        assert job.read_outputs() == {"cohort": b"reads\n" + create_content("reference", 50_000)}
        assert job.client.restore(tmp_path / "backup").unchanged_count == 1


def test_appends_put_files_into_the_bucket_and_read_objects(start_cluster, s3_server, s3_bucket, tmp_path):
    view, sources = BucketView(s3_server, s3_bucket), s3_server.create_bucket()
    with Client(start_cluster(workers=2, schedulers=1, bucket=view.url).directory) as client:
        job = OpenJob(client, tmp_path, [create_producer("reference", keep=True)])
        for name in "s1", "s2":
            (tmp_path / name).write_bytes(create_content(name))
            s3_server.write_object(sources, name, name.encode())
            files = {"stored": name, "object": f"s3://{sources}/{name}"}
            command = "(cat object; cat stored inputs/*/output | wc -c) > output"
            job.append([create_command(name, command, ["reference"], files=files)])
        job.wait_until_idle()
        assert view.has_exactly(*map(create_content, ["reference", "s1", "s2"]))
        job.finish()

        assert job.read_outputs() == {name: f"{name}{2 * SIZE}\n".encode() for name in ("s1", "s2")}
        wait_until(lambda: view.has_exactly(*map(create_content, ["s1", "s2"])))
        client.backup(tmp_path / "backup")
        client.delete(job.id, files_only=True)
        wait_until(view.has_exactly)
        assert client.export_results(job.id, ledger=tmp_path / "ledger") == 3
