"""Command tasks on a real cluster. Most tests reproduce a fault that other workflow engines have had."""

import os
import time
from hashlib import sha256

import psutil
import pytest

from forerun import Client, File, InvalidInputError, Job
from forerun.config import load_cluster_config
from forerun.net.tls import Role
from forerun.worker.cache.hold_log import HoldLog
from forerun.worker.synthetic.outputs import compute_output
from tests.harness.gate import build_gate_test, build_gate_wait
from tests.harness.support import TIMEOUT_S, find_paths, run_forerun, wait_until
from tests.unit.executor.harness import count_processes, create_sleep_command


@pytest.fixture
def flag(tmp_path):
    """The gates of a test open once this file exists."""
    return tmp_path / "flag"


@pytest.fixture
def job():
    return Job()


def add_gate(job, flag):
    return job.add_command("gate", build_gate_wait(flag), network=True)


def read_results(client, job_id):
    return {result.id: result.read_text() for result in client.iterate_results(job_id, follow=False) if result.files}


def wait_for_results(client, job_id):
    report = client.wait(job_id, timeout_s=TIMEOUT_S)
    assert (report.state, report.failures, report.input_mismatch_count) == ("succeeded", [], 0)
    return read_results(client, job_id)


def wait_for_failure(client, job_id):
    report = client.wait(job_id, timeout_s=TIMEOUT_S)
    assert report.state == "failed"
    (failure,) = report.failures
    return failure


def wait_for_commit(client, job_id, task_id):
    return next(
        result.record for result in client.iterate_results(job_id, published_only=False) if result.id == task_id
    )


def list_worker_files(cluster):
    """Return the names of the workers' files, apart from idle trees and blobs that no hold protects from eviction."""
    nodes, config = cluster.list_nodes("worker"), load_cluster_config(cluster.directory, Role.WORKER)
    logs = [HoldLog(node.data_dir / "executor" / "pins.log", config.cluster_id) for node in nodes]
    holds = {(log, entry.key): entry.blobs for log in logs for entry in log.read_entries()}
    held = {digest.hex() for blobs in holds.values() for digest in blobs}
    directories = (each for node in nodes for each in os.walk(node.data_dir) if "/executions/tree-" not in each[0])
    names = {name for _, _, names in directories for name in names} - {"node.lock"}
    return {name for name in names if name in held or len(name) != 64}


def test_commands_and_synthetic_tasks_consume_each_other(client, job):
    sources = [job.add_synthetic("small"), job.add_synthetic("large", output_bytes=3_000_000)]
    copy = job.add_command("copy", "mkdir d; cat {sources} > d/b; echo first > d/a", sources=sources, outputs="d")
    job.add_command("sum", "sha256sum < {last} > sum", last=job.add_synthetic("last", [copy]), outputs="sum")
    inputs = [b"first\n", compute_output("small", [], 32), compute_output("large", [], 3_000_000)]
    expected = sha256(compute_output("last", inputs, 32)).hexdigest()
    assert wait_for_results(client, client.submit(job)) == {"sum": f"{expected}  -\n"}


def test_partial_output_of_a_timed_out_command_is_never_reused(client, job, flag):
    command = f"echo first >> out; {build_gate_test(flag)} || sleep 600; echo second >> out"
    job.add_command("slow", command, outputs="out", timeout_s=1, network=True)
    job_id = client.submit(job)
    assert "timeout_s=1" in wait_for_failure(client, job_id).message
    assert read_results(client, job_id) == {}
    flag.touch()
    client.retry(job_id)
    assert wait_for_results(client, job_id) == {"slow": "first\nsecond\n"}


def test_failure_in_a_pipeline_fails_one_sample_and_the_others_finish(client, job):
    for sample, status in (("bad", 3), ("good", 0)):
        command = "(echo header; echo aligner stopped >&2; exit {status}) | cat > bam"
        bam = job.add_command(f"{sample}/align", command, status=status, outputs="bam")
        job.add_command(f"{sample}/count", "wc -l < {bam} > count", bam=bam, outputs="count")
    job_id = client.submit(job)
    failure = wait_for_failure(client, job_id)
    assert (failure.id, failure.worker[:7]) == ("bad/align", "worker-")
    assert "exit 3) | cat > bam\nexit status: 3\nend of stderr:\naligner stopped" in failure.message
    assert read_results(client, job_id) == {"good/count": "1\n"}


