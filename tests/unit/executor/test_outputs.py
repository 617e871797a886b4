"""Output collection, synthetic outputs, injected corruption and the diagnosis of a difference."""

import errno
import random
from hashlib import sha256
from pathlib import Path
from shlex import quote
from types import SimpleNamespace

import pytest

from forerun.job.format.limits import MAX_OUTPUT_COUNT
from forerun.job.format.patterns import PathPattern
from forerun.job.format.spec import ExternalFile, OutputRule, SyntheticSpec
from forerun.messages.worker import ErrorKind
from forerun.outputs import combine_input_digests, compute_output_digest
from forerun.sandbox.output_listing import OutputLister
from forerun.worker.request import ExecutionError
from forerun.worker.synthetic.outputs import compute_output, corrupt_output
from forerun.worker.transfer.inputs import list_output_files
from tests.differential.plain_bash import expand_pattern, run_inspection
from tests.unit.executor.harness import create_command, create_inline_input, create_request
from tests.unit.executor.tree_files import write_file

CORRUPTION = bytes(range(1, 17))


def test_directory_output_lists_its_files_in_path_order(worker):
    command = "mkdir -p d/sub d/empty; seq 5000 > d/sub/large; echo 1 > d/z; echo 2 > a; chmod +x a; touch ignored"
    output = worker.run_command(command, outputs=["d", "a"])
    assert [(file.path, file.executable, file.data) for file in output.files] == [
        ("a", True, b"2\n"),
        ("d/empty/", False, b""),
        ("d/sub/large", False, None),
        ("d/z", False, b"1\n"),
    ]
    assert all(sha256(worker.read_file(file)).digest() == file.digest for file in output.files)
    assert output.sources == [worker.address]


def test_inline_limit_applies_to_the_sum_of_the_files(worker):
    command = "head -c 4096 /dev/zero > a; echo > b"
    assert [file.data is None for file in worker.run_command(command, outputs=["a", "b"]).files] == [False, True]
    assert worker.run_command(command, outputs=["a"]).sources == []


@pytest.mark.parametrize(
    ("command", "output", "expected"),
    [
        ("true", "out", "'out' was not created; the command left nothing"),
        ("touch a.txt .b.vcf", OutputRule("*.vcf", True), "matched nothing; the command left '.b.vcf', 'a.txt'"),
        ("ln -s gone out", OutputRule("out", False, True), "'out' is a symbolic link to 'gone', which is broken"),
        ("ln -s a.vcf a.vcf", OutputRule("*.vcf", True), "'a.vcf' is a symbolic link to 'a.vcf', which is broken"),
        ("mkdir out; ln -s . out/self", "out", "'out/self' leads back to a directory that contains it"),
        ("ln -s ../../../../../file out", "out", "which is outside the task's files"),
        ("touch out", "out/file", "'out/file' was not created"),
        ("ln -s {host}/file out", "out", "'out' is a symbolic link"),
        ("ln -s {host} out", "out/file", "'out' is a symbolic link"),
        ("mkdir out; ln -s {host} out/link", "out", "'out/link' is a symbolic link"),
        ("mkfifo out", "out", "neither a regular file nor a directory"),
        ("mkdir out; touch out/$'\\xff'", "out", "not UTF-8"),
        ("mkdir -p out/$(printf 'd/%.0s' $(seq 1500))", "out", "the limit is 1,024"),
    ],
)
def test_invalid_output_fails_the_task(worker, tmp_path, command, output, expected):
    (tmp_path / "file").write_text("host content")
    error = worker.get_error(command.format(host=quote(str(tmp_path))), outputs=[output])
    assert error.kind == ErrorKind.TASK_FAILED
    assert expected in str(error).encode().decode()
    assert worker.list_files() == []
    assert (tmp_path / "file").read_text() == "host content"


def test_link_into_a_mount_is_refused(worker, tmp_path):
    (path := tmp_path / "file").write_text("host content")
    error = worker.get_error(f"ln -s {quote(str(path))} out", mounts=[str(path)])
    assert f"'out' is a symbolic link to {str(path)!r}, which is outside the task's files" in str(error)


