"""The compiler's work for ids with many segments."""

import pytest

from forerun.job.compile.parser import _list_directories


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every prefix of every id is stored as a string")
def test_memory_for_deep_ids_is_proportional_to_their_length():
    task_ids = [f"s{index}/{'a/' * 499}x" for index in range(10)]
    assert sum(map(len, _list_directories(task_ids))) < 20 * sum(map(len, task_ids))
