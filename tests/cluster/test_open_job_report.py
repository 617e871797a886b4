"""`forerun report` of a job that grows."""

import time

from forerun.client.report_page import page
from tests.cluster.test_open_jobs import OpenJob
from tests.faults.load import create_task


def test_open_group_is_released_when_it_is_completed(client, tmp_path, monkeypatch):
    render_releases, release_times = page._render_releases, {}
    monkeypatch.setattr(page, "_render_releases", lambda *each: release_times.update(each[0]) or render_releases(*each))

    def read_page():
        client.write_report(job.id, path := tmp_path / "report.html")
        return path.read_text()

    job, names = OpenJob(client, tmp_path, []), ["appended", "closed"]
    assert "0 of 0 groups are released" in read_page()
    job.append([create_task(name, group=name) for name in (*names, "complete")], open_groups=names)
    job.wait_until_idle()
    assert "1 of 3 groups are released" in read_page()

    appended_at = time.time()
    job.append([], complete_groups=["appended"])
    assert "2 of 3 groups are released" in read_page()
    closed_at = time.time()
    job.finish()
    assert "3 of 3 groups are released" in read_page()
    assert release_times["complete"] < appended_at < release_times["appended"] < closed_at < release_times["closed"]
