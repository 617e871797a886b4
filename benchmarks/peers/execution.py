"""One execution of a task on a peer's worker, with forerun's own output function and fault injection."""

import os
import time
from functools import cache
from hashlib import sha256

from msgspec import msgpack

from benchmarks.peers.commands import OUTPUT_DECODER, execute_command
from forerun.job.format.spec import CommandSpec, JobSettings, SyntheticSpec, TaskSpec
from forerun.worker.synthetic.burner import burn_thread_cpu
from forerun.worker.synthetic.outputs import FaultInjector, compute_output, corrupt_output

# Both peers pass one bytes object faster than any structure, so requests and results are encoded tuples.
Request = tuple[int, int, bool, bytes, bytes, bytes]  # Node, attempt number, is_audit, settings, spec, joined inputs.
Result = tuple[int, bool, bytes, int, float]  # Node, is_audit, output, worker's process id, time of the verdict.

REQUEST_DECODER = msgpack.Decoder(Request)
SPEC_DECODER: msgpack.Decoder[TaskSpec] = msgpack.Decoder(TaskSpec)


@cache
def load_injector(settings: bytes) -> FaultInjector:
    return FaultInjector(msgpack.decode(settings, type=JobSettings))


def execute_synthetic(spec: SyntheticSpec, inputs: bytes, corruption: bytes | None) -> bytes:
    if spec.cpu_ms:
        burn_thread_cpu(spec.cpu_ms / 1000)
    if spec.sleep_ms:
        time.sleep(spec.sleep_ms / 1000)
    output = compute_output(spec.id, [inputs], spec.output_bytes)
    return corrupt_output(output, corruption) if corruption else output


def compute_ledger_digest(spec: TaskSpec, output: bytes) -> bytes:
    return OUTPUT_DECODER.decode(output).digest if isinstance(spec, CommandSpec) else sha256(output).digest()


def execute_request(request: bytes) -> bytes:
    """Run an encoded Request and return its encoded Result. The caller waits for the audit delay, not the slot."""
    node, attempt_number, is_audit, settings, encoded_spec, inputs = REQUEST_DECODER.decode(request)
    spec = SPEC_DECODER.decode(encoded_spec)
    corruption = load_injector(settings).draw_corruption(spec, attempt_number, is_audit)
    if isinstance(spec, CommandSpec):
        output = execute_command(spec, inputs, is_audit, corruption)
    else:
        output = execute_synthetic(spec, inputs, corruption)
    verdict_time = time.monotonic() + is_audit * spec.audit_delay_ms / 1000
    return msgpack.encode((node, is_audit, output, os.getpid(), verdict_time))


class Slot:
    """The actor form of execute_request."""

    def execute_request(self, request: bytes) -> bytes:
        return execute_request(request)