@pytest.mark.parametrize("line_count", [3, 50_000])
def test_link_to_a_file_of_the_task_or_to_an_input_yields_its_content(harness, worker, line_count):
    source = worker.run_command(f"seq {line_count} > out", task_id="source")
    content = worker.read_file(source.files[0])
    files = [harness.store_file("stored", content), harness.share_file("shared", content)]
    command = f"""
        mkdir out; seq {line_count} | tee own out/plain > "$TMPDIR/file"
        ln -s ../own out/relative; ln -s "$PWD/own" out/absolute; ln -s relative out/chain; ln -s plain out/sibling
        ln -sr "$TMPDIR/file" out/temporary; ln -sr stored shared out; ln -s "$PWD/inputs/source" out/input
    """
    names = ["absolute", "chain", "input/out", "plain", "relative", "shared", "sibling", "stored", "temporary"]
    for _ in range(2):
        contents = worker.read_outputs(command, inputs=[source], files=files)
        assert contents == {f"out/{name}": content for name in names}


@pytest.mark.parametrize(
    ("outputs", "expected"),
    [
        ([OutputRule("*.vcf", True)], "*.vcf a.vcf"),
        ([OutputRule("**/*.vcf", True)], "*.vcf a.vcf d/e/c.vcf ref/new.vcf"),
        ([OutputRule("link/?/[^a].vcf", True), OutputRule(".*", True)], ".b.vcf link/e/c.vcf"),
        ([OutputRule("[diru]*", True), "d/e/c.vcf"], "d/e/c.vcf ref/new.vcf"),
        (["*.vcf", OutputRule("a.vcf", False, True), OutputRule("x/y", False, True)], "*.vcf a.vcf"),
        ([OutputRule("*.bam", True, True)], ""),
    ],
)
def test_patterns_match_as_in_bash_but_never_a_staged_file(harness, worker, outputs, expected):
    files = [harness.store_file(name, b"") for name in ("known.vcf", "ref/known.vcf", "unused/known.vcf")]
    command = "mkdir -p d/e; touch a.vcf '*.vcf' .b.vcf d/e/c.vcf ref/new.vcf; ln -s d link; ln -s gone broken"
    inputs = [create_inline_input("source", "x.vcf", b"")]
    assert list(worker.read_outputs(command, outputs=outputs, files=files, inputs=inputs)) == expected.split()


@pytest.mark.parametrize("pattern", ["s{}.*", "**/?{}.vc[f]", "d{}/*.vcf"])
def test_work_of_many_patterns_is_not_quadratic(tmp_path, monkeypatch, pattern):
    for index in range(count := 100):
        write_file(tmp_path / (f"d{index}/s.vcf" if pattern[0] == "d" else f"s{index}.vcf"))
    calls, match_segment = [], PathPattern.match_segment
    monkeypatch.setattr(PathPattern, "match_segment", lambda *each: calls.append(each) or match_segment(*each))
    outputs = [(pattern.format(index), True, False) for index in range(count)]
    launch = SimpleNamespace(working_directory=str(tmp_path), outputs=outputs)
    assert len(OutputLister(launch, lambda path: calls.append(path), lambda: None).list_outputs()) == count
    assert len(calls) < 10 * count


def test_pattern_matches_an_external_file_that_the_command_replaced(harness, worker):
    files = [harness.store_file("a.bed", b"chr1"), harness.store_file("b.bed", b"chr2"), ExternalFile("d/", b"", 0)]
    options = {"outputs": [OutputRule("**/*.bed", True)], "files": files}
    assert worker.read_outputs("sed -i s/chr// a.bed; cp b.bed d", **options) == {"a.bed": b"1", "d/b.bed": b"chr2"}


