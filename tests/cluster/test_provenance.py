"""Provenance, logs, step summaries and the export of one group, on one small cohort."""

import json
import subprocess
import sys
from hashlib import sha256
from pathlib import Path

import pytest
from rocrate.rocrate import ROCrate

from forerun import Client, InvalidInputError, verify_ledger
from tests.harness.gate import build_gate_wait
from tests.harness.support import read_ledger, run_forerun, start_forerun, write_job_file

SAMPLES = ["alice é#1", "bob", "carol"]
ALICE = SAMPLES[0]
SECRET = "value-of-the-token"
ALIGN = "cat reads inputs/index/out > out; echo aligned; printf 'low \\e[31mquality\\xff' >&2"


def create_task(task_id, command, *inputs, **fields):
    group = next((sample for sample in SAMPLES if task_id.startswith(f"{sample}/")), None)
    return {"id": task_id, "command": command, "inputs": inputs, "outputs": ["out"], "group": group, **fields}


def create_tasks():
    """Every task that a sample does not own reveals another sample in a different way."""
    yield create_task("index", "cat genome/* > out", files={"genome": "data/genome"}, publish=True)
    yield create_task("demultiplex", "echo 1 > bob_R1.fq", outputs=["bob_R1.fq"])
    yield create_task("checks/Carol.md5", "echo 2 > out")
    for number, sample in enumerate(SAMPLES):
        yield create_task(f"{sample}/align", ALIGN, "index", "demultiplex", files={"reads": f"data/barcode{number}.fq"})
        yield create_task(f"{sample}/report", f"seq {5000 + number} > out", f"{sample}/align", "cohort")
    inputs = [*(f"{sample}/align" for sample in SAMPLES), "checks/Carol.md5"]
    yield create_task("cohort", "touch barcode1.vcf", *inputs, outputs=["barcode1.vcf"], publish=True)
    yield create_task(f"{ALICE}/compare", "wc -c < inputs/bob/align/out > out # normal=BOB", "bob/align")


