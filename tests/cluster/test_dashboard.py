"""The dashboard: its page in a real browser, its access checks, and the load that it puts on a cluster."""

import json
import signal
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from itertools import pairwise
from urllib.parse import urlsplit

import psutil
from msgspec.structs import replace
from playwright.sync_api import expect

from forerun.dashboard.history import MAX_POINTS, History, Point
from forerun.dashboard.job_view import REFRESH_INTERVAL_S
from tests.cluster.dashboard_harness import MARKUP, StubMonitor, open_page, requires_chromium, serve_monitor
from tests.harness.support import TIMEOUT_S, run_forerun, start_forerun, wait_until, write_job_file


def send_request(url, method="GET", **headers):
    """Return the response, with its text in the attribute body."""
    address = urlsplit(url).netloc
    with closing(HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        connection.request(method, url.partition(address)[2], headers=headers)
        response = connection.getresponse()
        response.body = response.read().decode()
    return response


def locate_statistic(page, label):
    return page.locator(f"#summary dt:text-is('{label}') + dd")


@requires_chromium
def test_page_follows_jobs_on_a_real_cluster(shared_cluster, client, tmp_path):
    root_id = "<b>root&amp;"
    # The root's first audit fails after the chain has run. The audit of task 49 outlasts the test.
    tasks = [{"id": root_id, "synthetic": {}, "corrupt_attempts": 1, "audit_delay_ms": 3000}]
    for index in range(99):
        tasks.append({"id": f"task{index}", "inputs": [tasks[-1]["id"]], "synthetic": {}})
    tasks[50]["audit_delay_ms"] = 3_600_000
    failing_tasks = [{"id": "broken", "command": "exit 3", "outputs": ["result"]}]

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
            expect(locate_statistic(page, "Committed")).to_have_text("50")
            expect(page.locator("#summary")).to_contain_text("Results wait for audits.")
            expect(page.locator("#rollbacks td").first).to_have_text(root_id)
            expect(page.locator("#levels-note")).to_have_text("100 levels")
            level_titles = page.locator("#levels title")
            expect(level_titles).to_have_count(25)
            expect(level_titles.nth(12)).to_contain_text("2 committed, 2 unverified, 0 running of 4")
            page.locator("#timeline svg").hover(
                position={"x": page.locator("#timeline").bounding_box()["width"] - 2, "y": 99}
            )
            expect(page.locator("#timeline")).to_contain_text("Committed and unverified: 50 and 50")

            client.cancel(job_id)
            expect(page.locator("#summary .badge")).to_have_text("cancelled")
            client.submit(write_job_file(tmp_path / "failing.jsonl", failing_tasks))
            expect(page.locator("#summary .badge")).to_have_text("failed")
            expect(page.locator("#summary")).to_contain_text("broken failed in attempt")

            page.locator("#jobs a", has_text=job_id).click()
            page.reload()
            expect(page.locator("h1")).to_have_text(MARKUP)
            client.delete(job_id)
            expect(page.locator("#no-job")).to_have_text(f"Job {job_id} is not among the running or recent jobs.")

        arguments = ["--cluster", shared_cluster.directory, "--port", urlsplit(url).port]
        assert "Address already in use" in run_forerun("dashboard", *arguments, expected_status=2).stderr
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=TIMEOUT_S) == ("", "")
        assert process.returncode == 0


@requires_chromium
def test_page_shows_a_large_cluster_and_its_outages():
    monitor = StubMonitor()
    with ExitStack() as server, open_page(server.enter_context(serve_monitor(monitor))) as page:
        expect(locate_statistic(page, "Committed")).to_have_text("1,280,000")
        expect(locate_statistic(page, "Not started")).to_have_text("399,360")
        expect(page.locator("#summary li")).to_have_text(f"{MARKUP} 14 tasks wait for a slot.")
        expect(page.locator("#levels title").last).to_contain_text("1,000,000: 40,000 committed, 10,000 unverified")
        expect(page.locator("#worker-grid i")).to_have_count(1000)
        assert page.locator("*").count() < 2000

        square = page.locator("#worker-grid i").nth(700).element_handle()
        monitor.workers[700].name, monitor.workers[700].state = MARKUP, "quarantined"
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
        monitor.problems = ["No majority."]
        expect(page.get_by_role("alert")).to_have_text("No majority.")
        expect(page.locator("#job")).to_have_class("stale")
        monitor.problems = []
        expect(page.get_by_role("alert", include_hidden=True)).to_be_empty()
        monitor.job = replace(monitor.job, state="succeeded")
        expect(page.locator("#levels title").last).to_contain_text("62,500 committed, 0 unverified")
        server.close()
        expect(page.get_by_role("alert")).to_have_text("The dashboard server does not answer.")
        expect(page.get_by_role("status")).to_have_text("Stale")


def test_every_path_needs_the_token_and_a_loopback_host_header():
    with serve_monitor(StubMonitor()) as url:
        origin = f"http://{urlsplit(url).netloc}"
        wait_until(lambda: json.loads(send_request(f"{url}api/cluster").body)["status"])
        for path in ("", "main.js", "api/cluster", "api/job?id=deep"):
            response = send_request(url + path, Host="localhost:9")
            assert response.status == 200
            assert response.headers["Content-Security-Policy"].startswith("default-src 'none';")
            assert send_request(url + path, Host="localhost.example").status == 403
            assert send_request(url + path, "POST").status == 403
            for prefix in (f"{origin}/", f"{url[:-2]}/", f"{origin}/%C3%A9%FF/"):
                assert send_request(prefix + path).status == 403
        for path in ("api/job?id=unknown", "api/job", "../server.py", "..%2Fserver.py"):
            assert send_request(url + path).status == 404
        assert origin + send_request(url[:-1]).headers["Location"] == url


def test_cluster_queries_do_not_grow_with_page_requests():
    monitor = StubMonitor()
    started_at = time.monotonic()
    with serve_monitor(monitor) as url:
        wait_until(lambda: monitor.call_counts["cluster"] >= 2)
        assert monitor.call_counts["job"] == 0
        for path in ["api/cluster", "api/job?id=deep"] * 100:
            assert send_request(url + path).status == 200
    assert max(monitor.call_counts.values()) <= 2 + (time.monotonic() - started_at) / REFRESH_INTERVAL_S


def test_history_is_bounded_and_keeps_its_ends_and_its_peak():
    history = History()
    for second in range(50_000):
        history.add_point(Point(second, second, 999 if second == 1234 else 1, 0, 0))
    times = [point.time_s for point in history.points]
    assert len(times) <= MAX_POINTS
    assert {0, 1234, 49_999} <= set(times)
    assert all(0 < later - earlier < 500 for earlier, later in pairwise(times))
