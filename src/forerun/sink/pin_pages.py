"""Moves a job's pins in pages, because an open job can have more than one message or one command holds."""

import os
from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from forerun.sink.pool import StorePool
from forerun.sink.protocol import PinPage, PinUpload, ReadPins, StagePins
from forerun.sink.records import JobRecord, PinSet
from forerun.tools.names import PIN_KEY_BYTES, VERSION_BYTES

PIN_PAGE_BYTES = 512 << 10
_ENTRY_BYTES = PIN_KEY_BYTES + VERSION_BYTES


async def read_pin_sets(pool: StorePool, job: JobRecord) -> dict[str, PinSet] | None:
    """Return at least the pins that job had, or None as ReadPins does."""
    parts, start_index = defaultdict[str, list[bytes | None]](list), 0
    while page := await pool.call_any(ReadPins(job, start_index), PinPage | None):
        pin_sets, start_index = page
        for name, each in pin_sets.items():
            parts[name].append(each.pins)
        if not start_index:
            return {
                name: PinSet(None if None in each else b"".join(filter(None, each))) for name, each in parts.items()
            }
    return None


async def stage_pin_sets(
    pool: StorePool, job_id: str, pin_sets: dict[str, PinSet]
) -> tuple[dict[str, PinSet], PinUpload | None]:
    """Send pins ahead if they exceed a page. Return what remains for the request that creates the job."""
    if sum(len(each.pins or b"") for each in pin_sets.values()) <= PIN_PAGE_BYTES:
        return pin_sets, None
    upload = PinUpload(os.urandom(16))
    for name, each in pin_sets.items():
        for page in _split_pins(each.pins or b""):
            await pool.call_any(StagePins(job_id, upload, name, page), None)
            upload = replace(upload, page_count=upload.page_count + 1)
    return {name: each for name, each in pin_sets.items() if each.pins is None}, upload


def _split_pins(pins: bytes) -> Iterator[bytes]:
    """The entries of a long version have one key, and stay together."""
    start = 0
    while start < len(pins):
        end = start + PIN_PAGE_BYTES
        while end < len(pins) and pins.startswith(pins[end : end + PIN_KEY_BYTES], end - _ENTRY_BYTES):
            end += _ENTRY_BYTES
        yield pins[start:end]
        start = end
