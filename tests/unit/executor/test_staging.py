"""A staged directory behaves like a real one."""

import os

import pytest

from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest
from forerun.job.format.spec import ExternalDirectory, ExternalFile, RealMtimes
from forerun.messages.worker import ErrorKind
from forerun.worker.command import external_files, staging
from forerun.worker.command.process import SupervisorConnection
from forerun.worker.transfer import manifests
from tests.unit.executor.harness import create_command, create_inline_input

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


@pytest.mark.parametrize(
    "change",
    [
        "echo x >> d/f",
        "mv d e; cd e; sort -ru -o f f; cd ..; mv e d",
        "ln d/f link",
        'ln -s "$PWD/d/f" $TMPDIR/link; echo x > $TMPDIR/link',
        "exec 5< d/f; echo x > /dev/fd/5",
        "chmod +x d/f",
        "touch -c -d @7 d/f; stat -c %Y d/f",
        "perl -e 'truncate \"d/f\", 2'",
        "test -w d/f && echo writable",
    ],
)
def test_hidden_change_to_a_mounted_file_has_the_effect_that_it_has_on_a_copy(harness, worker, change):
    command = f"({change}) 2> /dev/null || true; stat -c '%a %h %s' d/f; cksum d/f"
    for file in (harness.store_file("d/f", LARGE_DATA), harness.share_file("d/f", LARGE_DATA)):
        original = worker.read_stdout("stat -c '%a %h %s' d/f; cksum d/f", files=[file])
        changed = worker.read_stdout(command, files=[file])
        assert original != changed == worker.read_stdout(command, files=[file], confined=False)
        assert worker.read_stdout("stat -c '%a %h %s' d/f; cksum d/f", files=[file]) == original


@pytest.mark.parametrize("on_error", ["die $!", "print 0"])
def test_signal_during_an_intercepted_call_does_not_change_the_result(harness, worker, on_error):
    script = f"$SIG{{ALRM}} = sub {{}}; ualarm 500, 500; open F, q(>>x) or {on_error} for 1..20000; ualarm 0; print 1"
    command = f"perl -MTime::HiRes=ualarm -e 'END {{ ualarm 0 }} {script}'"
    assert worker.read_stdout(command, files=[harness.store_file("a", LARGE_DATA)]) == "1"


def test_last_call_of_a_process_cannot_hide_an_interruption(harness, worker):
    script = "$SIG{ALRM} = sub {}; ualarm 500, 500; $n++ while $n < 20000 && open F, q(>>x); ualarm 0; print $n"
    command = f"perl -MTime::HiRes=ualarm -e '{script}'"
    assert worker.read_stdout(command, files=[harness.store_file("a", LARGE_DATA)]) == "20000"


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="the script has a system call number")
def test_command_whose_emulated_calls_are_always_interrupted_fails(worker):
    script = "$SIG{ALRM} = sub {}; $m = 0 x 8; ualarm 100, 100; 1 while syscall(204, 0, 8, $m) > 0; ualarm 0"
    assert "signals keep interrupting" in str(worker.get_error(f"perl -MTime::HiRes=ualarm -e '{script}' > out"))


def test_stored_index_stays_newer_than_the_in_place_file_of_each_concurrent_task(harness, worker):
    index, command = harness.store_file("index", LARGE_DATA), "[[ index -nt $(echo *.bam) ]]"
    first, second = harness.share_file("a.bam", LARGE_DATA), harness.share_file("b.bam", LARGE_DATA)
    os.utime(first.shared_path, (10**9, 10**9))
    with harness.pause_command(worker, "touch out", command, files=[first, index], mtime_ranks=[1, 2]) as task:
        assert worker.read_stdout(f"{command}; echo newer", files=[second, index], mtime_ranks=[1, 2]) == "newer\n"
    assert task.exception() is None


def test_only_the_changed_file_is_copied(harness, worker):
    files = [harness.share_file(name, LARGE_DATA) for name in "ab"]
    inode = worker.read_stdout("echo x >> a; stat -c %i b", files=files)
    assert int(inode) == os.stat(files[1].shared_path).st_ino


def test_without_interception_every_file_is_a_copy(harness, worker, monkeypatch):
    initialize = SupervisorConnection.__init__
    monkeypatch.setattr(SupervisorConnection, "__init__", lambda self, socket, _: initialize(self, socket, False))
    file = harness.share_file("a", LARGE_DATA)
    assert int(worker.read_stdout("stat -c %i a", files=[file])) != os.stat(file.shared_path).st_ino


