from forerun import Job
from forerun.job.format import codec
from tests.harness.support import wait_until


def test_report_names_a_stored_format_that_the_schedulers_cannot_read(client, monkeypatch):
    monkeypatch.setattr(codec.GRAPH_FORMAT, "_version", 999)
    job = Job("future")
    job.add_synthetic("a")

    job_id = client.submit(job)

    wait_until(lambda: "version 999" in " ".join(client.get_report(job_id).wait_reasons))
    assert client.cancel(job_id) == "cancelled"
