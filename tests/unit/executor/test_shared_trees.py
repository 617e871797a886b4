"""Large inputs are lower layers that executions share, until a command changes one."""

import shutil

import pytest

from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest
from forerun.job.format.spec import ExternalDirectory, OutputRule
from forerun.messages.worker import ErrorKind
from forerun.sandbox.trees import MIN_LAYER_BYTES
from forerun.worker.command import shared_trees, staging
from tests.harness.programs import require_programs
from tests.unit.executor.harness import JOB_KEY, create_command, create_inline_input
from tests.unit.executor.start_counter import count_starts
from tests.unit.executor.test_full_disk import HIDE_DISK_SIZE, mount_disk, patch_launcher, use_small_disk

LARGE_DATA = bytes(MIN_LAYER_BYTES)


@pytest.fixture
def worker(harness):
    return harness.start_worker(disk_mb=None)


def store_directory(harness, entries):
    mtimes_ns = {"": 0} | {f"/{file.name}": index * 10**9 for index, file in enumerate(entries)}
    manifest = harness.store_file("d", DIRECTORY_FORMAT.encode(DirectoryManifest(entries, mtimes_ns)))
    return ExternalDirectory("d", manifest.digest, manifest.size)


def read_outputs(worker, directory, command, **options):
    request = create_command(f"exec > out; {command}", **options)
    request.spec.directories = [directory]
    return {file.path: worker.read_file(file) for file in worker.run(request).output.files}


@pytest.mark.parametrize("is_executable", [False, True])
def test_concurrent_executions_read_the_cached_file_itself(harness, worker, is_executable):
    file = harness.store_file("a", LARGE_DATA, is_executable)
    with harness.pause_command(worker, "stat -c '%i %h' a > out", files=[file]) as task:
        identity = worker.read_stdout("stat -c '%i %h' a", files=[file])
    assert task.result().output.files[0].data.decode() == identity
    assert identity == f"{worker.get_blob_path(file.digest).stat().st_ino} 1\n"


def test_file_returns_to_the_cache_when_its_tree_expires(harness, worker, monkeypatch):
    monkeypatch.setattr(shared_trees, "UNUSED_TREE_TIMEOUT_S", 0)
    source = worker.run_command("seq 800000 > out", task_id="source")
    for _ in range(2):
        assert worker.read_stdout("stat -c %h inputs/*/out; wc -l < inputs/*/out", inputs=[source]) == "1\n800000\n"
        harness.wait_until(lambda: not any(worker.data_dir.glob("executor/executions/tree-*")))
        assert worker.get_blob_path(source.files[0].digest).exists()


def test_lent_file_survives_a_kill(harness, worker):
    source = worker.run_command("seq 800000 > out", task_id="source")
    with harness.pause_command(worker, "touch out", inputs=[source]):
        shutil.copytree(worker.data_dir, harness.directory / "copy", True, shutil.ignore_patterns("overlay"))
    harness.start_worker(harness.directory / "copy")
    assert harness.workers[-1].read_file(source.files[0]) == worker.read_file(source.files[0])


def test_deletion_from_a_tree_is_a_worker_fault_and_is_repaired(harness, worker):
    file = harness.store_file("a", LARGE_DATA)
    with harness.pause_command(worker, "true", "ls > out", files=[file]) as task:
        worker.get_blob_path(file.digest).resolve().unlink()
    assert task.exception().kind == ErrorKind.WORKER_FAULT
    assert worker.read_stdout("wc -c < a", files=[file]) == f"{file.size}\n"


def test_files_beyond_the_layer_limit_are_not_copied(harness, worker, monkeypatch):
    monkeypatch.setattr(staging, "MAX_LAYER_COUNT", 2)
    files = [harness.store_file(f"{name}/x", LARGE_DATA + name.encode()) for name in "abcd"]
    inodes = worker.read_stdout("stat -c %i ?/x", files=files).split()
    assert list(map(int, inodes)) == [worker.get_blob_path(file.digest).stat().st_ino for file in files]


