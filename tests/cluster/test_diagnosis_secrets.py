"""A diagnosis quotes no value of `environment`, whichever way the command exposed it."""

import pytest

from tests.harness.support import run_forerun, write_job_file

SECRET = "Zx81-qq7-KEY-0123456789"
COMMANDS = {
    "excerpt": 'echo "# --key $PASSWORD $(date +%N)" > out',
    "truncated-excerpt": 'printf "%s%82s%s\\n" "$PASSWORD" "" "$(cat /proc/sys/kernel/random/uuid)" > out',
    "link": 'ln -s "/absent/$PASSWORD" out',
    "listing": 'touch "$PASSWORD"',
    "title": "perl -e '$0 = $ENV{PASSWORD}; sleep 600'",
    "trace": 'set -x; false "$PASSWORD"',
}


def test_diagnoses_name_the_variable_instead_of_its_value(client, shared_cluster, tmp_path):
    tasks = [
        {"id": task_id, "command": command, "outputs": ["out"], "timeout_s": 3 if task_id == "title" else 600}
        | {"environment": {"PASSWORD": SECRET}}
        for task_id, command in COMMANDS.items()
    ]
    report = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks)), timeout_s=180)

    texts = {each: "\n".join(client.explain_task(report.job_id, each).history) for each in COMMANDS}
    texts["status"] = run_forerun("status", report.job_id, "--json", "--cluster", shared_cluster.directory).stdout
    assert [name for name, text in texts.items() if SECRET[:8] in text or SECRET[-8:] in text] == []
    assert [name for name, text in texts.items() if "${PASSWORD}" not in text] == []


@pytest.mark.parametrize(("value", "is_shared"), [("Zx81q", True), (SECRET, False)], ids=["short", "other_task"])
def test_printed_value_is_redacted(client, tmp_path, value, is_shared):
    settings = {"environment": {"PASSWORD": value}}
    tasks = [
        {"id": "write", "command": "echo $PASSWORD > out", "outputs": ["out"]} | settings,
        {"id": "print", "inputs": ["write"], "command": "cat inputs/write/out; false"}
        | (settings if is_shared else {}),
    ]
    report = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks)), timeout_s=180)

    assert value not in report.failures[0].message and "${PASSWORD}" in report.failures[0].message


def test_value_of_an_earlier_submission_is_redacted(client, tmp_path):
    write = {"id": "write", "command": "echo $PASSWORD > out", "environment": {"PASSWORD": SECRET}}
    copy = {"id": "copy", "inputs": ["write"], "command": "cp inputs/write/out out", "environment": {"MODE": "quick"}}
    first, second = (task | {"outputs": ["out"], "keep": True} for task in (write, copy))
    job_id = client.submit(write_job_file(tmp_path / "first.jsonl", [first]), open=True)
    for task in second, {"id": "print", "inputs": ["copy"], "command": "cat inputs/copy/out; false"}:
        client.submit(write_job_file(tmp_path / "append.jsonl", [task]), append=job_id)
    client.close_job(job_id)

    message = client.wait(job_id, timeout_s=180).failures[0].message

    assert SECRET not in message and "${PASSWORD}" in message


@pytest.mark.parametrize("options", [[], ["--json"]], ids=["text", "json"])
def test_check_names_the_variable_instead_of_its_value(tmp_path, options):
    tasks = [
        {"id": "write", "command": "echo $PASSWORD $(date +%N) > out", "environment": {"PASSWORD": SECRET}},
        {"id": "print", "inputs": ["write"], "command": "cat inputs/write/out; false"},
    ]
    path = write_job_file(tmp_path / "job.jsonl", [task | {"outputs": ["out"]} for task in tasks])

    text = run_forerun("check", path, *options, expected_status=1).stdout

    assert SECRET[:8] not in text and text.count("${PASSWORD}") == 3