@pytest.mark.parametrize("size", [10, 5_000_000])
def test_external_file_matches_only_if_its_content_or_its_inode_is_new(harness, method, size):
    names = ("touched", "mode", "linked", "moved", "edited", "replaced", "recreated")
    files = [harness.store_file(name, name.encode().ljust(size)) for name in names]
    files += [ExternalFile("empty/", b"", 0), harness.store_file("emptied/file", bytes(size))]
    command = """
        touch touched empty; chmod 0 mode; ln linked /tmp/link; mv moved /tmp; mv /tmp/moved .; rm emptied/file
        touch -r edited /tmp/time; printf x 1<> edited; touch -r /tmp/time edited
        cp -p replaced /tmp; mv /tmp/replaced .; cp -p recreated /tmp; rm recreated; cp -p /tmp/recreated .
    """
    output = harness.start_worker().run_command(command, files=files, outputs=[OutputRule("*", True)])
    assert [file.path for file in output.files] == ["edited", "emptied/", "recreated", "replaced"]


@pytest.mark.parametrize("seed", range(4))
def test_patterns_match_as_in_bash_in_generated_trees(worker, tmp_path, seed):
    generator = random.Random(seed)

    def generate_statements(directory, depth):
        for name in generator.sample(["a", "ab", "b", "c", ".a"], 4):
            path = f"{directory}/{name}"
            match generator.choice(["file", "directory", "directory", "link"] if depth else ["file"]):
                case "file":
                    yield f"touch {path}"
                case "directory":
                    yield from (f"mkdir {path}", *generate_statements(path, depth - 1))
                case "link":
                    target = f".target-{generator.getrandbits(32)}"
                    yield from (f"mkdir {target}", f"ln -sr {target} {path}", *generate_statements(target, depth - 1))

    script = "; ".join(generate_statements(".", 3))
    (root := tmp_path / "plain").mkdir()
    run_inspection(script, root)

    def list_files(path):
        return [file for child in path.iterdir() for file in list_files(child)] if path.is_dir() else [path]

    for _ in range(25):
        pattern = "/".join(generator.choices(["**", "**", "*", "a", "a*", "?", "b", ".a"], k=generator.randint(1, 4)))
        expected = {file.relative_to(root) for path in expand_pattern(pattern, root) for file in list_files(path)}
        output = worker.run_command(script, outputs=[OutputRule(pattern, True, True)])
        assert {Path(file.path) for file in output.files} == expected, pattern


def test_file_count_is_limited(worker):
    error = worker.get_error(f"mkdir out; cd out; seq 0 {MAX_OUTPUT_COUNT} | xargs touch")
    assert "limit of 10,000 files" in str(error)


def test_files_without_permissions_are_collected_and_deleted(harness, worker):
    command = "mkdir out other; echo 1 | tee out/file > other/file; chmod 0 out/file out other ."
    assert worker.run_command(command).files[0].data == b"1\n"
    harness.wait_until(lambda: worker.list_files() == [])


@pytest.mark.parametrize("command", ["touch out", "echo 1 > out", "seq 5000 > out", "mkdir out"])
def test_corruption_alters_the_bytes_that_consumers_read(worker, peer, command):
    outputs = [worker.run_command(command, corruption=value) for value in (None, CORRUPTION, CORRUPTION[::-1])]
    consumer = "find inputs -type f -exec cat {} + | sha256sum"
    assert len({compute_output_digest(output) for output in outputs}) == 3
    assert len({peer.read_stdout(consumer, inputs=[output]) for output in outputs}) == 3


@pytest.mark.parametrize("corruption", [None, CORRUPTION])
@pytest.mark.parametrize("size", [16, 4096, 4097, 1 << 20, (3 << 20) + 5])
def test_streamed_synthetic_output_follows_the_definition(worker, peer, size, corruption):
    large_input = peer.run(create_request(SyntheticSpec("large", output_bytes=2_500_000))).output
    command_input = peer.run_command("echo second > b; echo first > a", outputs=["b", "a"], task=1)
    inputs = [b"inline", large_input, command_input]

    result = worker.run(create_request(SyntheticSpec("t", output_bytes=size), inputs, corruption=corruption))

    expected = compute_output("t", [b"inline", compute_output("large", [], 2_500_000), b"first\nsecond\n"], size)
    expected = corrupt_output(expected, corruption) if corruption else expected
    assert isinstance(result.output, bytes) == (size <= 4096)
    assert worker.read_file(*list_output_files(result.output)) == expected
    assert compute_output_digest(result.output) == sha256(expected).digest()
    assert result.input_digest == combine_input_digests(map(compute_output_digest, inputs))


