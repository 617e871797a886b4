"""A staged directory behaves like a real one."""

import asyncio
import os
import shutil
import socket
import subprocess
import sys
import time
from contextlib import suppress
from itertools import chain
from pathlib import Path

import psutil
import pytest

from forerun.job.format.spec import ExternalFile, OutputRule
from forerun.messages.worker import ErrorKind
from forerun.worker.request import ExecutionError
from tests.harness.programs import require_programs
from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import SUBMITTED_AT, create_command, create_inline_input
from tests.unit.executor.start_counter import count_starts
from tests.unit.executor.test_full_disk import patch_launcher
from tests.unit.executor.test_processes import list_launcher_processes

LARGE_DATA = b"ACGT\n" * 900_000  # Above MIN_LAYER_BYTES.

pytestmark = pytest.mark.usefixtures("method")


def test_names_with_metacharacters_are_staged_literally(harness, worker, peer):
    name = "a b;$(c) 'd\" *\n-é"
    options = {"environment": {"NAME": name}}
    output = peer.run_command('seq 50000 > "$NAME"', outputs=[name], task_id=f"s/{name}", **options)
    files = [harness.store_file(f"data/{name}", b"external\n")]
    command = 'tail -qn 1 "inputs/s/$NAME/$NAME" "data/$NAME"'
    assert worker.read_stdout(command, inputs=[output], files=files, **options) == "50000\nexternal\n"


def test_metadata_does_not_depend_on_the_worker_or_on_equal_content(worker, peer):
    producer = "mkdir -p out/empty; cd out; seq 50000 | tee a b > c; chmod 700 a; touch d; seq 5000 > e"
    output = peer.run_command(producer)
    command = "stat -c '%a %Y' inputs inputs/task/out/*; find inputs -type f -links 1 -printf '%i\\n' | sort -u | wc -l"
    expected = [f"{mode} {SUBMITTED_AT}" for mode in (755, 755, 644, 644, 644, 644, 755)] + ["5"]
    previous_umask = os.umask(0o077)
    try:
        for consumer in (worker, peer):
            assert consumer.read_stdout(command, inputs=[output]).splitlines() == expected
    finally:
        os.umask(previous_umask)


def test_external_files_are_regular_files(harness, worker):
    files = [
        harness.store_file("run/a.fq", b"a\n"),
        harness.share_file("run/b.fq", b"b\n"),
        harness.store_file("run/c.fq", b"a\n"),
        ExternalFile("run/empty/", b"", 0),
    ]
    command = "find run -type f | sort | xargs -r cat; tar -c --sort=name run/* | tar -tv | cut -c 1"
    assert worker.read_stdout(command, files=files).split() == [*"aba", *"---d"]


def test_external_file_can_be_renamed_replaced_and_deleted(harness, worker):
    files = [harness.store_file(name, LARGE_DATA) for name in ("a", "d/b")] + [harness.share_file("c", b"x\n")]
    command = "mkdir out; mv a out/a; sed -i s/x/y/ c; mv c out; echo index > d/b.fai; rm -r d; touch out/{1..20}"
    for _ in range(2):
        contents = worker.read_outputs(command, files=files)
        assert contents == {"out/a": LARGE_DATA, "out/c": b"y\n"} | {f"out/{index}": b"" for index in range(1, 21)}


def test_link_to_a_sibling_directory_does_not_duplicate_files(harness, worker):
    files = [harness.store_file("run/batch/a.fq", b"a\n"), ExternalFile("run/latest/", b"batch", 0)]
    stdout = worker.read_stdout("find run -name '*.fq'; cat run/latest/a.fq", files=files)
    assert stdout == "run/batch/a.fq\na\n"


