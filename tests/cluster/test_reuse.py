"""submit --reuse and max_failed_inputs on real processes."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from forerun import Client, InvalidInputError, Job
from forerun.client.status.monitor import ClusterMonitor
from tests.harness.blob_files import list_blobs
from tests.harness.gate import build_gate_test
from tests.harness.support import find_violations, run_forerun, wait_until, write_job_file
from tests.images import create_base_layer, create_image, create_tar


def build_night(directory, samples="ab", index="seq 5000 > index", summary="wc -l", **header):
    """Each sample's reads are a file in directory. Reads that say "truncated" fail."""
    job = Job("night", **header)
    job.add_command("index", index, outputs="index")
    for name in samples:
        if not (directory / name).exists():
            (directory / name).write_text(f"reads of {name}\n")
        align = "if grep -q truncated reads; then exit 65; fi; cat inputs/index/index reads > bam"
        job.add_command(f"{name}/align", align, inputs=["index"], files={"reads": directory / name}, outputs="bam")
        job.add_command(f"{name}/call", "tac inputs/*/align/bam > vcf", inputs=[f"{name}/align"], outputs="vcf")
    calls = [f"{name}/call" for name in samples]
    cohort = f"cat inputs/*/call/vcf | tee all | {summary} > summary"
    job.add_command("cohort", cohort, inputs=calls, outputs=["all", "summary"], max_failed_inputs=1)
    return job


def run_job(client, job, reuse=(), expected_state="succeeded"):
    """Return the job's id and the ids of the committed tasks that it executed."""
    report = client.wait(client.submit(job, reuse=reuse))
    assert report.state == expected_state, report.failures
    records = [result.record for result in client.iterate_results(report.job_id, published_only=False)]
    assert report.reused_count == sum(bool(record.reused_from) for record in records)
    return report.job_id, {record.id for record in records if not record.reused_from}


def export_and_verify(client, job_id, directory):
    client.export_results(job_id, ledger=directory / "ledger", output_directory=directory / "out")
    run_forerun("verify", "--ledger", directory / "ledger", "--output-dir", directory / "out")


def test_fixed_last_step_runs_alone_and_outlives_the_earlier_job(client, tmp_path):
    first, _ = run_job(client, build_night(tmp_path))

    second, executed = run_job(client, build_night(tmp_path, summary="tail -n 1"), first)
    assert executed == {"cohort"}

    third = client.submit(build_night(tmp_path, summary="tail -n 1"), reuse=second)
    client.delete(first)
    client.delete(second)
    report = client.wait(third)
    assert (report.reused_count, report.execution_count) == (6, 0)
    origins = {each.id: each.record.reused_from for each in client.iterate_results(third, published_only=False)}
    assert (origins["index"], origins["cohort"]) == (first, second)
    export_and_verify(client, third, tmp_path)
    assert (tmp_path / "out/cohort/summary").read_text() == "1\n"


def test_reused_logs_outlive_the_earlier_jobs_and_the_cluster(start_cluster, tmp_path):
    def build_job(last_word):
        job = Job("night")
        noise = "head -c 3000 /dev/urandom | base64"
        names = [job.add_command(f"loud{index}", f"{noise}; {noise} >&2") for index in range(8)]
        job.add_command("quiet", "true")
        job.add_command("last", f"echo {last_word} >&2", inputs=names)
        return job

    def read_logs(client, job_id):
        return [client.get_logs(job_id, name) for name in [*(f"loud{index}" for index in range(8)), "quiet", "last"]]

    source, target = start_cluster(), start_cluster()
    with Client(source.directory) as client:
        first, _ = run_job(client, build_job("one"))
        second, _ = run_job(client, build_job("two"), first)
        expected = read_logs(client, first)[:-1] + read_logs(client, second)[-1:]
        third = client.submit(build_job("two"), reuse=second)
        client.delete(first)
        client.delete(second)
        assert client.wait(third).execution_count == 0
    source.stop()
    source.start()  # Each store has then collected the deleted jobs.
    run_forerun("backup", tmp_path / "backup", "--cluster", source.directory)
    run_forerun("restore", tmp_path / "backup", "--cluster", target.directory)

    assert len(expected[0].stdout) > 4000 and (expected[-2].stderr, expected[-1].stderr) == ("", "two\n")
    for cluster in source, target:
        with Client(cluster.directory) as client:
            assert read_logs(client, third) == expected


