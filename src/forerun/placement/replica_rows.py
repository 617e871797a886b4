"""The storage of a ReplicaIndex: (task index, output digest) -> worker -> state, in about 45 bytes for each output."""

from array import array
from collections.abc import Iterable
from functools import lru_cache

from forerun.outputs import DIGEST_BYTES

_MAX_SHARED_STATES = 4  # Rows share the States of up to this size, which are replaced and never changed.
_PAGE_BITS = 8
_PAGE_MASK = (1 << _PAGE_BITS) - 1
_EMPTY_PAGE = array("i", [0]) * (1 << _PAGE_BITS)


class States(dict[str, int]):
    """By worker. It is hashed by identity, so that a change of a shared one is a single lookup."""

    __slots__ = ()
    __hash__ = object.__hash__  # type: ignore[assignment]
    __eq__ = object.__eq__


_NO_STATES = States()


@lru_cache(maxsize=8192)
def _share_states(*items: tuple[str, int]) -> States:
    return States(items)


@lru_cache(maxsize=8192)
def _share_with_state(states: States, worker: str, state: int) -> States:
    return _share_states(*{**states, worker: state}.items())


class ReplicaRows:
    """Each output has a row, and a task's rows form a linked list. Row 0 stands for none."""

    def __init__(self) -> None:
        self.states: list[States] = [_NO_STATES]
        self._digests = bytearray(DIGEST_BYTES)
        self._next_rows = array("i", [0])
        self._free_rows = array("i")
        self._pages: dict[int, array[int]] = {}  # Each has the first rows of consecutive tasks.

    @property
    def has_rows(self) -> bool:
        return len(self.states) > len(self._free_rows) + 1

    def find_states(self, task: int, digest: bytes) -> States:
        return self.states[self.find_row(task, digest)]

    def find_row(self, task: int, digest: bytes) -> int:
        row = self._pages.get(task >> _PAGE_BITS, _EMPTY_PAGE)[task & _PAGE_MASK]
        while row and not self._digests.startswith(digest, row * DIGEST_BYTES):
            row = self._next_rows[row]
        return row

    def get_row(self, task: int, digest: bytes) -> int:
        """Return the output's row, which this call adds if it has none."""
        return self.find_row(task, digest) or self.add_row(task, digest)

    def add_row(self, task: int, digest: bytes) -> int:
        row = self._free_rows.pop() if self._free_rows else len(self.states)
        if row == len(self.states):
            self.states.append(self.states[0])
            self._next_rows.append(0)
        # A faulty worker can report a digest of any length.
        self._digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES] = digest.ljust(DIGEST_BYTES)[:DIGEST_BYTES]
        page = self._pages.get(task >> _PAGE_BITS) or self._pages.setdefault(task >> _PAGE_BITS, _EMPTY_PAGE[:])
        self._next_rows[row], page[task & _PAGE_MASK] = page[task & _PAGE_MASK], row
        return row

    def set_state(self, row: int, worker: str, state: int) -> None:
        if len(states := self.states[row]) > _MAX_SHARED_STATES:
            states[worker] = state
        elif len(states) < _MAX_SHARED_STATES or worker in states:
            self.states[row] = _share_with_state(states, worker, state)
        else:
            self.states[row] = States({**states, worker: state})

    def move_to_end(self, row: int, worker: str) -> None:
        if len(states := self.states[row]) > _MAX_SHARED_STATES:
            states[worker] = states.pop(worker)

    def remove_worker(self, row: int, worker: str) -> None:
        self.states[row] = States(item for item in self.states[row].items() if item[0] != worker)

    def select_present(self, tasks: Iterable[int]) -> list[int]:
        get_page = self._pages.get
        return [task for task in tasks if get_page(task >> _PAGE_BITS, _EMPTY_PAGE)[task & _PAGE_MASK]]

    def list_tasks(self) -> list[int]:
        pages = self._pages.items()
        return [index << _PAGE_BITS | offset for index, page in pages for offset, row in enumerate(page) if row]

    def list_outputs(self, task: int) -> list[tuple[bytes, States]]:
        return list(map(self._read_row, self._list_rows(task)))

    def pop_outputs(self, task: int) -> list[tuple[bytes, States]]:
        """The task must be present."""
        outputs, page = [], self._pages[task >> _PAGE_BITS]
        row, page[task & _PAGE_MASK] = page[task & _PAGE_MASK], 0
        while row:
            outputs.append(self._read_row(row))
            self.states[row] = _NO_STATES
            self._free_rows.append(row)
            row = self._next_rows[row]
        return outputs

    def _list_rows(self, task: int) -> list[int]:
        rows, row = [], self._pages.get(task >> _PAGE_BITS, _EMPTY_PAGE)[task & _PAGE_MASK]
        while row:
            rows.append(row)
            row = self._next_rows[row]
        return rows

    def _read_row(self, row: int) -> tuple[bytes, States]:
        return bytes(self._digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES]), self.states[row]
