from forerun.messages.worker import AUDIT, PRIMARY, PartitionKey
from forerun.partition.state.attempts import Attempt, Requirements
from forerun.placement.waiting import WaitingQueue

KEY = PartitionKey(1, 0)


def take_next(queue):
    return queue.take_attempts(queue.list_keys()[0], 1)[0]


def test_reissued_primary_is_not_starved_by_a_steady_supply_of_audits():
    queue, reissued = WaitingQueue(), Attempt(0, 0, KEY)
    queue.add_executions([Attempt(1, 1, KEY)], AUDIT, "b")
    queue.add_executions([reissued], PRIMARY, "b")

    taken = []
    for vertex in 2, 3:
        queue.add_executions([Attempt(vertex, vertex, KEY)], AUDIT, "b")
        taken.append(take_next(queue))

    assert reissued in taken


def test_urgent_executions_precede_audits_and_audits_precede_new_attempts():
    queue = WaitingQueue()
    new, audited, urgent = (
        Attempt(0, 0, KEY),
        Attempt(1, 1, KEY),
        Attempt(2, 2, KEY, requirements=Requirements(urgent=True)),
    )
    queue.add_executions([new, urgent], PRIMARY, "")
    queue.add_executions([audited], AUDIT, "b")
    assert [take_next(queue) for _ in range(3)] == [urgent, audited, new]