@pytest.fixture(scope="module")
def job_id(shared_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("cohort")
    (directory / "data/genome").mkdir(parents=True)
    for name in ("genome/chr1", "genome/chr2", "barcode0.fq", "barcode1.fq", "barcode2.fq"):
        (directory / "data" / name).write_text(name)
    with Client(shared_cluster.directory) as client:
        job_id = client.submit(write_job_file(directory / "job.jsonl", create_tasks(), environment={"TOKEN": SECRET}))
        report = client.wait(job_id, timeout_s=180)
        assert report.state == "succeeded", report.failures
    return job_id


@pytest.fixture(autouse=True)
def select_cluster(shared_cluster, state_directory, monkeypatch, tmp_path):
    monkeypatch.setenv("FORERUN_CLUSTER", str(shared_cluster.directory))
    monkeypatch.chdir(tmp_path)


def verify_records(records):
    Path("changed.jsonl").write_text("".join(f"{json.dumps(record, sort_keys=True)}\n" for record in records))
    return set(verify_ledger("changed.jsonl").difference_counts)


def test_ledger_and_explain_show_the_command_files_and_tools_but_no_secret(job_id):
    ledger = run_forerun("results", job_id).stdout
    records = {record["id"]: record for record in map(json.loads, ledger.splitlines())}
    record = records["bob/align"]
    assert record["command"] == ALIGN
    digest = sha256(b"barcode1.fq").hexdigest()
    assert record["external_files"] == {"reads": {"path": "data/barcode1.fq", "digest": digest}}
    assert [source["path"] for source in records["index"]["external_files"].values()] == ["data/genome"]
    assert record["tools"]["environment"] == ["TOKEN"] and len(record["tools"]["host_programs"]) == 64
    assert record["duration_s"] > 0 and record["cpu_s"] >= 0 and record["peak_memory_mb"] > 0
    for line in ledger.splitlines():
        content, _, suffix = line.rpartition(',"record_digest":"')
        assert sha256(content.encode() + b"}").hexdigest() == suffix.removesuffix('"}')

    explanation = json.loads(run_forerun("explain", job_id, "bob/align", "--json").stdout)
    for name in ("command", "external_files", "tools", "files", "peak_memory_mb", "record_digest"):
        assert explanation[name] == record[name]
    text = run_forerun("explain", job_id, "bob/align").stdout
    assert all(expected in text for expected in (ALIGN, "data/barcode1.fq", digest, "TOKEN"))
    assert SECRET not in ledger + text + str(explanation)


def test_verify_detects_every_altered_or_removed_field_of_a_command(client, job_id):
    client.export_results(job_id, ledger="ledger.jsonl")
    first, *others = read_ledger(Path("ledger.jsonl"))
    assert verify_records([first, *others]) == set()
    changes = {
        "command": "true",
        "external_files": {"reads": {"path": "other.fq", "digest": "00" * 32}},
        "tools": first["tools"] | {"environment": []},
        "duration_s": 1000,
        "cpu_s": 1000,
        "peak_memory_mb": 1000,
        "record_digest": "00" * 32,
    }
    for name, value in changes.items():
        assert verify_records([first | {name: value}, *others]) == {"altered record"}, name
        assert verify_records([first | {name: None}, *others]) == {"altered record"}, name
    assert verify_records([first | dict.fromkeys(changes), *others]) == {"altered record"}
    assert verify_records([first | {"reused_from": "other"}, *others]) == {"altered record"}
    first["tools"]["programs"]["bash"]["validated"] = True
    assert verify_records([first, *others]) != set()


def test_group_export_proves_its_ancestry_and_reveals_no_other_sample(client, job_id, tmp_path):
    run_forerun(
        "results", job_id, "--group", ALICE, "--ledger", "ledger.jsonl", "--output-dir", "out", "--ro-crate", "crate"
    )
    assert f"of group {ALICE}" in run_forerun("verify", "--ledger", "ledger.jsonl", "--output-dir", "out").stdout
    exported = {str(path): path.read_text() for path in Path().rglob("*") if path.is_file()}
    assert {path for path in exported if path.startswith("out/")} == {
        f"out/{ALICE}/{step}/out" for step in ("report", "compare")
    }
    for text in ("bob", "carol", "barcode1", "barcode2", SECRET):
        assert text not in str(exported).lower()

    records = {record["id"]: record for record in read_ledger(Path("ledger.jsonl"))}
    full = {result.id: result.record for result in client.iterate_results(job_id, published_only=False)}
    assert set(records) == {
        "index",
        "demultiplex",
        "cohort",
        *(f"{ALICE}/{step}" for step in ("align", "report", "compare")),
    }
    assert records[f"{ALICE}/align"]["record_digest"] == full[f"{ALICE}/align"].record_digest
    assert records["index"]["command"] == full["index"].command
    alias = f"sha256:{full['bob/align'].digest}"
    assert records["cohort"]["inputs"][:2] == [f"{ALICE}/align", alias]
    assert records["cohort"]["command_digest"] == sha256(b"touch barcode1.vcf").hexdigest()
    assert records[f"{ALICE}/compare"]["command"] == f"wc -c < inputs/{alias}/out > out # normal=<other>"

    for task_id in records:
        assert "missing lines" in verify_records(record for record in records.values() if record["id"] != task_id)
    records["cohort"]["inputs"][1] = f"sha256:{'ab' * 32}"
    assert verify_records(records.values()) == {"altered record", "wrong input digest"}


def test_group_export_masks_other_samples_in_the_header_and_below_a_pair(client, tmp_path):
    (mount := tmp_path / "run/bob").mkdir(parents=True)
    (mount / "reads").touch()
    tasks = [
        create_task("bob/align", "touch out"),
        create_task("carol/call", "touch out", "bob/align"),
        create_task("carol/filter", "touch out # normal=bob", "carol/call"),
    ]
    job = write_job_file(tmp_path / "job.jsonl", tasks, mounts=[str(mount)], environment={"BOB_KEY": SECRET})
    client.export_group(client.wait(client.submit(job)).job_id, "carol", ro_crate="crate")

    assert "bob" not in "".join(path.read_text() for path in Path("crate").rglob("*") if path.is_file()).lower()
    assert [list(record["tools"]["mounts"]) for record in read_ledger(Path("crate/ledger.jsonl"))] == [
        ["<other>/0"]
    ] * 2
    assert verify_ledger("crate/ledger.jsonl", "crate/results").passed


def test_redacted_line_hashes_to_its_record_digest(client, tmp_path):
    for name in "bob", "carol", "a":
        Path(name).mkdir()
        Path(f"{name}.fq").write_text(name)
    files = {"case": "carol.fq", "control": "bob.fq"}
    tasks = [create_task("bob/align", "touch out"), create_task("carol/align", "touch out", files=files)]
    job = write_job_file(tmp_path / "job.jsonl", tasks, mounts=[str(Path(name).absolute()) for name in ("a", "bob")])
    client.export_group(client.wait(client.submit(job)).job_id, "carol", ledger="carol.jsonl")

    line = Path("carol.jsonl").read_text()
    assert line.count('"<other>/1"') == 2
    hashed_text = line.rpartition(',"record_digest"')[0] + "}"
    assert sha256(hashed_text.encode()).hexdigest() == json.loads(line)["record_digest"]


def test_group_export_removes_what_names_a_sample_that_is_no_ancestor(client, tmp_path):
    for name in "bob", "carol":
        Path(f"{name}.fq").write_text(name)
    files = {"control": "bob.fq", "reads": "carol.fq"}
    tasks = [
        create_task("bob/align", "touch out"),
        *(create_task(name, "touch out", group=name) for name in ("qc", "2")),
        create_task("carol/align", "cat > out <<EOF\nBob\nborn 1970\nEOF", files=files),
        create_task("carol/split", "touch $(cat control).bam", files=files, outputs=[{"pattern": "*.bam"}]),
        create_task("carol/qc", "ls inputs/*/ | head -n 3 > qc; mv qc out", "carol/align", "carol/split"),
        create_task("carol/family", r"printf 'father\t2\taffected\n' > out"),
    ]
    job_id = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks))).job_id
    entries = {each.id: each for each in client.export_group(job_id, "carol", ro_crate="crate").entries}

    exported = "".join(path.read_text() for path in Path("crate").rglob("*") if path.is_file()).lower()
    assert "bob" not in exported and "born" not in exported
    assert entries["carol/align"].command_digest == sha256(tasks[3]["command"].encode()).hexdigest()
    assert [(each.path, each.digest) for each in entries["carol/align"].external_files.values()] == [
        (None, sha256(b"bob").hexdigest()),
        ("carol.fq", sha256(b"carol").hexdigest()),
    ]
    assert entries["carol/qc"].redacted is None
    assert entries["carol/family"].redacted == ["command"]
    assert verify_ledger("crate/ledger.jsonl", "crate/results").passed
    altered = [each | {"command_digest": "00" * 32} for each in read_ledger(Path("crate/ledger.jsonl"))]
    assert verify_records(altered) == {"altered record"}