def test_hard_link_to_a_staged_file_works_and_never_reaches_the_original(harness, worker):
    files = [harness.store_file("run/a", LARGE_DATA), harness.share_file("run/b", b"b")]
    command = "mkdir out; find run -type f -exec ln {} out ';'; printf x | tee -a out/a out/b"
    for _ in range(2):
        contents = worker.read_outputs(command, files=files)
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
def test_hidden_change_to_a_large_file_has_the_effect_that_it_has_on_a_copy(harness, worker, tmp_path, change):
    command = f"({change}) 2> /dev/null || true; stat -c '%a %h %s' d/f; cksum d/f"
    (path := tmp_path / "plain/d/f").parent.mkdir(parents=True)
    path.write_bytes(LARGE_DATA)
    path.chmod(0o644)
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    expected = subprocess.check_output(["bash", "-c", command], cwd=tmp_path / "plain", env=environment, text=True)
    for file in (harness.store_file("d/f", LARGE_DATA), harness.share_file("d/f", LARGE_DATA)):
        original = worker.read_stdout("stat -c '%a %h %s' d/f; cksum d/f", files=[file])
        changed = worker.read_stdout(command, files=[file])
        assert original != changed == expected
        assert worker.read_stdout("stat -c '%a %h %s' d/f; cksum d/f", files=[file]) == original


def test_signals_interrupt_no_open(harness, worker):
    script = "$SIG{ALRM} = sub {}; ualarm 500, 500; $n++ while $n < 20000 && open F, q(>>x); ualarm 0; print $n"
    command = f"perl -MTime::HiRes=ualarm -e '{script}'"
    assert worker.read_stdout(command, files=[harness.store_file("a", LARGE_DATA)]) == "20000"


def test_other_executions_do_not_change_an_input_that_is_being_read(harness):
    worker = harness.start_worker(disk_mb=None)
    source = worker.run_command("seq 800000 > out", task_id="source")
    options = {"inputs": [source], "files": [harness.store_file("stored", LARGE_DATA)]}
    describe = "stat -c '%i %h %y %z' inputs/source/out stored >> out"
    with harness.pause_command(worker, describe, describe, **options) as task:
        worker.run_command("cp inputs/source/out stored /tmp; cp /tmp/out out", **options)
    lines = task.result().output.files[0].data.splitlines()
    assert len(lines) == 4
    assert lines[:2] == lines[2:]


@pytest.mark.parametrize("line_count", [5000, 800_000], ids=["small", "large"])
@pytest.mark.parametrize("final_command", ["true", "false"])
def test_input_truncated_during_the_execution_is_a_worker_fault(harness, worker, line_count, final_command):
    source = worker.run_command(f"seq {line_count} > out", task_id="source")
    command = f"wc -l inputs/source/out > out; {final_command}"
    with harness.pause_command(worker, "true", command, inputs=[source]) as task:
        os.truncate(worker.get_blob_path(source.files[0].digest), 2)
    assert task.exception().kind == ErrorKind.WORKER_FAULT


@pytest.mark.parametrize("line_count", [10, 800_000])
def test_input_can_be_indexed_replaced_and_moved(worker, line_count):
    source = worker.run_command(f"seq {line_count} | tee b | gzip -1 > a.gz", outputs=["a.gz", "b"], task_id="up")
    content = worker.read_file(source.files[1])
    command = "gunzip inputs/up/a.gz; echo 1 > inputs/up/a.fai; mv inputs out"
    for _ in range(2):
        contents = worker.read_outputs(command, inputs=[source])
        assert contents == {"out/up/a": content, "out/up/a.fai": b"1\n", "out/up/b": content}


@pytest.mark.parametrize("size", [2, 100_000])
def test_different_files_of_one_size_are_dated_apart_and_no_index_is_older(worker, size):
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
    assert worker.read_stdout(command, inputs=inputs) == "3\n"


def test_concurrent_tasks_each_see_their_submitted_order_of_stored_files(harness):
    worker = harness.start_worker(disk_mb=None)
    files = [harness.store_file(name, LARGE_DATA * size) for name, size in (("a", 1), ("b", 2), ("c", 0))]
    with harness.pause_command(
        worker, "true", "ls -t a b c > out", files=files, mtimes={"a": 1, "b": 3, "c": 2}
    ) as task:
        assert worker.read_stdout("ls -t a b c", files=files, mtimes={"a": 2, "b": 1, "c": 3}).split() == [*"cab"]
    assert task.result().output.files[0].data.split() == [b"b", b"c", b"a"]


