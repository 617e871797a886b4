"""Run a worker that logs its executions, downloads and CPU time, for experiments.locality.account.

python -m experiments.locality.trace TRACE_FILE worker --config ...
"""

import json
import os
import re
import runpy
import sys
import threading
import time
from pathlib import Path

from forerun.outputs import FileSet
from forerun.worker.slots.machine import WorkerSlots
from forerun.worker.slots.queue import ExecutionQueue
from forerun.worker.transfer.downloads import DownloadTable

SAMPLE_INTERVAL_S = 1.0


def observe_method(owner, name, observer):
    """Call observer with the result and the arguments after each call of the method."""
    method = getattr(owner, name)

    def call_method(self, *arguments):
        observer(result := method(self, *arguments), *arguments)
        return result

    setattr(owner, name, call_method)


def install_tracing(path):
    records, phase_times = [], {}
    clock_offset = time.time() - time.monotonic()

    def record_phase(phase, executions):
        for execution in executions:
            if not execution.is_inline:
                phase_times.setdefault(execution, {})[phase] = time.time()

    def record_end(executions):
        for each in executions:
            if times := phase_times.pop(each, None):
                drawn = re.match(r"sleep ([\d.]+)", getattr(each.spec, "command", ""))
                command = getattr(each.outcome, "command", None)
                sizes = [file.size for value in each.inputs if isinstance(value, FileSet) for file in value.files]
                times |= {"task": each.spec.id, "attempt": each.entry.attempt_id, "role": each.dispatch.role}
                times |= {"partition": each.partition.key.partition, "input_bytes": sum(sizes), "finished": time.time()}
                if each.started_at:
                    times |= {"started": each.started_at + clock_offset, "ended": each.ended_at + clock_offset}
                if command and drawn:
                    times |= {"drawn_s": float(drawn[1]), "duration_s": command.duration_s, "cpu_s": command.cpu_s}
                records.append({"kind": "execution", **times})

    download_blob = DownloadTable._download_blob

    async def record_download(self, digest, *arguments):
        started_at = time.time()
        try:
            return await download_blob(self, digest, *arguments)
        finally:
            fields = {"digest": digest[:4].hex(), "size": self._cache.blobs.get_size(digest)}
            records.append({"kind": "download", "started": started_at, "finished": time.time(), **fields})

    def write_entries():
        with open(path, "a", buffering=1) as file:
            while True:
                time.sleep(SAMPLE_INTERVAL_S)
                ticks = [int(each) for each in Path("/proc/stat").read_text().split()[1:9]]
                sample = {"kind": "cpu", "finished": time.time(), "worker_s": sum(os.times()[:2]), "ticks": ticks}
                batch, records[:] = [*records, sample], []
                file.write("".join(json.dumps(each) + "\n" for each in batch))

    observe_method(ExecutionQueue, "add_executions", lambda _, executions, *__: record_phase("accepted", executions))
    observe_method(ExecutionQueue, "begin_preparations", lambda executions, _: record_phase("preparing", executions))
    observe_method(ExecutionQueue, "mark_prepared", lambda _, execution: record_phase("prepared", [execution]))
    observe_method(ExecutionQueue, "remove_selected", lambda executions, _: record_end(executions))
    observe_method(WorkerSlots, "_end_execution", lambda _, execution, __: record_end([execution]))
    DownloadTable._download_blob = record_download
    threading.Thread(target=write_entries, daemon=True).start()


if __name__ == "__main__":
    install_tracing(sys.argv.pop(1))
    runpy.run_module("forerun", run_name="__main__")