def test_changed_task_with_an_unchanged_output_lets_its_consumers_be_reused(client, tmp_path):
    first, _ = run_job(client, build_night(tmp_path))
    assert run_job(client, build_night(tmp_path, index="seq 1 5000 > index"), first)[1] == {"index"}


def test_bad_sample_is_omitted_then_fixed_and_joined_by_a_late_one(client, tmp_path):
    (tmp_path / "b").write_text("truncated")
    first, executed = run_job(client, build_night(tmp_path), expected_state="failed")
    assert executed == {"index", "a/align", "a/call", "cohort"}
    (cohort,) = client.iterate_results(first)
    assert (list(cohort.record.omitted_inputs), cohort.read_text("summary")) == (["b/call"], "5001\n")

    client.retry(first)
    report = client.wait(first)
    assert (report.state, report.committed_count, report.failed_count, report.blocked_count) == ("failed", 4, 1, 1)
    assert run_job(client, build_night(tmp_path), first, "failed")[1] == set()

    (tmp_path / "b").unlink()
    _, executed = run_job(client, build_night(tmp_path, samples="abc"), first)
    assert executed == {"b/align", "b/call", "c/align", "c/call", "cohort"}


def test_failures_that_machines_can_cause_omit_no_input(client, tmp_path):
    (tmp_path / "s390x.tar").write_bytes(create_image([create_tar({"bin/bash": b""})], architectures=["s390x"]))
    samples = [
        {"id": "timeout", "command": "sleep 60", "timeout_s": 0.1},
        {"id": "killed", "command": "kill -KILL $$"},
        {"id": "bus", "command": "kill -BUS $$"},
        {"id": "nfs", "command": "echo 'cat: reads: Stale file handle' >&2; exit 1"},
        {"id": "tool", "command": "missing-tool"},
        {"id": "quiet-tool", "command": "missing-tool 2> /dev/null"},
        {"id": "image", "command": "true", "image": "s390x.tar"},
        {"id": "exit", "command": "timeout 0.1 sleep 60 || exit 65"},
    ]
    cohorts = [
        {"id": f"cohort-{each['id']}", "command": "ls inputs", "inputs": [each["id"]], "max_failed_inputs": 1}
        for each in samples
    ]
    job = write_job_file(tmp_path / "job.jsonl", samples + cohorts)
    assert run_job(client, job, expected_state="failed")[1] == {"cohort-exit"}


def test_retry_does_not_run_an_omitted_input(client, tmp_path):
    job = Job("night")
    job.add_command("sample", f"{build_gate_test(tmp_path / 'gate')} || exit 65; echo 1 > n", outputs="n", network=True)
    job.add_command("cohort", 'cp "$FORERUN_INPUT_LIST" n', inputs=["sample"], outputs="n", max_failed_inputs=1)
    job_id, _ = run_job(client, job, expected_state="failed")
    (tmp_path / "gate").touch()

    client.retry(job_id)

    (failure,) = client.wait(job_id).failures
    assert failure.id == "sample"
    assert "--reuse" in failure.message
    assert [result.read_text() for result in client.iterate_results(job_id)] == [""]


def test_reads_that_change_behind_an_unchanged_timestamp_are_noticed(client, tmp_path):
    """https://github.com/snakemake/snakemake/issues/3161"""
    first, _ = run_job(client, build_night(tmp_path))
    status = (tmp_path / "a").stat()
    (tmp_path / "a").write_text("READS OF a\n")
    os.utime(tmp_path / "a", ns=(status.st_atime_ns, status.st_mtime_ns))
    assert run_job(client, build_night(tmp_path), first)[1] == {"a/align", "a/call", "cohort"}


def test_intermediates_are_read_from_restarted_workers_and_are_recomputed_once_gone(start_cluster, tmp_path):
    cluster = start_cluster()
    with Client(cluster.directory) as client:
        first, _ = run_job(client, build_night(tmp_path))
    cluster.stop()
    cluster.start()
    with Client(cluster.directory) as client:
        assert run_job(client, build_night(tmp_path, samples="a"), first)[1] == {"cohort"}
        (calls,) = client.list_outputs(first)["b/call"].files
        assert not any(calls.digest in list_blobs(store.data_dir) for store in cluster.list_nodes("store"))
        assert run_job(client, build_night(tmp_path, summary="sort"), first)[1] == {"cohort"}
    assert calls.data is None
    wait_until(lambda: not any(calls.digest in list_blobs(store.data_dir) for store in cluster.list_nodes("store")))
    cluster.stop()
    for worker in cluster.list_nodes("worker"):
        shutil.rmtree(worker.data_dir / "executor/blobs")
    cluster.start()

    with Client(cluster.directory) as client:
        job_id, executed = run_job(client, build_night(tmp_path, summary="wc -c"), first)
        assert executed == {"cohort"}
        # index, b/align and b/call. The cohort of a alone has published a's calls.
        assert client.get_report(job_id).recomputed_count == 3


