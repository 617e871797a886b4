"""Each sample may have a mount of its own."""

import sys

from tests.simulation.jobs import Program, make_command
from tests.simulation.scenarios import make_workers, start_cluster

TRACED_FILES = "placement/donors.py", "placement/tree_holders.py"


def count_lines_for_trees(mount_count):
    """Return the lines of TRACED_FILES that are executed to pin the mounts, and to describe the job once."""
    cluster, line_count = start_cluster(make_workers(2), tick_interval_s=0.1), 0

    def trace_frame(frame, event, _argument):
        nonlocal line_count
        line_count += event == "line"
        return trace_frame if frame.f_code.co_filename.endswith(TRACED_FILES) else None

    lines = [make_command(f"s{n}", [], Program(duration_s=100), mounts=[f"/samples/{n}"]) for n in range(mount_count)]
    job, previous_tracer = cluster.submit_job(lines), sys.gettrace()
    sys.settrace(trace_frame)
    try:
        cluster.run_for(0.3)
        cluster.list_schedulers()[0].get_status()
    finally:
        sys.settrace(previous_tracer)
    assert len(job.trees) == mount_count + 1
    return line_count


def test_work_for_trees_grows_linearly_with_their_number():
    assert count_lines_for_trees(160) < 4.5 * count_lines_for_trees(40)
