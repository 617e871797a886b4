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
    assert names.may_occur_in(text) == (text != expected)


@pytest.mark.parametrize("name", ["NA12878", "alice", "1234", "7", "B", "NA 12878"])
@pytest.mark.parametrize("prefix", [" ", r"\t", r"\n", r"\011", r"\x09", r"\u0009", "%s", "%2F"])
def test_name_after_an_escape_sequence_is_recognized(name, prefix):
    names = OtherNames(["own"], NameTable(["own", name]))
    assert names.may_occur_in(f"printf 'F1{prefix}{name}{prefix}0'")
    assert not names.may_occur_in(f"printf 'F1{prefix}own{prefix}0'")


@pytest.mark.parametrize(
    ("text", "expected"),
    [("view -sS2", True), ("S2R1.fq", True), ("S10.fq", True), ("S1.fq", False), ("S20.fq python3", False)],
)
def test_name_inside_a_word_is_recognized(text, expected):
    assert OtherNames(["S1"], NameTable(["S1", "S2", "S10", "3"])).may_occur_in(text) == expected


@pytest.mark.parametrize(
    "text", [r'"S\u00f8ren-\u00c5"', "S%C3%B8ren-%C3%85", r"$'S\303\270ren-\xc3\x85'", "Søren-A\u030a"]
)
def test_name_is_recognized_in_every_encoding(text):
    assert OtherNames(["bob"], NameTable(["bob", "Søren-Å"])).may_occur_in(text)


@pytest.mark.parametrize(("own", "other"), [("24-1.10", "24.1-10"), ("Ab7", "aB7"), ("P 1", "P_1"), ("X9", "X9_")])
def test_name_that_differs_from_the_own_only_in_punctuation_or_case_is_recognized(own, other):
    names = OtherNames([f"samples/{own}"], NameTable([f"samples/{own}", f"samples/{other}", "samples/third"]))

    assert names.may_occur_in(f"echo {own} {other} affected") and names.may_occur_in(f"checks/{other}")
    assert names.may_occur_in(f"echo {own.upper().replace(' ', '.').replace('-', '_').replace('X', 'x')}")
    assert not names.may_occur_in(f"cat samples/{own}/out") and not names.may_occur_in(f"checks/{own}")
    assert names.mask_text(f"{own} third {other}").rstrip("_") == f"{own} <other> <other>"
