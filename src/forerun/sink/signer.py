"""Has the requests of one transfer signed. Signing is local, so only the S3 server can refuse a store's key."""

from typing import Any

from msgspec import Struct

from forerun.s3.errors import S3Error, TransientS3Error
from forerun.sink.pool import StoreLink, StorePool


class RequestSigner:
    def __init__(self, pool: StorePool) -> None:
        self._pool = pool
        self._link: StoreLink | None = None  # Of the last signature.
        self._refusal_count = 0

    async def sign_requests(self, request: Struct, reply_type: Any) -> Any:
        async def call_store(link: StoreLink) -> tuple[StoreLink, Any]:
            return link, await link.client.call(request, reply_type, None)

        self._link, reply = await self._pool.run_on_any(call_store)
        return reply

    def record_failure(self, error: S3Error) -> bool:
        """Return whether the server has refused the signature, and another store's may still be accepted."""
        if self._link is None:
            return False
        if error.is_signature_refused or isinstance(error, TransientS3Error):  # Only its endpoint may be wrong.
            self._pool.demote_link(self._link)
        if not error.is_signature_refused:
            return False
        self._refusal_count += 1
        return self._refusal_count < len(self._pool.links)
