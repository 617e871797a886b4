"""Which blobs of a log entry a job refers to."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from forerun.partition.takeover.replay import collect_retained_tasks
from forerun.sink.formats import BATCH_FORMAT, PUBLISHED_LIST_FORMAT, PublishedList, decode_published_list
from forerun.sink.retained import RetainedBlobs
from tests.unit.store.test_replication import create_job


@pytest.mark.parametrize("state", ["running", "failed", "cancelled", "succeeded"])
def test_retained_blobs_are_referenced_until_the_job_succeeds(state):
    job, data = replace(create_job(1), state=state), PUBLISHED_LIST_FORMAT.encode(PublishedList([b"a"], [b"b"]))
    assert decode_published_list(data, job) == PublishedList([b"a"], [] if state == "succeeded" else [b"b"])
    assert decode_published_list(msgpack.encode(("published-list", 1, [b"a"])), job) == PublishedList([b"a"], [])


def test_previous_versions_free_nothing():
    data = msgpack.encode(("published-list", 2, {"published": [b"a"], "retained": [b"b"]}))
    assert decode_published_list(data, create_job(1)) == PublishedList([b"a"], [b"b"], [])
    batch = BATCH_FORMAT.decode(msgpack.encode(("commit-batch", 4, {"run": 1, "stored": [7]})))
    assert collect_retained_tasks([batch]) == {7}


@pytest.mark.parametrize("version", [2, 3])
def test_previous_versions_pin_every_retained_blob(version):
    data, retained = msgpack.encode(("published-list", version, {"published": [], "retained": [b"b"]})), RetainedBlobs()
    retained.apply_list(0, decode_published_list(data, create_job(1)))
    retained.apply_list(0, PublishedList([], [b"c"], [], []))
    assert list(filter(retained.is_optional, retained.partitions)) == [b"c"]
