"""A workflow is one open job, to which each sample's calls are appended as soon as their values have committed."""

import json
from functools import partial
from unittest.mock import Mock

import pytest

from forerun import Client, ForerunError
from forerun.job.compile import sources
from tests.wdl.test_continuation import interrupt_when
from tests.wdl.test_groups import ECHO
from tests.wdl.test_workflows import list_appended_ids, read_ledger

GATE = """
  task qc { input { String s }
    command <<< case ~{s} in slow) sleep 3600;; failed) exit 1;; low) echo false;; *) echo true;; esac >>>
    output { Boolean passed = read_boolean(stdout()) } }
  task split { input { String s } command <<< echo ~{s}1 > p1; echo ~{s}2 > p2 >>>
    output { Array[File] parts = glob("p*") } }
  task work { input { File part } command <<< cat ~{part} > out >>> output { File out = "out" } }
  workflow gate { input { File sheet }
    scatter (s in read_lines(sheet)) {
      call qc { s }
      if (qc.passed) { call split { s } scatter (part in split.parts) { call work { part } } } }
    output { Array[Array[File]?] done = work.out } }"""


@pytest.fixture
def run_gate(run_source, tmp_path):
    def run_samples(*names, **options):
        (sheet := tmp_path / "sheet").write_text("\n".join(names))
        return run_source(GATE, {"sheet": str(sheet)}, **options)

    return run_samples


@pytest.fixture
def interrupt_gate(run_gate, client):
    """A function that interrupts a run once it has released a number of samples, and returns its last report."""
    reports = []

    def run_samples(*names, released_count):
        def is_released(report):
            reports.append(report)
            return report.released_group_count == released_count

        with pytest.raises(KeyboardInterrupt):
            run_gate(*names, on_progress=interrupt_when(is_released))
        return reports[-1]

    yield run_samples
    for job_id in {each.job_id for each in reports}:
        client.cancel(job_id)


def test_fast_sample_does_not_wait_for_a_slow_one(interrupt_gate, client):
    job_id = interrupt_gate("fast", "low", "slow", released_count=2).job_id

    assert set(client.iterate_released_groups(job_id, follow=False)) == {"fast", "low"}
    assert {"fast/work-0", "fast/work-1"} <= {each.id for each in client.iterate_results(job_id, follow=False)}


def test_repetition_continues_the_open_job_without_an_append(interrupt_gate):
    first, second = (interrupt_gate("fast", "slow", released_count=1) for _ in range(2))

    assert (second.job_id, second.append_count, second.is_open) == (first.job_id, first.append_count, True)


def test_next_run_closes_the_interrupted_job_without_releasing_its_open_sample(interrupt_gate, run_gate, client):
    job_id = interrupt_gate("fast", "slow", released_count=1).job_id

    run_gate("other")

    report = client.get_report(job_id)
    assert (report.state, report.is_open) == ("running", False)
    assert client.get_group_status(job_id, "slow").task_count == 2  # One of which fails.


def test_retry_of_the_failed_job_releases_no_sample_that_lacks_its_calls(run_gate, client, tmp_path):
    reports = []
    with pytest.raises(ForerunError, match=r"1 of its calls failed\nfailed/qc"):
        run_gate("fast", "failed", on_progress=reports.append)

    assert list(client.iterate_released_groups(reports[-1].job_id)) == ["fast"]
    lines = [json.loads(line) for path in tmp_path.glob("runs/*/appends/*") for line in path.read_text().splitlines()]
    (placeholder,) = (line for line in lines if line.get("group") == "failed")
    assert placeholder["after"] == ["failed/qc"] and placeholder["command"].endswith("exit 1")


def test_job_that_the_user_closes_fails_the_run(run_gate, client):
    with pytest.raises(ForerunError, match="closed"):
        run_gate("fast", on_progress=lambda report: client.close_job(report.job_id))


def test_append_of_another_process_fails_the_run(run_gate, client, tmp_path):
    (path := tmp_path / "other.jsonl").write_text('{"id": "other", "command": ":"}\n')

    with pytest.raises(ForerunError, match="another process has appended"):
        run_gate("failed", "fast", on_progress=lambda report: client.submit(path, append=report.job_id))


