import pytest

from forerun.autoscale.policy import FIRST_BACKOFF_S, Allocation, Plan, ScalingPolicy
from forerun.messages.status import WaitingExecutions, WorkerStatus

BACKLOG = [WaitingExecutions(1000)]


def make_fleet(*domains, assigned_count=1, execution_count=1):
    """Return an allocation and a worker of 8 slots, 8,000 MB and one GPU for each of domains."""
    allocations = [Allocation(index, f"w{index}", False, f"node-{index}") for index in range(len(domains))]
    workers = [
        WorkerStatus(
            each.worker_name, domain, 8, 8000, "healthy", assigned_count, execution_count, 0, "", "", {"gpu": 1}
        )
        for each, domain in zip(allocations, domains, strict=True)
    ]
    return allocations, workers


def make_pending(*ids, seeks_domain=False):
    return [Allocation(each, f"w{each}", True, seeks_domain=seeks_domain) for each in ids]


@pytest.mark.parametrize(
    ("executions", "expected_count"),
    [
        (WaitingExecutions(16), 2),
        (WaitingExecutions(16, cpus=3), 8),
        (WaitingExecutions(16, memory_mb=2000), 4),
        (WaitingExecutions(16, resources=(("gpu", 1),)), 16),
        (WaitingExecutions(16, cpus=9), 0),
        (WaitingExecutions(1000), 18),
    ],
)
def test_submissions_follow_the_size_of_the_waiting_executions(executions, expected_count):
    assert ScalingPolicy(20).plan_changes(*make_fleet("a", "b"), [executions], 0) == Plan(expected_count)


def test_first_pair_is_awaited_also_after_a_restart():
    assert ScalingPolicy(20).plan_changes([], [], BACKLOG, 0) == Plan(2)
    assert ScalingPolicy(20).plan_changes(make_pending(0, 1), [], BACKLOG, 0) == Plan()


def test_idle_workers_and_pending_allocations_count_and_the_surplus_is_cancelled():
    allocations, workers = make_fleet("a", "b", assigned_count=0)

    plan = ScalingPolicy(20).plan_changes(allocations + make_pending(5, 6, 7), workers, [WaitingExecutions(24)], 0)

    assert plan == Plan(ended=make_pending(6, 7))


@pytest.mark.parametrize("other_domains", ["", "b", "bb"])
def test_next_allocation_avoids_a_domain_that_has_most_of_the_slots(other_domains):
    allocations, workers = make_fleet(*"aaa", *other_domains)
    seeking = make_pending(9, seeks_domain=True)

    assert ScalingPolicy(9).plan_changes(allocations, workers, BACKLOG, 0) == Plan(1, ("node-0", "node-1", "node-2"))
    assert ScalingPolicy(9).plan_changes(allocations + seeking, workers, BACKLOG, 0) == Plan()


def test_worker_in_the_only_domain_makes_room_and_its_node_stays_excluded():
    policy, (allocations, workers) = ScalingPolicy(2), make_fleet("rack", "rack", execution_count=0)

    assert policy.plan_changes(allocations, workers, BACKLOG, 0) == Plan(ended=allocations[1:])
    workers[1].state = "draining"
    assert not policy.plan_changes(allocations, workers, BACKLOG, 1).ended
    assert policy.plan_changes(allocations[:1], workers[:1], BACKLOG, 2) == Plan(1, ("node-0", "node-1"))


def test_backoff_doubles_until_a_worker_executes():
    policy, submission_times = ScalingPolicy(20), []
    for now in range(100):
        for index in range(policy.plan_changes([], [], BACKLOG, now).submission_count):
            policy.record_submission(index)
            submission_times.append(now)

    assert submission_times == [0, 0, 11, 11, 32, 32, 73, 73]
    assert policy.plan_changes(*make_fleet("a", "b"), BACKLOG, 73 + FIRST_BACKOFF_S) == Plan(18)