def test_success_means_that_the_stores_hold_the_files_and_a_failed_export_is_an_error(start_cluster, job, tmp_path):
    cluster = start_cluster(workers=2, schedulers=1)
    job.add_command("task", "seq 500000 > out", outputs="out")
    with Client(cluster.directory) as client:
        job_id = client.submit(job)
        assert client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"
        for node in cluster.list_nodes("worker"):
            cluster.kill_node(node.name)
        assert read_results(client, job_id)["task"].endswith("\n500000\n")
    (tmp_path / "results").mkdir()
    (tmp_path / "results" / "task").write_text("blocks the directory")
    arguments = ("results", job_id, "--cluster", cluster.directory, "--output-dir", tmp_path / "results")
    assert "task" in run_forerun(*arguments, expected_status=2).stderr


def test_changed_command_environment_or_file_is_never_taken_for_an_earlier_job(client, tmp_path):
    def build_job(argument="a", variable="b", content="c"):
        (tmp_path / "file").write_text(content)
        job = Job(environment={"VARIABLE": variable})
        command = "echo {argument} $VARIABLE | cat - {file} > out"
        job.add_command("task", command, argument=argument, file=tmp_path / "file", outputs="out")
        return job

    job_id = client.submit(build_job())
    assert wait_for_results(client, job_id) == {"task": "a b\nc"}
    for parameter, expected in (("argument", "x b\nc"), ("variable", "a x\nc"), ("content", "a b\nx")):
        changed_job = build_job(**{parameter: "x"})
        with pytest.raises(InvalidInputError):
            client.submit(changed_job, job_id=job_id)
        assert wait_for_results(client, client.submit(changed_job)) == {"task": expected}


def test_invalidated_output_is_not_reused_after_a_restart(start_cluster, job, flag):
    cluster = start_cluster(workers=2, schedulers=1)
    source = job.add_command("source", "seq 5000 > out", outputs="out", corrupt_attempts=1, audit_delay_ms=500)
    copy = job.add_command("copy", "cp {source} out", source=source, outputs="out")
    job.add_command("head", "head -n 3 {copy} > out", copy=copy, inputs=[add_gate(job, flag)], outputs="out")
    with Client(cluster.directory) as client:
        job_id = client.submit(job)
        wait_until(lambda: client.explain_task(job_id, "source").duration_s)  # Its verification is in the log.
        cluster.kill_node("scheduler-0")
        cluster.start_node("scheduler-0")
        flag.touch()
        assert wait_for_results(client, job_id) == {"head": "1\n2\n3\n"}
        assert wait_for_commit(client, job_id, "source").attempt == 2


def test_changed_file_is_read_as_submitted_if_stored_and_fails_if_in_place(client, job, flag, tmp_path):
    gate = add_gate(job, flag)
    for name in ("stored", "in-place"):
        (path := tmp_path / name).write_text(name)
        job.add_command(
            name, "cat {file} > out", file=File(path, in_place=name != "stored"), inputs=[gate], outputs="out"
        )
    job_id, mtime_ns = client.submit(job), path.stat().st_mtime_ns
    for name in ("stored", "in-place"):
        (tmp_path / name).write_text("modified")
    flag.touch()
    failure = wait_for_failure(client, job_id)
    assert failure.id == "in-place"
    assert f"{str(path)!r} changed after submission" in failure.message
    path.write_text("in-place")
    os.utime(path, ns=(0, mtime_ns))
    client.retry(job_id)
    assert wait_for_results(client, job_id) == {"stored": "stored", "in-place": "in-place"}


