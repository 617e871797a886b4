"""A fixed set of random runs. Replay one with: python -m tests.simulation SEED --trace."""

import os
import subprocess
import sys
from collections import Counter

import pytest

from tests.simulation.seeds import FIRST_COMBINED_SEED, FIRST_OPEN_SEED, run_seed

SEEDS_PER_TEST = 100
REGRESSION_SEEDS = [
    7101040,  # A hub is verified and consumed within one step.
    7100040,  # A synthetic result is published again.
    *(7100129, 7100180, 7100571, 7101241, 7101252, 7101371, 7102255),  # A hung worker has early offers.
    *(7100863, 7102070, 7102586),  # An audit fails with the correct digest and a misreported size.
    7201977,  # A hung scheduler's last message crosses a grant.
    7311256,  # The stores have space for each output once, and an edited task's output has grown.
    1000000398,  # An attempt that omits a remote input outlives the retry of that input.
    7310002464,  # A recomputation fails everywhere, and one of two domains has 49 workers.
]


def _run_seeds(first_seed):
    counts = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        try:
            counts += run_seed(seed).counts
        except Exception as error:
            error.add_note(f"Replay with: python -m tests.simulation {seed} --trace")
            raise
    return counts


@pytest.mark.parametrize("first_seed", range(0, 600, SEEDS_PER_TEST))
def test_random_runs_keep_every_promise(first_seed):
    counts = _run_seeds(first_seed)
    assert counts.keys() >= {"commits", "rolled back descendants", "stale results", "takeovers", "recomputations"}
    assert counts.keys() >= {"omitted inputs", "reused results", "recomputations of reused results"}
    assert counts.keys() >= {"replaced workers", "checkpoints", "revoked attempts", "refused copies"}
    assert counts["skips"]


@pytest.mark.parametrize("first_seed", range(FIRST_OPEN_SEED, FIRST_OPEN_SEED + 200, SEEDS_PER_TEST))
def test_random_runs_of_open_jobs_keep_every_promise(first_seed):
    counts = _run_seeds(first_seed)
    assert counts.keys() >= {"appends", "retries of running jobs", "rolled back descendants", "reused results"}


def test_random_runs_with_sources_reuse_and_changed_pins_keep_every_promise():
    counts = _run_seeds(FIRST_COMBINED_SEED)
    assert all(counts[name] for name in ("appends", "changes of pins", "hashes of sources", "reused results"))
    assert all(counts[name] for name in ("job retries", "revoked attempts", "takeovers", "failed tasks"))


@pytest.mark.parametrize("seed", REGRESSION_SEEDS)
def test_seed_that_once_failed_passes(seed):
    assert run_seed(seed).counts["commits"]


def test_run_is_independent_of_hash_seed_and_addresses(pytestconfig):
    script = "from tests.simulation.seeds import run_seed; print([run_seed(n).network.checksum for n in range(25)])"
    first, second = (
        subprocess.check_output(
            [sys.executable, "-c", script], cwd=pytestconfig.rootpath, env=os.environ | {"PYTHONHASHSEED": hash_seed}
        )
        for hash_seed in ("1", "2")
    )
    assert first == second
