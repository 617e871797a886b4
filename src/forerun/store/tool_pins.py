"""The records of each job's table of pins (journal/tool-pins.md). Performs no I/O.

The pins of mounts lie in the job's Assignment. The others may be many, so they lie in the buckets of *pin sets*. A job
adds to its own two sets. One from an earlier release has a set for each mount too, which it may share with other jobs.
"""

from collections import defaultdict
from collections.abc import Collection
from hashlib import sha256
from itertools import chain, islice

from msgspec.structs import replace

from forerun.errors import InvalidInputError
from forerun.sink.records import MAX_PIN_SET_SIZE, Assignment, PinSet
from forerun.store.ordering.table import RecordReader, Table, Transaction
from forerun.store.tables import format_job_key
from forerun.tools.installation import encode_page, fit_pages, is_installed, name_page
from forerun.tools.names import (
    INSTALLATION,
    PIN_KEY_BYTES,
    VERSION_BYTES,
    compute_pin_key,
    is_generated,
    is_mount,
    resolve_proxy,
)
from forerun.tools.sets import count_packed_entries, pack_pins, unpack_pins

MAX_WORKER_PIN_COUNT = 1_000_000  # In a backup. A store executes no other command while it copies them.

_PART_BYTES = 1 << 20  # Of the workers' pins in one command.
_MAX_PART_COUNT = MAX_WORKER_PIN_COUNT * (PIN_KEY_BYTES + VERSION_BYTES) // _PART_BYTES + 1
_PIN_BUCKET_COUNT = 256  # A pin's bucket is the first byte of its key.
_OWN_SET_NAME = ""
_WORKER_SET_NAME = "workers"  # Each worker's pins of generated files. Their number grows with the cluster.
_LOST = b"lost"  # The id of a set that a backup lacks. Also the version that it gives every tool, and no worker has.

_JOB_PIN_SETS = Table("job-pin-sets", dict[str, bytes])  # By format_job_key: the id of each pin set.
_REFERENCE_COUNTS = Table("pin-set-references", int)  # By the id in hexadecimal. A missing record stands for 1.
_BUCKETS = Table("pin-set-buckets", dict[bytes, bytes | list[object]])  # Lists are an earlier release's open votes.
_STAGED_PARTS = Table("staged-pins", bytes)  # By the id of a job that is being restored, and the part's index.


class JobPins:
    """The caller stores assignment if pin_versions has replaced it."""

    def __init__(self, transaction: Transaction, assignment: Assignment) -> None:
        self.assignment = assignment
        self._transaction = transaction
        self._job_key = assignment.job.key
        self._buckets: dict[int, dict[bytes, bytes]] = {}
        self._set_ids = list(_get_set_ids(transaction, self._job_key).values())
        self._is_lost = _LOST in self._set_ids
        self._added_pins = defaultdict[str, dict[bytes, bytes]](dict)  # By the name of their set.
        self._page_index = 0  # No earlier page is free.

    def pin_versions(self, proposals: list[dict[str, bytes | None]]) -> dict[str, bytes]:
        """See protocol.PinTools."""
        answered_tools = list(chain(*proposals))
        for proposal in proposals:
            if not all(self._get_pin(tool) in (None, version) for tool, version in proposal.items()):
                continue
            versions = {tool: version for tool, version in proposal.items() if version is not None}
            if new_tools := [tool for tool in versions if is_installed(tool) and self._get_pin(tool) is None]:
                if self._get_pin(INSTALLATION) is None:
                    self._append_page(new_tools)
                elif INSTALLATION not in versions:
                    answered_tools.append(INSTALLATION)
                    continue
            for tool, version in versions.items():
                self._add_pin(tool, version)
        for set_name, pins in self._added_pins.items():
            _add_pins(self._transaction, self._job_key, set_name, pins)
        return {tool: pin for tool in answered_tools if (pin := self._get_pin(tool)) is not None}

    def _append_page(self, tools: list[str]) -> None:
        while self._get_pin(name_page(self._page_index)) is not None:
            self._page_index += 1
        self._add_pin(name_page(self._page_index), encode_page(tools))

    def _add_pin(self, tool: str, version: bytes) -> None:
        """Does nothing if tool has a pin."""
        if self._get_pin(tool) is not None:
            return
        fingerprints = self.assignment.mount_fingerprints
        if is_mount(tool := resolve_proxy(tool)):
            self.assignment = replace(self.assignment, mount_fingerprints=fingerprints | {tool: version})
        else:
            key = compute_pin_key(tool, fingerprints)
            set_name = _WORKER_SET_NAME if is_generated(tool) else _OWN_SET_NAME
            self._buckets[key[0]][key] = self._added_pins[set_name][key] = version

    def _get_pin(self, tool: str) -> bytes | None:
        if is_mount(tool := resolve_proxy(tool)):
            return self.assignment.mount_fingerprints.get(tool)
        if (key := compute_pin_key(tool, self.assignment.mount_fingerprints))[0] not in self._buckets:
            self._buckets[key[0]] = _read_pins(self._transaction, self._set_ids, key[0])
        return self._buckets[key[0]].get(key, _LOST if self._is_lost else None)


