"""Keeps a deletion from taking a blob that a command commits with this store's acknowledgement.

A write is listed in PendingAcknowledgements before it looks up a blob. It can commit until its log position is taken,
it is revoked, or its job or its incarnation ends. A deletion makes later writes wait, and takes a blob only if no
record needs it, in records that were read after every write of that blob had ceased to be able to commit.
journal/deletion-fence.md has the argument, and tests/unit/store/fence_model.py checks it.
"""

from collections.abc import AsyncIterator, Set
from contextlib import asynccontextmanager

from forerun.sink.blob_protocol import Acknowledgement
from forerun.store.acknowledgements import get_scope
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.replica import Replica


class Fence:
    def __init__(self, replica: Replica, storage: BlobStorage, catalog: Catalog) -> None:
        self._replica = replica
        self._pending = replica.pending_acknowledgements
        self._storage = storage
        self._catalog = catalog

    async def register_incarnation(self) -> int:
        """Revoke the acknowledgements from before this store began to catch up. That must precede every deletion."""
        incarnation = await self._catalog.register_incarnation(self._replica.name)
        self._pending.clear()
        return incarnation

    async def revoke_acknowledgements(self, bucket: str, digests: Set[bytes] | None = None) -> None:
        """Revoke the last acknowledgement that covers one of digests, and the earlier ones of bucket's scope.

        None stands for every blob. Sends no command if no acknowledgement covers one.
        """
        incarnation = self._replica.incarnation  # None while catching up, when there is no acknowledgement.
        if incarnation is not None and (sequence := self._pending.find_last_sequence(bucket, digests)):
            last = Acknowledgement(incarnation, sequence)
            await self._catalog.revoke_acknowledgements(self._replica.name, get_scope(bucket), last)
            self._pending.record_revocation(bucket, sequence)

    @asynccontextmanager
    async def fence_blobs(self, bucket: str, digests: Set[bytes] | None = None) -> AsyncIterator[None]:
        """A record that lists one of digests in bucket is visible in the context, or needs a new write after it."""
        async with self._storage.lock_bucket(bucket):
            await self.revoke_acknowledgements(bucket, digests)
            yield