@pytest.mark.parametrize("is_in_place", [False, True])
@pytest.mark.parametrize("method", ["overlay"], indirect=True)  # With reflinks, each command has its own inodes.
def test_large_directory_is_built_once_and_never_changed(harness, method, worker, share_large_files, is_in_place):
    add_file = harness.share_file if is_in_place else harness.store_file
    entries = [
        add_file("a", b"a"),
        add_file("b", LARGE_DATA),
        *(add_file(f"c/{index:03}", b"c") for index in range(300)),
    ]
    directory = store_directory(harness, entries)
    describe = "stat -c '%i %z' d/b; stat -c %Y d d/b d/c/007; find . -xdev -type f | wc -l"
    identity = read_outputs(worker, directory, describe, outputs=[OutputRule("**", True)])
    assert identity["out"].split()[-4:] == [b"0", b"1", b"9", b"303"]
    for change in ("echo x > d/a", "rm -r d/c", "mv d/b d/z", "mkdir d/z", "ln d/a z", "mv d z", "touch d/*"):
        assert read_outputs(worker, directory, f"{change} && echo changed") == {"out": b"changed\n"}
    assert read_outputs(worker, directory, describe) == identity
    outputs = read_outputs(worker, directory, "ln -s d/b link; mv d/c moved", outputs=["link", "moved"])
    assert outputs == {"link": LARGE_DATA} | {f"moved/{index:03}": b"c" for index in range(300)}


def test_failed_audit_replaces_the_copies_in_a_tree(harness, worker):
    directory = store_directory(harness, [harness.store_file(name, b"intact" + LARGE_DATA) for name in "ab"])
    read_outputs(worker, directory, "true")
    next(worker.data_dir.glob("executor/executions/tree-*/forerun/work/d/b")).write_bytes(b"damage")
    harness.call(worker.executor.recheck_inputs, JOB_KEY, 0, [])
    assert read_outputs(worker, directory, "head -c 6 d/b") == {"out": b"intact"}


def test_mapping_of_a_small_file_in_a_large_directory_shows_a_write(harness, worker):
    directory = store_directory(harness, [harness.store_file(str(index), b"old") for index in range(300)])
    code = "import mmap, os; view = mmap.mmap(0, 0, prot=1); os.system('mv d/7 a; printf new 1<> a'); os.write(1, view)"
    assert read_outputs(worker, directory, f'python3 -c "{code}" < d/7') == {"out": b"new"}


def test_join_of_40000_inputs_reads_the_input_list_in_order(worker):
    inputs = [create_inline_input(f"sample-{index}", "n", b"%d\n" % index) for index in range(40_000)]
    command = """sed 's|$|/n|' "$FORERUN_INPUT_LIST" | xargs -d '\\n' cat"""
    assert worker.read_stdout(command, inputs=inputs).split() == [str(index) for index in range(40_000)]


@pytest.mark.parametrize(
    "command", ["cat d/a", "rm d/a", "rm -r d", "sed -i 1d d/a", "gzip d/a", "mkdir d/e; mv d/e e"]
)
def test_script_that_reads_or_deletes_a_shared_file_starts_once(harness, worker, command):
    assert count_starts(worker, command, files=[harness.store_file("d/a", LARGE_DATA)]) == 1


@pytest.mark.parametrize(
    "change", ["echo >> $F", "echo >> $F; rm $F", ": <> $F", "touch $F", "chmod +x $F", "ln $F b", "mv $F b", "mv d e"]
)
def test_step_remembers_a_change_and_still_shares_its_other_files(harness, worker, change):
    reference = harness.store_file("ref.fa", LARGE_DATA + b"reference")
    for sample, step, expected_count in ("s1", 1, 2), ("s2", 1, 1), ("s3", 2, 2):
        files = [reference, harness.store_file(path := f"d/{sample}.bam", LARGE_DATA + sample.encode())]
        command = f"F={path}; {change}"
        if sample == "s2":
            command += f"; [[ $(stat -c %i ref.fa) == {worker.get_blob_path(reference.digest).stat().st_ino} ]]"
        assert count_starts(worker, command, step=step, files=files) == expected_count


