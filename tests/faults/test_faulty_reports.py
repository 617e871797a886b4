"""Nothing that only one worker reported changes a result or fails a task."""

import pytest

from tests.faults.faulty_worker import FLIP_MESSAGE
from tests.faults.jobs import SubmittedJob, create_command

# Odd parts are too large to travel inline.
PARTS = {f"part-{index}": f"{index:0{10_000 if index % 2 else 10}}" for index in range(10)}
FIELDS = ["task_id", "synthetic", "path", "digest", "size", "executable", "data", "input_digest", "attempt_id"]


@pytest.mark.parametrize("field", FIELDS)
def test_flipped_bit_in_a_report_changes_no_result(open_cluster, tmp_path, field):
    tasks = [create_command(task_id, f"printf {text} > output", publish=True) for task_id, text in PARTS.items()]
    tasks.append(create_command("join", "cat inputs/*/* > output", inputs=PARTS))
    tasks.append(create_command("listing", "find inputs -type f ! -executable | sort > output", inputs=PARTS))
    listing = "".join(f"inputs/{task_id}/output\n" for task_id in PARTS)
    expected = PARTS | {"join": "".join(PARTS.values()), "listing": listing}
    with open_cluster(scheduler_count=1, worker_count=0) as cluster:
        (faulty_worker,) = cluster.add_workers(1, module=["tests.faults.faulty_worker", field])
        cluster.add_workers(3)
        cluster.wait_until_ready()
        job = SubmittedJob(cluster, tasks)
        job.run_to_end()
        assert cluster.count_messages(faulty_worker, FLIP_MESSAGE)

        cluster.observer.export_results(job.id, output_directory=tmp_path / "results")
        paths = list((tmp_path / "results").glob("[!.]*/*"))
        assert {path.parent.name: path.read_text() for path in paths} == expected
        assert {(path.name, path.stat().st_mode & 0o111) for path in paths} == {("output", 0)}
        sizes = {result.id: result.files["output"].size for result in cluster.observer.iterate_results(job.id)}
        assert sizes == {task_id: len(text) for task_id, text in expected.items()}
        assert job.read_ledger().keys() == expected.keys()