def test_continued_job_never_adds_a_call_to_a_released_sample(run_source, tmp_path):
    text = f"""{ECHO} task wait {{ input {{ Int n }} command <<< echo ~{{n}} >>>
        output {{ Int done = read_int(stdout()) }} }}
      workflow w {{ input {{ String root }} call wait {{ n = 1 }} call wait as last {{ n = wait.done }}
        scatter (s in ["a"]) {{
          call echo {{ s }} if (size(root + "/reads") > 1) {{ call echo as check {{ s }} }} }} }}"""
    run_workflow = partial(run_source, text, {"root": str(tmp_path)}, allowed_paths=[tmp_path])
    (tmp_path / "reads").write_text("A")
    with pytest.raises(KeyboardInterrupt):
        run_workflow(on_progress=interrupt_when(lambda report: True))
    (tmp_path / "reads").write_text("ACGT")

    with pytest.raises(ForerunError, match=r"a/check: (?s:.*)group is complete"):
        run_workflow()

    assert read_ledger(run_workflow().directory)["a/check"]["group"] == "a"


def test_only_the_calls_that_a_pending_one_references_are_kept(run_source):
    result = run_source(f"""{ECHO}
      task copy {{ input {{ File f }} command <<< cp ~{{f}} g >>> output {{ File g = "g" }} }}
      task forward {{ input {{ File f }} command <<< >>> output {{ File same = f }} }}
      workflow w {{ call echo {{ s = "1" }} call copy {{ f = echo.f }} call forward {{ f = copy.g }}
        call copy as last {{ f = forward.same }} output {{ File g = last.g }} }}""")

    lines = map(json.loads, (result.directory / "job.jsonl").read_text().splitlines()[1:])
    assert {line["id"] for line in lines if line.get("keep")} == {"copy", "forward"}


def test_disk_size_and_a_parsed_output_keep_no_call(run_source):
    result = run_source(f"""{ECHO}
      task t {{ input {{ File f Int extra }} Int disk = ceil(size(f) * 2) + extra
        command <<< echo 1 >>> runtime {{ disks: disk }} output {{ Int n = read_json(stdout()) }} }}
      workflow w {{ scatter (s in ["a"]) {{
        call echo {{ s }} call t {{ f = echo.f, extra = ceil(size(echo.f)) }} }} }}""")

    assert '"keep"' not in (result.directory / "job.jsonl").read_text()


@pytest.mark.parametrize("expression", ['if size("a") > 0 then read_string("a") else ""', 'read_string(glob("a*")[0])'])
def test_large_file_that_a_result_selects_is_published_for_its_read(run_source, expression):
    result = run_source(f"""task t {{ command <<< printf %09000d 0 > a; touch b >>>
        output {{ File b = "b" String text = {expression} }} }}""")

    assert result.outputs["t.text"] == "0" * 9000


def test_call_that_only_follows_another_is_in_the_first_submission(run_source):
    result = run_source(ECHO + 'workflow w { call echo { s = "a" } call echo as last after echo { s = "b" } }')

    assert read_ledger(result.directory)["last"]["inputs"] == ["echo"] and not list_appended_ids(result.directory)


def test_file_that_several_appends_stage_is_hashed_once(run_source, tmp_path, monkeypatch):
    monkeypatch.setattr(sources, "hash_file", hash_file := Mock(wraps=sources.hash_file))
    (genome := tmp_path / "genome").write_text("ACGT")
    text = """task t { input { File f Int n } command <<< wc -c < ~{f} # ~{n} >>>
        output { Int size = read_int(stdout()) } }
      workflow w { input { File f } call t { f, n = 0 } call t as next { f, n = t.size } }"""

    result = run_source(text, {"f": str(genome)})

    assert list_appended_ids(result.directory) == ["next"] and hash_file.call_count == 1


def test_run_outlasts_a_restart_of_every_store_and_scheduler(run_gate, start_cluster):
    cluster, append_counts = start_cluster(workers=2, schedulers=1), set()

    def restart_nodes(report):
        if (
            report.is_open
            and report.committed_count
            and len(append_counts) < 2
            and report.append_count not in append_counts
        ):
            append_counts.add(report.append_count)
            names = [node.name for role in ("store", "scheduler") for node in cluster.list_nodes(role)]
            for action in cluster.kill_node, cluster.start_node:
                for name in names:
                    action(name)

    with Client(cluster.directory) as client:
        result = run_gate("a", "low", "b", client=client, on_progress=restart_nodes)
        released_groups = list(client.iterate_released_groups(result.job_ids[0]))

    assert [len(each or ()) for each in result.outputs["gate.done"]] == [2, 0, 2]
    assert append_counts and sorted(released_groups) == ["a", "b", "low"]