@pytest.mark.parametrize(
    ("paths", "expected"),
    [([("a", "b/x"), ("a/b", "x")], "collide"), ([("a", "b"), ("a/b", "x")], "collide"), ([("a", "../x")], "'..'")],
)
def test_colliding_or_invalid_input_paths_are_refused(worker, paths, expected):
    error = worker.get_error("touch out", inputs=[create_inline_input(*path, b"") for path in paths])
    assert error.kind == ErrorKind.PERMANENT
    assert expected in str(error)


def test_concurrent_commands_each_lock_their_own_file(harness):
    worker = harness.start_worker(disk_mb=None)
    files = [harness.store_file("small", bytes(1_300_000)), harness.share_file("large", LARGE_DATA)]
    command = "exec 8< small 9< large; flock -n 8; flock -n 9; echo locked"
    with harness.pause_command(worker, f"{command} > out", files=files) as task:
        assert worker.read_stdout(command, files=files) == "locked\n"
    assert task.result().output.files[0].data == b"locked\n"


def test_scratch_purge_by_access_time_finds_nothing_of_a_running_command(harness, worker):
    inputs = [worker.run_command("seq 800000 > out")]
    files = [harness.store_file("d/small", b"x"), harness.share_file("d/large", LARGE_DATA)]
    with harness.pause_command(worker, "touch out", inputs=inputs, files=files):
        paths = [Path(parent, name) for parent, *names in os.walk(worker.data_dir) for name in chain(*names)]
        assert min(path.lstat().st_atime for path in paths) > time.time() - 3600


def test_script_starts_once_whatever_it_does_to_its_small_files(harness, worker):
    files = [harness.store_file("a", b"a"), *(harness.share_file(name, name.encode()) for name in "bc")]
    command = """python3 -c 'import mmap; view = mmap.mmap(0, 0, prot=1); open("c", "r+b", 0).write(b"x")' < c
        touch a b c; chmod +x a; ln b link; echo >> c; mv a out
    """
    assert count_starts(worker, command, files=files) == 1


def test_file_that_is_opened_for_writing_but_unchanged_matches_no_pattern(harness, worker):
    files = [harness.store_file(name, LARGE_DATA) for name in ("opened.db", "written.db")]
    output = worker.run_command(": <> opened.db; echo >> written.db", files=files, outputs=[OutputRule("*.db", True)])
    assert [file.path for file in output.files] == ["written.db"]


@pytest.mark.parametrize("external_age_s", [4, 1000])
def test_inputs_of_one_size_stay_between_their_ancestors_and_the_submission(harness, worker, external_age_s):
    inputs = [create_inline_input(name, "x", name.encode()) for name in "abc"]
    options = {"files": [harness.store_file("e", b"e")], "mtimes": {"e": SUBMITTED_AT - external_age_s}}
    command = f"touch -d @{SUBMITTED_AT}.1 later; (ls -rt e inputs/*/x later; ls -rtd inputs/*) > out"
    request = create_command(command, inputs=inputs, **options)
    request.input_levels = [1, 2, 0]
    expected = "e inputs/c/x inputs/a/x inputs/b/x later inputs/c inputs/a inputs/b"
    assert worker.run(request).output.files[0].data.decode().split() == expected.split()


@pytest.mark.skipif(not shutil.which("rsync"), reason="rsync is not installed")
@pytest.mark.parametrize("is_script", [False, True])
def test_rsync_tells_inputs_apart_although_an_external_file_is_as_new_as_the_submission(harness, worker, is_script):
    inputs = [create_inline_input(name, "x", name.encode()) for name in "ab"]
    script = """
        for file in e inputs/*/x; do $COPY -t $file copy; cat copy; done
        touch now; ls -rt now e inputs/*/x"""
    files = [harness.store_file("e", b"e"), harness.store_file("run.sh", script.encode())]
    command, now = "bash run.sh" if is_script else script, time.time()
    request = create_command(
        f"exec > out; {command}", inputs=inputs, files=files, mtimes={"e": now - 0.01}, environment={"COPY": "rsync"}
    )
    request.submitted_at = now
    assert worker.run(request).output.files[0].data.split() == b"eabe inputs/a/x inputs/b/x now".split()


