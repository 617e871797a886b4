"""Open bugs of the dashboard and the report page. Each test expects what `status` or the ledger shows."""

import re
import signal
import time
from contextlib import ExitStack

import pytest
from playwright.sync_api import expect

from forerun.cluster.options import ClusterOptions
from tests.cluster.conftest import DEFAULT_OPTIONS, run_local_cluster
from tests.cluster.dashboard_harness import StubMonitor, open_page, requires_chromium, serve_monitor
from tests.harness.support import start_forerun, wait_until, write_job_file

UPDATE_TIMEOUT_MS = 8000  # The page repeats each request within 3 s.


def mark_known_issue(reason):
    """Not strict, because an earlier test's job can end at any time, which refreshes the page."""
    return pytest.mark.xfail(reason=reason)


def create_sample(name, command="true", **fields):
    return {"id": f"{name}/call", "group": name, "command": command, **fields}


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A search reads every job of its cluster, so these tests do not share one with other modules."""
    with run_local_cluster(tmp_path_factory.mktemp("page-cluster"), ClusterOptions(**DEFAULT_OPTIONS)) as cluster:
        yield cluster


@pytest.fixture
def submit_tasks(client, tmp_path):
    """A function that returns the job's id. The jobs are cancelled after the test."""
    job_ids = []

    def submit_job(tasks, header=None, **options):
        path = write_job_file(tmp_path / f"{len(job_ids)}.jsonl", tasks, **header or {})
        job_ids.append(client.submit(path, **options))
        return job_ids[-1]

    yield submit_job
    for job_id in job_ids:
        client.cancel(job_id)


@pytest.fixture
def read_report(client, tmp_path):
    """A function that returns the HTML of a job's report page, once the job has ended."""

    def render_job(job_id):
        client.wait(job_id)
        client.write_report(job_id, path := tmp_path / "report.html")
        return path.read_text().partition("</style>")[2]

    return render_job


@pytest.fixture
def open_dashboard(shared_cluster):
    """A function that returns the dashboard's page, given the fragment of its URL."""
    with start_forerun("dashboard", "--cluster", shared_cluster.directory) as process, ExitStack() as stack:
        url = process.stdout.readline().strip()

        def open_fragment(fragment=""):
            page = stack.enter_context(open_page(url))
            page.evaluate("fragment => { location.hash = fragment; }", fragment)
            return page

        yield open_fragment
        process.send_signal(signal.SIGINT)


@mark_known_issue("the search is repeated only when a job starts or ends, or while a found sample waits")
@requires_chromium
def test_search_finds_a_sample_that_is_appended_to_another_job(submit_tasks, client, open_dashboard):
    client.wait(shown_id := submit_tasks([create_sample("first")]))
    open_id = submit_tasks([create_sample("second")], open=True)
    page = open_dashboard(f"job={shown_id}&find=appended")
    page.locator("#jobs a", has_text=open_id).wait_for()
    page.locator("#lookup", has_text="No job has a sample named").wait_for()
    page.wait_for_timeout(3000)  # The list of jobs is then current, so nothing else repeats the search.

    submit_tasks([create_sample("appended")], append=open_id)

    expect(page.locator("#other-jobs")).to_contain_text(open_id, timeout=UPDATE_TIMEOUT_MS)


@mark_known_issue("the table of groups has only their times")
def test_report_page_names_a_skipped_sample_as_skipped(submit_tasks, read_report):
    gate = {"id": "low/qc", "group": "low", "command": "true", "outputs": [{"path": "passed", "optional": True}]}

    html = read_report(submit_tasks([gate, create_sample("low", run_if={"input": "low/qc", "exists": "passed"})]))

    assert "skipped" in html.partition("Released samples")[2].lower()


@mark_known_issue("neither page reads has_expired_files")
def test_report_page_says_that_the_files_are_deleted(submit_tasks, read_report, client):
    client.wait(job_id := submit_tasks([create_sample("a", "echo > out", outputs=["out"])]))
    client.delete(job_id, files_only=True)

    assert "deleted" in read_report(job_id)


@mark_known_issue("a sample's panel has no wait reasons")
@requires_chromium
def test_search_says_why_a_committed_sample_is_not_released(submit_tasks, open_dashboard):
    job_id = submit_tasks([create_sample("s1")], {"open_groups": ["s1"]}, open=True)
    page = open_dashboard(f"job={job_id}&find=s1")
    page.locator("#lookup", has_text="1 of 1 task committed").wait_for()

    assert re.search("open|append", page.inner_text("#lookup"))


@mark_known_issue("the duration ends at the last commit")
def test_duration_of_an_open_job_lasts_until_it_is_closed(submit_tasks, read_report, client):
    job_id = submit_tasks([{"id": "a", "synthetic": {}}], open=True)
    wait_until(lambda: client.get_report(job_id).is_idle)
    time.sleep(4)
    elapsed_s = time.time() - client.get_report(job_id).submitted_at
    client.close_job(job_id)

    number, unit = re.search(r"Executions.*?>([\d.]+) (ms|s|min)", read_report(job_id)).groups()

    assert float(number) * {"ms": 0.001, "s": 1, "min": 60}[unit] >= elapsed_s - 1


@mark_known_issue("the page lists only the causes of failures, and each failed attempt as a rollback")
def test_report_page_names_a_failed_task_and_no_rollback(submit_tasks, read_report):
    summary, _, rest = read_report(submit_tasks([create_sample("broken", "false")])).partition("Timeline by step")

    assert ("broken/call" in summary, "Largest rollbacks" in rest) == (True, False)


@mark_known_issue("the page leaves a job only once it has succeeded")
@requires_chromium
def test_dashboard_follows_a_new_job_after_an_idle_one(submit_tasks, open_dashboard):
    submit_tasks([create_sample("a")], {"name": "idle"}, open=True)
    page = open_dashboard()
    page.locator("#summary", has_text="The job waits for an append").wait_for()

    submit_tasks([create_sample("b", "sleep 3600")], {"name": "newer"})

    expect(page.locator("h1")).to_have_text("newer", timeout=UPDATE_TIMEOUT_MS)


@mark_known_issue("the diagnosis has only the start of a long script")
@requires_chromium
def test_dashboard_shows_the_failing_line_of_a_long_script(submit_tasks, client, open_dashboard):
    script = "\n".join(
        [
            *(f": a step of the pipeline with the number {index}, whose arguments are long" for index in range(80)),
            "exit 3",
        ]
    )
    client.wait(job_id := submit_tasks([create_sample("a", script)]))
    page = open_dashboard(f"job={job_id}")
    page.locator("#diagnosis", has_text="exit status").wait_for()

    assert "exit 3" in page.inner_text("#diagnosis")


@mark_known_issue("the page takes no scheduler's answer for an empty list of workers")
@requires_chromium
def test_dashboard_does_not_count_workers_without_a_scheduler():
    async def call_no_scheduler(request, reply_type):
        return []

    monitor = StubMonitor()
    monitor.call_schedulers = call_no_scheduler
    with serve_monitor(monitor) as url, open_page(url) as page:
        page.locator("#stores .ready").wait_for()

        assert not page.inner_text("#workers-note").startswith("0 workers")
