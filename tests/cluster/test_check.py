"""`forerun check`. It needs no cluster."""

import calendar
import json
import subprocess
import sys
import time

import pytest

from forerun import File, InvalidInputError, Job, check_job
from forerun.check.joins import remove_input_words
from forerun.check.variation import format_shifted_zone
from tests.harness.support import wait_until
from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import count_processes, create_sleep_command

VCF = r"printf '##fileformat=VCFv4.2\n%s\n#CHROM\n' "
OLD_TIME = int(time.time()) - 100 * 86400
# By step: the script, and the filters that fix it, or None if it is reproducible.
CAUSES = {
    "constant": ("seq 9 > out", None),
    "old-time": (f"{{ date -d @{OLD_TIME}; date -r inputs/start/out; }} > out", None),
    "given-date": ("cat inputs/start/out > out; echo x >> out", None),
    "second": ("date +%s > out", []),
    "day": ("date +%j > out", []),
    "utc-day": ("date -u '+made on %d %B %Y' > out", []),
    "host-memory": ("grep MemTotal /proc/meminfo > out", []),
    "order": ("touch a b c; ls -U > out", ["directory-order"]),
    "gzip": ("seq 9 > a; gzip -c a > out", ["gzip"]),
    "tar": ("mkdir d; touch d/a d/b; tar -czf out d", ["directory-order", "tar"]),
    "vcf-utc-day": (f'{VCF} "##fileDate=$(date -u +%Y%m%d)" > out', ["vcf"]),
    "command-line": (f'{VCF} "##commandline=call --seed $(date +%N)" > out', ["command-lines", "vcf"]),
    "equal-duration": (r"printf 'This is cutadapt 4\nFinished in 0.00 s (1 us/read).\n' > out", ["cutadapt"]),
    "vcf-record": (f'{{ {VCF} "##fileDate=$(date +%N)"; echo record $(date +%N); }} > out', []),
}


def run_check(directory, *arguments):
    command = [sys.executable, "-m", "forerun", "check", *arguments]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)


def get_states(report):
    return {each.step: each.state for each in report.steps}


