"""Every worker is drained at once and replaced by an empty one, as at a batch system's time limit."""

import shutil
from signal import SIGTERM

import pytest

from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import SubmittedJob, create_command
from tests.harness.support import find_paths, wait_until

SIZES = [20_000, 30_000, 3_000_000]
GATE_BYTES = 32


def create_parts(sizes=SIZES):
    return [{"id": f"part-{size}", "synthetic": {"output_bytes": size}} for size in sizes]


def add_waiting_join(parts, cpus=2 * SLOT_COUNT):
    """The parts stay revocable, because their consumer also reads a task that waits for larger workers."""
    gate = {"id": "gate", "synthetic": {"output_bytes": GATE_BYTES}, "cpus": cpus}
    inputs = [task["id"] for task in (*parts, gate)]
    return [*parts, gate, create_command("join", "cat inputs/*/output | wc -c > output", inputs=inputs)]


@pytest.mark.parametrize("fault", ["none", "restart", "corruption"])
@pytest.mark.parametrize("is_synthetic", [False, True])
def test_drain_of_every_worker_keeps_verified_outputs_in_the_stores(open_cluster, fault, is_synthetic):
    commands = [create_command(f"part-{size}", f"head -c {size} /dev/zero > output") for size in SIZES]
    with open_cluster(worker_count=2, bucket=None) as cluster:

        def list_checkpoint_files():
            return [path for path in find_paths(cluster.directory, "data/*/checkpoints/blobs/*") if path.is_file()]

        job = SubmittedJob(cluster, add_waiting_join(create_parts() if is_synthetic else commands))
        job.wait_for_logged_rows(len(SIZES))
        job.stop_nodes(SIGTERM, *cluster.workers)
        assert sorted(path.stat().st_size for path in list_checkpoint_files()) == SIZES
        expected_line = (
            "turnover: 2 workers departed, 0 lost outputs recomputed, 0 verified attempts revoked, "
            f"{sum(SIZES):,} bytes checkpointed"
        )
        wait_until(lambda: expected_line in job.run_command("status", job.id))
        with cluster.keep_killed(*(cluster.stores + cluster.schedulers if fault == "restart" else [])):
            for path in list_checkpoint_files() if fault == "corruption" else ():
                path.write_bytes(b"x" * path.stat().st_size)
        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        assert job.run_to_end().recomputed_count == (len(SIZES) if fault == "corruption" else 0)
        assert job.read_outputs() == {"join": f"{sum(SIZES) + GATE_BYTES}\n"}
        wait_until(lambda: not list_checkpoint_files())


def test_job_expects_the_turnover_of_the_previous_one(open_cluster):
    parts = [{"id": "slow", "synthetic": {"sleep_ms": 500, "output_bytes": SIZES[0]}}]
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, add_waiting_join(parts), name="night")
        job.wait_for_logged_rows(1)
        job.stop_nodes(SIGTERM, *cluster.workers)
        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        assert job.run_to_end().departure_count == 2
        job = SubmittedJob(cluster, add_waiting_join(parts, cpus=4 * SLOT_COUNT), "next", name="night")
        job.wait_while_running(lambda report: (report.checkpointed_bytes, report.departure_count) == (SIZES[0], 0))


@pytest.mark.parametrize("event", ["cancellation", "failover"])
def test_drain_hands_over_the_outputs_of_a_partition_without_an_owner(open_cluster, event):
    tasks = add_waiting_join(create_parts())
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        job.wait_for_logged_rows(len(SIZES))
        if event == "cancellation":
            job.run_command("cancel", job.id)
            wait_until(
                lambda: not any(cluster.get_scheduler_status(name).partition_count for name in cluster.schedulers)
            )
            job.stop_nodes(SIGTERM, *cluster.workers)
            job.run_command("retry", job.id)
        else:
            with cluster.keep_killed(*cluster.schedulers):
                cluster.kill_nodes(cluster.workers[0])
            wait_until(lambda: all(cluster.get_scheduler_status(name).worker_count for name in cluster.schedulers))
            job.stop_nodes(SIGTERM, cluster.workers[1])
        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        assert job.run_to_end().recomputed_count == 0


@pytest.mark.parametrize("fault", ["lost checkpoints", "no checkpoints"])
def test_drain_leaves_a_checkpoint_or_a_holder_of_a_cancelled_jobs_outputs(open_cluster, fault):
    tasks = add_waiting_join(create_parts())
    with open_cluster(worker_count=2, bucket=None) as cluster:
        directories = [cluster.directory / "data" / name / "checkpoints" for name in cluster.stores]
        for directory in directories if fault == "no checkpoints" else ():
            directory.touch()
        job, holders = SubmittedJob(cluster, tasks), cluster.workers.copy()
        job.wait_for_logged_rows(len(SIZES))
        job.run_command("cancel", job.id)
        wait_until(lambda: not any(cluster.get_scheduler_status(name).partition_count for name in cluster.schedulers))
        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        wait_until(lambda: all(cluster.get_scheduler_status(name).worker_count == 4 for name in cluster.schedulers))

        job.stop_nodes(SIGTERM, *holders)

        lost_count = 0
        if fault == "lost checkpoints":
            names = [{path.name for path in find_paths(each, "blobs/*") if path.is_file()} for each in directories]
            assert len(set().union(*names)) == len(SIZES)
            lost_count = len(names[0].difference(*names[1:]))
            with cluster.keep_killed(cluster.stores[0]):
                shutil.rmtree(directories[0], ignore_errors=not names[0])
        job.run_command("retry", job.id)
        assert job.run_to_end().recomputed_count == lost_count
        assert job.read_outputs() == {"join": f"{sum(SIZES) + GATE_BYTES}\n"}


def test_drain_turns_from_a_scheduler_that_reaches_no_store_to_another(open_cluster):
    tasks = add_waiting_join(create_parts(SIZES[:1]))
    with open_cluster(namespaces=True, worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        job.wait_for_logged_rows(1)
        job.run_command("cancel", job.id)
        wait_until(lambda: not any(cluster.get_scheduler_status(name).partition_count for name in cluster.schedulers))
        for name, worker in zip(cluster.schedulers, cluster.workers, strict=True):  # One of them is asked first.
            cluster.network.drop_packets([name], cluster.stores)
            job.stop_nodes(SIGTERM, worker)
            cluster.network.heal_partitions()
        assert find_paths(cluster.directory, "data/*/checkpoints/*.manifest")
