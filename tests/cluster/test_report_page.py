"""`forerun report`, in a real browser."""

import numpy as np
import pytest

from forerun import Job
from forerun.client.report_page import charts
from tests.cluster.dashboard_harness import MARKUP, open_page, requires_chromium
from tests.harness.support import run_forerun

# For each row of a section's timeline: its name, and the first and last bin that the browser draws.
READ_EXTENTS = """table => Object.fromEntries([...table.querySelectorAll("img")].map(image => {
    const context = new OffscreenCanvas(image.naturalWidth, 1).getContext("2d");
    context.drawImage(image, 0, 0);
    const opacities = context.getImageData(0, 0, image.naturalWidth, 1).data.filter((_, index) => index % 4 == 3);
    return [image.closest("tr").cells[0].innerText, [opacities.findIndex(Boolean), opacities.findLastIndex(Boolean)]];
}))"""


@requires_chromium
def test_page_shows_the_steps_in_time_the_rollback_and_the_releases(client, shared_cluster, tmp_path):
    job = Job(MARKUP)
    reference = job.add_command("reference", "echo r > out", outputs="out", corrupt_attempts=1, step="reference")
    for name, command in ("good", "sleep 0.5; : > out"), (MARKUP.replace("/", ""), "echo '<b>bad' >&2; exit 1"):
        job.create_group(name).add_command("call", command, outputs="out", inputs=[reference], step=MARKUP)
    report = client.wait(job_id := client.submit(job))

    run_forerun("report", job_id, "--cluster", shared_cluster.directory, "-o", path := tmp_path / "night.html")

    with open_page(path.as_uri()) as page:
        by_step, by_worker = (page.locator(".timeline").nth(index).evaluate(READ_EXTENTS) for index in range(2))
        text = page.inner_text("body")
        assert page.locator("b").count() == 0
    assert list(by_step) == ["reference", MARKUP]
    assert 0 <= by_step["reference"][0] <= by_step[MARKUP][0] < by_step[MARKUP][1]
    assert by_worker.keys() == {each.record.worker for each in client.iterate_results(job_id, published_only=False)}
    assert f"{MARKUP}: failed" in text and "<b>bad" in text
    assert f"Failed audits: 1. Descendants rolled back: {report.invalidated_count}." in text
    assert "1 of 2 groups are released" in text and "not released" in text


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_job_without_commands_shows_its_commits(client, tmp_path, is_cancelled):
    job = Job("synthetic")
    job.add_synthetic("a", sleep_ms=600_000 * is_cancelled)
    job_id = client.submit(job)
    client.cancel(job_id) if is_cancelled else client.wait(job_id)

    client.write_report(job_id, path := tmp_path / "report.html")

    assert "Peak commits" in path.read_text() and path.read_text().count("<img") == 2 * (not is_cancelled)


def test_unknown_job_leaves_no_file(shared_cluster, tmp_path):
    run_forerun("report", "absent", "--cluster", shared_cluster.directory, "-o", tmp_path / "r.html", expected_status=2)

    assert not list(tmp_path.glob("*r.html*")) + list(tmp_path.glob(".forerun*"))


def test_intervals_are_integrated_exactly_and_rows_are_bounded():
    values = charts.integrate_intervals(np.array([0.5, 1.25, 239.0]), np.array([2.0, 1.5, 240.0]))
    assert (values[:3].tolist(), values[-1], values.sum()) == ([0.5, 1.25, 0], 1, 2.75)

    html = charts.render_heat_map({str(index): values for index in range(5000)}, "running", 10, True)
    assert html.count("<img") == charts.MAX_ROW_COUNT + 1 and "4,000 others" in html
