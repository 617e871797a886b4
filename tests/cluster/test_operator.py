"""An operator's questions, put to `forerun status` and to the dashboard while tasks and nodes fail."""

import json
import shlex
from contextlib import contextmanager

from playwright.sync_api import expect

from forerun import Client
from forerun.dashboard.queries import RECENT_JOB_COUNT
from tests.cluster.dashboard_harness import MARKUP, locate_statistic, open_page, requires_chromium
from tests.harness.gate import build_gate_wait
from tests.harness.support import run_forerun, start_forerun, wait_until, write_gated_job, write_job_file


@contextmanager
def open_dashboard(cluster):
    with (
        start_forerun("dashboard", "--cluster", cluster.directory) as process,
        open_page(process.stdout.readline().strip()) as page,
    ):
        yield page


def write_sample_job(tmp_path):
    """Of 30 samples, 12 have a truncated file, MARKUP is contaminated, and "late" waits for the file tmp_path/gate."""
    commands = {f"s{index}": "echo > out" for index in range(16)}
    commands |= {f"bad{index}": f"seq 300 >&2; echo bad{index}.bam is truncated >&2; exit 1" for index in range(12)}
    commands[MARKUP] = rf"printf 'ERROR: \033[1;31mcontaminated\033[0m %s' {shlex.quote(MARKUP)} >&2; exit 2"
    commands["late"] = f"{build_gate_wait(tmp_path / 'gate')}; echo > out"
    tasks = []
    for group, command in commands.items():
        tasks.append({"id": f"{group}/align", "group": group, "command": command, "outputs": ["out"]})
        tasks[-1]["network"] = group == "late"
        tasks.append({"id": f"{group}/report", "group": group, "inputs": [f"{group}/align"], "synthetic": {}})
    return write_job_file(tmp_path / "samples.jsonl", tasks, name="samples")


def write_small_job(tmp_path):
    return write_job_file(tmp_path / "small.jsonl", [{"id": "only", "synthetic": {}}], name="small")


def look_up_name(page, name):
    page.get_by_label("Find a sample or task").fill(name)
    page.keyboard.press("Enter")


def test_status_shows_samples_and_failures_during_and_after_a_job(shared_cluster, client, tmp_path):
    job_id = client.submit(write_sample_job(tmp_path))

    def run_status(*options, expected_status=0):
        arguments = [job_id, "--cluster", shared_cluster.directory, *options]
        return run_forerun("status", *arguments, expected_status=expected_status).stdout

    wait_until(lambda: (report := client.get_report(job_id)).failed_count == 13 and report.committed_count == 32)
    text = run_status()
    assert "samples: 16 of 30 released" in text
    assert "progress: 53%, ETA" in text
    assert "12     align  the command failed (exit status 1): *.bam is truncated" in text
    assert text.count(" failed (attempt") == 2
    assert run_status("--failures").count(" failed (attempt") == 13
    selection = json.loads(run_status("--failures", "--find", "CONTAMINATED", "--json"))
    assert [failure["group"] for failure in selection["failures"]] == [MARKUP]
    partial_match = json.loads(run_status("--find", "late/rep", "--json"))
    assert (partial_match["task"], partial_match["matching_tasks"]) == (None, ["late/report"])
    task = json.loads(run_status("--find", "late/report", "--json"))["task"]
    assert (task["task"]["state"], [each["id"] for each in task["waiting_for"]]) == ("waiting", ["late/align"])
    assert "matching groups:\n  bad0\n  bad1\n" in run_status("--find", "BAD")
    run_status("--find", "absent", expected_status=2)
    run_status("--failures", "--steps", expected_status=2)

    (tmp_path / "gate").touch()
    assert client.wait(job_id).released_group_count == 17
    assert f"group late of job {job_id} released" in run_status("--find", "late")
    assert "of group bad1: blocked\n  One of its ancestors has failed.\ntask bad1/align" in run_status(
        "--find", "bad1/report"
    )


