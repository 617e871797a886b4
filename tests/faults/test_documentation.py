import re

from tests.harness.cluster import REPOSITORY


def test_guarantees_cite_only_tests_that_exist():
    cited = set(re.findall(r"`(test_\w+)`", (REPOSITORY / "docs" / "guarantees.md").read_text()))
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests").rglob("test_*.py"))
    assert cited
    assert cited - set(re.findall(r"def (test_\w+)", sources)) == set()
