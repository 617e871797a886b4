"""The dashboard: its page in a real browser, its access checks, and the load that it puts on a cluster."""

import re
import signal
import time
from contextlib import ExitStack, closing
from datetime import UTC, datetime
from http.client import HTTPConnection
from urllib.parse import urlsplit

import psutil
from msgspec.structs import replace
from playwright.sync_api import expect

from forerun.dashboard.query_cache import MAX_AGE_S
from forerun.monitoring.history import JobHistory, Point, encode_history
from forerun.sink.records import Counters, PartitionSummary
from tests.cluster.dashboard_harness import (
    MARKUP,
    StubMonitor,
    locate_statistic,
    open_page,
    requires_chromium,
    serve_monitor,
)
from tests.cluster.test_open_jobs import OpenJob, create_sample
from tests.faults.load import create_task
from tests.harness.support import TIMEOUT_S, run_forerun, start_forerun, wait_until, write_job_file


def send_request(url, method="GET", **headers):
    """Return the response, with its text in the attribute body."""
    address = urlsplit(url).netloc
    with closing(HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        connection.request(method, url.partition(address)[2], headers=headers)
        response = connection.getresponse()
        response.body = response.read().decode()
    return response


@requires_chromium
def test_page_follows_jobs_on_a_real_cluster(shared_cluster, client, tmp_path):
    root_id = "<b>root&amp;"
    # The root's first audit fails after the chain has run. The audit of task 49 outlasts the test.
    tasks = [{"id": root_id, "synthetic": {}, "corrupt_attempts": 1, "audit_delay_ms": 3000}]
    for index in range(99):
        tasks.append({"id": f"task{index}", "inputs": [tasks[-1]["id"]], "synthetic": {}})
    tasks[50]["audit_delay_ms"] = 3_600_000

    with start_forerun("dashboard", "--cluster", shared_cluster.directory) as process:
        url = process.stdout.readline().strip()
        listeners = [each for each in psutil.Process(process.pid).net_connections() if each.status == "LISTEN"]
        assert [listener.laddr.ip for listener in listeners] == ["127.0.0.1"]
        with open_page(url) as page:
            expect(page.locator("#workers-note")).to_have_text("3 workers · 3 failure domains · 12 slots")
            expect(page.locator("#stores .ready")).to_have_count(3)
            expect(page.locator("#schedulers .ready")).to_have_count(2)

            job_id = client.submit(write_job_file(tmp_path / "chain.jsonl", tasks, name=MARKUP))
            expect(page.locator("h1")).to_have_text(MARKUP)
            expect(locate_statistic(page, "Progress")).to_have_text("50%")
            expect(page.locator("#summary")).to_contain_text("Results wait for audits.")
            expect(page.locator("#rollbacks td").first).to_have_text(root_id)
            expect(page.locator("#levels-note")).to_have_text("100 levels")
            level_titles = page.locator("#levels title")
            expect(level_titles).to_have_count(25)
            expect(level_titles.nth(12)).to_contain_text(
                "2 committed, 0 verified, 2 unverified, 0 launched, 0 blocked of 4"
            )
            page.locator("#timeline svg").hover(
                position={"x": page.locator("#timeline").bounding_box()["width"] - 2, "y": 99}
            )
            expect(page.locator("#timeline")).to_contain_text("Committed, verified and unverified: 50, 0, 50")

            client.cancel(job_id)
            expect(page.locator("#summary .badge")).to_have_text("cancelled")
            page.locator("#jobs a", has_text=job_id).click()
            page.reload()
            expect(page.locator("h1")).to_have_text(MARKUP)
            client.delete(job_id)
            expect(page.locator("#no-job")).to_have_text(f"The cluster has no job with the id {job_id}.")

        arguments = ["--cluster", shared_cluster.directory, "--port", urlsplit(url).port]
        assert "Address already in use" in run_forerun("dashboard", *arguments, expected_status=2).stderr
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=TIMEOUT_S) == ("", "")
        assert process.returncode == 0


@requires_chromium
def test_page_follows_the_appends_of_an_open_job(shared_cluster, client, tmp_path):
    job = OpenJob(client, tmp_path, [])
    with start_forerun("dashboard", "--cluster", shared_cluster.directory) as process:
        with open_page(process.stdout.readline().strip()) as page:
            page.locator("#jobs a", has_text=job.id).click()
            expect(page.locator("#open")).to_have_text("open, 0 appends")
            job.append([create_task("reference", keep=True)])
            job.append(create_sample("s1"))
            expect(page.locator("#levels-note")).to_have_text("4 levels")
            expect(page.locator(".waits")).to_contain_text("The job waits for an append")
            expect(locate_statistic(page, "Samples released")).to_have_text("1")
            job.append(create_sample("s2"))
            expect(locate_statistic(page, "Samples released")).to_have_text("2")
            page.locator("#find").fill("s2")
            page.keyboard.press("Enter")
            expect(page.locator("#lookup")).to_contain_text("3 of 3 tasks committed")
            job.finish()
            expect(page.locator("#summary .badge")).to_have_text("succeeded")
            expect(page.locator("#open")).to_have_count(0)
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=TIMEOUT_S) == ("", "")