def test_validator_accepts_the_crate_and_refuses_a_damaged_one(client, job_id):
    def validate_crate():
        command = [sys.executable, Path(__file__).with_name("validate_crate.py"), "crate"]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    for _ in range(2):
        client.export_group(job_id, ALICE, ro_crate="crate")
    validation = validate_crate()
    assert validation.returncode == 0, validation.stdout
    assert verify_ledger("crate/ledger.jsonl", "crate/results").passed
    actions = {action["name"]: action for action in ROCrate("crate").get_by_type("CreateAction")}
    assert actions[f"{ALICE}/align"]["instrument"].source.read_text() == ALIGN
    assert actions[f"{ALICE}/align"]["result"] in actions[f"{ALICE}/report"]["object"]

    with pytest.raises(InvalidInputError, match="neither empty nor the crate of group 'bob'"):
        client.export_group(job_id, "bob", ro_crate="crate")
    Path(f"crate/results/{ALICE}/report/out").unlink()
    validation = validate_crate()
    assert validation.returncode == 1 and "report/out" in validation.stdout


def test_logs_of_committed_and_failed_tasks(client, job_id, tmp_path):
    assert "aligned\nend of stderr:\nlow \\x1b[31mquality\\xff\n" in run_forerun("logs", job_id, "bob/align").stdout
    tasks = [
        create_task("bob/read", "echo started; echo truncated >&2; exit 3"),
        create_task("bob/next", "true", "bob/read"),
    ]
    failed_job = client.submit(write_job_file(tmp_path / "job.jsonl", tasks))
    assert "task bob/read failed" in run_forerun("wait", failed_job, "--group", "bob", expected_status=1).stdout
    logs = client.get_logs(failed_job, "bob/read")
    assert (logs.state, logs.stdout, logs.stderr) == ("failed", "started\n", "truncated\n")
    assert "not verified, committed or failed" in run_forerun("logs", failed_job, "bob/next", expected_status=2).stderr
    assert (
        "not released"
        in run_forerun("results", failed_job, "--group", "bob", "--ro-crate", "crate", expected_status=1).stderr
    )


