"""What a job file may contain, and how the rest is refused."""

import gzip
import json
import os
import re
import subprocess
import sys
from hashlib import sha256
from itertools import permutations

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from forerun.errors import InvalidInputError
from forerun.job.compile import sources
from forerun.job.compile.compiler import compile_blocks, compile_job_file, compile_tasks
from forerun.job.format import limits
from forerun.job.format.schema import Header, TaskLine
from forerun.job.format.spec import ExternalFile
from tests.unit.job.support import create_task, decode_tasks, write_job_file

FUZZ_SETTINGS = settings(max_examples=int(os.environ.get("FORERUN_FUZZ_EXAMPLES", 300)), deadline=None, database=None)


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        (create_task("a"), "'a': duplicate id, first used on line 2"),
        (create_task("b", "missing"), "unknown input 'missing'"),
        (create_task("b/c", "b"), "unknown input 'b'"),
        (create_task("b", "a\0"), r"input 'a\x00' contains a NUL"),
        (create_task("b", "a", "a"), "input 'a' is repeated"),
        (create_task("b", "b"), "cycle: 'b' (line 4) -> 'b'"),
        (create_task("a/output"), "collide with those of task 'a' (line 2) at 'a/output'"),
        (create_task("a/output/x/y"), "collide with those of task 'a' (line 2) at 'a/output'"),
        (create_task(""), "id '' is empty"),
        (create_task("/b"), "id '/b' must be a relative path"),
        (create_task("b/"), "id 'b/' has an empty"),
        (create_task("b/../c"), "id 'b/../c' has an empty, '.' or '..' segment"),
        (create_task("b\0"), r"id 'b\x00' contains a NUL"),
        (create_task("é" * 128), "segment of 256 bytes"),
        (create_task("b/" * 512 + "b"), "has 1,025 bytes"),
        (create_task(7), "id: expected `str`, got `int`; found 7"),
        (create_task("b", 5), "inputs[0]: expected `str`, got `int`; found 5"),
        (create_task("b", colour="red"), "unknown field `colour`"),
        (create_task("b", synthetic={"sleep": 1}), "unknown field `sleep`"),
        (create_task("b", synthetic={"output_bytes": 15}), "synthetic.output_bytes: expected `int` >= 16; found 15"),
        (create_task("b", synthetic={"output_bytes": 2**50}), f"found {2**50}"),
        (create_task("b", audit_delay_ms=-0.5), "found -0.5"),
        (create_task("b", group="\0"), r"group '\x00' contains a NUL"),
        ({"id": "b"}, "one of `synthetic` and `command` is required"),
        (create_task("b", command="true", synthetic={}), "cannot have `command`; found 'true'"),
        (create_task("b", outputs=["x"]), "cannot have `outputs`; found ['x']"),
        (create_task("b", command=" "), "command ' ' is empty"),
        (create_task("b", command="true", outputs=["../x"]), "outputs: '../x'"),
        (create_task("b", command="true", outputs=["inputs/x"]), "reserved directory 'inputs'"),
        (create_task(".forerun-staging/b"), "reserved directory '.forerun-staging'"),
        (create_task("b", command="true", outputs=["d/x", "d"]), "'d' and 'd/x' overlap"),
        (create_task("b", command="true", outputs=["x"], files={"x": "job.jsonl"}), "'x' and 'x' overlap"),
        (create_task("b", command="true", files={"/x": "job.jsonl"}), "files: '/x' must be a relative path"),
        (create_task("b", command="true", files={"x": "missing.bed"}), "missing.bed"),
        (create_task("b", command="true", files={"x": ""}), "path is empty"),
        (create_task("b", command="true", files={"x": 3}), "found {'x': 3}"),
        ({"job": {}}, "the header must be the first line"),
        ('{"id": "b", ', """'{"id": "b",'"""),
        ('{"id": "b", "synthetic": {}} {"id": "c", "synthetic": {}}', "trailing characters"),
        ('{"id": "b", "synthetic": {"cpu_ms": NaN}}', "NaN"),
        ("[1]", "expected `object`, got `array`; found [1]"),
    ],
)
def test_invalid_line_is_named_with_its_value(tmp_path, line, expected):
    path = write_job_file(tmp_path / "job.jsonl", [{"job": {}}, create_task("a"), "", line, create_task("z")])
    with pytest.raises(InvalidInputError, match=f"^line 4: .*{re.escape(expected)}"):
        compile_job_file(path, 1)


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        ({"future_field": 1, "format_version": 2}, "format_version 2"),
        ({"inject": {"audit_failure_rate": 1.5}}, "found 1.5"),
        ({"mounts": ["tools"]}, "'tools' must be an absolute path"),
        ({"environment": {"A=B": "c"}}, "'A=B' is not a valid variable name"),
        ({"environment": {"GENES": "é" * 65_533}}, "'GENES' has 131,072 bytes; the limit is 131,071"),
        ({"title": "x"}, "unknown field `title`"),
    ],
)
def test_invalid_header_is_refused(header, expected):
    with pytest.raises(InvalidInputError, match=f"^line 1: .*{expected}"):
        compile_tasks([create_task("a")], header=header)


