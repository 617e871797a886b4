"""The records of the pin sets that sink/file_pins.py describes. Performs no I/O."""

from hashlib import sha256
from itertools import groupby, islice

from msgspec import Struct, msgpack

from forerun.errors import InvalidInputError
from forerun.sink.file_pins import (
    BUCKET_COUNT,
    FILE_DIGEST_BYTES,
    FILE_KEY_BYTES,
    MAX_VOTE_COUNT,
    MountKey,
    VoteOutcome,
)
from forerun.sink.records import PinSet
from forerun.store.ordering.table import RecordReader, Table, Transaction
from forerun.store.tables import format_job_key, get_assignment

_PIN_SET_ID_BYTES = 8
_PIN_BYTES = FILE_KEY_BYTES + FILE_DIGEST_BYTES
_LOST_PIN_SET = PinSet(b"lost", b"")  # Refuses every vote, so the job continues only on request.
_MAX_EXPORTED_PIN_COUNT = 90_000  # Of one job. They must fit into the command that restores it.

_Vote = tuple[list[str], bytes]  # The names of a domain, and its digest.
_Bucket = dict[bytes, bytes | list[_Vote]]  # By file key: the pin, or the votes so far.

_JOB_PIN_SETS = Table("job-pin-sets", dict[str, bytes])  # By format_job_key: the id of each mount's pin set.
_REFERENCE_COUNTS = Table("pin-set-references", int)  # By the id in hexadecimal.
_BUCKETS = Table("pin-set-buckets", _Bucket)


class RecordVotes(Struct, tag=True):
    """Of the two executions of an attempt, the later one is accepted only if their common files are pinned."""

    mount: MountKey
    domain_names: list[str]
    digests: dict[bytes, bytes]
    queried_keys: list[bytes]

    def execute(self, transaction: Transaction) -> VoteOutcome | None:
        keys = [*self.digests, *self.queried_keys]
        sizes = set(map(len, [*keys, *self.digests.values()]))
        if len(keys) > MAX_VOTE_COUNT or sizes - {FILE_KEY_BYTES}:
            raise InvalidInputError(f"a vote may have {MAX_VOTE_COUNT} keys and values of {FILE_KEY_BYTES} bytes each")
        current = get_assignment(transaction, self.mount.job_key)
        if current is None or (current.job.run, current.job.state) != (self.mount.run, "running"):
            return None
        job, path = current.job, self.mount.path
        if (pin_set := _get_pin_set_ids(transaction, job.key).get(path)) is None:
            pin_set = sha256(msgpack.encode((job.id, job.submitted_at, job.run, path))).digest()[:_PIN_SET_ID_BYTES]
            attach_pin_sets(transaction, job.key, {path: PinSet(pin_set, b"")})
        if pin_set == _LOST_PIN_SET.id:
            return VoteOutcome(pin_set, set(), set(self.digests), set(), job.submitted_at)
        buckets = {index: _read_bucket(transaction, pin_set, index) for index in {key[0] for key in keys}}
        voted_keys = {key for key in self.queried_keys if key in buckets[key[0]]}
        outcome = VoteOutcome(pin_set, set(), set(), voted_keys, job.submitted_at)
        for key, digest in self.digests.items():
            entry = buckets[key[0]][key] = self._add_vote(buckets[key[0]].get(key, []), digest)
            if entry != digest:
                is_only_vote = isinstance(entry, list) and len(entry) == 1
                (outcome.unpinned_keys if is_only_vote else outcome.refused_keys).add(key)
        for index in {key[0] for key in self.digests}:
            transaction.put_record(_BUCKETS, _format_bucket_key(pin_set, index), buckets[index])
        return outcome

    def _add_vote(self, entry: bytes | list[_Vote], digest: bytes) -> bytes | list[_Vote]:
        if isinstance(entry, bytes):
            return entry
        others = [(names, each) for names, each in entry if set(names).isdisjoint(self.domain_names)]
        return digest if any(each == digest for _, each in others) else sorted([*others, (self.domain_names, digest)])


