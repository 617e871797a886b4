"""Bounds the time that a scheduler spends on its partitions' forecasts, however often clients ask."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from heapq import nlargest
from math import inf

from msgspec.structs import replace

from forerun.messages.status import Forecast
from forerun.messages.worker import PRIMARY, PartitionKey
from forerun.placement.executions import Execution
from forerun.placement.tables import Partition, PlacementTables

MAX_FORECAST_COUNT = 256  # The smallest jobs have none.
# Forecasts are reused for about 100 times as long as they take to build.
MAX_AGE_PER_TASK_S = 8e-6
MAX_AGE_PER_PARTITION_S = 0.05


class ForecastCache:
    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._partitions = partitions
        self._forecasts: dict[PartitionKey, Forecast] = {}
        self._built_at = self._expires_at = -inf

    def get_forecast(self, key: PartitionKey, now: float) -> Forecast | None:
        if now > self._expires_at:
            self._build_forecasts(now)
        forecast = self._forecasts.get(key)
        return forecast and replace(forecast, age_s=now - self._built_at)

    def _build_forecasts(self, now: float) -> None:
        sizes = [worker.size[:2] for worker in self._tables.registry.workers.values() if worker.is_responsive]
        progress_s = defaultdict[PartitionKey, dict[int, float]](dict)
        for execution, elapsed_s in iterate_long_running(self._tables):
            if execution.role == PRIMARY:
                progress_s[execution.attempt.partition_key][execution.attempt.vertex] = elapsed_s
        self._forecasts, self._built_at, self._expires_at = {}, now, now
        reactors = (partition.reactor for partition in self._partitions.values())
        for reactor in nlargest(
            MAX_FORECAST_COUNT, reactors, key=lambda each: (each.claim.job.task_count, each.count_remaining())
        ):
            if sizes and (forecast := reactor.forecaster.build_forecast(sizes, progress_s[reactor.key], now)):
                self._forecasts[reactor.key] = forecast
                self._expires_at += MAX_AGE_PER_PARTITION_S + MAX_AGE_PER_TASK_S * reactor.task_count


def iterate_long_running(tables: PlacementTables) -> Iterator[tuple[Execution, float]]:
    """Yield each execution that a responsive worker lists in its slots, with its elapsed time."""
    for name, executions in tables.executions.by_worker.items():
        load = tables.loads.by_name[name]
        for execution_id, elapsed_s in load.long_running.items() if load.worker.is_responsive else ():
            if (execution := executions.get(execution_id)) and execution.cpus:
                yield execution, elapsed_s