@pytest.mark.parametrize(("submission_lead_s", "external_lead_s"), [(0.5, -10), (-10, 0.5)])
def test_input_lies_between_the_external_files_and_the_start_although_a_clock_is_ahead(
    harness, worker, submission_lead_s, external_lead_s
):
    worker.run_command("touch out")  # Later commands start at once.
    options = {"files": [harness.store_file("e", b"e")], "inputs": [create_inline_input("a", "x", b"a")]}
    mtimes = {"e": time.time() + external_lead_s}
    request = create_command("touch now; ls -rt now e inputs/a/x > out", mtimes=mtimes, **options)
    request.submitted_at = time.time() + submission_lead_s
    assert worker.run(request).output.files[0].data.split() == [b"e", b"inputs/a/x", b"now"]


@pytest.mark.parametrize("command", ["touch /usr/index", "ln /usr/bin/env link"])
def test_failure_through_a_difference_of_the_sandbox_is_inconclusive(worker, command):
    assert worker.get_error(f"{command} || exit 65").is_inconclusive


@pytest.mark.parametrize("has_image", [False, True])
def test_directory_with_large_files_can_be_renamed(harness, method, has_image):
    require_programs("perl")
    worker = harness.start_worker(disk_mb=None)
    source = worker.run_command("mkdir -p db/sub; seq 900000 | tee db/a > db/sub/b", outputs=["db"], task_id="data")
    image = (
        harness.store_file("image", create_image([create_base_layer("perl", "stat", "chmod")])) if has_image else None
    )
    command = """
        chmod a-w inputs/data/db/sub; before=$(cd inputs/data/db; stat -c '%n %s %a %y' a sub/b; stat -c '%a %y' . sub)
        perl -e 'rename "inputs/data/db", "db" or die $!; rename "inputs/", "/tmp/inputs" or die $!'
        [[ $(cd db; stat -c '%n %s %a %y' a sub/b; stat -c '%a %y' . sub) == "$before" ]]
        perl -e 'rename "db", "/dev/shm/db" and die'; ls -A . /tmp/inputs/data
    """
    for _ in range(2):
        assert worker.read_stdout(command, inputs=[source], image=image).split() == [
            ".:",
            "db",
            "out",
            "/tmp/inputs/data:",
        ]


def test_mappings_of_shared_files_show_the_writes_of_another_process(harness, monkeypatch):
    require_programs("python3")
    monkeypatch.setenv("FORERUN_STAGING", "overlay")
    code = """import mmap, os
write = lambda name: os.system(f'ln -sf {name} link; printf x 1<> link')
for name in 'abc': view = mmap.mmap(os.open(name, 0), 0, prot=1); write(name); os.write(1, view[:2])"""
    worker, files = harness.start_worker(), [harness.store_file(name, name.encode() * 5_000_000) for name in "abc"]
    assert worker.read_stdout(f'printf 1 >> n; python3 -c "{code}"; cat n', files=files) == "xaxbxc1"
    assert worker.read_stdout("head -qc 1 a b c", files=files) == "abc"


def test_earlier_mapping_of_a_large_input_shows_a_write(harness, worker, share_large_files):
    require_programs("python3")
    map_file, write_file = "m = mmap.mmap(0, 0, prot=1)", "open('{}', 'r+b', 0).write(b'x')".format
    files = [harness.store_file("a", bytes(5_000_000))]
    for code in (
        f"{map_file}; {write_file('a')}",
        f"{write_file('a')}; {map_file}",
        f"{map_file}; os.chmod('a', 0o600); {write_file('a')}",
        f"{map_file}; os.rename('a', '/tmp/b'); {write_file('/tmp/b')}; os.remove('/tmp/b')",
        f"{map_file}; os.link('a', 'b'); os.remove('a'); {write_file('b')}",
        f"{map_file}; w = mmap.mmap(os.open('a', os.O_RDWR), 0); w.write(b'x')",
    ):
        command = f'python3 -c "import mmap, os; {code}; print(m[:1])" < a'
        assert worker.read_stdout(command, files=files) == "b'x'\n", code


