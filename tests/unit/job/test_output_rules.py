"""Pattern and optional outputs, and empty external directories, in a job file."""

import re

import pytest

from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.spec import OutputRule
from tests.unit.job.support import create_task, decode_tasks


def compile_outputs(outputs_by_id):
    return compile_tasks([create_task(key, command="true", outputs=value) for key, value in outputs_by_id.items()])


def test_long_forms_become_rules_and_a_string_stays_literal():
    outputs = ["*.txt", {"path": "d/"}, {"path": "cnv", "optional": True}, {"pattern": "d/*.vcf"}]
    assert decode_tasks(compile_outputs({"a": outputs}))["a"].spec.outputs == [
        "*.txt",
        "d",
        OutputRule("cnv", is_optional=True),
        OutputRule("d/*.vcf", is_pattern=True),
    ]


def test_job_with_literal_outputs_keeps_the_content_digest_of_the_first_release(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "t.bed").write_text("bed")
    task = {"id": "a", "command": "true", "outputs": ["x", "y/"], "files": {"d": "data"}, "timeout_s": 5}
    assert (
        compile_tasks([task], base_directory=tmp_path).manifest.content_digest.hex()
        == "9e91a59d4c3e23db9c51f8d04997c2031733d6e2c00db3ab6d099de09d471881"
    )


@pytest.mark.parametrize(
    ("entry", "expected"),
    [
        ({}, "exactly one of `path` and `pattern`"),
        ({"path": "a", "pattern": "b"}, "found path 'a' and pattern 'b'"),
        ({"glob": "*"}, "unknown field `glob`"),
        ({"pattern": ""}, "'' is empty"),
        ({"pattern": "../*"}, "'..' segment"),
        ({"pattern": "inputs/*"}, "reserved directory"),
        ({"pattern": "*.{bam,bai}"}, "uses '{'"),
        ({"pattern": "*.@(bam|bai)"}, "uses '@('"),
        ({"pattern": "[[:digit:]]"}, "uses '[:digit:]'"),
        ({"pattern": "*/"}, "does not end in /"),
        ({"path": "x/y", "optional": True}, "'x' and 'x/y' overlap"),
    ],
)
def test_invalid_entry_is_refused(entry, expected):
    with pytest.raises(InvalidInputError, match=f"line 1: task 'a': .*{re.escape(expected)}"):
        compile_outputs({"a": ["x", entry]})


@pytest.mark.parametrize(
    ("parent_output", "child_output", "collides"),
    [
        ({"pattern": "*.vcf"}, {"pattern": "*"}, False),
        ({"pattern": "calls/**/*.vcf"}, "x.vcf", False),
        ("qc/run/x.txt", {"pattern": "*.vcf"}, False),
        ({"pattern": "*"}, "x", True),
        ({"pattern": "**/*.vcf"}, "x", True),
        ({"pattern": "qc/*/*.vcf"}, {"pattern": "x.*"}, True),
        ("qc/run/x.vcf", {"pattern": "*.vcf"}, True),
        ("qc/run/d", {"pattern": "d/*.vcf"}, True),
    ],
)
def test_pattern_may_not_reach_the_files_of_a_nested_task(parent_output, child_output, collides):
    outputs_by_id = {"s1": [parent_output], "s1/qc/run": [child_output], "s10.vcf": [], "s1.vcf": []}
    if collides:
        with pytest.raises(InvalidInputError, match="task 's1/qc/run': its files collide with those of task 's1'"):
            compile_outputs(outputs_by_id)
    else:
        assert compile_outputs(outputs_by_id).manifest.task_count == 4


def test_empty_subdirectory_of_an_external_directory_is_kept(tmp_path):
    (tmp_path / "logs" / "empty").mkdir(parents=True)
    (tmp_path / "reads").write_text("ACGT")
    job = compile_tasks([create_task("a", command="true", files={"run": "."})], base_directory=tmp_path)
    files = decode_tasks(job)["a"].spec.files
    assert [(file.name, file.is_stored) for file in files] == [("run/logs/empty/", False), ("run/reads", True)]
    assert list(job.files.values()) == [tmp_path / "reads"]


def test_only_a_link_to_a_directory_of_the_same_source_stays_a_link(tmp_path):
    for name in ("run/batch", "outside"):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "reads").touch()
    (tmp_path / "run" / "latest").symlink_to(tmp_path / "run" / "batch")
    (tmp_path / "run" / "other").symlink_to("../outside")
    job = compile_tasks([create_task("a", command="true", files={"d": "run"})], base_directory=tmp_path)
    targets = {file.name: file.link_target for file in decode_tasks(job)["a"].spec.files}
    assert targets == {"d/batch/reads": None, "d/latest/": "batch", "d/other/reads": None}


@pytest.mark.parametrize("target", ["missing", ".", "bad-link"])
def test_error_about_an_external_link_names_the_link(tmp_path, target):
    (tmp_path / "bad-link").symlink_to(target)
    with pytest.raises(InvalidInputError, match=re.escape(repr(str(tmp_path / "bad-link")))):
        compile_tasks([create_task("a", command="true", files={"run": "."})], base_directory=tmp_path)
