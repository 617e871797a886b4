"""The records of each job's pins of large mounted files and sources (journal/donors.md). Performs no I/O.

They may be many, so they lie in the buckets of *pin sets*. A job adds to two sets of its own, one for large files
and one for sources. One from an earlier release has pins of its hosts' files too, and further sets, which it may share
with other jobs.
"""

import zlib
from collections import defaultdict
from collections.abc import Collection
from itertools import chain, count

from forerun.errors import InvalidInputError
from forerun.job.format.spec import SOURCE_PIN_PREFIX
from forerun.sink.pin_pages import PIN_PAGE_BYTES
from forerun.sink.protocol import PinPage, PinUpload, ReadPins, StagePins
from forerun.sink.records import Assignment, JobRecord, PinSet
from forerun.store.ordering.table import RecordReader, Table, Transaction
from forerun.store.tables import format_job_key, get_assignment
from forerun.tools.names import ABSENT, EARLIER_FILE, PIN_KEY_BYTES, SOURCE_SET_NAME, compute_pin_key
from forerun.tools.sets import pack_pins, unpack_pins
from forerun.trees.versions import SYSTEM

_PIN_BUCKET_COUNT = 256  # A pin's bucket is the first byte of its key.
_OWN_SET_NAME = ""
_WORKER_SET_NAME = "workers"  # An earlier release's pins of generated files. Nothing reads them.
_LOST = b"lost"  # The id of a set that an earlier release's backup lacks. Also the version that it gives every tool.
_LOST_NAMES = "list of the job's pinned files"  # No worker has this tool.

_JOB_PIN_SETS = Table("job-pin-sets", dict[str, bytes])  # By format_job_key: the id of each pin set.
_REFERENCE_COUNTS = Table("pin-set-references", int)  # By the id in hexadecimal. A missing record stands for 1.
_BUCKETS = Table("pin-set-buckets", dict[bytes, bytes | list[object]])  # Lists are an earlier release's open votes.
_UPLOADS = Table("pin-uploads", PinUpload)  # By job id. The ids of its two sets begin with its own.


class FilePins:
    def __init__(self, transaction: Transaction, assignment: Assignment) -> None:
        self._transaction = transaction
        self._assignment = assignment
        self._buckets: dict[int, dict[bytes, bytes]] = {}
        self._set_ids = list(_get_set_ids(transaction, assignment.job.key).values())

    def pin_versions(self, proposals: list[dict[str, bytes | None]]) -> dict[str, bytes]:
        """See protocol.PinTools."""
        added_pins = defaultdict[str, dict[bytes, bytes]](dict)  # By the name of their set.
        for proposal in proposals:
            if all(self.get_pin(file) in (None, version) for file, version in proposal.items()):
                for file, version in proposal.items():
                    if version is not None and self.get_pin(file) is None:
                        key = compute_pin_key(file, self._assignment.mount_fingerprints)
                        set_name = SOURCE_SET_NAME if file.startswith(SOURCE_PIN_PREFIX) else _OWN_SET_NAME
                        self._buckets[key[0]][key] = added_pins[set_name][key] = version
        for set_name, pins in added_pins.items():
            _add_pins(self._transaction, self._assignment.job.key, set_name, pins)
        return {file: pin for file in chain(*proposals) if (pin := self.get_pin(file)) is not None}

    def read_earlier_pins(self, names: Collection[str]) -> dict[str, bytes]:
        """Return protocol.Pins.earlier. That release listed the names of the hosts' files in pins of their own."""
        pins = {name: each for name, each in self._assignment.mount_fingerprints.items() if name in names}
        for index in count() if SYSTEM in names else ():
            if not (page := self.get_pin(f"page {index} of pinned names")):
                break
            if page == _LOST:
                return pins | {_LOST_NAMES: _LOST}
            tools = zlib.decompress(page).decode().splitlines()
            pins |= {
                each: self.get_pin(each) or ABSENT for each in tools if each.startswith((EARLIER_FILE, _LOST_NAMES))
            }
        return pins

    def get_pin(self, file: str) -> bytes | None:
        if (key := compute_pin_key(file, self._assignment.mount_fingerprints))[0] not in self._buckets:
            self._buckets[key[0]] = _read_pins(self._transaction, self._set_ids, key[0])
        is_lost = _LOST in self._set_ids and not file.startswith(SOURCE_PIN_PREFIX)  # A source's name has its version.
        return self._buckets[key[0]].get(key, _LOST if is_lost else None)


