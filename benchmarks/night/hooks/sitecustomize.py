"""Makes each worker append one line per execution to $NIGHT_TRACE_DIR/PID.trace. Put this directory in PYTHONPATH."""

import os
import sys
import time


def install_hooks(directory):
    import asyncio
    from contextlib import asynccontextmanager

    from forerun.lineage.tags import TASK_BITS
    from forerun.worker.server import WorkerServer
    from forerun.worker.slots.machine import WorkerSlots
    from forerun.worker.transfer.inputs import InputFetcher

    trace = open(f"{directory}/{os.getpid()}.trace", "a", buffering=1)  # noqa: SIM115
    prepared_at, fetches = {}, {}
    execute_request, end_preparation = WorkerServer._execute_request, WorkerSlots.end_preparation
    hold_inputs = InputFetcher.hold_inputs

    def trace_preparation(self, execution):
        prepared_at.setdefault(execution, time.monotonic())
        end_preparation(self, execution)

    @asynccontextmanager
    async def trace_fetch(self, plan, *arguments):
        missing_bytes = sum(plan.files[each].size for each in self._cache.blobs.select_missing(plan.files))
        fetches[task := asyncio.current_task()] = 0, missing_bytes
        async with hold_inputs(self, plan, *arguments) as copies:
            fetches[task] = time.monotonic(), missing_bytes
            yield copies

    async def trace_request(self, execution, request):
        begun_at = time.monotonic()
        try:
            await execute_request(self, execution, request)
        finally:
            now, record = time.monotonic(), getattr(execution.outcome, "command", None)
            fetched_at, missing_bytes = fetches.pop(asyncio.current_task(), (0, 0))
            times = execution.queued_at, begun_at, fetched_at, prepared_at.pop(execution, 0), execution.started_at
            drawn_s = float(getattr(execution.spec, "command", "sleep 0").split()[1])
            durations_s = drawn_s, *((record.duration_s, record.cpu_s) if record else (0, 0))
            offset_s = time.time() - now
            fields = (
                execution.spec.id,
                execution.entry.attempt_id >> TASK_BITS,
                execution.dispatch.role,
                execution.dispatch.partition_key.partition,
                missing_bytes >> 10,
                *(round(1000 * each) for each in durations_s),
                *(each and round(1000 * (each + offset_s)) for each in (*times, execution.ended_at, now)),
            )
            trace.write(" ".join(map(str, fields)) + "\n")

    WorkerServer._execute_request, WorkerSlots.end_preparation = trace_request, trace_preparation
    InputFetcher.hold_inputs = trace_fetch


if "NIGHT_TRACE_DIR" in os.environ and any(
    f" {module} worker " in " ".join(sys.orig_argv) for module in ("forerun", "forerun.cluster.node")
):
    install_hooks(os.environ["NIGHT_TRACE_DIR"])