def export_pin_sets(records: RecordReader, job_key: int) -> dict[str, PinSet]:
    """Return the job's pin sets by mount path."""
    pin_sets, remaining_count = {}, _MAX_EXPORTED_PIN_COUNT
    for path, pin_set in _get_pin_set_ids(records, job_key).items():
        entries = (item for index in range(BUCKET_COUNT) for item in _read_bucket(records, pin_set, index).items())
        pins = list(islice((key + each for key, each in entries if isinstance(each, bytes)), remaining_count + 1))
        if is_complete := len(pins) <= remaining_count:
            remaining_count -= len(pins)
        pin_sets[path] = PinSet(pin_set, b"".join(sorted(pins)) if is_complete else None)
    return pin_sets


def mark_lost_pin_sets(saved: dict[str, PinSet]) -> dict[str, PinSet]:
    """A backup saves its jobs at different times, so another job's copy cannot replace pins that were not saved."""
    return {path: _LOST_PIN_SET if each.pins is None else each for path, each in saved.items()}


def attach_pin_sets(transaction: Transaction, job_key: int, pin_sets: dict[str, PinSet]) -> None:
    """Give the job pin_sets, by mount path. Each is created, or else gains the pins that it lacks."""
    for path, pin_set in pin_sets.items():
        if pin_set.pins or transaction.get_record(_REFERENCE_COUNTS, pin_set.id.hex()) is None:
            pin_set = _import_pin_set(transaction, pin_set)
        _add_references(transaction, pin_set.id, 1)
        ids = _get_pin_set_ids(transaction, job_key) | {path: pin_set.id}
        transaction.put_record(_JOB_PIN_SETS, format_job_key(job_key), ids)


def detach_pin_sets(transaction: Transaction, job_key: int) -> None:
    """Also delete those that no other job has."""
    for pin_set in _get_pin_set_ids(transaction, job_key).values():
        if not _add_references(transaction, pin_set, -1):
            for index in range(BUCKET_COUNT):
                transaction.delete_records(_format_bucket_key(pin_set, index), _BUCKETS)
    transaction.delete_records(format_job_key(job_key), _JOB_PIN_SETS)


def _import_pin_set(transaction: Transaction, pin_set: PinSet) -> PinSet:
    if (data := pin_set.pins) is None:
        return _LOST_PIN_SET
    pins = (data[offset : offset + _PIN_BYTES] for offset in range(0, len(data), _PIN_BYTES))
    changed_buckets = {}
    for index, group in groupby(pins, lambda pin: pin[0]):
        added: _Bucket = {pin[:FILE_KEY_BYTES]: pin[FILE_KEY_BYTES:] for pin in group}
        bucket = _read_bucket(transaction, pin_set.id, index)
        if any(isinstance(pin, bytes) and added.get(key, pin) != pin for key, pin in bucket.items()):
            return _LOST_PIN_SET
        if bucket | added != bucket:
            changed_buckets[index] = bucket | added
    for index, bucket in changed_buckets.items():
        transaction.put_record(_BUCKETS, _format_bucket_key(pin_set.id, index), bucket)
    return pin_set


def _get_pin_set_ids(records: RecordReader, job_key: int) -> dict[str, bytes]:
    return records.get_record(_JOB_PIN_SETS, format_job_key(job_key)) or {}


def _add_references(transaction: Transaction, pin_set: bytes, count: int) -> int:
    count += transaction.get_record(_REFERENCE_COUNTS, pin_set.hex()) or 0
    transaction.put_record(_REFERENCE_COUNTS, pin_set.hex(), count or None)
    return count


def _read_bucket(records: RecordReader, pin_set: bytes, index: int) -> _Bucket:
    return records.get_record(_BUCKETS, _format_bucket_key(pin_set, index)) or {}


def _format_bucket_key(pin_set: bytes, index: int) -> str:
    return f"{pin_set.hex()}/{index}"