def test_image_is_compared_by_content(client, tmp_path):
    def build_job(name, version):
        (tmp_path / name).write_bytes(images[version])
        task = {"id": "tool", "command": "cat /version > v", "outputs": ["v"], "image": name}
        return write_job_file(tmp_path / "job.jsonl", [task])

    images = {each: create_image([create_base_layer(), create_tar({"version": each})]) for each in (b"1", b"2")}
    first, _ = run_job(client, build_job("tools.tar", b"1"))

    assert run_job(client, build_job("renamed.tar", b"1"), first)[1] == set()
    assert run_job(client, build_job("tools.tar", b"2"), first)[1] == {"tool"}


def test_changed_mount_prevents_reuse(client, tmp_path):
    (mount := tmp_path / "reference").mkdir()
    (mount / "genome").write_text("ACGT")
    job = Job("night", mounts=[mount])
    job.add_command("copy", "cp {path} copy", path=str(mount / "genome"), outputs="copy")
    first, _ = run_job(client, job)
    assert run_job(client, job, first)[1] == set()

    (mount / "genome").write_text("ACGA")

    (reason,) = client.preview_reuse(job, first).reasons
    assert reason.reason == "mounts" and reason.details[0].startswith(f"{mount}/genome differs on worker-")
    assert [each.read_text() for each in client.iterate_results(run_job(client, job, first)[0])] == ["ACGA"]


def test_use_of_a_mount_and_a_new_tag_or_timeout_do_not_prevent_reuse(client, tmp_path):
    mount = tmp_path / "environment"
    for name in "lib", "bin":
        (mount / name).mkdir(parents=True)
        (mount / name / "tool.py").write_text(name)

    def create_job(tag, timeout_s, archive_format, **process):
        (tmp_path / "image.tar").write_bytes(create_image([create_base_layer()], archive_format, tag, **process))
        job = Job("night", mounts=[mount], image=tmp_path / "image.tar")
        job.add_command("read", "cat {path}/*/*.py > out", path=str(mount), outputs="out", timeout_s=timeout_s)
        return job

    first, _ = run_job(client, create_job("lab/tool:1", 100, "docker"))
    assert client.explain_task(first, "read").tools.image_tag == "lab/tool:1"
    (mount / "lib/__pycache__").mkdir()
    (mount / "lib/__pycache__/tool.pyc").touch()
    (tmp_path / "link").hardlink_to(mount / "bin/tool.py")

    assert run_job(client, create_job("lab/tool:stable", 200, "oci"), first)[1] == set()
    changed_job = create_job("lab/tool:1", 100, "docker", Env=["A=1"])
    assert [each.reason for each in client.preview_reuse(changed_job, first).reasons] == ["image"]


def test_changes_that_keep_the_fingerprint_of_a_mount_prevent_reuse(client, tmp_path):
    (mount := tmp_path / "reference").mkdir()
    (mount / "index").touch()
    (mount / ".git/refs/tags").mkdir(parents=True)
    job = Job("night", mounts=[mount])
    job.add_command("read", "od -An -j 100000 -N 1 -c {path}/genome > base", path=str(mount), outputs="base")
    with (mount / "genome").open("wb") as genome:
        genome.truncate(3 << 30)  # Sparse, and too large for the fingerprint.
        first, _ = run_job(client, job)
        assert client.preview_reuse(job, first).run_count == 0
        os.pwrite(genome.fileno(), b"N", 100_000)

    latest, _ = run_job(client, job, first)
    assert [each.read_text().strip() for each in client.iterate_results(latest)] == ["N"]
    for change in ((mount / "index").touch, (mount / "empty").mkdir, (mount / ".git/refs/tags/v2").touch):
        assert client.preview_reuse(job, latest).run_count == 0
        change()
        assert [each.reason for each in client.preview_reuse(job, latest).reasons] == ["mounts"]
        latest, _ = run_job(client, job, latest)