@requires_chromium
def test_page_shows_a_large_cluster_and_its_outages():
    monitor = StubMonitor()
    with ExitStack() as server, open_page(server.enter_context(serve_monitor(monitor))) as page:
        legend = ["1,280,000 committed", "6,400 verified", "320,000 unverified", "640 running", "392,960 not started"]
        expect(page.locator("#summary .legend span")).to_have_text(legend)
        expect(page.locator(".waits")).to_have_text(f"{MARKUP} 14 tasks wait for a slot.")
        expect(page.locator("#levels title").last).to_contain_text("1,000,000: 40,000 committed, 200 verified, 10,000")
        expect(page.locator("#worker-grid i")).to_have_count(1000)
        assert page.locator("*").count() < 2000

        square = page.locator("#worker-grid i").last.element_handle()
        monitor.workers[-1].name, monitor.workers[-1].state = MARKUP, "quarantined"
        expect(page.locator("#worker-states span")).to_have_text(["1 quarantined", "999 healthy"])
        expect(page.locator("#worker-table td").first).to_have_text(MARKUP)
        assert square.evaluate("square => square.isConnected && square.classList.contains('quarantined')")
        assert page.locator(".layout img").count() == 0
        page.get_by_label("Filter workers").fill("HOST-99")
        expect(page.locator("#worker-grid i")).to_have_count(10)

        page.set_viewport_size({"width": 390, "height": 800})
        wait_until(lambda: page.evaluate("document.documentElement.scrollWidth") <= 390)

        monitor.partitions.pop()
        expect(page.locator("#levels-note")).to_contain_text("no data for 1,000,000 tasks")
        monitor.summaries[1] = PartitionSummary(640_000, counters=Counters(input_mismatch_count=1))
        expect(page.locator(".notice.input-mismatch")).to_contain_text("Input-mismatch alarm in job deep")
        expect(page.get_by_role("status")).to_have_text("Live")
        server.close()
        expect(page.get_by_role("alert")).to_contain_text("The dashboard server does not answer.")
        expect(page.get_by_role("status")).to_contain_text("Not live")


@requires_chromium
def test_page_shows_turnover_and_opens_every_list_of_workers():
    monitor = StubMonitor()
    del monitor.workers[6:]
    monitor.lost_workers = {f"lost-{index}": 9 for index in range(4)}
    monitor.partitions[0].awaited_workers = ["lost-1"]
    monitor.partitions[0].counters = Counters(
        recomputed_count=7, revoked_count=1, checkpointed_bytes=2_400_000_000, departure_count=4
    )
    monitor.partitions[0].disagreeing_steps = ["qc"]
    now = time.time()
    monitor.job = replace(monitor.job, submitted_at=now - 7200)
    points = [Point(now - 7200), Point(now - 3600, 1_279_988), Point(now - 30, 1_280_000)]
    monitor.history = encode_history(JobHistory(points))
    with serve_monitor(monitor) as url, open_page(url) as page:
        expect(page.locator("#turnover")).to_have_text(
            "Turnover: 4 workers departed, 7 lost outputs recomputed, 1 verified attempt revoked, "
            "2.4 GB checkpointed. Waiting for 1 absent worker: lost-1."
        )
        expect(page.locator(".waits")).to_contain_text("Step “qc” has failed every audit so far.")
        expect(page.locator("#summary .legend small")).to_contain_text("12 commits per hour")
        page.locator(".notice summary", has_text="and 1 more").click()
        monitor.lost_workers["lost-4"] = 9
        expect(page.locator(".notice .node-list", has_text="lost-3, lost-4")).to_be_visible()
        page.get_by_role("button", name="Show 6 more").click()
        expect(page.locator("#worker-table tbody tr")).to_have_count(11)


@requires_chromium
def test_date_filter_uses_the_time_zone_of_the_browser():
    monitor = StubMonitor()
    submitted_at = datetime(2026, 3, 31, 11, tzinfo=UTC).timestamp()
    monitor.job = replace(monitor.job, state="succeeded", submitted_at=submitted_at)
    with serve_monitor(monitor) as url, open_page(url, timezone_id="Pacific/Kiritimati") as page:
        for text, expected_count in {"2026-03-31": 0, "2026-04-01": 1, "2026-03": 0, "2026-04": 1}.items():
            with page.expect_response(re.compile(f"text={text}&")):
                page.get_by_label("Filter ended jobs").fill(text)
            expect(page.locator("#jobs a")).to_have_count(expected_count)


def test_every_path_needs_the_token_and_a_loopback_host_header():
    with serve_monitor(StubMonitor()) as url:
        origin = f"http://{urlsplit(url).netloc}"
        for path in ("", "main.js", "api/cluster", "api/job?job=deep"):
            response = send_request(url + path, Host="localhost:9")
            assert response.status == 200
            assert response.headers["Content-Security-Policy"].startswith("default-src 'none';")
            assert send_request(url + path, Host="localhost.example").status == 403
            assert send_request(url + path, "POST").status == 403
            for prefix in (f"{origin}/", f"{url[:-2]}/", f"{origin}/%C3%A9%FF/"):
                assert send_request(prefix + path).status == 403
        for path in ("api/job?job=unknown", "api/other", "api/job", "../server.py", "..%2Fserver.py"):
            assert send_request(url + path).status == 404
        assert send_request(f"{url}api/ended-jobs?limit=-1").status == 400
        assert origin + send_request(url[:-1]).headers["Location"] == url


def test_cluster_queries_do_not_grow_with_page_requests():
    monitor = StubMonitor()
    started_at = time.monotonic()
    with serve_monitor(monitor) as url:
        for path in ["api/cluster", "api/job?job=deep"] * 100:
            assert send_request(url + path).status == 200
    assert 2 <= monitor.status_count <= 2 + 2 * (time.monotonic() - started_at) / MAX_AGE_S
