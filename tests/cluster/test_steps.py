"""What steps decide on a real cluster: omissions, the cost of a typo, and the report of an unreproducible step."""

from forerun import Job
from tests.harness.gate import serve_counter
from tests.harness.support import TIMEOUT_S, run_forerun


def run_cohort(client, scripts, **fields):
    job = Job()
    calls = [
        job.create_group(f"s{index}").add_command("call", script, outputs="out", **fields)
        for index, script in enumerate(scripts)
    ]
    job.add_command("all", "cat {calls} > out", calls=calls, outputs="out", max_failed_inputs=len(calls), step="cohort")
    return client.wait(client.submit(job), timeout_s=TIMEOUT_S)


def test_bad_sample_is_omitted_and_the_ledger_names_the_steps(client):
    report = run_cohort(client, ["echo truncated 2>log >&2; exit 65", "sleep 0.5; echo 1 > out"])

    assert report.omitted_inputs == {"all": ["s0/call"]}
    assert [(each.step, each.cause) for each in report.failures] == [
        ("call", "the command failed (exit status 65): truncated")
    ]
    results = client.iterate_results(report.job_id, published_only=False)
    assert {result.id: result.record.step for result in results} == {"s1/call": "call", "all": "cohort"}


def test_lack_of_memory_omits_nothing(client):
    report = run_cohort(client, ["kill -KILL $$", "echo 1 > out"], memory_mb=64)

    assert ({each.id for each in report.failures}, report.omitted_inputs) == ({"s0/call", "all"}, {})


def test_typo_runs_twice_per_sample_apart_from_the_retries_of_two(client):
    report = run_cohort(client, ["sort --typo > out"] * 30)

    assert (report.failed_count, report.omitted_inputs) == (31, {})
    assert sorted(each.attempt for each in report.failures) == [0, *[1] * 28, 3, 3]


def test_step_that_passes_after_mismatches_is_named(client, shared_cluster):
    job = Job()
    script = f"if (({serve_counter()} <= 4)); then date +%N; fi > out"
    job.create_group("s1").add_command("qc", script, outputs="out", network=True)
    job.add_command("corrupted", "echo 1 > out", outputs="out", corrupt_attempts=3)

    report = client.wait(client.submit(job), timeout_s=TIMEOUT_S)

    assert (report.state, report.unreproducible_steps) == ("succeeded", ["qc"])
    assert (
        "step 'qc' passes its audits only after mismatches"
        in run_forerun("status", report.job_id, "--cluster", shared_cluster.directory).stdout
    )
