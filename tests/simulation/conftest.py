from math import inf

import pytest


@pytest.fixture
def keep_unplaced_inputs_revocable(monkeypatch):
    """A consumer that waits for wide workers then stands for one that waits for its turn, however long that takes."""
    monkeypatch.setattr("forerun.partition.commit.planner.MAX_PLACEMENT_WAIT_S", inf)
