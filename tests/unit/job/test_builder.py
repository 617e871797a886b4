"""The Python builder. Rendered commands run in real bash."""

import json
import subprocess
from enum import Enum
from itertools import permutations, product
from pathlib import Path

import pytest

from forerun import File, InvalidInputError, Job
from forerun.job.builder import job as builder
from forerun.job.compile.compiler import compile_job_file
from forerun.job.format.spec import OutputRule
from tests.unit.job.support import decode_tasks

TEXTS = ["plain", "", "a  b", "it's", '"', "a;b", "$(echo x)", "`echo x`", "$HOME", "*", "a\nb", "\\", "{v}", "#", "é"]


def run_command(job, task_id, directory):
    script = directory / "script.sh"
    script.write_text(decode_tasks(job.compile())[task_id].spec.command)
    return subprocess.check_output(["bash", "-euo", "pipefail", script], cwd=directory, text=True)


@pytest.mark.parametrize(
    "template",
    [
        "printf %s [{v}]",
        "printf %s '[{v}]'",
        'printf %s "[{v}]"',
        'a=[; printf %s "$a{v}]"',
        "a=[; printf %s $a{v}]",
        'printf %s "$(printf %s "[{v}]")"',
        'printf %s "$(printf %s [{v}])"',
        "# it's a comment\nprintf %s [{v}]",
        r""": \' "'" '"' '\' "\"" $'\'' '$' "$" a#b $# $((1 + (2))) ${#HOME} <<< x; printf %s [{v}]""",
        "case a in a) printf %s '[{v}]';; esac",
        "v={v}\nhead -c -1 <<END\n[$v]\nEND",
    ],
)
def test_values_stay_literal_in_every_context(tmp_path, template):
    for text in TEXTS:
        job = Job()
        job.add_command("t", template, v=text)
        assert run_command(job, "t", tmp_path) == f"[{text}]"


@pytest.mark.parametrize(
    "template",
    [
        "cat <<END\n{v}\nEND",
        "true # {v}",
        "echo `echo {v}`",
        "echo ${x:-{v}}",
        "echo $(({v}))",
        "echo $'{v}'",
        r"echo \{v}",
        'echo "$(case a in a) echo {v};; esac)"',
    ],
)
def test_value_that_cannot_be_quoted_is_refused(template):
    job = Job()
    with pytest.raises(InvalidInputError, match="task 't': cannot quote 'a b'"):
        job.add_command("t", template, v="a b")
    job.add_command("t", template, v=12)
    assert decode_tasks(job.compile())["t"].spec.command == template.replace("{v}", "12")


@pytest.mark.parametrize(
    "prefix",
    [r": \;#'", r": \ #'", ": a\\\n#'", "[[ a =~ a|#'", "[[ a =~ (a|#'", "[[ a =~ a|(#'", "shopt -s extglob\n: @(#'"],
)
def test_hash_that_may_start_no_comment_does_not_hide_a_quote(prefix):
    with pytest.raises(InvalidInputError, match="task 't': cannot quote"):
        Job().add_command("t", f"{prefix}\n{{v}}'", v="$(touch created)")


def test_value_is_quoted_after_a_hash_whose_reading_does_not_matter(tmp_path):
    for text in TEXTS:
        job = Job()
        job.add_command("t", '[[ "#" =~ ^(#|@) ]] && : "it\'s a header"\nprintf %s [{v}]', v=text)
        assert run_command(job, "t", tmp_path) == f"[{text}]"


def test_set_of_outputs_is_refused():
    with pytest.raises(InvalidInputError, match=r"task 't': outputs: .* set"):
        Job().add_command("t", "touch tumor normal", outputs={"tumor", "normal"})


def test_number_before_a_redirection_stays_an_argument(tmp_path):
    job = Job()
    job.add_command("t", "echo {count}>out; cat out", count=2)
    assert run_command(job, "t", tmp_path) == "2\n"


def test_other_braces_are_left_to_bash(tmp_path):
    job = Job()
    template = "x=1; echo ${x} {a,b} {cpus} {options} {pipe:raw} awk '{print $0}' | awk '{{print}}'"
    job.add_command("t", template, cpus=3, options=[("-V", 1), ("-V", 2.5)], pipe="| cat |")
    assert run_command(job, "t", tmp_path) == "1 a b 3 -V 1 -V 2.5\n"


