"""A staged directory behaves like a real one."""

import os

import pytest

from forerun.job.spec import ExternalFile
from forerun.net.messages import ErrorKind
from forerun.worker.command import staging
from tests.unit.executor.harness import create_inline_input

LARGE_DATA = b"ACGT\n" * 100_000


def test_names_with_metacharacters_are_staged_literally(harness, worker, peer, confined):
    name = "a b;$(c) 'd\" *\n-é"
    options = {"environment": {"NAME": name}, "confined": confined}
    output = peer.run_command('seq 50000 > "$NAME"', outputs=[name], task_id=f"s/{name}", **options)
    files = [harness.store_file(f"data/{name}", b"external\n")]
    command = 'tail -qn 1 "inputs/s/$NAME/$NAME" "data/$NAME"'
    assert worker.read_stdout(command, inputs=[output], files=files, **options) == "50000\nexternal\n"


def test_metadata_does_not_depend_on_the_worker_or_on_equal_content(worker, peer, confined):
    producer = "mkdir -p out/empty; cd out; seq 50000 | tee a b > c; chmod 700 a; touch d; seq 5000 > e"
    output = peer.run_command(producer)
    command = "stat -c '%a %Y' inputs inputs/task/out/*; find inputs -type f -links 1 -printf '%i\\n' | sort -u | wc -l"
    expected = [f"{mode} 946684800" for mode in (755, 755, 644, 644, 644, 644, 755)] + ["5"]
    previous_umask = os.umask(0o077)
    try:
        for consumer in (worker, peer):
            assert consumer.read_stdout(command, inputs=[output], confined=confined).splitlines() == expected
    finally:
        os.umask(previous_umask)


def test_external_files_are_regular_files(harness, worker, confined):
    files = [
        harness.store_file("run/a.fq", b"a\n"),
        harness.share_file("run/b.fq", b"b\n"),
        harness.store_file("run/c.fq", b"a\n"),
        ExternalFile("run/empty/", b"", 0),
    ]
    command = "find run -type f | sort | xargs -r cat; tar -c --sort=name run/* | tar -tv | cut -c 1"
    assert worker.read_stdout(command, files=files, confined=confined).split() == [*"aba", *"---d"]


def test_external_file_can_be_renamed_replaced_and_deleted(harness, worker, confined):
    files = [harness.store_file(name, LARGE_DATA) for name in ("a", "d/b")] + [harness.share_file("c", b"x\n")]
    command = "mkdir out; mv a out/a; sed -i s/x/y/ c; mv c out; echo index > d/b.fai; rm -r d; touch out/{1..20}"
    for _ in range(2):
        contents = worker.read_outputs(command, files=files, confined=confined)
        assert contents == {"out/a": LARGE_DATA, "out/c": b"y\n"} | {f"out/{index}": b"" for index in range(1, 21)}


def test_link_to_a_sibling_directory_does_not_duplicate_files(harness, worker, confined):
    files = [harness.store_file("run/batch/a.fq", b"a\n"), ExternalFile("run/latest/", b"batch", 0)]
    stdout = worker.read_stdout("find run -name '*.fq'; cat run/latest/a.fq", files=files, confined=confined)
    assert stdout == "run/batch/a.fq\na\n"


def test_hard_link_to_a_staged_file_works_and_never_reaches_the_original(harness, worker, confined):
    files = [harness.store_file("run/a", LARGE_DATA), harness.share_file("run/b", b"b")]
    command = "mkdir out; find run -type f -exec ln {} out ';'; printf x | tee -a out/a out/b"
    for _ in range(2):
        contents = worker.read_outputs(command, files=files, confined=confined)
        assert contents == {"out/a": LARGE_DATA + b"x", "out/b": b"bx"}


def test_ignored_write_to_a_staged_file_fails_the_task(harness, worker):
    files = [harness.store_file("data/file", b"1\n2\n")]
    error = worker.get_error("sort -r -o data/file data/file && true; seq 9000 >&2; cp data/file out", files=files)
    assert error.kind == ErrorKind.TASK_FAILED
    assert "ignored a failed write to 'file'" in str(error)
    assert worker.read_stdout("touch /etc/file.cache || cat data/file", files=files) == "1\n2\n"


