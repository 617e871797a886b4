"""The recognition of other groups' names."""

import shlex

import pytest

from forerun.client.groups.names import NameTable, OtherNames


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
