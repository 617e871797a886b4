"""Replay one execution trace through every tag scheme and print a table. See journal/tags.md.

python -m experiments.tags.compare nightly --size 2000
"""

import argparse
import pickle
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from experiments.policy.model import AUDIT_FAILED, LAUNCH
from experiments.tags.replay import LimitError, get_superseded, measure_costs, measure_decisions
from experiments.tags.scenarios import SCENARIOS
from experiments.tags.shared import DirectDependencies, HandleAndHubs, NearestHubs, RangeRevocation, RestartedHubs
from experiments.tags.trace import VERIFIED, Trace, record_trace
from experiments.tags.transitive import BloomFilters, DependencyVectors, IdSets, RoaringBitmaps
from forerun.job.format.graph import HUB_FLAG

SCHEMES = {
    "id-sets": IdSets,
    "roaring": RoaringBitmaps,
    "vectors": DependencyVectors,
    "bloom-56": partial(BloomFilters, byte_count=56),
    "bloom-512": partial(BloomFilters, byte_count=512),
    "direct": DirectDependencies,
    "hubs": HandleAndHubs,
    "restarted-hubs": RestartedHubs,
    "nearest-hubs": NearestHubs,
    "ranges": RangeRevocation,
}
HEADER = (
    "| Scheme | Wire B: p50 / p99 / max | Memory MB | CPU µs per attempt | Lookup ms per failure "
    "| Needless redo per failure | Commit delay ms | Worst rollback kB |\n" + "| --- " * 8 + "|"
)


def describe_trace(trace: Trace) -> str:
    kinds = np.frombuffer(trace.kinds, np.uint8)
    rollback_sizes = [len(get_superseded(trace, index)) for index in np.flatnonzero(kinds == AUDIT_FAILED).tolist()]
    live_counts = np.cumsum(kinds == LAUNCH) - np.cumsum(kinds >= VERIFIED)
    return (
        f"{trace.graph.task_count:,} tasks, {np.count_nonzero(trace.graph.flags & HUB_FLAG):,} hubs, "
        f"{len(trace.settle_times_ms):,} attempts, at most {live_counts.max():,} live. {len(rollback_sizes):,} failed "
        f"audits undo {np.mean(rollback_sizes):,.0f} attempts on average and {max(rollback_sizes):,} at most."
    )


def measure_scheme(trace_path: Path, sample_count: int, name: str) -> str:
    """Return the scheme's table row."""
    with trace_path.open("rb") as trace_file:
        trace = pickle.load(trace_file)
    try:
        costs = measure_costs(trace, SCHEMES[name])
    except LimitError as error:
        return f"| {name} | {error} |"
    decisions = measure_decisions(trace, SCHEMES[name], sample_count)
    return (
        f"| {name} | {' / '.join(f'{size:,}' for size in costs.wire_bytes)} | {costs.memory_mb:,.0f} "
        f"| {costs.cpu_us:.1f} | {decisions.lookup_ms:.3f} | {decisions.needless_count:,.1f} "
        f"| {decisions.commit_delay_ms:,.0f} | {decisions.rollback_bytes / 1000:,.0f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--size", type=int, help="samples, mesh width or join inputs; default: the full size")
    parser.add_argument("--schemes", nargs="+", choices=SCHEMES, default=list(SCHEMES))
    parser.add_argument("--decisions", type=int, default=200, help="failed audits, and releases, to sample")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()

    scenario = SCENARIOS[arguments.scenario]
    trace = record_trace(replace(scenario, size=arguments.size or scenario.size), arguments.seed)
    if AUDIT_FAILED not in trace.kinds:
        parser.error(f"no audit fails at --size {arguments.size}; use a larger size")
    print(f"{describe_trace(trace)}\n\n{HEADER}", flush=True)
    with tempfile.TemporaryDirectory() as directory:
        trace_path = Path(directory, "trace.pickle")
        trace_path.write_bytes(pickle.dumps(trace))
        with ProcessPoolExecutor(arguments.processes, max_tasks_per_child=1) as executor:
            for row in executor.map(partial(measure_scheme, trace_path, arguments.decisions), arguments.schemes):
                print(row, flush=True)


if __name__ == "__main__":
    main()