def test_handles_and_paths_become_inputs_and_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("a", "b"):
        Path(name).mkdir()
        Path(name, "r.fq").write_text(name)
    job = Job("name", environment={"A": "1"})
    gate = job.add_synthetic("gate")
    index = job.add_command("ref/index", "true", outputs=["index/", "log"])
    sample = job.create_group("s 1")
    reads = [Path("a/r.fq"), File("b/r.fq", in_place=True), Path("a/r.fq")]
    bam = sample.add_command(
        "align", "bwa {i} {reads}", i=index["index/g"], reads=reads, inputs=[gate], outputs="o.bam"
    )
    job.add_command("count", "ls {bam} {index} {directory}", bam=bam, index=index, directory=gate.directory)

    tasks = decode_tasks(job.compile())
    align, count = tasks["s 1/align"], tasks["count"]
    assert (align.group, align.inputs) == ("s 1", ["gate", "ref/index"])
    assert align.spec.command == "bwa inputs/ref/index/index/g files/r.fq files-2/r.fq files/r.fq"
    shared_paths = {file.name: file.shared_path for file in align.spec.files}
    assert shared_paths == {"files/r.fq": None, "files-2/r.fq": str(tmp_path / "b/r.fq")}
    assert count.inputs == ["s 1/align", "ref/index", "gate"]
    assert count.spec.command == "ls 'inputs/s 1/align/o.bam' inputs/ref/index/index inputs/ref/index/log inputs/gate"
    for name in ("a/job.jsonl", "a/job.jsonl.gz"):
        job.write(name)
        assert compile_job_file(name, 1) == job.compile()


def test_long_list_passes_through_a_file(tmp_path):
    job = Job()
    parts = [job.add_synthetic(f"{'x' * 100}/sample {index}") for index in range(20_000)]  # More than ARG_MAX.
    job.add_command("gather", "cat {parts:file} {none:file}", parts=iter(parts), none=[])
    assert run_command(job, "gather", tmp_path).splitlines() == [f"inputs/{part.id}/output" for part in parts]


@pytest.mark.parametrize(
    ("add_task", "expected"),
    [
        (lambda job, task: job.add_synthetic("a"), "'a': duplicate id"),
        (lambda job, task: task["y"], r"no output 'y'; its outputs are \['x'\]"),
        (lambda job, task: task["x/../../y"], "no output"),
        (lambda job, task: job.add_command("b", "cat {x}"), "no value for the placeholder {x}"),
        (lambda job, task: job.add_command("b", "true", output="x"), "no placeholder {output}"),
        (lambda job, task: job.add_command("b", "cat {x:rwa}", x=1), "unknown format"),
        (lambda job, task: job.add_command("b", "cat {x}", x=None), "found None"),
        (lambda job, task: job.add_command("b", "cat {x}", x={"unordered"}), "found {'unordered'}"),
        (lambda job, task: job.add_command("b", "cat {x}", x=float("nan")), "found nan"),
        (lambda job, task: job.add_command("b", "cat {x}", x=File("")), "the path is empty"),
        (lambda job, task: job.add_command("b", "true", outputs={"glob": "*"}), "unknown field `glob`"),
        (lambda job, task: job.add_command("b", "cat {x:file}", x="a\nb"), "contains a newline"),
    ],
)
def test_mistake_is_refused_at_the_call_and_adds_nothing(add_task, expected):
    job = Job()
    task = job.add_command("a", "touch x", outputs="x")
    with pytest.raises(InvalidInputError, match=expected):
        add_task(job, task)
    assert list(decode_tasks(job.compile())) == ["a"]


def test_handle_in_an_f_string_is_refused():
    with pytest.raises(TypeError, match="pass it as a keyword"):
        Job().add_command("b", f"cat {Job().add_synthetic('a')}")


def test_compile_applies_the_job_file_checks():
    job = Job()
    job.add_synthetic("a", output_bytes=1)
    with pytest.raises(InvalidInputError, match=r"line 2: task 'a': synthetic\.output_bytes"):
        job.compile()


@pytest.fixture
def stage_files(tmp_path, monkeypatch):
    """A function that returns the names that a command gets for its paths, and checks the source of each name."""
    monkeypatch.chdir(tmp_path)

    def list_names(*paths, files=None):
        job = Job()
        job.add_command("t", "{paths}", paths=list(map(File, paths)), files=files)
        job.write("job.jsonl")
        line = json.loads(Path("job.jsonl").read_text().splitlines()[1])
        names = line["command"].split()
        for name, path in [*zip(names, paths, strict=True), *(files or {}).items()]:
            assert Path(line["files"][name]["path"]).resolve() == Path(path).resolve()
        return names

    return list_names