def test_explain_names_the_failures_that_block_a_task(client, tmp_path):
    tasks = [create_task(f"{name}/read", "exit 65", step=name) for name in ("bob", "carol")]
    tasks += [create_task(f"{name}/call", "true", f"{name}/read") for name in ("bob", "carol")]
    tasks.append(create_task("cohort", "true", "bob/call", "carol/call", max_failed_inputs=1))
    job_id = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks))).job_id

    assert client.explain_task(job_id, "bob/call").failed_ancestors == ["bob/read"]
    text = run_forerun("explain", job_id, "cohort").stdout
    assert "2 of its inputs are failed or blocked, and max_failed_inputs is 1" in text and "carol/read" in text


def test_report_summarizes_the_ledger_by_step(client, job_id, monkeypatch):
    monkeypatch.setattr("forerun.client.status.steps.MAX_IMPLICIT_TASK_COUNT", 5)
    assert client.get_report(job_id).steps is None
    steps = {step.step: step for step in client.get_report(job_id, steps=True).steps}
    results = client.iterate_results(job_id, published_only=False)
    peaks = {result.id: result.record.peak_memory_mb for result in results if result.id.endswith("/align")}
    assert steps["align"].task_count == steps["report"].task_count == 3
    assert (
        peaks[steps["align"].largest_task]
        == max(peaks.values())
        == pytest.approx(steps["align"].peak_memory_mb.max, abs=0.1)
    )
    assert "PEAK_MEMORY_MB" in run_forerun("status", job_id).stdout