def test_other_executions_do_not_change_an_input_that_is_being_read(harness, worker):
    source = worker.run_command("seq 50000 > out", task_id="source")
    options = {"inputs": [source], "files": [harness.store_file("stored", LARGE_DATA)]}
    describe = "stat -c '%i %h %y %z' inputs/source/out stored >> out"
    with harness.pause_command(worker, describe, describe, **options) as task:
        worker.run_command("cp inputs/source/out stored /tmp; cp /tmp/out out", **options)
    lines = task.result().output.files[0].data.splitlines()
    assert len(lines) == 4
    assert lines[:2] == lines[2:]


@pytest.mark.parametrize("mode", ["644", "755"])
def test_large_input_is_not_copied_for_each_execution(harness, worker, mode):
    source = worker.run_command(f"seq 50000 > out; chmod {mode} out", task_id="source")
    command = "stat -c %i inputs/source/out"
    with harness.pause_command(worker, f"{command} > out", inputs=[source]) as task:
        inode = worker.read_stdout(command, inputs=[source])
    assert task.result().output.files[0].data.decode() == inode


def test_files_beyond_the_mount_limit_are_copied(harness, worker, monkeypatch):
    monkeypatch.setattr(staging, "MAX_FILE_MOUNT_COUNT", 1)
    monkeypatch.setattr(staging, "MAX_SMALL_FILE_MOUNT_COUNT", 0)
    files = [harness.store_file("a", b"1"), harness.share_file("b", b"22"), harness.store_file("c", LARGE_DATA)]
    assert worker.read_stdout("head -qc 3 a b c; find a b c ! -writable", files=files) == "122ACGc\n"


@pytest.mark.parametrize("line_count", [10, 5000, 50_000], ids=["inline", "copied", "mounted"])
@pytest.mark.parametrize("final_command", ["true", "false"])
def test_input_truncated_during_the_execution_is_a_worker_fault(harness, worker, line_count, final_command):
    source = worker.run_command(f"seq {line_count} > out", task_id="source")
    command = f"wc -l inputs/source/out > out; {final_command}"
    with harness.pause_command(worker, "true", command, inputs=[source]) as task:
        os.truncate(next(worker.data_dir.rglob("*.copy"), worker.get_blob_path(source.files[0].digest)), 2)
    assert task.exception().kind == ErrorKind.WORKER_FAULT


@pytest.mark.parametrize("line_count", [10, 50_000])
def test_input_can_be_indexed_replaced_and_moved(worker, confined, line_count):
    source = worker.run_command(f"seq {line_count} | tee b | gzip > a.gz", outputs=["a.gz", "b"], task_id="up")
    content = worker.read_file(source.files[1])
    command = "gunzip inputs/up/a.gz; echo 1 > inputs/up/a.fai; mv inputs out"
    for _ in range(2):
        contents = worker.read_outputs(command, inputs=[source], confined=confined)
        assert contents == {"out/up/a": content, "out/up/a.fai": b"1\n", "out/up/b": content}


def test_different_files_of_one_size_have_different_modification_times(harness, worker, confined):
    inputs = [create_inline_input(name, "depth", data) for name, data in (("a", b"10"), ("b", b"10"), ("c", b"30"))]
    files = [harness.store_file("x", b"20"), harness.store_file("x.tbi", b"index")]
    times = worker.read_stdout("stat -c %Y inputs/*/depth x x.tbi", inputs=inputs, files=files, confined=confined)
    assert [int(time) - 946_684_800 for time in times.split()] == [0, 0, 1, 2, 2]


def test_join_of_40000_inputs_reads_the_input_list_in_order(worker):
    inputs = [create_inline_input(f"sample-{index}", "n", b"%d\n" % index) for index in range(40_000)]
    command = """sed 's|$|/n|' "$FORERUN_INPUT_LIST" | xargs -d '\\n' cat"""
    assert worker.read_stdout(command, inputs=inputs).split() == [str(index) for index in range(40_000)]


@pytest.mark.parametrize(
    ("paths", "expected"),
    [([("a", "b/x"), ("a/b", "x")], "collide"), ([("a", "b"), ("a/b", "x")], "collide"), ([("a", "../x")], "'..'")],
)
def test_colliding_or_invalid_input_paths_are_refused(worker, paths, expected):
    error = worker.get_error("touch out", inputs=[create_inline_input(*path, b"") for path in paths])
    assert error.kind == ErrorKind.PERMANENT
    assert expected in str(error)
