"""Step costs pass from one job to the next through the stores."""

from forerun import Job
from tests.harness.support import wait_until


def submit_task(client, name, sleep_ms):
    job = Job(name)
    job.add_synthetic("align", sleep_ms=sleep_ms)
    return client.submit(job)


def test_only_a_job_with_the_name_of_a_finished_one_has_a_time_left_before_its_first_output(client):
    client.wait(submit_task(client, "seeded", 100))
    client.cancel(submit_task(client, "seeded", 3_600_000))
    seeded, other = (submit_task(client, name, 3_600_000) for name in ("seeded", "not seeded"))

    wait_until(lambda: client.get_report(other).running_count and client.get_report(seeded).remaining_s is not None)

    assert client.get_report(other).remaining_s is None