def test_every_cause_is_found_in_one_pass_with_its_filters(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    job = Job(environment={"TZ": "Europe/Berlin"})
    days = " ".join(time.strftime("%F", time.gmtime(time.time() + offset)) for offset in (0, 86400))
    start = previous = job.add_command("start", f"echo run of {days} > out", outputs="out")
    for step, (script, _) in CAUSES.items():
        inputs = list({start.id: start, previous.id: previous}.values())
        previous = job.add_command(step, "{script:raw}", script=script, inputs=inputs, outputs="out")
    job.write(tmp_path / "job.jsonl")

    result = run_check(tmp_path, "job.jsonl", "--json")

    steps = {each["step"]: each for each in json.loads(result.stdout)["steps"]}
    found = {step: each["differences"][0]["filters"] if each["differences"] else None for step, each in steps.items()}
    assert found == {"start": None} | {step: filters for step, (_, filters) in CAUSES.items()}
    assert (result.returncode, {each["state"] for each in steps.values()}) == (1, {"reproducible", "not reproducible"})
    description = steps["vcf-record"]["differences"][0]["description"]
    assert "\n< record " in description and "fileDate" not in description
    assert [each.name for each in tmp_path.iterdir()] == ["job.jsonl"]

    report = check_job(tmp_path / "job.jsonl", normalize=["auto", "command-lines"])

    assert {each.step for each in report.steps if each.differences} == {
        step for step, (_, filters) in CAUSES.items() if filters == []
    }


@pytest.mark.parametrize(
    "moment",
    [
        "2027-01-01 00:00:00",
        "2027-03-01 00:00:01",
        "2027-03-01 00:00:09",
        "2027-06-09 06:59:59",
        "2028-12-31 07:00:01",
        "2027-12-28 23:59:59",
    ],
)
def test_shifted_zone_has_another_day_only_during_the_execution(moment):
    now = calendar.timegm(time.strptime(moment, "%Y-%m-%d %H:%M:%S"))

    def format_time(seconds, zone):
        return subprocess.check_output(["date", "-d", f"@{seconds}", "+%F %R %Z"], env={"TZ": zone}, text=True).split()

    zone = format_shifted_zone(now, (now - 3600, now - 2))
    for seconds in now - 2, now + 86400:
        assert format_time(seconds, zone) == format_time(seconds, "UTC")
    for delay_s in 0, 3600, 3 * 3600:
        assert format_time(now + delay_s, zone)[0] != format_time(now - 2, "UTC")[0]


def build_cohort(directory):
    """Only the files of two samples exist."""
    job = Job()
    (directory / "genome").mkdir()
    for index in range(20):
        (directory / f"genome/{index}").write_text("ACGT\n")
    reference = job.add_command("reference", "cat {genome}/* > out", genome=directory / "genome", outputs="out")
    calls = {}
    for name in "first", "NA 2", "third", "fourth":
        group = job.create_group(name)
        if name in ("NA 2", "third"):
            (directory / name).write_text(f"{name}\n")
            group.add_command("extra", "true")
        group.add_command("rare" if name == "fourth" else "common", "true")
        arguments = {"reads": directory / name, "reference": reference, "name": name}
        calls[name] = group.add_command(
            "call", "cat {reads} {reference} > {name}.txt", outputs=f"{name}.txt", **arguments
        )
    options = [("-V", each) for each in calls.values()]
    cohort = job.add_command(
        "options", "[[ $(printf '%s\\n' {options} | wc -l) -lt 5 ]]; date > out", options=options, outputs="out"
    )
    job.add_command("listed", "xargs -d '\\n' cat < {calls:file} > out", calls=list(calls.values()), outputs="out")
    job.add_command("omitting", "cat {calls} > out", calls=list(calls.values()), outputs="out", max_failed_inputs=1)
    script = 'for name in {names}; do cat "inputs/$name/call/$name.txt"; done > out'
    job.add_command("named", script, names=list(calls), inputs=calls.values(), outputs="out")
    for name, call in calls.items():
        job.create_group(name).add_command(
            "report", "cat {call} {cohort} > out", call=call, cohort=cohort, outputs="out"
        )
    return job, list(calls.values())


def test_one_sample_and_the_joins_above_it_run_without_the_files_of_others(tmp_path):
    job, _ = build_cohort(tmp_path)
    verdicts = []

    report = check_job(job, on_verdict=verdicts.append)

    assert (report.groups, report.passed) == (["NA 2"], False)
    assert {each.task_id.partition("/")[0] for each in verdicts if "/" in each.task_id} == {"NA 2"}
    states = dict.fromkeys(
        ["reference", "common", "call", "extra", "listed", "omitting", "named", "report"], "reproducible"
    )
    assert get_states(report) == states | {"options": "not reproducible", "rare": "not checked"}
    messages = {each.step: each.message for each in report.steps}
    assert messages["listed"] == messages["omitting"] == "ran without the inputs of other samples"
    assert messages["named"] == "ran with copies in place of the inputs of other samples"
    with pytest.raises(InvalidInputError, match=r"line \d+: task 'first/call'.*first"):
        check_job(job, "first")
    with pytest.raises(InvalidInputError, match="no group 'fifth'"):
        check_job(job, "fifth")


def test_join_that_needs_two_samples_gets_a_second(tmp_path):
    job, calls = build_cohort(tmp_path)
    job.add_command("pair", "[[ $(head -qn 1 {calls} | sort -u | wc -l) = 2 ]]", calls=calls)

    report = check_job(job, "third")

    assert (report.groups, get_states(report)["pair"]) == (["third", "NA 2"], "reproducible")


def test_failures_skips_and_the_network_leave_other_steps_checked(tmp_path):
    lines = [
        {"id": "broken", "command": "echo reason >&2; exit 3"},
        {"id": "blocked", "inputs": ["broken"], "command": "true"},
        {"id": "synthetic", "synthetic": {}},
        {"id": "tolerant", "inputs": ["broken", "synthetic"], "max_failed_inputs": 1, "command": "cat inputs/*/output"},
        {"id": "gate", "command": "true", "outputs": [{"path": "out", "optional": True}]},
        {"id": "skipped", "run_if": {"input": "gate", "exists": "out"}, "command": "false"},
        {"id": "optional", "inputs": ["skipped", "synthetic"], "optional_inputs": True, "command": "true"},
        {"id": "large", "cpus": 4096, "memory_mb": 20, "command": "head -c 50M /dev/zero > /dev/shm/a; sleep 0.5"},
        {"id": "dated", "command": "date > out", "outputs": ["out"]},
        {"id": "copy", "inputs": ["dated"], "command": "true"},
        {"id": "upload", "inputs": ["copy"], "network": True, "command": "false"},
        {"id": "download", "inputs": ["optional"], "network": True, "command": "true"},
    ]
    (tmp_path / "job.jsonl").write_text("\n".join(map(json.dumps, lines)))

    result = run_check(tmp_path, "job.jsonl")

    assert result.stderr == ""
    states = dict(line.split(": ") for line in result.stdout.splitlines()[:-1] if not line.startswith(" "))
    assert states == dict.fromkeys((each["id"] for each in lines), "reproducible") | {
        **dict.fromkeys(["blocked", "skipped", "upload"], "not checked"),
        "broken": "failed",
        "dated": "not reproducible",
    }
    assert result.returncode == 1 and "    reason\n" in result.stdout
    assert result.stdout.endswith(
        "steps of the whole job: 1 not reproducible, 1 failed, 7 reproducible, 3 not checked\n"
    )
    assert run_check(tmp_path, "job.jsonl", "--normalize", "bam").returncode == 2


def test_objects_in_place_files_and_images_need_no_cluster(tmp_path, s3_server, s3_bucket):
    s3_server.write_object(s3_bucket, "reads", b"object\n")
    (tmp_path / "local").write_text("local\n")
    (tmp_path / "image.tar").write_bytes(create_image([create_base_layer()]))
    files = {"a": f"s3://{s3_bucket}/reads", "b": File(tmp_path / "local", in_place=True)}
    job = Job(image=tmp_path / "image.tar")
    job.add_command(
        "read",
        "[[ $(< a)$(< b) = objectlocal && ! -e /usr/share ]]; echo $EPOCHSECONDS > out",
        files=files,
        outputs="out",
    )

    assert get_states(check_job(job)) == {"read": "not reproducible"}


def test_termination_ends_the_commands_and_deletes_the_files(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    (tmp_path / "job.jsonl").write_text(json.dumps({"id": "a", "command": (command := create_sleep_command())}))
    with subprocess.Popen([sys.executable, "-m", "forerun", "check", tmp_path / "job.jsonl"]) as process:
        try:
            wait_until(lambda: count_processes(command), timeout_s=300)
        finally:
            process.terminate()

    assert (process.returncode, count_processes(command)) == (130, 0)
    assert [each.name for each in tmp_path.iterdir()] == ["job.jsonl"]


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("cat inputs/a/x inputs/b/c/x inputs/bb/x>out", "cat inputs/a/x inputs/bb/x>out"),
        ("sort -u inputs/b/c/x inputs/a/x", "sort -u inputs/a/x"),
        ("tool -V inputs/a/x -V 'inputs/N 1/x' I=inputs/b/c --in=inputs/b/c/y; ls", "tool -V inputs/a/x ; ls"),
        ("x=(inputs/b/c/x); echo my-inputs/b/c/x", "x=(); echo my-inputs/b/c/x"),
    ],
)
def test_words_of_omitted_inputs_are_removed(command, expected):
    assert remove_input_words(command, {"b/c", "N 1"}).split() == expected.split()
