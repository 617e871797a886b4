"""The entries that etcd orders: each is a list of commands, written as the next value of a single key."""

import itertools
from collections.abc import AsyncGenerator
from contextlib import aclosing
from dataclasses import dataclass
from hashlib import sha256

from msgspec import msgpack

from forerun.errors import ClusterUnavailableError
from forerun.store.etcd.client import EtcdClient, EtcdError
from forerun.store.ordering.position import Head

REQUEST_ID_BYTES = 16
_KEY = b"command"
_CHECKSUM_BYTES = 32
_COMMANDS_DECODER = msgpack.Decoder(list[bytes])


class DamagedMemberError(ClusterUnavailableError):
    """The local etcd member returned an entry that was not written at that revision."""


@dataclass(frozen=True)
class Entry:
    checksum: bytes  # Unique, because it also covers the index of the request's copy.
    request_id: bytes
    commands: list[bytes]


async def append_entry(etcd: EtcdClient, request_id: bytes, *commands: bytes) -> int:
    """Have etcd order commands at least once, and return the etcd revision of one of their entries."""

    def encode_copy(copy_index: int) -> bytes:
        content = request_id + bytes([copy_index]) + msgpack.encode(commands)
        return sha256(content).digest() + content

    return await etcd.put_key(_KEY, encode_copy)


async def watch_entries(etcd: EtcdClient, head: Head) -> AsyncGenerator[list[Entry], None]:
    """Yield the entries after head's, with none missing or altered.

    The watch starts with head's own entry, because a member with a damaged database may number entries differently.
    """
    start_revision = head.etcd_revision if head.entry_checksum else head.etcd_revision + 1
    revisions = itertools.count(start_revision)
    async with aclosing(etcd.watch_key(_KEY, start_revision)) as watch:
        async for items in watch:
            entries = []
            for item, revision in zip(items, revisions, strict=False):
                checksum, content = item.value[:_CHECKSUM_BYTES], item.value[_CHECKSUM_BYTES:]
                if item.mod_revision != revision:
                    raise EtcdError(f"etcd sent revision {item.mod_revision} instead of {revision}")
                if sha256(content).digest() != checksum:
                    raise DamagedMemberError(f"etcd's entry at revision {revision} does not match its checksum")
                if revision > head.etcd_revision:
                    commands = _COMMANDS_DECODER.decode(content[REQUEST_ID_BYTES + 1 :])
                    entries.append(Entry(checksum, content[:REQUEST_ID_BYTES], commands))
                elif checksum != head.entry_checksum:
                    raise DamagedMemberError(f"etcd's entry at revision {revision} differs from the durable one")
            yield entries
