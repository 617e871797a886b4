"""`normalize` in an execution: links, inputs, inline files, errors and the order of directories."""

import io
import tarfile
from shlex import quote

import pytest
from msgspec.structs import replace

from forerun.job.format.spec import OutputRule
from forerun.messages.worker import ErrorKind
from forerun.normalize.names import resolve_filters
from forerun.outputs import MAX_INLINE_BYTES
from tests.harness.programs import require_programs
from tests.unit.executor.harness import create_command

FILTERS = resolve_filters(["auto"])
WRITE_VCF = "{ printf '##fileformat=VCFv4.2\\n##fileDate=%%s\\n#CHROM\\n' %s; head -c %d /dev/zero; } > %s"
HEADER = b"##fileformat=VCFv4.2\n##fileDate=20000101\n#CHROM\n"
NAMES = sorted(f"{index * 7919 % 3001:04}{'x' * (index % 40)}" for index in range(3000))
LIST_WHILE_DELETING = """
import ctypes, os, threading
library = ctypes.CDLL(None)
library.opendir.restype = library.readdir.restype = ctypes.c_void_p
library.telldir.restype = ctypes.c_long
directory = ctypes.c_void_p(library.opendir(b"d"))
def read_name():
    return (entry := library.readdir(directory)) and ctypes.string_at(entry + 19)
positions = [(library.telldir(directory), read_name()) for _ in range(3003)]
for position, name in positions[::500]:
    library.seekdir(directory, ctypes.c_long(position))
    assert read_name() == name
def delete_files():
    for entry in os.scandir("d"):
        print(entry.name)
        os.unlink(entry)
threading.Thread(target=delete_files).start()
"""


def test_links_are_filtered_and_a_shared_input_is_not(worker, method):
    source = worker.run_command(WRITE_VCF % ("1", 5 << 20, "out"), task_id="source")
    script = f"{WRITE_VCF % ('2', 5 << 20, 'a')}; ln a hard; ln -s a soft; ln -s inputs/source/out input; chmod +x a"

    output = worker.run_command(script, outputs=["a", "hard", "soft", "input"], inputs=[source], filters=FILTERS)

    contents = {file.path: (worker.read_file(file), file.executable) for file in output.files}
    original = b"##fileformat=VCFv4.2\n##fileDate=1\n#CHROM\n" + bytes(5 << 20)
    assert contents.pop("input") == (original, False) and worker.read_file(source.files[0]) == original
    assert contents == dict.fromkeys(["a", "hard", "soft"], (HEADER + bytes(5 << 20), True))


@pytest.mark.parametrize("budget_bytes", [1000, 0], ids=["small", "large"])
def test_copy_of_a_mounted_file_keeps_its_bytes_for_the_mounts_index(worker, tmp_path, monkeypatch, budget_bytes):
    monkeypatch.setattr("forerun.worker.trees.content.DATA_BUDGET_BYTES", budget_bytes)
    (mount := tmp_path / "mount").mkdir()
    (mount / "a.vcf").write_bytes(original := b"##fileformat=VCFv4.2\n##fileDate=1\n#CHROM\n")
    script = f"cp {quote(str(mount))}/a.vcf copy; {WRITE_VCF % ('2', 0, 'own')}"

    copy, own = worker.run_command(script, outputs=["copy", "own"], mounts=[str(mount)], filters=FILTERS).files

    assert (copy.data, own.data) == (original, HEADER)


def test_same_files_are_inline_whatever_the_filters_removed(worker):
    size = MAX_INLINE_BYTES - len(HEADER) - 20
    scripts = [f"{WRITE_VCF % (date, size, 'a')}; seq 99 > b; mkdir c" for date in ("1", "1" * 99)]

    first, second = (worker.run_command(each, outputs=["a", "b", "c"], filters=FILTERS) for each in scripts)

    assert first == second and [file.data is None for file in first.files] == [False, True, False]
    assert worker.read_file(second.files[1]).split()[-1] == b"99"