def test_large_file_that_is_replaced_with_its_size_and_time_is_compared_by_content(client, tmp_path):
    def replace_genome(base):
        (path := tmp_path / "download").write_text(base)
        os.truncate(path, 3 << 30)
        os.utime(path, (0, 1))
        path.rename(mount / "genome")
        os.utime(mount, (0, 1))

    (mount := tmp_path / "reference").mkdir()
    job = Job("night", mounts=[mount])
    job.add_command("read", "head -c 1 {path}/genome > base", path=str(mount), outputs="base")
    replace_genome("A")
    first, _ = run_job(client, job)

    replace_genome("A")
    assert client.preview_reuse(job, first).run_count == 0
    replace_genome("N")
    latest, _ = run_job(client, job, first)

    assert [each.read_text() for each in client.iterate_results(latest)] == ["N"]


def test_command_line_previews_and_reuses_a_job_of_several_partitions(client, shared_cluster, tmp_path):
    def write_job(output_bytes):
        tasks = [{"id": f"leaf{index}", "synthetic": {}} for index in range(5000)]
        tasks[3]["corrupt_attempts"] = 1
        tasks[7]["synthetic"] = {"output_bytes": output_bytes}
        tasks += [{"id": f"copy{index}", "inputs": [f"leaf{index}"], "synthetic": {}} for index in range(5000)]
        return write_job_file(tmp_path / "job.jsonl", tasks)

    first, _ = run_job(client, write_job(32))
    arguments = (
        "submit",
        write_job(64),
        "--cluster",
        shared_cluster.directory,
        "--reuse",
        first,
        "--job-id",
        "previewed",
    )

    preview = run_forerun(*arguments, "--dry-run").stdout
    assert "9,998 will be reused, 1 will run, and 1 will run only if" in preview
    assert "definition has changed: leaf7" in preview
    with pytest.raises(InvalidInputError):
        client.get_report("previewed")

    process = run_forerun(*arguments)
    assert (process.stdout, process.stderr) == ("previewed\n", preview)
    assert client.wait("previewed").reused_count == 9998
    export_and_verify(client, "previewed", tmp_path)
    assert find_violations(tmp_path / "job.jsonl", tmp_path / "ledger") == []
    client.delete(first)
    assert run_forerun(*arguments).stdout == "previewed\n"


def test_logs_are_read_by_several_processes_and_may_be_empty(client, monkeypatch):
    monkeypatch.setattr("forerun.client.reuse.submission.TASKS_PER_PROCESS", 1)
    job, stalled = Job("night"), Job("stalled")
    job.add_synthetic("b", [job.add_synthetic("a")], audit_delay_ms=300)
    stalled.add_synthetic("a", sleep_ms=60_000)
    client.cancel(cancelled := client.submit(stalled))
    first, _ = run_job(client, job, cancelled)

    assert run_job(client, job, [cancelled, first])[1] == set()
    assert client.preview_reuse(job, []).run_count == 2


def test_unknown_job_to_reuse_is_refused(client, tmp_path):
    with pytest.raises(InvalidInputError, match="no-such-job"):
        client.submit(build_night(tmp_path), reuse=["no-such-job"])


def test_submission_turns_to_another_scheduler_if_the_chosen_one_is_paused(start_cluster, tmp_path, monkeypatch):
    cluster, select_scheduler, paused = start_cluster(schedulers=2), ClusterMonitor.select_scheduler, []
    pids = {node.name: node.pid for node in cluster.list_nodes("scheduler")}

    async def select_and_pause_once(monitor):
        scheduler = await select_scheduler(monitor)
        if scheduler and not paused:
            paused.extend(pids[name] for name, each in monitor.schedulers.items() if each is scheduler)
            os.kill(paused[0], signal.SIGSTOP)
        return scheduler

    with Client(cluster.directory) as client, ThreadPoolExecutor() as pool:
        first, _ = run_job(client, build_night(tmp_path))
        monkeypatch.setattr(ClusterMonitor, "select_scheduler", select_and_pause_once)
        submission = pool.submit(client.submit, build_night(tmp_path), reuse=[first])
        is_done = bool(wait([submission], timeout=60).done)
        os.kill(paused[0], signal.SIGCONT)
        assert is_done
        assert client.wait(submission.result()).reused_count == 6