@pytest.mark.parametrize("lines", [[], ["", " "], [{"job": {}}]])
def test_empty_job_is_refused(tmp_path, lines):
    with pytest.raises(InvalidInputError, match="the job is empty"):
        compile_job_file(write_job_file(tmp_path / "job.jsonl", lines), 1)


def test_cycle_error_lists_only_the_cycle():
    tasks = [create_task("after", "a"), create_task("a", "before", "b"), create_task("b", "a"), create_task("before")]
    with pytest.raises(InvalidInputError, match=re.escape("cycle: 'a' (line 2) -> 'b' (line 3) -> 'a'")):
        compile_tasks(tasks)


def test_bom_crlf_blank_lines_and_gzip_change_nothing(tmp_path):
    plain = write_job_file(tmp_path / "job.jsonl", [{"job": {"name": "n"}}, create_task("b", "a"), create_task("a")])
    compressed = tmp_path / "job.jsonl.gz"
    compressed.write_bytes(gzip.compress(b"\xef\xbb\xbf\r\n" + plain.read_bytes().strip().replace(b"\n", b"\r\n \r\n")))
    assert compile_job_file(compressed, 1) == compile_job_file(plain, 1)

    compressed.write_bytes(compressed.read_bytes()[:-5])
    for path in (compressed, tmp_path, tmp_path / "missing.jsonl"):
        with pytest.raises(InvalidInputError, match="cannot read job file"):
            compile_job_file(path, 1)


@pytest.mark.parametrize(
    ("block", "expected"),
    [
        pytest.param(b"x" * 1_000_000, "line 1: the line exceeds the limit", id="line"),
        pytest.param(b'{"id":"a","synthetic":{}}\n', "line 6: .* limit of 5 tasks", id="tasks"),
        pytest.param(b'{"id":"a","inputs":["b","c"],"synthetic":{}}\n', "line 3: .* limit of 5 inputs", id="edges"),
    ],
)
def test_endless_input_is_refused_at_the_limit(tmp_path, monkeypatch, block, expected):
    monkeypatch.setattr("forerun.job.compile.parser_pool.MAX_PROCESS_COUNT", 2)
    monkeypatch.setattr(limits, "MAX_TASK_COUNT", 5)
    monkeypatch.setattr(limits, "MAX_EDGE_COUNT", 5)
    with pytest.raises(InvalidInputError, match=expected):
        compile_blocks(iter(lambda: block, None), tmp_path, 1)


def test_join_is_accepted_up_to_the_input_limit(monkeypatch):
    monkeypatch.setattr("forerun.job.compile.parser_pool.MAX_PROCESS_COUNT", 1)
    ids = list(map(str, range(limits.MAX_INPUT_COUNT)))
    assert compile_tasks([*map(create_task, ids), create_task("join", *ids)], 4).manifest.task_count == len(ids) + 1
    with pytest.raises(InvalidInputError, match=r"line 1: task 'join': inputs: .* found 200,001 items"):
        compile_tasks([create_task("join", "extra", *ids)])


