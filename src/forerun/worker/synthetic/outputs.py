"""Synthetic outputs and the stand-in for faulty hardware."""

from hashlib import sha256, shake_256
from random import Random

from forerun.job.format.spec import JobSettings, TaskSpec
from forerun.outputs import SYNTHETIC_FILE_NAME, FileSet, OutputFile

CORRUPTION_BYTES = 16


def compute_output(task_id: str, inputs: list[bytes], size: int) -> bytes:
    return shake_256(b"".join([task_id.encode(), b"\0", *inputs])).digest(size)


def wrap_as_file(task_id: str, data: bytes) -> FileSet:
    return FileSet([OutputFile(SYNTHETIC_FILE_NAME, sha256(data).digest(), len(data), data=data)], task_id, True)


def corrupt_output(data: bytes, corruption: bytes) -> bytes:
    """XOR corruption into the start of data, which has at least CORRUPTION_BYTES bytes."""
    return bytes(left ^ right for left, right in zip(data, corruption, strict=False)) + data[CORRUPTION_BYTES:]


class FaultInjector:
    """Draws a job's injected faults from (seed, task id, attempt number), and a faulty machine's from rng."""

    def __init__(self, settings: JobSettings, corrupt_rate: float = 0, rng: Random | None = None) -> None:
        self.settings = settings
        self._corrupt_rate = corrupt_rate
        self._rng = rng or Random()
        # Big-endian byte strings compare like the numbers that they encode.
        self._threshold = min(int(settings.audit_failure_rate * 2**256), 2**256 - 1).to_bytes(32, "big")

    def draw_corruption(self, spec: TaskSpec, attempt_number: int | None, is_audit: bool) -> bytes | None:
        """Return the bytes that corrupt this execution, which no other execution shares, or None.

        attempt_number is None for a recomputation, which the job's injected faults do not affect.
        """
        if self._corrupt_rate and self._rng.random() < self._corrupt_rate:
            return self._rng.randbytes(CORRUPTION_BYTES)
        if attempt_number is None or not (self.settings.audit_failure_rate or spec.corrupt_attempts):
            return None
        draw = sha256(f"{self.settings.seed}\0{spec.id}\0{attempt_number}".encode()).digest()
        injected = draw < self._threshold and draw[-1] % 2 == is_audit
        if injected or (attempt_number <= spec.corrupt_attempts and not is_audit):
            return sha256(draw + bytes([is_audit])).digest()[:CORRUPTION_BYTES]
        return None