def test_files_share_a_directory_exactly_if_their_sources_do(stage_files):
    sources = ["tumor/recal.bam", "normal/recal.bam", "tumor/recal.bam.bai", "normal/recal.bai", "ref/genome.fa"]
    for paths in [*permutations(sources), *permutations(sources, 2)]:
        names = stage_files(*paths)
        assert [Path(name).name for name in names] == [Path(path).name for path in paths]
        pairs = {(Path(path).parent, Path(name).parent) for path, name in zip(paths, names, strict=True)}
        assert len(pairs) == len(dict(pairs)) == len(set(dict(pairs).values()))


def test_spellings_of_one_directory_are_one_directory(stage_files):
    Path("run").mkdir()
    Path("latest").symlink_to("run")
    Path("run/a.bam").symlink_to("../archive/1")
    names = stage_files("run/a.bam", "latest/a.bai", "run/../run/a.bam", "run/index/", "run/.")
    assert names == ["files/a.bam", "files/a.bai", "files/a.bam", "files/index", "files-2/run"]


@pytest.mark.parametrize(
    ("paths", "files", "expected"),
    [
        (["t/a.bam", "n/a.bam"], {"files/a.bam.bai": "n/a.bam.bai"}, ["files-2/a.bam", "files/a.bam"]),
        (
            ["t/a.bam", "n/a.bam"],
            {"files/a.bai": "n/a.bai", "files-2/a.bai": "t/a.bai"},
            ["files-2/a.bam", "files/a.bam"],
        ),
        (["t/a.bam"], {"files/a.bam": "n/a.bam", "files/a.bai": "n/a.bai"}, ["files-2/a.bam"]),
        (["t/r.fq", "ref/g.fa"], {"files/g.fa.fai": "indexes/g.fa.fai"}, ["files-2/r.fq", "files/g.fa"]),
        (
            ["t/a.bam", "ref/g.fa"],
            {"files/g.dict": "ref/g.dict", "files/a.bai": "t/a.bai"},
            ["files/a.bam", "files/g.fa"],
        ),
        (["t/a.bam"], {"files": "n"}, ["files-2/a.bam"]),
    ],
)
def test_declared_companion_is_beside_its_own_file(stage_files, paths, files, expected):
    assert stage_files(*paths, files=files) == expected


@pytest.mark.parametrize(
    ("files", "expected"),
    [({"files/a.bai": "other/a.bai"}, "could accompany"), ({"files/a.bai": "n/a.bai", "files/x": "t/x"}, "would mix")],
)
def test_ambiguous_companion_is_refused(stage_files, files, expected):
    with pytest.raises(InvalidInputError, match=expected):
        stage_files("t/a.bam", "n/a.bam", files=files)


@pytest.mark.parametrize("create_iterator", [lambda: map(str, range(3)), lambda: (number for number in range(3))])
def test_exhausted_iterator_is_not_an_empty_list(create_iterator):
    job, iterator = Job(), create_iterator()
    job.add_command("first", "echo {x}", x=iterator)
    with pytest.raises(InvalidInputError, match="'s/second': y: the iterator is already exhausted"):
        job.create_group("s").add_command("second", "echo {y}", y=iterator)


def test_set_of_inputs_is_ordered_by_id():
    job = Job()
    job.add_synthetic("gather", {job.add_synthetic(name) for name in "hgfedcba"})
    assert decode_tasks(job.compile())["gather"].inputs == list("abcdefgh")


def test_pattern_and_optional_outputs():
    job = Job()
    split = job.add_command("split", "true", outputs={"pattern": "parts/*.vcf"})
    call = job.add_command("call", "true", outputs=["log", {"path": "cnv/", "optional": True}])
    job.add_command("join", "ls {one} {all}/parts/* {call}", one=split["parts/1.vcf"], all=split.directory, call=call)

    tasks = decode_tasks(job.compile())
    assert tasks["split"].spec.outputs == [OutputRule("parts/*.vcf", is_pattern=True)]
    assert set(tasks["call"].spec.outputs) == {"log", OutputRule("cnv", is_optional=True)}
    assert (
        tasks["join"].spec.command == "ls inputs/split/parts/1.vcf inputs/split/parts/* inputs/call/log inputs/call/cnv"
    )
    with pytest.raises(InvalidInputError, match="no output"):
        split["parts/1.bam"]
    with pytest.raises(InvalidInputError, match=r"task\.directory"):
        split["parts/*.vcf"]
    with pytest.raises(InvalidInputError, match=r"task\.directory"):
        job.add_command("other", "cat {parts}", parts=split)


