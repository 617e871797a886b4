"""The first requests of a night reach a store together."""

import asyncio
from types import SimpleNamespace

from forerun.job.format.manifest import SOURCE_URLS_FORMAT
from forerun.messages.sources import SignSources
from forerun.s3 import client
from forerun.store import source_urls


def test_concurrent_first_requests_share_one_client_and_one_list_of_urls(s3_bucket, monkeypatch):
    url, read_digests, clients, open_client = f"s3://{s3_bucket}/reads", [], [], client.open_client

    async def read_blobs(digests):
        read_digests.extend(digests)
        await asyncio.sleep(0)
        return [SOURCE_URLS_FORMAT.encode([url])]

    async def open_counted_client():
        clients.append(opened := await open_client())
        return opened

    async def sign_concurrently():
        job = SimpleNamespace(id="job", manifest_digest=b"job", appends_digest=b"")
        records = SimpleNamespace(get_record=lambda *_: SimpleNamespace(job=job))
        signer = source_urls.SourceSigner("store-0", SimpleNamespace(bucket=None), lambda: records, read_blobs)
        return await asyncio.gather(*(signer._sign_sources(SignSources(1, [(url, '"a"', None)])) for _ in range(8)))

    manifest = SimpleNamespace(source_urls_digest=b"urls")
    monkeypatch.setattr(source_urls, "MANIFEST_FORMAT", SimpleNamespace(decode=lambda _: manifest))
    monkeypatch.setattr(client, "open_client", open_counted_client)
    assert [len(each) for each in asyncio.run(sign_concurrently())] == [1] * 8
    assert (len(clients), read_digests) == (1, [b"job", b"urls"])
    clients[0].close()