def test_follower_learns_of_each_group_once_all_of_its_files_are_exported(client, tmp_path):
    tasks = [
        create_task("gate", f"{build_gate_wait(tmp_path / 'gate')}; touch out", network=True),
        *(create_task(task_id, "seq 5000 > out") for task_id in ("bob/first", "bob/second", "carol/first")),
        create_task("carol/second", "seq 5000 > out", "gate"),
    ]
    job_id = run_forerun("submit", write_job_file(tmp_path / "job.jsonl", tasks), "--priority", -3).stdout.strip()
    assert client.get_report(job_id).priority == -3
    with start_forerun("results", job_id, "--follow", "--print-groups", "--output-dir", "out") as follower:
        assert json.loads(follower.stdout.readline()) == {"job_id": job_id, "group": "bob"}
        assert len(list(Path("out/bob").glob("*/out"))) == 2
        assert client.get_group_status(job_id, "bob").released
        status = json.loads(run_forerun("status", job_id, "--group", "carol", "--json").stdout)
        assert status["state"] == "waiting" and "gate" in [task["id"] for task in status["waiting_for"]]
        run_forerun("wait", job_id, "--group", "carol", "--timeout", 0.3, expected_status=3)
        assert client.export_group(job_id, "carol", ledger="early.jsonl").uncommitted_count
        assert not verify_ledger("early.jsonl").passed and verify_ledger("early.jsonl", partial=True).passed

        Path("gate").touch()
        run_forerun(
            "results", job_id, "--group", "carol", "--follow", "--ledger", "carol.jsonl", "--output-dir", "carol"
        )
        assert verify_ledger("carol.jsonl", "carol").passed
        assert [json.loads(line)["group"] for line in follower.stdout] == ["carol"]
        assert follower.wait() == 0
    assert list(client.iterate_released_groups(job_id)) == ["bob", "carol"]
    assert "its groups include 'carol'" in run_forerun("status", job_id, "--group", "Carol", expected_status=2).stderr


def test_groups_of_a_running_job_with_several_partitions_and_an_omitted_sample(client, tmp_path):
    def create_synthetic(task_id, *inputs, **fields):
        return {"id": task_id, "inputs": inputs, "synthetic": {}, "group": task_id.rpartition("/")[0] or None, **fields}

    samples = [f"s{index:04}" for index in range(2100)]
    tasks = [
        create_task("bob/call", "echo truncated >&2; exit 65"),
        create_synthetic("carol/call", "bob/call"),
        create_synthetic("slow", audit_delay_ms=600_000),
        *(create_synthetic(f"{sample}/call") for sample in samples),
        create_synthetic("cohort", *(f"{sample}/call" for sample in ["bob", *samples]), max_failed_inputs=1),
        *(create_synthetic(f"{sample}/report", "cohort") for sample in samples),
    ]
    job_id = client.submit(write_job_file(tmp_path / "job.jsonl", tasks))
    assert client.wait_for_group(job_id, "carol", timeout_s=180).state == "failed"
    for sample in (samples[0], samples[-1]):
        assert client.wait_for_group(job_id, sample, timeout_s=180).released
        client.export_group(job_id, sample, ledger=f"{sample}/ledger", output_directory=sample)
        verification = verify_ledger(f"{sample}/ledger", sample)
        assert (verification.passed, verification.record_count, verification.omitting_count) == (True, 3, 1)
        assert "bob" not in Path(sample, "ledger").read_text()
    assert client.get_report(job_id).state == "running"

    client.cancel(job_id)
    client.retry(job_id)
    assert client.wait_for_group(job_id, "bob", timeout_s=180).state == "failed"
    assert client.get_logs(job_id, "bob/call").stderr == "truncated\n"
    assert client.get_report(job_id).omitted_inputs == {"cohort": ["bob/call"]}
    with pytest.raises(ZeroDivisionError):
        client.export_results(job_id, ledger="ledger", follow=True, on_group_released=lambda group: 1 / 0)
    client.export_results(job_id, ledger="ledger")  # The interrupted export has released its lock.
    assert verify_ledger("ledger", partial=True).passed


def test_group_with_an_empty_name_is_reported_as_released(client, tmp_path):
    tasks = [{"id": "a", "group": "", "synthetic": {}}, {"id": "b", "synthetic": {}}]
    job_id = client.submit(write_job_file(tmp_path / "job.jsonl", tasks))
    assert list(client.iterate_released_groups(job_id)) == [""]
    assert client.get_report(job_id).released_group_count == 1


