"""A history: what clients sent and received, and when they could not reach a majority. Stored as JSON Lines."""

import threading
import time
from contextlib import contextmanager
from typing import Literal

from msgspec import Struct, json

SCHEDULERS = "schedulers"  # In Isolation.names: every scheduler.


class Record(Struct, frozen=True, array_like=True):
    """The fields of a ledger line that identify a commit."""

    id: str
    attempt: int
    digest: str
    worker: str
    auditor: str
    committed_at: float
    worker_domain: str | None = None
    auditor_domain: str | None = None


class Operation(Struct, tag=True, omit_defaults=True):
    """One call by a client. Times are Unix times. With the outcome "unknown", a write may still take effect."""

    client: str
    kind: Literal["submit", "append", "close", "cancel", "status", "read", "export"]
    job_id: str
    started_at: float
    ended_at: float = 0
    outcome: Literal["ok", "unknown", "refused"] = "unknown"
    error: str = ""
    tasks: list[dict] | None = None  # submit, append: the lines of the job file.
    is_open: bool = False  # submit
    state: str | None = None  # cancel, status
    records: list[Record] | None = None  # read, export
    files: dict[str, str] | None = None  # export, even a failed one: the SHA-256 of each file by relative path.


class Isolation(Struct, tag=True):
    """Throughout this interval, none of names (clients or SCHEDULERS) could reach a majority of stores."""

    names: list[str]
    started_at: float
    ended_at: float


class HistoryFile:
    """Appends events to path. Threads may share it."""

    def __init__(self, path):
        self.path = path
        self._lock = threading.Lock()

    def append_event(self, event):
        with self._lock, open(self.path, "ab") as file:
            file.write(json.encode(event) + b"\n")

    @contextmanager
    def record_isolation(self, *names):
        """Enter after the fault has taken effect, and exit before it is repaired."""
        started_at = time.time()
        yield
        self.append_event(Isolation(list(names), started_at, time.time()))

    def read_events(self):
        with self._lock:
            data = self.path.read_bytes()
        return json.Decoder(Operation | Isolation).decode_lines(data)

    def read_operations(self):
        return [event for event in self.read_events() if isinstance(event, Operation)]