@pytest.mark.parametrize("min_swarm_bytes", [2 << 20, 1 << 30])
def test_full_disk_during_a_fetch_is_a_worker_fault(min_swarm_bytes, worker, peer, monkeypatch):
    def fail_to_append(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    output = peer.run_command("seq 400000 > out")
    monkeypatch.setattr("forerun.worker.transfer.inputs.MIN_SWARM_BYTES", min_swarm_bytes)
    monkeypatch.setattr("forerun.blobs.files.PartialFile.append_chunk", fail_to_append)
    monkeypatch.setattr(
        "forerun.worker.transfer.swarm.SwarmDownload._write_piece", lambda *_: fail_to_append(None, b"")
    )
    with pytest.raises(ExecutionError, match="No space left") as caught:
        worker.run(create_request(SyntheticSpec("t"), [output]))
    assert caught.value.kind == ErrorKind.WORKER_FAULT


ZIP = "python3 -m zipfile -c a"
RANDOM_LINES = "head -c 99999 /dev/urandom | tr -d '\\0-\\177' | fold -b -w 999"


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ("seq 3 > a", "seq 3 | tr 2 x > a", "output 'out/a' (6 and 6 bytes) differs first at line 2, offset 2."),
        ("seq 300000 > a", "seq 300001 > a", "differs first at line 300001, offset 1988895."),
        ("printf '\\0a' > a", "printf '\\0b' > a", "differs first at offset 1."),
        ("touch a", "echo > a; touch b", "line 1, offset 0; 2 files differ in all."),
        ("seq 9 > a", "seq 9 | tr 27 xy > a", "not verified):\nline 2:\n< 2\n> x\nline 7:\n< 7\n> y"),
        ("seq 30000 > a", "seq 30001 > a", "line 30001:\n< (end of file)\n> 30001"),
        ("printf 'a\\033[2J' > a", "printf b > a", "< a.[2J\n> b"),
        ("seq -s, 90000 > a", "seq -s, 90000 | sed s/,50000,/,x,/ > a", ",49999,x,50001,"),
        (
            "seq 90000 | gzip > a",
            "seq 90000 | sed 70000s/7/x/ | gzip > a",
            "decompressed, line 70000:\n< 70000\n> x0000",
        ),
        ("echo > f; gzip < /dev/null > a; gzip -c f >> a", "echo > f; gzip -nc f > a", "decompressed content is equal"),
        ("seq 9 | gzip | head -c 20 > a", "seq 2 9 | gzip | head -c 20 > a", "not verified):\nline 1:"),
        (f"echo May > f; {ZIP} f", f"echo June > f; {ZIP} f", "member 'f', line 1:\n< May\n> June"),
        (f"touch -d 2020-01-01 f; {ZIP} f", f"touch -d 2021-01-01 f; {ZIP} f", "'f' is dated 2020-01-01 00:00:00 and"),
        (f"touch f g; {ZIP} f", f"touch f g; {ZIP} f g", "only one archive has the member 'g'"),
        (f"{RANDOM_LINES} > a", f"{RANDOM_LINES} > a", "line 1:\n< "),
        ("touch a", "touch a b", "only one execution wrote output 'out/b'."),
        ("touch a", "touch a; chmod +x a", "only one execution made output 'out/a' executable."),
    ],
)
def test_difference_names_the_output_and_the_position(harness, worker, peer, first, second, expected):
    outputs = [worker.run_command(f"mkdir out; cd out; {first}"), peer.run_command(f"mkdir out; cd out; {second}")]
    description = harness.runner.run(worker.executor.describe_difference(create_command("", inputs=outputs)))
    assert expected in description
    assert "docs/reproducible-outputs.md" in description
    assert len(description.partition("not verified):\n")[2].encode()) <= 4096


def test_difference_names_the_output_when_its_content_is_lost(harness, worker, peer):
    outputs = [worker.run_command("seq 5000 > out"), peer.run_command("seq 5001 > out")]
    harness.runner.run(peer.executor.close())
    description = harness.runner.run(worker.executor.describe_difference(create_command("", inputs=outputs)))
    assert description.startswith("output 'out' (23,893 and 23,898 bytes) differs.")