def export_pin_sets(
    records: RecordReader, job_key: int, indices: range = range(_PIN_BUCKET_COUNT)
) -> dict[str, PinSet]:
    ids_by_name = defaultdict[str, list[bytes]](list)
    for name, set_id in _get_set_ids(records, job_key).items():
        if name != _WORKER_SET_NAME:
            ids_by_name[_get_own_name(name)].append(set_id)

    def pack_sets(set_ids: list[bytes]) -> bytes:
        return b"".join(pack_pins(_read_pins(records, set_ids, index)) for index in indices)

    return {name: PinSet(None if _LOST in set_ids else pack_sets(set_ids)) for name, set_ids in ids_by_name.items()}


def read_pin_page(records: RecordReader, request: ReadPins) -> PinPage | None:
    """Keys are hashes, so the first bucket tells the size of the others."""
    current, start = get_assignment(records, request.job.key), request.start_index
    if current is None or current.job.repinned_run != request.job.repinned_run:
        return None
    first = export_pin_sets(records, current.job.key, range(start, start + 1))
    bucket_bytes = sum(len(each.pins or b"") for each in first.values())
    end = min(start + 1 + PIN_PAGE_BYTES // (bucket_bytes + 1), _PIN_BUCKET_COUNT)
    return export_pin_sets(records, current.job.key, range(start, end)), end % _PIN_BUCKET_COUNT


def stage_pins(transaction: Transaction, request: StagePins) -> None:
    """A page that is repeated or out of order changes nothing, and adopt_pin_upload notices a missing one."""
    upload, current = request.upload, transaction.get_record(_UPLOADS, request.job_id)
    if not upload.page_count and not (current and current.id == upload.id):
        for set_id in _list_upload_sets(current).values() if current else ():
            _delete_buckets(transaction, set_id)
        current = upload
    if current == upload:
        if request.set_name != _WORKER_SET_NAME:
            set_id = _list_upload_sets(upload)[_get_own_name(request.set_name)]
            _put_pins(transaction, set_id, unpack_pins([request.pins]))
        transaction.put_record(_UPLOADS, request.job_id, PinUpload(upload.id, upload.page_count + 1))


def adopt_pin_upload(transaction: Transaction, job: JobRecord, upload: PinUpload) -> None:
    """Make the sets of upload those of a job that is being created."""
    if transaction.get_record(_UPLOADS, job.id) != upload:
        raise InvalidInputError(f"another restore of job {job.id!r} has replaced the pins of this one; run it again")
    transaction.delete_records(job.id, _UPLOADS)
    set_ids = {
        name: set_id
        for name, set_id in _list_upload_sets(upload).items()
        if any(_read_pins(transaction, [set_id], index) for index in range(_PIN_BUCKET_COUNT))
    }
    transaction.put_record(_JOB_PIN_SETS, format_job_key(job.key), _get_set_ids(transaction, job.key) | set_ids or None)


def select_pin_sets(pin_sets: dict[str, PinSet]) -> dict[str, PinSet]:
    """Return those of a backup that still apply."""
    return {name: each for name, each in pin_sets.items() if name != _WORKER_SET_NAME}


def import_pin_sets(transaction: Transaction, job_key: int, pin_sets: dict[str, PinSet]) -> None:
    if any(each.pins is None for each in pin_sets.values()):
        transaction.put_record(_JOB_PIN_SETS, format_job_key(job_key), {_LOST.decode(): _LOST})
    for name, each in pin_sets.items():
        _add_pins(transaction, job_key, _get_own_name(name), unpack_pins([each.pins]))


def extend_pin_sets(transaction: Transaction, job: JobRecord, pin_sets: dict[str, PinSet]) -> None:
    """Add the pins of the results that an append reuses, unless one contradicts the job's."""
    pins, set_ids = unpack_pins(each.pins for each in pin_sets.values()), _get_set_ids(transaction, job.key).values()
    for index in {key[0] for key in pins}:
        if any(pins.get(key, version) != version for key, version in _read_pins(transaction, set_ids, index).items()):
            raise InvalidInputError(
                f"the results to reuse read another version of a source or a large mounted file than job {job.id!r} "
                "has pinned; append without --reuse"
            )
    import_pin_sets(transaction, job.key, pin_sets)


def delete_pin_sets(transaction: Transaction, job_key: int, keeps_sources: bool = False) -> None:
    set_ids = dict(_get_set_ids(transaction, job_key))
    kept_ids = {SOURCE_SET_NAME: set_ids.pop(SOURCE_SET_NAME)} if keeps_sources and SOURCE_SET_NAME in set_ids else None
    for set_id in set_ids.values():
        reference_count = (transaction.get_record(_REFERENCE_COUNTS, set_id.hex()) or 1) - 1
        transaction.put_record(_REFERENCE_COUNTS, set_id.hex(), reference_count or None)
        if not reference_count:
            _delete_buckets(transaction, set_id)
    transaction.put_record(_JOB_PIN_SETS, format_job_key(job_key), kept_ids)


def _add_pins(transaction: Transaction, job_key: int, set_name: str, pins: dict[bytes, bytes]) -> None:
    if pins:
        set_ids = _get_set_ids(transaction, job_key)
        set_id = set_ids.setdefault(set_name, job_key.to_bytes(PIN_KEY_BYTES) + set_name.encode())
        _put_pins(transaction, set_id, pins)
        transaction.put_record(_JOB_PIN_SETS, format_job_key(job_key), set_ids)


def _put_pins(transaction: Transaction, set_id: bytes, pins: dict[bytes, bytes]) -> None:
    buckets = {}
    for key, version in pins.items():
        if (bucket_key := _format_bucket_key(set_id, key[0])) not in buckets:
            buckets[bucket_key] = transaction.get_record(_BUCKETS, bucket_key) or {}
        buckets[bucket_key][key] = version
    for bucket_key, bucket in buckets.items():
        transaction.put_record(_BUCKETS, bucket_key, bucket)


def _delete_buckets(transaction: Transaction, set_id: bytes) -> None:
    for index in range(_PIN_BUCKET_COUNT):
        transaction.delete_records(_format_bucket_key(set_id, index), _BUCKETS)


def _get_own_name(set_name: str) -> str:
    return set_name if set_name == SOURCE_SET_NAME else _OWN_SET_NAME


def _list_upload_sets(upload: PinUpload) -> dict[str, bytes]:
    return {name: upload.id + name.encode() for name in (_OWN_SET_NAME, SOURCE_SET_NAME)}


def _read_pins(records: RecordReader, set_ids: Collection[bytes], index: int) -> dict[bytes, bytes]:
    keys = (_format_bucket_key(set_id, index) for set_id in set_ids)
    entries = (entry for key in keys for entry in (records.get_record(_BUCKETS, key) or {}).items())
    return {key: version for key, version in entries if isinstance(version, bytes)}


def _get_set_ids(records: RecordReader, job_key: int) -> dict[str, bytes]:
    return records.get_record(_JOB_PIN_SETS, format_job_key(job_key)) or {}


def _format_bucket_key(set_id: bytes, index: int) -> str:
    return f"{set_id.hex()}/{index}"