@pytest.mark.parametrize(
    ("outputs", "is_kept"),
    [
        (["d"], False),
        ([OutputRule("d/*", is_pattern=True)], False),
        (["d/multiqc_data.json", "d/multiqc.parquet"], True),
        (["d/multiqc_data.json", OutputRule("d/multiqc.parquet", is_optional=True)], True),
        (["d/multiqc_data.json", OutputRule("**/*.parquet", is_pattern=True)], True),
    ],
)
def test_parquet_file_of_multiqc_is_kept_if_outputs_names_it(worker, outputs, is_kept):
    script = "mkdir d; echo {} > d/multiqc_data.json; echo PAR1 > d/multiqc.parquet"

    assert ("d/multiqc.parquet" in worker.read_outputs(script, outputs=outputs, filters=FILTERS)) == is_kept


def test_error_names_the_file_and_the_remedy(worker):
    error = worker.get_error(
        f"{WRITE_VCF % ('1', 0, 'a')}; cksum a > a.cksum", outputs=["a", "a.cksum"], filters=FILTERS
    )
    assert error.kind is ErrorKind.TASK_FAILED and "'a.cksum'" in str(error) and "in a later task" in str(error)

    error = worker.get_error("touch out", filters={"vcf": 0})
    assert error.kind is ErrorKind.PERMANENT and "{'vcf': 0}; submit a new job" in str(error)


@require_programs("python3")
@pytest.mark.parametrize("directory", [".", "/dev/shm"])
def test_directories_are_listed_in_order_of_name(worker, method, directory):
    source = worker.run_command("mkdir d; truncate -s 5M d/b; touch d/{c,a,d}", outputs=["d"], task_id="source")
    script = f"""exec > out; ls -U inputs/source/d; ls /proc/self/fd > /dev/null; cd {directory}; mkdir d
        for name in {" ".join(sorted(NAMES, key=hash))}; do : > d/$name; done
        python3 -c '{LIST_WHILE_DELETING}'; rmdir d"""

    for options, order in ({"filters": FILTERS}, 1), ({}, -1):
        request = replace(create_command(script, inputs=[source], **options), directory_order=-1)
        (file,) = worker.run(request).output.files
        assert worker.read_file(file).decode().split() == [*"abcd"[::order], *NAMES[::order]]


def test_task_with_the_network_has_only_its_own_filters_because_another_may_download_the_index(worker):
    request = create_command(WRITE_VCF % ("1", 0, "out"), filters=FILTERS)
    spec = replace(request.spec, network=True)

    inherited, own = (
        worker.run(replace(request, spec=each)).output.files[0].data
        for each in (spec, replace(spec, has_own_filters=True, own_filters=FILTERS))
    )

    assert (inherited, own) == (b"##fileformat=VCFv4.2\n##fileDate=1\n#CHROM\n", HEADER)


@require_programs("perl")
def test_seekdir_after_the_end_of_a_listing_skips_nothing_although_entries_were_deleted(worker):
    script = """mkdir d; touch d/{a,b,c,d,e}; perl -e '
        opendir(D, "d"); readdir D for 1 .. 4; $position = telldir D; () = readdir D; unlink "d/a", "d/b";
        system("for each in `seq 200`; do ls d; done > /dev/null"); opendir(E, "d"); () = readdir E;
        seekdir D, $position; print readdir D'"""

    assert worker.read_stdout(script, filters=FILTERS) == "cde"


def test_job_of_the_previous_release_still_has_its_filters(worker):
    names = "command-lines cutadapt directory-order fastqc gzip multiqc picard sam tar vcf zip"

    assert worker.read_outputs(WRITE_VCF % ("1", 0, "out"), filters=dict.fromkeys(names.split(), 1)) == {"out": HEADER}


def test_archive_is_newer_than_those_of_the_ancestors_of_its_task(worker):
    source, times = worker.run_command(": > out", task_id="source"), []
    for options, levels in ({}, []), *(({"inputs": [source]}, each) for each in ([], [1], [2], [30])):
        request = replace(create_command("echo a > a; tar -cf out a", filters=FILTERS, **options), input_levels=levels)
        with tarfile.open(fileobj=io.BytesIO(worker.read_file(worker.run(request).output.files[0]))) as archive:
            times.append(archive.next().mtime)

    assert times == sorted(set(times))
