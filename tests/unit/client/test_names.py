"""The names of steps, and the recognition of other groups' names."""

import shlex

import pytest

from forerun.client.groups.names import NameTable, OtherNames
from forerun.client.status.steps import MAX_STEP_COUNT, StepKey, name_steps, remove_group


@pytest.mark.parametrize("task_id", ["samples/s1/align", "align/s1", "s1.align", "align_s1", "align"])
def test_step_is_the_id_without_the_group(task_id):
    assert remove_group(task_id, "samples/s1") == "align"


def list_steps(levels_by_name):
    return set(name_steps([StepKey(name, level) for name, level in levels_by_name.items()]).values())


def test_scattered_tasks_are_one_step_and_numbered_stages_are_not():
    levels = {"bowtie2": 0, "pass1": 1, "pass2": 2, "call/chr1": 3, "call/chr22": 3}
    assert list_steps(levels) == {"bowtie2", "pass1", "pass2", "call/chr*"}


def test_step_count_is_bounded_for_long_chains_and_for_samples_without_groups():
    counts = range(1, 2 * MAX_STEP_COUNT)
    assert list_steps({f"iteration{count}": count for count in counts}) == {"iteration*"}
    assert list_steps({f"{'x' * count}/{step}": 0 for count in counts for step in ("qc", "align")}) == {
        "*/qc",
        "*/align",
    }


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("samples/P1-tumor/p1_tumor.bam", "samples/P1-tumor/p1_tumor.bam"),
        ("p1_R1.fq P10.fq", "<other>_R1.fq P10.fq"),
        (shlex.join(["--normal", "O'Neil 2"]), "--normal '<other>'"),
        ("NA\\ 12878 NA", "<other> NA"),
    ],
)
def test_other_groups_are_recognized_as_whole_words(text, expected):
    names = OtherNames(["samples/P1-tumor"], NameTable(["samples/P1", "samples/O'Neil 2", "samples/NA 12878"]))
    assert names.mask_text(text) == expected
    assert names.occur_in(text) == (text != expected)
