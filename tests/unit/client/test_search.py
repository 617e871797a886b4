"""The search for a group in many jobs."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forerun.client.reading.search import search_groups
from forerun.errors import BlobUnavailableError
from forerun.job.compile.compiler import compile_tasks
from forerun.sink.client import _build_job_record


class FakeSink:
    def __init__(self, **groups_by_job):
        self.jobs, self.contents, self.read_digests = {}, {}, []
        self.blobs = SimpleNamespace(read_blobs=self.read_contents)
        for job_id, groups in groups_by_job.items():
            lines = [{"id": f"t{index}", "group": group, "synthetic": {}} for index, group in enumerate(groups)]
            compiled = compile_tasks(lines, partitions=range(len(lines)))
            self.jobs[job_id] = _build_job_record(job_id, compiled, True, 0)
            self.contents |= compiled.blobs

    async def read_contents(self, digests):
        self.read_digests += digests
        if not self.contents.keys() >= set(digests):
            raise BlobUnavailableError("no store has the blob")
        return {digest: self.contents[digest] for digest in digests}

    async def read_blob(self, digest):
        return (await self.read_contents([digest]))[digest]

    async def read_blobs(self, digests):
        return [await self.read_blob(digest) for digest in digests]

    async def find_job(self, job_id):
        return self.jobs.get(job_id)


def find_matches(sink, jobs, text):
    return [(each.job.id, *each[1:]) for each in asyncio.run(search_groups(sink, jobs, text, 2))]


def test_only_an_equal_name_is_an_exact_match_and_each_job_costs_one_blob():
    sink = FakeSink(monday=["S100", "s101", "S102", "S103", "S10"], tuesday=["S100"], friday=["T1"])

    assert find_matches(sink, sink.jobs.values(), "S10") == [
        ("monday", True, ["S100", "S102"]),
        ("tuesday", False, ["S100"]),
    ]
    assert len(sink.read_digests) == 3


def test_job_of_an_earlier_release_is_searched_by_partition():
    sink = FakeSink(monday=["S1", "S10", "S10"])
    job = replace(sink.jobs["monday"], group_names_digest=b"", group_count=None)

    assert find_matches(sink, [job], "S1") == [("monday", True, ["S10"])]


def test_unreadable_job_is_left_out_only_if_it_was_deleted():
    sink = FakeSink(monday=["S1"], tuesday=["S1", "S2"])
    jobs = list(sink.jobs.values())
    del sink.contents[jobs[0].group_names_digest]
    with pytest.raises(BlobUnavailableError):
        find_matches(sink, jobs, "S1")

    del sink.jobs["monday"]

    assert find_matches(sink, jobs, "S1") == [("tuesday", True, [])]
