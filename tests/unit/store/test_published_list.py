"""Which blobs of a log entry a job refers to."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from forerun.sink.formats import PUBLISHED_LIST_FORMAT, PublishedList, decode_published_list
from tests.unit.store.test_replication import create_job


@pytest.mark.parametrize("state", ["running", "failed", "cancelled", "succeeded"])
def test_retained_blobs_are_referenced_until_the_job_succeeds(state):
    job, data = replace(create_job(1), state=state), PUBLISHED_LIST_FORMAT.encode(PublishedList([b"a"], [b"b"]))
    assert decode_published_list(data, job) == PublishedList([b"a"], [] if state == "succeeded" else [b"b"])
    assert decode_published_list(msgpack.encode(("published-list", 1, [b"a"])), job) == PublishedList([b"a"], [])