def test_fast_path_writes_the_same_job_file(tmp_path, monkeypatch):
    def write_job(path):
        job = Job()
        first, second, spaced = (job.add_command(name, "true", outputs="o") for name in ("a", "b", "c d"))
        pair = job.add_command("pair", "true", outputs=["x", "y"])
        values = [*TEXTS, 7, True, "5%s", first, spaced, pair, [], [second, first], [second, spaced], [first, "x"]]
        templates = ["date +%s {v}>{w} {cpus} {{v}} %(v)s", """echo "$a{v}" '{w}' {v}""", "cat {v:raw} {w}"]
        for index, (template, left, right) in enumerate(product(templates, values, values)):
            job.add_command(f"t{index}", template, w=left, v=right, inputs=[pair])
        job.write(path)
        return path.read_bytes()

    actual = write_job(tmp_path / "fast.jsonl")
    monkeypatch.setattr(builder, "render_plain_command", lambda *_: None)
    assert actual == write_job(tmp_path / "general.jsonl")


def test_synthetic_task_requests_resources(tmp_path):
    job = Job()
    job.add_synthetic("large", cpus=2, memory_mb=300)
    job.write(tmp_path / "job.jsonl")
    task = json.loads((tmp_path / "job.jsonl").read_text().splitlines()[-1])
    assert (task["cpus"], task["memory_mb"]) == (2, 300)


@pytest.mark.parametrize("keyword", ["x", "inputs", "outputs"])
def test_iterator_that_was_exhausted_elsewhere_is_refused(keyword):
    iterator = map(str.strip, ["a"])
    list(iterator)
    with pytest.raises(InvalidInputError, match=f"{keyword}: the iterator is already exhausted"):
        Job().add_command("a", "echo {x}", **{"x": [], keyword: iterator})


@pytest.mark.parametrize("prefix", [": `true`\n", ": <<END\nEND\n"])
@pytest.mark.parametrize("command", ["echo {v}>> out", "echo 1{v}< /dev/null", "echo {v}2> out", "echo $a{v}"])
def test_value_that_may_join_the_adjacent_token_is_refused(prefix, command):
    with pytest.raises(InvalidInputError, match="as a file descriptor or as part of a variable's name"):
        Job().add_command("a", prefix + command, v=30)


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("echo {v}2>out; cat out", "302\n"),
        ("echo $(({v}>4))", "1\n"),
        (": `true`; echo {v} >out; echo n{v}>>out; cat out", "30\nn30\n"),
        ("cat <<END\n<b>{v:raw}</b>\nEND", "<b>30</b>\n"),
    ],
)
def test_number_before_a_redirection_reaches_the_program(tmp_path, command, expected):
    job = Job()
    job.add_command("a", command, v=30)
    assert run_command(job, "a", tmp_path) == expected


@pytest.mark.parametrize("value", ["male", 2, 0.5])
def test_member_of_an_enum_stands_for_its_value(tmp_path, value):
    job = Job()
    group = job.create_group(Enum("Sample", {"FIRST": "s1"}, type=str).FIRST)
    group.add_command("a", "printf %s {v}", v=Enum("Kind", {"MEMBER": value}, type=type(value)).MEMBER)
    assert run_command(job, "s1/a", tmp_path) == str(value)


@pytest.mark.parametrize(
    ("template", "value", "expected"),
    [
        ("echo {{v},N}.bam", "T1,2", "T1,2.bam N.bam\n"),
        ("echo {1..{v}}", 3, "1 2 3\n"),
        ("[[ CD44 =~ ^(a b|{v})$ ]] || echo other", "CD4+", "other\n"),
        ("[[ a.b =~ ^{v}$ && ! axb =~ ^{v}$ ]] && echo same", "a.b", "same\n"),
    ],
)
def test_value_is_literal_in_a_brace_expansion_or_a_regular_expression(tmp_path, template, value, expected):
    job = Job()
    job.add_command("a", template, v=value)
    assert run_command(job, "a", tmp_path) == expected


def test_value_that_needs_quotes_is_refused_after_what_may_be_a_comment():
    with pytest.raises(InvalidInputError, match="cannot quote"):
        Job().add_command("a", "(:)# don't\necho {v}", v="a b")
