"""Makes each worker append the phases of its executions to a file in $SLOT_TRACE_DIR. See analyze.py."""

import json
import os
import sys
import time

if "SLOT_TRACE_DIR" in os.environ and "worker" in sys.orig_argv[3:5]:
    from forerun.worker.server import WorkerServer
    from forerun.worker.slots.machine import WorkerSlots
    from forerun.worker.transfer.inputs import InputFetcher

    trace = open(f"{os.environ['SLOT_TRACE_DIR']}/{os.getpid()}.jsonl", "a", buffering=1)  # noqa: SIM115
    prepared_at, fetched_at = {}, {}
    execute_request, end_preparation = WorkerServer._execute_request, WorkerSlots.end_preparation
    hold_inputs = InputFetcher.hold_inputs

    def trace_preparation(self, execution):
        prepared_at.setdefault(execution, time.monotonic())
        end_preparation(self, execution)

    async def trace_request(self, execution, request):
        import asyncio

        begun_at = time.monotonic()
        try:
            await execute_request(self, execution, request)
        finally:
            record = getattr(execution.outcome, "command", None)
            row = {
                "task": execution.spec.id,
                "attempt": execution.entry.attempt_id,
                "role": execution.dispatch.role,
                "queued": execution.queued_at,
                "begun": begun_at,
                "fetched": fetched_at.pop(asyncio.current_task(), None),
                "prepared": prepared_at.pop(execution, None),
                "started": execution.started_at,
                "ended": execution.ended_at,
                "finished": time.monotonic(),
                "duration_s": record and record.duration_s,
                "horizon_s": execution.dispatch.horizon_s,
                "partition": execution.dispatch.partition_key.partition,
            }
            print(json.dumps(row), file=trace)

    def trace_fetch(self, *arguments):
        import asyncio
        from contextlib import asynccontextmanager

        @asynccontextmanager
        async def hold_and_record():
            async with hold_inputs(self, *arguments) as copies:
                fetched_at[asyncio.current_task()] = time.monotonic()
                yield copies

        return hold_and_record()

    WorkerServer._execute_request, WorkerSlots.end_preparation = trace_request, trace_preparation
    InputFetcher.hold_inputs = trace_fetch
