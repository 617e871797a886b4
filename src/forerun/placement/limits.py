"""Keeps each job within its `limits`. One scheduler owns all partitions of such a job. See journal/resources.md."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from math import inf

from forerun.messages.worker import PartitionKey, Ping
from forerun.placement.executions import Execution, ExecutionTable
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.registry import WorkerRegistry
from forerun.resources import Resources, list_lacking
from forerun.sink.records import JobRecord


@dataclass(slots=True)
class _Holder:
    units: Resources
    left_at: float = inf  # When the execution was first seen to have ended or to be withdrawn.


class LimitTable:
    """An execution holds its units until its worker has answered a Ping that followed its end or its Cancel.

    The executions of an unresponsive worker do not count, because a dead one would hold its units for ever.
    """

    def __init__(self, registry: WorkerRegistry, executions: ExecutionTable, outbox: WorkerOutbox) -> None:
        self._registry = registry
        self._executions = executions
        self._outbox = outbox
        self._holders: dict[Execution, _Holder] = {}
        self._used: defaultdict[int, Counter[str]] = defaultdict(Counter)  # By job key.
        self._awaited: defaultdict[int, set[str]] = defaultdict(set)  # By an earlier subqueue of this step.
        self._has_all_executions: Callable[[int], bool] = lambda job_key: False
        self._is_job_known: dict[int, bool] = {}  # Its results in this step.

    def attach_job_check(self, has_all_executions: Callable[[int], bool]) -> None:
        """has_all_executions tells for a job key whether each partition is dormant or has completed its takeover."""
        self._has_all_executions = has_all_executions

    def add_holder(self, execution: Execution, units: Resources) -> None:
        self._holders[execution] = _Holder(units)
        self._used[execution.attempt.partition_key.job_key].update(dict(units))

    def begin_step(self, partitions: Mapping[PartitionKey, object], now: float) -> None:
        """partitions are those whose takeover is complete."""
        self._is_job_known.clear()
        if not (self._holders or self._used or self._awaited):
            return
        self._used.clear()
        self._awaited.clear()
        for execution, holder in list(self._holders.items()):
            name = execution.site.worker
            worker = self._registry.workers.get(name)
            is_running = execution.cpus and execution.id in self._executions.by_worker.get(name, ())
            if not is_running and holder.left_at == inf:
                holder.left_at = now
                self._outbox.queue_message(name, Ping(now))
            if worker is None or worker.answered_at >= holder.left_at or not (is_running or worker.is_responsive):
                del self._holders[execution]
            elif worker.is_responsive:
                self._used[execution.attempt.partition_key.job_key].update(dict(holder.units))

    def admit_execution(self, job: JobRecord, units: Resources) -> bool:
        """Return whether units are free. If not, they are kept from the later callers of this step."""
        if job.key not in self._is_job_known:
            self._is_job_known[job.key] = self._has_all_executions(job.key)
        if not self._is_job_known[job.key]:
            return False  # The executions of an earlier owner are not all known.
        awaited = self._awaited[job.key]
        awaited.update(list_lacking(units, Counter(dict(job.limits)) - self._used[job.key]))
        return awaited.isdisjoint(dict(units))

    def list_holding_workers(self, job_key: int) -> Iterable[str]:
        return {each.site.worker for each in self._holders if each.attempt.partition_key.job_key == job_key}