def test_large_stored_directory_is_built_once_and_never_changed(harness, monkeypatch):
    worker = harness.start_worker(disk_mb=None)
    monkeypatch.setattr(external_files, "MAX_SEPARATE_FILE_COUNT", 2)
    expansions, expand = [], manifests.expand_directories
    monkeypatch.setattr(manifests, "expand_directories", lambda *args: expansions.append(args) or expand(*args))
    entries = [harness.store_file(name, name.encode()) for name in ("a", "b", "c/d")]
    manifest = harness.store_file("d", DIRECTORY_FORMAT.encode(DirectoryManifest(entries, [3, 1, 2])))

    def run_with_sample(sample, command):
        request = create_command(f"exec > out; {command}", files=[harness.store_file("e", sample)], mtime_ranks=[7])
        request.spec.directories = [ExternalDirectory("d", manifest.digest, manifest.size)]
        return worker.run(request).output.files[0].data.decode()

    describe = "stat -c '%i %z' d/a; stat -c %y d/a d/b e"
    identity = run_with_sample(b"0", describe)
    assert (run_with_sample(b"1", describe), len(expansions)) == (identity, 1)
    for change in ("echo x > d/a", "rm d/a", "mv d/a d/z", "mkdir d/z", "ln -s a d/z", "mkfifo d/z", "ln e d/z"):
        assert run_with_sample(b"2", f"{change} 2> /dev/null && echo changed") == "changed\n"
    assert run_with_sample(b"3", "cat $(ls -t d/[ab] d/c/d e); ls d") == "3ac/dba\nb\nc\n"
    assert run_with_sample(b"4", describe) == identity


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
    files = [harness.share_file("a", LARGE_DATA), harness.share_file("b", LARGE_DATA * 2)]
    inodes = map(int, worker.read_stdout("cat a a | cmp - b; stat -c %i a b", files=files).split())
    assert [next(inodes) == os.stat(file.shared_path).st_ino for file in files] == [False, True]


@pytest.mark.parametrize("line_count", [5000, 50_000], ids=["copied", "mounted"])
@pytest.mark.parametrize("final_command", ["true", "false"])
def test_input_truncated_during_the_execution_is_a_worker_fault(harness, worker, line_count, final_command):
    source = worker.run_command(f"seq {line_count} > out", task_id="source")
    command = f"wc -l inputs/source/out > out; {final_command}"
    with harness.pause_command(worker, "true", command, inputs=[source]) as task:
        os.truncate(worker.get_blob_path(source.files[0].digest), 2)
    assert task.exception().kind == ErrorKind.WORKER_FAULT


@pytest.mark.parametrize("line_count", [10, 50_000])
def test_input_can_be_indexed_replaced_and_moved(worker, confined, line_count):
    source = worker.run_command(f"seq {line_count} | tee b | gzip > a.gz", outputs=["a.gz", "b"], task_id="up")
    content = worker.read_file(source.files[1])
    command = "gunzip inputs/up/a.gz; echo 1 > inputs/up/a.fai; mv inputs out"
    for _ in range(2):
        contents = worker.read_outputs(command, inputs=[source], confined=confined)
        assert contents == {"out/up/a": content, "out/up/a.fai": b"1\n", "out/up/b": content}


@pytest.mark.parametrize("size", [2, 100_000])
def test_different_files_of_one_size_are_dated_apart_and_no_index_is_older(worker, confined, size):
    inputs = [
        worker.run_command(
            f"printf %{size}s {name} > x.bam; printf %{size + 1}s | tee x.bai > x.bam.bai",
            outputs=["x.bam", "x.bai", "x.bam.bai"],
            task_id=name,
        )
        for name in "abc"
    ]
    command = """
        for d in inputs/*; do [[ ! $d/x.bai -ot $d/x.bam && ! $d/x.bam.bai -ot $d/x.bam ]]; done
        stat -c %Y inputs/*/x.bam | sort -u | wc -l
    """
    assert worker.read_stdout(command, inputs=inputs, confined=confined) == "3\n"


def test_concurrent_tasks_each_see_their_submitted_order_of_stored_files(harness, worker):
    files = [harness.store_file(name, LARGE_DATA * size) for name, size in (("a", 1), ("b", 2), ("c", 0))]
    with harness.pause_command(worker, "true", "ls -t a b c > out", files=files, mtime_ranks=[1, 3, 2]) as task:
        assert worker.read_stdout("ls -t a b c", files=files, mtime_ranks=[2, 1, 3]).split() == [*"cab"]
    assert task.result().output.files[0].data.split() == [b"b", b"c", b"a"]


def test_stored_files_keep_their_order_relative_to_in_place_files(harness, worker):
    files = [harness.share_file(name, b"") if name in "bd" else harness.store_file(name, b"") for name in "abcde"]
    for file, mtime in ((files[1], 1.6e9), (files[3], 1.6e9 + 0.5)):
        os.utime(file.shared_path, (mtime, mtime))
    assert worker.read_stdout("ls -t ?", files=files, mtime_ranks=[1, 2, 3, 4, 5]).split() == [*"edcba"]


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


@pytest.mark.parametrize("in_place_name", ["few", "many"])
def test_stored_and_in_place_files_keep_their_order_by_age(harness, worker, in_place_name):
    names = ["oldest", "few/0", *(f"many/{index:03}" for index in range(300)), "large", "newest"]
    files = {
        name: (harness.share_file if name.startswith(in_place_name) else harness.store_file)(
            name, LARGE_DATA if name == "large" else b"x"
        )
        for name in names
    }
    for index, file in enumerate(files.values()):
        if file.shared_path:
            os.utime(file.shared_path, (10**9 + index, 10**9 + index))
    listed = ["oldest", "few/0", "many/007", "large", "newest"]
    ranks = [names.index(name) + 1 for name in sorted(names)]
    request = create_command(
        f"(ls -rt {' '.join(listed)}; stat -c %Y large) > out", files=files.values(), mtime_ranks=ranks
    )
    request.spec.real_mtimes = RealMtimes(0, (("large", 15 * 10**17),))
    assert worker.run(request).output.files[0].data.decode().split() == [*listed, "1500000000"]