PATHS = st.lists(st.sampled_from("ab"), min_size=1, max_size=3).map("/".join)


@FUZZ_SETTINGS
@given(st.dictionaries(PATHS, PATHS, min_size=2, max_size=4))
def test_collisions_match_pairwise_comparison(outputs):
    tasks = [create_task(task_id, command="true", outputs=[output]) for task_id, output in outputs.items()]
    paths = [f"{task_id}/{output}/" for task_id, output in outputs.items()]
    if any(first.startswith(second) for first, second in permutations(paths, 2)):
        with pytest.raises(InvalidInputError, match="collide"):
            compile_tasks(tasks)
    else:
        assert set(decode_tasks(compile_tasks(tasks))) == set(outputs)


def assert_compiled_or_refused(data, base_directory):
    try:
        job = compile_blocks([data], base_directory, 1)
    except InvalidInputError as error:
        assert re.match(r"line \d+: |the job is empty", str(error))
        assert len(str(error)) < 2000
    else:
        lines = [json.loads(line) for line in data.split(b"\n") if line.strip()]
        expected = {line["id"]: line.get("inputs", []) for line in lines if "id" in line}
        assert {task_id: task.inputs for task_id, task in decode_tasks(job).items()} == expected


VALID_LINES = [{"job": {"name": "n"}}, create_task("a", group="g"), create_task("b", "a", command="x", outputs=["o"])]
FIELD_NAMES = st.sampled_from([*TaskLine.__struct_fields__, *Header.__struct_fields__, "job", "path", "cpu_ms", "seed"])
# Text without "/" and "." cannot name an external file outside the empty base directory.
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(st.characters(exclude_characters="/.")),
    lambda values: st.lists(values, max_size=3) | st.dictionaries(FIELD_NAMES | st.text(), values, max_size=3),
    max_leaves=5,
)


@pytest.fixture(scope="module")
def empty_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("empty")


@FUZZ_SETTINGS
@given(st.integers(0, 2), FIELD_NAMES | st.text(), JSON_VALUES)
def test_fuzzed_field_is_compiled_or_refused(empty_directory, index, name, value):
    lines = json.loads(json.dumps(VALID_LINES))
    lines[index].get("job", lines[index])[name] = value
    assert_compiled_or_refused("\n".join(map(json.dumps, lines)).encode(), empty_directory)


@FUZZ_SETTINGS
@given(st.lists(st.tuples(st.integers(0, 150), st.integers(0, 4), st.binary(max_size=4)), min_size=1, max_size=3))
@example([(0, 0, b"\x0b")])
def test_fuzzed_bytes_are_compiled_or_refused(empty_directory, edits):
    data = bytearray("\n".join(map(json.dumps, VALID_LINES)).encode())
    for offset, size, replacement in edits:
        data[offset : offset + size] = replacement
    assert_compiled_or_refused(bytes(data), empty_directory)


