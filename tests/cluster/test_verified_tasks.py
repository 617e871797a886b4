"""What clients show of a task that is verified but not committed, and what they never show of it."""

import io
import json
from contextlib import suppress

import pytest

from forerun import InvalidInputError, Job
from tests.harness.support import TIMEOUT_S, run_forerun, start_forerun, wait_until


def build_sample(call):
    """The output of align is too large for the log, so it commits only together with call."""
    job = Job("night")
    sample = job.create_group("s1")
    align = sample.add_command("align", "echo aligning >&2; seq 50000 > bam", outputs="bam")
    sample.add_command("call", call, inputs=[align], outputs="vcf")
    return job


@pytest.fixture
def job_id(client):
    job_id = client.submit(build_sample("sleep 86400"))
    wait_until(lambda: client.get_report(job_id).verified_count)
    wait_until(lambda: client.explain_task(job_id, "s1/align").duration_s)  # Its row is in the log.
    yield job_id
    with suppress(InvalidInputError):  # It was deleted.
        client.cancel(job_id)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_verified_task_is_explained_but_is_no_result(client, shared_cluster, job_id, tmp_path, is_cancelled):
    if is_cancelled:
        client.cancel(job_id)

    def run_status(*arguments):
        return run_forerun("status", *arguments, "--cluster", shared_cluster.directory).stdout

    report = client.get_report(job_id, steps=True)
    assert (report.committed_count, report.verified_count, report.unverified_count) == (0, 1, 0)
    assert (report.steps, report.released_group_count, report.timeline[-1].verified_count) == ([], 0, 1)
    assert "verified: 1 more tasks" in run_status(job_id)
    assert json.loads(run_status(job_id, "--find", "s1/align", "--json"))["task"]["task"]["state"] == "verified"
    assert [task.id for task in client.get_group_status(job_id, "s1").waiting_for] == ["s1/call"]
    explanation = client.explain_task(job_id, "s1/align")
    assert (explanation.task.state, explanation.task.digest, explanation.files) == ("verified", None, None)
    assert explanation.tools.host_programs and "seq" in explanation.tools.programs
    assert [(each.state, each.digest) for each in client.explain_task(job_id, "s1/call").inputs] == [("verified", None)]
    logs = client.get_logs(job_id, "s1/align")
    assert (logs.state, logs.stderr) == ("verified", "aligning\n")

    assert client.export_results(job_id, ledger=(ledger := io.BytesIO()), output_directory=tmp_path / "out") == 0
    assert client.export_group(job_id, "s1", ledger=ledger).uncommitted_count == 2
    assert (ledger.getvalue(), client.list_outputs(job_id)) == (b"", {})
    assert client.list_outputs(job_id, include_verified=True).keys() == {"s1/align"}
    assert not list(client.iterate_results(job_id, follow=False, published_only=False))


def test_progress_line_counts_verified_tasks(shared_cluster, job_id):
    with start_forerun("wait", job_id, "--cluster", shared_cluster.directory) as process:
        assert "unverified 0  verified 1  committed 0/2" in process.stderr.readline()


def test_reuse_after_a_cancellation_runs_only_the_fixed_task(client, job_id):
    client.cancel(job_id)
    fixed_id = client.submit(build_sample("tail -n 1 inputs/s1/align/bam > vcf"), reuse=job_id)
    client.delete(job_id)

    align, call = client.iterate_results(fixed_id, published_only=False)

    assert (align.record.reused_from, call.record.reused_from, call.read_text()) == (job_id, None, "50000\n")
    assert client.get_logs(fixed_id, "s1/align").stderr == "aligning\n"
    assert client.wait(fixed_id, timeout_s=TIMEOUT_S).execution_count == 2


def test_progress_names_a_step_that_never_agrees_and_counts_its_audits(client, shared_cluster):
    job = Job("night")
    for index in range(4):
        job.create_group(f"s{index}").add_command("qc", "sleep 2; date +%N > out", outputs="out")
    with start_forerun("wait", job_id := client.submit(job), "--cluster", shared_cluster.directory) as process:
        assert "WARNING: step 'qc' has failed every audit" in next(line for line in process.stderr if "qc" in line)
        line = process.stderr.readline()
    client.cancel(job_id)
    assert "failed audits" in line and line.endswith("ETA -\n")