def evict_dentries(pid):
    """Evict the unused dentries of the root filesystem of the sandboxed pid, if it is an overlay, and return that."""
    with open(f"/proc/{pid}/mounts") as file:
        if [fields[2] for fields in map(str.split, file) if fields[1] == "/"] != ["overlay"]:
            return False
    code = f"""from forerun.sandbox import linux
import ctypes, os
for fd in [os.open(f"/proc/{pid}/ns/{{name}}", os.O_RDONLY) for name in ("user", "mnt")]:
    linux.enter_namespace(fd)
fd = ctypes.CDLL(None).syscall(433, -100, b"/", 0)  # fspick.
assert ctypes.CDLL(None).syscall(431, fd, 7, None, None, 0) == 0  # fsconfig with FSCONFIG_CMD_RECONFIGURE."""
    subprocess.run([sys.executable, "-c", code], check=True)
    return True


@pytest.mark.parametrize(
    ("before", "after"), [("", ""), ("rm a", ""), ("", "rm a b"), ("touch -r a t", "touch -cr t b; rm b")]
)
@pytest.mark.parametrize("method", ["overlay"], indirect=True)
def test_mapping_shows_a_write_through_a_link_with_an_evicted_dentry(harness, monkeypatch, before, after):
    """The link goes unnoticed at first, as it does if the file has lost its name before the next sample."""
    require_programs("python3")
    patch_launcher(
        monkeypatch, "from forerun.sandbox import shared_writes; shared_writes._has_watch = lambda *_: False"
    )
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setblocking(False)
        code = f"""import mmap, os, socket
view = mmap.mmap(0, 0, prot=1); os.system("ln a b; {before}")
socket.create_connection(("127.0.0.1", {server.getsockname()[1]})).recv(1)
open("b", "r+b", 0).write(b"x"); os.system("{after}"); print(view[:1])"""
        request = create_command(f"python3 -c '{code}' < a > out", files=[harness.store_file("a", bytes(5_000_000))])
        request.spec.network = True
        task, evictions = harness.start_task(harness.start_worker().executor.run_request(request)), []

        def resume_execution():
            with suppress(BlockingIOError), server.accept()[0]:
                for process in list_launcher_processes():
                    with suppress(psutil.NoSuchProcess):
                        if process.cmdline()[-1:] == [code]:
                            evictions.append(evict_dentries(process.pid))
            return task.done()

        harness.wait_until(resume_execution)
    assert task.result().output.files[0].data == b"b'x'\n"
    assert evictions[0]  # The repetition has a copy, and so no overlay.


def test_many_inputs_of_one_size_are_not_dated_in_the_future(harness, worker):
    inputs = [create_inline_input(str(index), "x", b"%03d" % index) for index in range(1000)]
    options = {"inputs": inputs, "files": [harness.store_file("e", b"e")], "mtimes": {"e": time.time()}}
    request = create_command("find inputs -type f -newer /forerun/command.sh | wc -l > out", **options)
    request.submitted_at = time.time()
    assert worker.run(request).output.files[0].data == b"0\n"


def run_cohort_command(harness, worker, command):
    """Return the stdout of a join of 500 inputs of one size. $SAVED is the time of the just-saved external file e."""
    inputs, now = [create_inline_input(str(index), "x", b"%03d" % index) for index in range(500)], int(time.time())
    options = {"files": [harness.store_file(name, b"e") for name in ("e", "old")], "inputs": inputs}
    options["mtimes"] = {"e": now, "old": 10**9}
    request = create_command(f"exec > out; {command}", environment={"SAVED": str(now)}, **options)
    request.submitted_at = now
    return harness.runner.run(asyncio.wait_for(worker.executor.run_request(request), 60)).output.files[0].data


def test_large_cohort_whose_output_depends_on_its_times_does_not_wait(harness, worker):
    command = "stat -c %Y inputs/*/x | sort -u | wc -l; echo $((SAVED - $(stat -c %Y e))) $(stat -c %Y old)"
    command += "; find inputs ! -newer e; find . -type f -newer out ! -name out; date +%N"
    assert run_cohort_command(harness, worker, command).split()[:-1] == [b"500", b"501", b"1000000000"]


@pytest.mark.parametrize("exit_status", [3, 65])
def test_error_of_a_large_cohort_needs_no_wait(harness, worker, exit_status):
    with pytest.raises(ExecutionError, match="the command failed"):
        run_cohort_command(harness, worker, f"exit {exit_status}")