def export_pin_sets(records: RecordReader, job_key: int) -> dict[str, PinSet]:
    """If a set exceeds its limit, return a lost one, so that the restored job matches no version of any tool."""
    if not (set_ids := dict(_get_set_ids(records, job_key))):
        return {}
    worker_set_id = set_ids.pop(_WORKER_SET_NAME, None)
    # Each page names at least one other pin.
    pins = fit_pages(_read_first_pins(records, set_ids.values(), 2 * MAX_PIN_SET_SIZE + 2), MAX_PIN_SET_SIZE)
    worker_pins = _read_first_pins(records, [worker_set_id] if worker_set_id else [], MAX_WORKER_PIN_COUNT + 1)
    is_too_large = count_packed_entries(pins.values()) > MAX_PIN_SET_SIZE or len(worker_pins) > MAX_WORKER_PIN_COUNT
    if is_too_large or _LOST in set_ids.values():
        return {_OWN_SET_NAME: PinSet(None)}
    pin_sets = {_OWN_SET_NAME: PinSet(pack_pins(pins))}
    if worker_pins:
        pin_sets[_WORKER_SET_NAME] = PinSet(pack_pins(worker_pins))
    return pin_sets


def split_worker_pins(pin_sets: dict[str, PinSet]) -> tuple[dict[str, PinSet], list[bytes]]:
    """Return the other sets, and the workers' pins in parts that each fit a command."""
    if not (pins := pin_sets.get(_WORKER_SET_NAME, PinSet(None)).pins):
        return pin_sets, []
    parts = [pins[offset : offset + _PART_BYTES] for offset in range(0, len(pins), _PART_BYTES)]
    if len(parts) > _MAX_PART_COUNT:
        raise InvalidInputError(f"the workers' pins have {len(pins)} bytes; the limit is {MAX_WORKER_PIN_COUNT} pins")
    return {name: each for name, each in pin_sets.items() if name != _WORKER_SET_NAME}, parts


def stage_part(transaction: Transaction, job_id: str, index: int, part: bytes | None) -> None:
    transaction.put_record(_STAGED_PARTS, f"{job_id}/{index}", part)


def read_staged_pins(records: RecordReader, job_id: str, part_digests: list[bytes]) -> dict[str, PinSet] | None:
    """Undo split_worker_pins. Return None unless each staged part has its SHA-256 digest in part_digests."""
    parts = [records.get_record(_STAGED_PARTS, f"{job_id}/{index}") or b"" for index in range(len(part_digests))]
    if [sha256(part).digest() for part in parts] != part_digests:
        return None
    return {_WORKER_SET_NAME: PinSet(b"".join(parts))} if parts else {}


def delete_staged_pins(transaction: Transaction, job_id: str) -> None:
    for index in range(_MAX_PART_COUNT):
        stage_part(transaction, job_id, index, None)


def import_pin_sets(transaction: Transaction, job_key: int, pin_sets: dict[str, PinSet]) -> None:
    if any(each.pins is None for each in pin_sets.values()):
        transaction.put_record(_JOB_PIN_SETS, format_job_key(job_key), {_LOST.decode(): _LOST})
    for name, pin_set in pin_sets.items():
        set_name = name if name == _WORKER_SET_NAME else _OWN_SET_NAME
        _add_pins(transaction, job_key, set_name, unpack_pins([pin_set.pins]))


def delete_pin_sets(transaction: Transaction, job_key: int) -> None:
    for set_id in _get_set_ids(transaction, job_key).values():
        reference_count = (transaction.get_record(_REFERENCE_COUNTS, set_id.hex()) or 1) - 1
        transaction.put_record(_REFERENCE_COUNTS, set_id.hex(), reference_count or None)
        for index in () if reference_count else range(_PIN_BUCKET_COUNT):
            if transaction.get_record(_BUCKETS, bucket_key := _format_bucket_key(set_id, index)) is not None:
                transaction.delete_records(bucket_key, _BUCKETS)
    transaction.delete_records(format_job_key(job_key), _JOB_PIN_SETS)


def _add_pins(transaction: Transaction, job_key: int, set_name: str, pins: dict[bytes, bytes]) -> None:
    set_id, buckets = job_key.to_bytes(PIN_KEY_BYTES) + set_name.encode(), {}
    for key, version in pins.items():
        if (bucket_key := _format_bucket_key(set_id, key[0])) not in buckets:
            buckets[bucket_key] = transaction.get_record(_BUCKETS, bucket_key) or {}
        buckets[bucket_key][key] = version
    for bucket_key, bucket in buckets.items():
        transaction.put_record(_BUCKETS, bucket_key, bucket)
    if pins:
        set_ids = _get_set_ids(transaction, job_key) | {set_name: set_id}
        transaction.put_record(_JOB_PIN_SETS, format_job_key(job_key), set_ids)


def _read_first_pins(records: RecordReader, set_ids: Collection[bytes], max_count: int) -> dict[bytes, bytes]:
    buckets = (_read_pins(records, set_ids, index).items() for index in range(_PIN_BUCKET_COUNT))
    return dict(islice(chain.from_iterable(buckets), max_count))


def _read_pins(records: RecordReader, set_ids: Collection[bytes], index: int) -> dict[bytes, bytes]:
    keys = (_format_bucket_key(set_id, index) for set_id in set_ids)
    entries = (entry for key in keys for entry in (records.get_record(_BUCKETS, key) or {}).items())
    return {key: version for key, version in entries if isinstance(version, bytes)}


def _get_set_ids(records: RecordReader, job_key: int) -> dict[str, bytes]:
    return records.get_record(_JOB_PIN_SETS, format_job_key(job_key)) or {}


def _format_bucket_key(set_id: bytes, index: int) -> str:
    return f"{set_id.hex()}/{index}"