def test_sample_is_found_in_every_retained_job_and_a_failure_keeps_its_notice(start_cluster, tmp_path):
    cluster = start_cluster(schedulers=1, workers=2)

    def run_status(*options, expected_status=0):
        return run_forerun("status", "--cluster", cluster.directory, *options, expected_status=expected_status).stdout

    jobs = {"first": {"S10": "true"}, "second": {"S10": "exit 1", "S101": "true"}, "third": {"S100": "true"}}
    with Client(cluster.directory) as client:
        for job_id, commands in jobs.items():
            tasks = [{"id": f"{group}/qc", "group": group, "command": text} for group, text in commands.items()]
            client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks), job_id=job_id))
        status = client.get_status(ended_job_limit=1)
    assert [job.job_id for job in status.jobs] == ["third"]
    assert [notice.job_id for notice in status.notices if notice.kind == "failures"] == ["second"]

    search = json.loads(run_status("--find", "S10", "--json"))
    assert [(job["job_id"], job["state"]) for job in search["jobs"]] == [("second", "failed"), ("first", "released")]
    assert "group S10 is in 2 jobs:" in run_status("--find", "S10")
    assert run_status("--find", "s1") == "no job has a group named s1\nmatching groups:\n  S100\n  S10\n  S101\n"
    run_status("--find", "S2", expected_status=2)


def test_dead_worker_is_still_reported_after_the_schedulers_restart(start_cluster, tmp_path):
    cluster = start_cluster(schedulers=1, workers=3)
    with Client(cluster.directory) as client:

        def list_lost_workers():
            return [name for each in client.get_status().notices if each.kind == "worker" for name in each.nodes]

        # A stored point shows that the stores have had a report of the scheduler.
        job_id = client.submit(write_gated_job(tmp_path))
        wait_until(lambda: any(point.running_count for point in client.get_report(job_id).timeline[:-1]))
        client.cancel(job_id)
        for name in ("worker-2", "scheduler-0"):
            cluster.kill_node(name)
        cluster.start_node("scheduler-0")
        wait_until(lambda: list_lost_workers() == ["worker-2"])
        cluster.start_node("worker-2")
        wait_until(lambda: list_lost_workers() == [])


@requires_chromium
def test_page_shows_samples_and_failures_as_they_happen(shared_cluster, client, tmp_path):
    job_id = client.submit(write_sample_job(tmp_path))
    with open_dashboard(shared_cluster) as page:
        expect(locate_statistic(page, "Samples released")).to_have_text("16")
        expect(page.locator("#causes b")).to_have_text(["12", "1"])
        expect(page.locator("#failed-tasks button")).to_have_count(13)
        page.locator("#failed-tasks button", has_text="bad7/align").click()
        diagnosis = page.locator("#diagnosis")
        expect(diagnosis).to_contain_text("bad7.bam is truncated")
        assert diagnosis.evaluate("pre => pre.scrollTop > 0 && pre.scrollHeight - pre.scrollTop - pre.clientHeight < 2")
        page.locator("#causes button").last.click()
        expect(page.locator("#failed-tasks span")).to_have_text([f"{MARKUP}/align"])
        expect(diagnosis).to_contain_text(f"contaminated {MARKUP}")
        page.locator("#diagnosis-heading a").click()
        expect(page.locator("#lookup .heading")).to_have_text(f"Sample {MARKUP}failed0 of 2 tasks committed")
        assert page.locator(".layout img").count() == 0
        page.get_by_label("Search failures").fill("BAD1")
        expect(page.locator("#failures-note")).to_have_text("3 of 13 tasks · 1 cause")

        look_up_name(page, "lat")
        expect(page.locator("#lookup .matches").first).to_have_text("late")
        expect(page.locator("#lookup .badge")).to_have_count(0)
        look_up_name(page, "late")
        expect(page.locator("#lookup > .scrollable tbody tr")).to_contain_text(["late/alignrunning"])
        client.wait(later_id := client.submit(write_small_job(tmp_path)))
        (tmp_path / "gate").touch()
        expect(page.locator("#lookup .heading .badge")).to_have_text(["released"])
        expect(page.locator("#jobs a", has_text=job_id)).to_contain_text("failed")

        # A page that has followed a job stays with it when it fails, although a newer one exists.
        (tmp_path / "gate").unlink()
        page.goto(page.url.partition("#")[0])
        expect(page.locator("#summary")).to_contain_text(later_id)
        look_up_name(page, "late")
        expect(page.locator("#other-jobs h2")).to_have_text("Sample late is not in this job, but in")
        expect(page.locator("#other-jobs tr", has_text=job_id).locator(".badge")).to_have_text("released")
        page.goto(page.url.partition("#")[0])
        expect(page.locator("#summary")).to_contain_text(later_id)
        job_id = client.submit(write_sample_job(tmp_path))
        expect(page.locator("#summary")).to_contain_text(job_id)
        client.wait(client.submit(write_small_job(tmp_path)))
        (tmp_path / "gate").touch()
        expect(page.locator("#jobs a", has_text=job_id)).to_contain_text("failed")
        expect(page.locator("#summary .badge")).to_have_text("failed")