@pytest.mark.parametrize("change", ["echo >> d/a", "chmod +x d/a", "ln d/a b", "mv d/a b", "mv d e"])
def test_script_is_repeated_before_it_goes_on_after_a_change(harness, worker, change):
    files = [harness.store_file("d/a", LARGE_DATA)]
    shared_inode = int(worker.read_stdout("stat -c %i d/a", files=files))
    command = f"inode=$(stat -c %i d/a); {change}; [[ $inode != {shared_inode} ]] || sleep 600; touch out"
    task = harness.start_task(worker.executor.run_request(create_command(command, files=files)))
    harness.wait_until(task.done)
    assert task.exception() is None


def test_script_that_changes_each_file_in_turn_starts_three_times(harness, worker):
    files = [harness.store_file(f"x.{suffix}", LARGE_DATA + suffix.encode()) for suffix in "abcde"]
    assert count_starts(worker, "for file in x.*; do echo >> $file; sleep 0.3; done", files=files) <= 3


def test_subdirectory_is_renamed_while_its_sibling_stays_shared(harness, worker):
    require_programs("perl")
    entries = [harness.store_file(name, LARGE_DATA + name.encode()) for name in ("a/b/x.db", "ref.fa")]
    command = """perl -e 'rename "d/a", "moved" or die $!'; find moved d -type f; stat -c %i d/ref.fa"""
    lines = read_outputs(worker, store_directory(harness, entries), command)["out"].decode().split()
    assert lines == ["moved/b/x.db", "d/ref.fa", str(worker.get_blob_path(entries[1].digest).stat().st_ino)]


def test_file_with_another_name_is_not_copied_once_its_earlier_tree_is_unused(harness, worker):
    for name in "ab":
        inode = worker.read_stdout(f"stat -c %i {name}", files=[file := harness.store_file(name, LARGE_DATA)])
        assert int(inode) == worker.get_blob_path(file.digest).stat().st_ino


@use_small_disk
def test_tar_removes_a_shared_file_on_a_filesystem_whose_directories_grow_with_each_entry(harness):
    worker = harness.start_worker(mount_disk(harness))
    files = [harness.store_file(f"d/{name}", LARGE_DATA + name.encode()) for name in "ab"]
    command = "tar -c --sort=name --remove-files d | tar -t"
    assert worker.read_stdout(command, files=files).split() == ["d/", "d/a", "d/b"]


@use_small_disk
def test_script_that_branches_on_the_status_of_tar_sees_that_of_private_copies(harness):
    worker = harness.start_worker(mount_disk(harness))
    files = [harness.store_file(f"d/{name}", LARGE_DATA + name.encode()) for name in "ab"]
    command = "if tar -c --remove-files d | cat > /dev/null; then echo archived; else echo failed; fi"
    assert worker.read_stdout(command, files=files) == "archived\n"


@use_small_disk
def test_file_is_shared_if_the_copy_that_its_step_expects_exceeds_a_quota(harness, monkeypatch):
    patch_launcher(monkeypatch, HIDE_DISK_SIZE)
    monkeypatch.setattr("forerun.worker.cache.disk.Disk.get_free_bytes", lambda _: 1 << 40)
    worker = harness.start_worker(mount_disk(harness))
    worker.run_command("touch a out", files=[harness.store_file("a", LARGE_DATA)])
    assert worker.read_stdout("wc -c < b", files=[harness.store_file("b", bytes(40 << 20))]) == f"{40 << 20}\n"


def test_output_that_equals_a_shared_file_does_not_disturb_its_readers(harness, worker):
    files = [harness.store_file("a", LARGE_DATA)]
    with harness.pause_command(worker, "stat -c '%h %z' a > out", "stat -c '%h %z' a >> out", files=files) as task:
        assert worker.read_outputs("cp a out", files=files) == {"out": LARGE_DATA}
    before, after = task.result().output.files[0].data.splitlines()
    assert before == after