def test_external_files_are_hashed_once(tmp_path, monkeypatch):
    (tmp_path / "data/bin").mkdir(parents=True)
    (bed := tmp_path / "data/t.bed").write_bytes(b"bed")
    (tool := tmp_path / "data/bin/tool").write_bytes(b"tool")
    (reads := tmp_path / "reads.fq").write_bytes(b"reads")
    tool.chmod(0o700)
    (tmp_path / "link.bed").symlink_to(bed)
    lines = [
        create_task("a", command="true", files={"d": "data"}),
        create_task("s"),
        create_task("b", "s", command="true", files={"t": "link.bed", "r": {"path": "reads.fq", "in_place": True}}),
    ]
    hashed_paths, hash_file = [], sources.hash_file
    monkeypatch.setattr(sources, "hash_file", lambda path, event: hashed_paths.append(path) or hash_file(path, event))
    job = compile_job_file(path := write_job_file(tmp_path / "job.jsonl", lines), 1)

    digests = {file: sha256(file.read_bytes()).digest() for file in (bed, tool, reads)}
    a, s, b = decode_tasks(job).values()
    assert a.spec.files == [
        ExternalFile("d/bin/tool", digests[tool], 4, True),
        ExternalFile("d/t.bed", digests[bed], 3),
    ]
    assert b.spec.files == [ExternalFile("r", b"", 5, False, str(reads)), ExternalFile("t", digests[bed], 3)]
    assert s.spec.as_file
    assert job.files == {digests[bed]: bed, digests[tool]: tool}
    assert job.manifest.file_digests == sorted(job.files)
    assert sorted(hashed_paths) == sorted(map(str, (bed, tool)))
    os.utime(reads, (0, 0))
    assert compile_job_file(path, 1).manifest.content_digest != job.manifest.content_digest


@pytest.mark.parametrize(
    ("create_entry", "expected"),
    [
        (os.mkfifo, "neither a regular file nor a directory"),
        (os.mkdir, "contains no files"),
        (lambda path: path.symlink_to(path.parent), "forms a loop"),
        (lambda path: path.symlink_to("missing"), "No such file"),
    ],
)
def test_unusable_external_directory_is_refused(tmp_path, create_entry, expected):
    create_entry(tmp_path / "entry")
    with pytest.raises(InvalidInputError, match=f"line 1: task 'a': files: .*{expected}"):
        compile_tasks([create_task("a", command="true", files={"d": "."})], base_directory=tmp_path)


@pytest.mark.parametrize(("limit_name", "limit"), [("MAX_FILE_COUNT", 2), ("MAX_TOTAL_FILE_COUNT", 5)])
def test_too_many_external_files_are_refused(tmp_path, monkeypatch, limit_name, limit):
    for name in "xyz":
        (tmp_path / name).touch()
    monkeypatch.setattr(limits, limit_name, limit)
    with pytest.raises(InvalidInputError, match=f"line 1: task 'a': files: more than {limit} files"):
        compile_tasks([create_task(name, command="true", files={"d": "."}) for name in "ab"], base_directory=tmp_path)


def test_validate_command_prints_the_shape_or_exits_2(tmp_path):
    def run_validate(lines, *options):
        command = [sys.executable, "-m", "forerun", "validate", write_job_file(tmp_path / "job.jsonl", lines), *options]
        return subprocess.run(command, capture_output=True, text=True)

    assert "tasks: 2 (1 command, 1 synthetic, 1 published)" in run_validate(VALID_LINES).stdout
    shape = json.loads(run_validate(VALID_LINES, "--json").stdout)
    assert (shape["level_count"], shape["edge_count"], shape["group_count"]) == (2, 1, 1)
    result = run_validate([create_task("a", "b")])
    assert (result.returncode, result.stdout) == (2, "")
    assert result.stderr.splitlines() == [
        "error: line 1: task 'a': unknown input 'b'",
        "To validate an append to an open job, run `forerun submit JOB_FILE --append JOB_ID --dry-run`.",
    ]


@pytest.mark.parametrize(
    "line",
    [
        '{"id": "a", "command": "true", "command": "false"}',
        '{"id": "a", "command": "true", "files": {"r.fq": "job.jsonl", "r.fq": "./job.jsonl"}}',
        r'{"id": "a", "command": "\u003a", "environment": {"A": "1", "\u0041": "2"}}',
        '{"job": {"environment": {"A": "1", "A": "2"}}}',
    ],
)
def test_repeated_key_is_refused(tmp_path, line):
    (path := tmp_path / "job.jsonl").write_text(f"{line}\n{json.dumps(create_task('b'))}\n")
    with pytest.raises(InvalidInputError, match=r"line 1: the key .* is repeated"):
        compile_job_file(path, 1)