@requires_chromium
def test_faults_raise_notices_and_stay_in_the_history_after_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, slots=2, corrupt_rates={"worker-1": 0.5})
    tasks = [{"id": f"task{index}", "synthetic": {"sleep_ms": 1}} for index in range(3000)]
    expected_kinds = {"outage", "store", "scheduler", "worker", "quarantine"}
    with Client(cluster.directory) as client:
        client.wait(client.submit(write_job_file(tmp_path / "load.jsonl", tasks)))
        client.submit(write_gated_job(tmp_path), job_id="night")
        wait_until(lambda: any(point.committed_count for point in client.get_report("night").timeline[:-1]))
        with open_dashboard(cluster) as page:
            for name in ("worker-4", "scheduler-1", "store-0"):
                cluster.kill_node(name)
            texts = ["store down: store-0", "scheduler down: scheduler-1", "lost: worker-4", "quarantined: worker-1"]
            expect(page.locator(".notice")).to_contain_text([f"{text} since" for text in texts])
            expect(page.locator("#worker-grid .lost")).to_have_count(1)
            expect(page.get_by_role("status")).to_have_text("Live")
            status_text = run_forerun("status", "--cluster", cluster.directory).stdout
            assert all(f"{text} (since" in status_text for text in texts)

            cluster.kill_node("store-1")
            expect(page.locator(".notice").first).to_contain_text("No majority of stores")
            assert page.get_by_role("status").inner_text().startswith("Not live: figures from")
            assert page.locator(".stale #summary").count() == 1
            result = run_forerun("status", "night", "--cluster", cluster.directory, expected_status=3)
            assert "store-1 (unreachable)" in result.stderr
            page.wait_for_timeout(3000)  # A store records an outage once it has observed it twice.
        cluster.start()
        (tmp_path / "gate").touch()
        assert client.wait("night").state == "succeeded"
        for _ in range(RECENT_JOB_COUNT):
            client.wait(client.submit(write_small_job(tmp_path)))
        wait_until(lambda: {each.kind for each in client.get_report("night").incidents} == expected_kinds)

    cluster.stop()
    cluster.start()
    with open_dashboard(cluster) as page:
        page.get_by_label("Filter ended jobs").fill("NIGHT")
        page.locator("#jobs a", has_text="night").click()
        for text in ["No majority of stores", "store-0", *texts[1:]]:
            expect(page.locator("#incidents")).to_contain_text(text)
            expect(page.locator("#timeline")).to_contain_text(text)
        expect(page.locator("#timeline .shade").first).to_have_css("fill-opacity", "0.12")
    report = json.loads(run_forerun("status", "night", "--json", "--cluster", cluster.directory).stdout)
    assert {each["kind"] for each in report["incidents"]} == expected_kinds
    assert {point["committed_count"] for point in report["timeline"]} >= {0, 1, 3}


def test_history_and_failures_outlast_a_retry_and_a_restore(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster(schedulers=1, workers=2)
    tasks = [
        {"id": "slow", "group": "a", "synthetic": {"sleep_ms": 3_600_000}},
        {"id": "broken", "group": "b", "command": "exit 3", "outputs": ["out"]},
        {"id": "good", "group": "c", "synthetic": {}},
    ]
    source.kill_node("scheduler-1")
    with Client(source.directory) as client:
        client.submit(write_job_file(tmp_path / "job.jsonl", tasks), job_id="night")
        wait_until(lambda: len(client.get_report("night").timeline) > 2)  # The ends of a timeline are not stored.
        client.cancel("night")
        client.retry("night")
        retried_at = client.get_report("night").timeline[-1].time
        wait_until(lambda: client.get_report("night").timeline[-3].time > retried_at + 1)
        wait_until(lambda: (report := client.get_report("night")).failed_count and report.committed_count)
        client.cancel("night")
    run_forerun("backup", tmp_path / "backup", "--cluster", source.directory)
    run_forerun("restore", tmp_path / "backup", "--cluster", target.directory)
    with Client(target.directory) as client:
        report = client.get_report("night")
        assert [client.get_group_status("night", group).state for group in "abc"] == ["cancelled", "failed", "released"]
    assert {each.kind for each in report.incidents} >= {"scheduler", "retry"}
    assert [each.cause for each in report.failure_causes] == ["the command failed (exit status 3)"]
    assert (report.released_group_count, report.group_count) == (1, 3)