@pytest.mark.parametrize("reproducible", [True, False])
def test_lost_output_is_recomputed_and_revoked_if_it_differs(start_cluster, job, flag, reproducible):
    cluster = start_cluster()
    for store in cluster.list_nodes("store"):
        (store.data_dir / "checkpoints").touch()  # A checkpoint would replace the recomputation.
    stamp = "0" if reproducible else "$(($(date +%s) / 4))"
    source = job.add_command("source", f"(seq 5000; echo {stamp}) > out", outputs="out")
    job.add_command("tail", "tail -n 1 {source} > out", source=source, inputs=[add_gate(job, flag)], outputs="out")
    with Client(cluster.directory) as client:
        job_id = client.submit(job)
        wait_until(lambda: client.get_report(job_id).verified_count)
        copies = find_paths(cluster.directory, f"data/*/executor/blobs/{'?' * 64}")
        copy_count = len([path.write_text("corrupt") for path in copies])
        assert copy_count == 2 or (copy_count > 2 and not reproducible)  # A first attempt can span two stamps.
        period = time.time() // 4
        wait_until(lambda: time.time() // 4 > period)
        flag.touch()
        content = "".join(f"{number}\n" for number in range(1, 5001)) + wait_for_results(client, job_id)["tail"]
        assert wait_for_commit(client, job_id, "source").files["out"] == sha256(content.encode()).hexdigest()
        report = client.get_report(job_id)
        assert (report.recomputed_count, report.revoked_count) == ((1, 0) if reproducible else (0, 1))


def test_repeated_rollbacks_leave_no_files_processes_or_descriptors(start_cluster):
    cluster = start_cluster(workers=2, slots=2, schedulers=1)
    processes = [psutil.Process(node.pid) for node in cluster.list_nodes() if node.role != "store"]

    def run_rollbacks(client):
        job = Job()
        source = job.add_command("source", "seq 300000 > out", outputs="out", corrupt_attempts=6, audit_delay_ms=100)
        job.add_command("head", "head -n 1 {source} > out", source=source, outputs="out")
        assert wait_for_results(client, client.submit(job)) == {"head": "1\n"}
        wait_until(lambda: not list_worker_files(cluster) and not any(process.children() for process in processes))
        return sum(process.memory_info().rss for process in processes), sum(process.num_fds() for process in processes)

    with Client(cluster.directory) as client:
        (first_rss, first_fd_count), *_, (last_rss, last_fd_count) = [run_rollbacks(client) for _ in range(4)]
    assert last_rss < first_rss + (32 << 20)
    assert last_fd_count < first_fd_count + 12  # Connections open on first use.


def test_gather_may_name_more_inputs_than_fit_on_a_command_line(client, job):
    prefix = "/".join(["p" * 240] * 4)
    parts = [job.add_synthetic(f"{prefix}/{index}") for index in range(2500)]
    job.add_command("gather", "xargs -d '\\n' -a {parts:file} cat | sha256sum > sum", parts=parts, outputs="sum")
    expected = sha256(b"".join(compute_output(part.id, [], 32) for part in parts)).hexdigest()
    assert wait_for_results(client, client.submit(job)) == {"gather": f"{expected}  -\n"}


def test_metacharacters_stay_text_from_submission_to_export(client, job, tmp_path):
    name = "a b; touch x 'c\" $(d) `e` * é"
    (tmp_path / name).write_text("content\n")
    first = job.add_command(name, "cat {file} > {name}", file=tmp_path / name, name=name, outputs=name)
    job.add_command(f"-{name}", "(cat {first}; echo {name}; ls) > {name}", first=first, name=name, outputs=name)
    job_id = client.submit(job)
    wait_for_results(client, job_id)
    client.export_results(job_id, output_directory=tmp_path / "results")
    assert (tmp_path / "results" / f"-{name}" / name).read_text() == f"content\n{name}\n{name}\ninputs\n"


def test_inputs_are_newer_than_external_files_and_than_their_ancestors(client, job, tmp_path):
    (tmp_path / "m").write_text("external")
    chain = []
    for name in "zay":
        chain.append(job.add_command(name, "echo {name} > {name}", name=name, inputs=chain[-1:], outputs=name))
    job.add_command(
        "list",
        "touch b; ls -rt b inputs/*/? {file} | sed 's|.*/||' > out",
        file=tmp_path / "m",
        inputs=chain,
        outputs="out",
    )
    assert wait_for_results(client, client.submit(job))["list"].split() == [*"mzayb"]


def test_cancel_kills_the_process_trees(client, job):
    sleep_command = create_sleep_command()
    job.add_command("task", f"(setsid {sleep_command} &); {sleep_command}")
    job_id = client.submit(job)
    wait_until(lambda: count_processes(sleep_command) >= 2)
    client.cancel(job_id)
    wait_until(lambda: count_processes(sleep_command) == 0)


def test_rollback_kills_a_hung_consumer_and_errors_on_corrupt_inputs_use_no_retries(client, job):
    sleep_command = create_sleep_command()
    source = job.add_command("source", "echo intact > out", outputs="out", corrupt_attempts=4, audit_delay_ms=700)
    for name, fallback in (("hangs", sleep_command), ("crashes", "exit 1")):
        job.add_command(name, f"grep -x intact {{source}} > out || {fallback}", source=source, outputs="out")
    job_id = client.submit(job)
    wait_until(lambda: count_processes(sleep_command))
    assert wait_for_results(client, job_id) == {"hangs": "intact\n", "crashes": "intact\n"}
    wait_until(lambda: count_processes(sleep_command) == 0)


def test_intermediate_is_deleted_while_the_job_runs(shared_cluster, client, job, flag):
    first = job.add_command("first", "(echo {flag}; seq 5000) > out", flag=str(flag), outputs="out")
    second = job.add_command("second", "tac {first} > out", first=first, outputs="out")
    job.add_command("third", "head -n 1 {second} > out", second=second, inputs=[add_gate(job, flag)], outputs="out")
    job_id = client.submit(job)
    lines = [f"{line}\n".encode() for line in (flag, *range(1, 5001))]
    first_digest, second_digest = (sha256(b"".join(each)).hexdigest() for each in (lines, lines[::-1]))
    wait_until(lambda: client.get_report(job_id).verified_count == 2)
    wait_until(lambda: first_digest not in list_worker_files(shared_cluster))
    assert second_digest in list_worker_files(shared_cluster)
    flag.touch()
    assert wait_for_results(client, job_id) == {"third": "5000\n"}
    assert wait_for_commit(client, job_id, "first").files["out"] == first_digest
    wait_until(lambda: second_digest not in list_worker_files(shared_cluster))


def test_out_of_memory_is_retried_with_more_memory_up_to_a_limit_and_the_same_thread_count(client, job):
    command = """
        dd if=/dev/zero bs=50M count=1 status=none | (sleep $((FORERUN_MEMORY_MB < 50 ? 600 : 0)); cat > /dev/null)
        echo "$FORERUN_MEMORY_MB MB, $(nproc) threads" > out
    """
    job.add_command("grows", command, outputs="out", cpus=2, memory_mb=20)
    job.add_command("never-fits", command, outputs="out", memory_mb=2)
    job_id = client.submit(job)
    failure = wait_for_failure(client, job_id)
    assert failure.id == "never-fits"
    assert "out of memory: the command exceeded memory_mb=16" in failure.message
    assert read_results(client, job_id) == {"grows": "80 MB, 2 threads\n"}


def test_audit_and_retry_use_the_declared_thread_count(client, job):
    job.add_command("task", "echo {cpus} $FORERUN_CPUS $(nproc) > out", outputs="out", cpus=3, corrupt_attempts=1)
    assert wait_for_results(client, client.submit(job)) == {"task": "3 3 3\n"}


def test_timestamp_in_an_output_is_diagnosed_and_removing_it_fixes_the_task(client, job):
    caller = "printf '##fileformat=VCFv4.2\\n##fileDate=%s\\nchr1\\n' \"$(date +%s%N)\""
    job.add_command("stamped", f"{caller} > calls.vcf", outputs="calls.vcf")
    job.add_command("fixed", f"{caller} | grep -v '^##fileDate=' > calls.vcf", outputs="calls.vcf")
    job_id = client.submit(job)
    failure = wait_for_failure(client, job_id)
    assert failure.id == "stamped"
    for expected in ("'calls.vcf'", "line 2", "< ##fileDate=", "docs/reproducible-outputs.md"):
        assert expected in failure.message
    assert read_results(client, job_id) == {"fixed": "##fileformat=VCFv4.2\nchr1\n"}
    assert {worker.state for worker in client.get_status().workers} == {"healthy"}


def test_task_that_fits_no_worker_is_reported_and_the_others_run(client, job):
    job.add_command("huge", "true", cpus=64)
    job.add_command("small", "echo done > out", outputs="out")
    job_id = client.submit(job)

    def list_messages():
        report = client.get_report(job_id)
        return report.wait_reasons + [failure.message for failure in report.failures]

    wait_until(lambda: any("64" in message for message in list_messages()))
    assert wait_for_commit(client, job_id, "small").attempt == 1