def test_crate_and_followed_ledger_of_a_deleted_job_with_the_same_id_are_not_continued(client, tmp_path):
    def run_job(task_id):
        job = write_job_file(tmp_path / "job.jsonl", [create_task(task_id, "touch out")])
        return client.wait(client.submit(job, job_id="corrected")).job_id

    client.export_group(run_job("bob/first"), "bob", ro_crate="crate", ledger="ledger")
    client.delete("corrected")
    ledger = Path("ledger").read_bytes()
    with pytest.raises(InvalidInputError, match="neither empty nor the crate"):
        client.export_group(run_job("bob/second"), "bob", ro_crate="crate")
    run_forerun("results", "corrected", "--group", "bob", "--follow", "--ledger", "ledger", expected_status=2)
    assert Path("ledger").read_bytes() == ledger


def test_script_is_kept_if_only_the_digest_of_its_input_contains_a_name(client, tmp_path):
    wells = [f"{row}{column}" for row in "ABCDEF" for column in range(1, 10)]
    tasks = [create_task(f"{well}/align", "touch out", group=well) for well in wells]
    tasks.append(create_task("A1/somatic", "cat inputs/F9/align/out > out", "F9/align", group="A1"))
    job_id = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks))).job_id
    (entry,) = (each for each in client.export_group(job_id, "A1").entries if each.id == "A1/somatic")
    assert entry.command == f"cat inputs/{entry.inputs[0]}/out > out"


def test_sample_is_blocked_without_a_scheduler(start_cluster, tmp_path):
    cluster = start_cluster(schedulers=1)
    tasks = [
        create_task("reference", "exit 1"),
        create_task("index", "touch out", "reference"),
        create_task("bob/align", "touch out", "index"),
        create_task("carol/align", "sleep 600"),
    ]
    with Client(cluster.directory) as client:
        job_id = client.submit(write_job_file(tmp_path / "job.jsonl", tasks))
        assert client.wait_for_group(job_id, "bob", timeout_s=180).state == "failed"
        cluster.kill_node("scheduler-0")
        assert [client.get_group_status(job_id, name).state for name in ("bob", "carol")] == ["failed", "waiting"]
        assert client.explain_task(job_id, "bob/align").task.state == "blocked"


def test_repeated_crate_export_deletes_a_script_that_it_no_longer_has(client, job_id):
    client.export_group(job_id, "bob", ro_crate="crate")
    Path("crate/scripts/2027-01-09-plot.sh").touch()
    expected = sorted(Path("crate/scripts").iterdir())
    Path("crate/scripts/099.sh").write_text("echo carol")
    client.export_group(job_id, "bob", ro_crate="crate")
    assert sorted(Path("crate/scripts").iterdir()) == expected


def test_mask_of_a_paired_sample_does_not_hide_a_third(client, tmp_path):
    tasks = [create_task(f"{name}/align", "touch out", group=name) for name in ("F1", "F1-2")]
    tasks.append(create_task("bob/somatic", "touch out # F1-2 is affected", "F1/align"))
    job_id = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks))).job_id
    assert [entry.command for entry in client.export_group(job_id, "bob").entries] == [None]


def test_group_export_names_no_sample_in_a_link_an_ancestor_or_the_name_of_the_job(client, tmp_path):
    links = {"normal": "inputs/bob/align/out", "control": "inputs/unnamed/out", "tumour": "inputs/carol/align/out"}
    tasks = [
        *(create_task(f"{name}/align", "touch out") for name in ("bob", "carol")),
        create_task("unnamed", "touch out", group="bob"),
        create_task("pair/carolvsbob", "touch out", "bob/align", "carol/align"),
        create_task("carol/call", "touch out", "bob/align", "unnamed", "carol/align", "pair/carolvsbob", links=links),
    ]
    job_id = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks, name="carol and bob"))).job_id
    entries = client.export_group(job_id, "carol", ro_crate="crate").entries

    exported = "".join(path.read_text() for path in Path("crate").rglob("*") if path.is_file()).lower()
    assert "bob" not in exported and "unnamed" not in exported
    assert entries[-1].links == {"tumour": links["tumour"]} and "links" in entries[-1].redacted
    assert verify_ledger("crate/ledger.jsonl", "crate/results").passed
