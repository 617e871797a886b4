"""The survey of steps that have undecided tasks."""

from tests.simulation.jobs import Behavior, Program, make_command
from tests.simulation.scenarios import finish_job, start_cluster, wait_for_commit


def test_failure_does_not_wait_for_many_other_undecided_steps():
    lines = [make_command("slow", [], Program(duration_s=20)), make_command("delay", [], Program(duration_s=2))]
    for step in (f"step{index}" for index in range(66)):
        lines += [
            make_command(f"bad/{step}", [], Program(Behavior.ALWAYS_FAILS), step=step),
            make_command(f"good/{step}", ["slow"], Program(), step=step),
        ]
    lines += [
        make_command("bad/last", ["delay"], Program(Behavior.ALWAYS_FAILS), step="last"),
        make_command("good/last", ["delay"], Program(duration_s=2), step="last"),
    ]
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job(lines)

    wait_for_commit(cluster, job["slow"])

    assert "bad/last" in job.get_failures()
    finish_job(cluster, job, "failed")
