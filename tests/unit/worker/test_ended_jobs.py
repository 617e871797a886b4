from random import Random

import pytest
from msgspec import msgpack

from forerun.job.format.spec import JobSettings
from forerun.messages.worker import DefinePartition, EndedJobs, PartitionKey
from forerun.worker.slots.partitions import PartitionTable

KEY = PartitionKey(5, 0)


@pytest.mark.parametrize(("revision", "expected"), [(9, []), (11, [KEY])])
def test_only_a_later_revision_ends_an_owned_partition(revision, expected):
    table = PartitionTable(0, Random(0))
    table.define_partition("s", DefinePartition(KEY, 1, 2, msgpack.encode(JobSettings()), {}, revision=10))

    assert table.list_ended(EndedJobs([], [KEY.job_key], revision)) == expected
