import asyncio
import json
from unittest.mock import create_autospec

import pytest
from msgspec.structs import replace

from forerun.client.export.ledger import encode_entries
from forerun.client.reading.commits import iterate_commits
from forerun.errors import BlobUnavailableError
from forerun.job.compile.compiler import compile_tasks
from forerun.outputs import FileSet
from forerun.sink.client import SinkClient
from forerun.sink.records import CommitBatch, JobRecord


@pytest.mark.parametrize("failing_method", ["read_blob", "read_batches"])
def test_follower_outlasts_an_outage_that_starts_after_it_has_read_the_log(monkeypatch, failing_method):
    monkeypatch.setattr("forerun.client.retry.RETRY_INTERVAL_S", 0)
    compiled = compile_tasks([{"id": "a", "synthetic": {}, "publish": False}])
    job = JobRecord("job", 5, "job", compiled.manifest_digest, b"", 1, 1, True, "running", 1, 0, 0)
    batch = CommitBatch(1, 0, [0], [1], bytes(32), bytes(32), ["w0"], ["w1"], [None])
    digests = [compiled.manifest_digest, *compiled.manifest.graph_digests]
    replies = {
        "read_logs": [{0: []}, {0: [b"batch digest"]}],
        "wait_for_job": [(replace(job, state="succeeded"), [])],
        "read_blob": [compiled.blobs[digest] for digest in digests],
        "read_blobs": [[compiled.blobs[digest] for digest in compiled.manifest.names_digests]],
        "read_batches": [[batch]],
    }
    replies[failing_method].insert(-1, BlobUnavailableError("no store answers"))
    sink = create_autospec(SinkClient, instance=True)
    for method, values in replies.items():
        getattr(sink, method).side_effect = values

    async def list_task_ids():
        return [entry.id async for commits in iterate_commits(sink, job, follow=True) for entry in commits.entries]

    assert asyncio.run(list_task_ids()) == ["a"]


def read_chain(published_only):
    """Read a chain of four tasks in two partitions. The clock of the second partition's scheduler is behind."""
    tasks = [{"id": str(index), "inputs": [str(index - 1)] if index else [], "synthetic": {}} for index in range(4)]
    compiled = compile_tasks(tasks, partitions=[0, 0, 1, 1])
    job = JobRecord("job", 5, "job", compiled.manifest_digest, b"", 4, 2, True, "succeeded", 1, 0, 0)
    columns = [1, 2], bytes(range(64)), bytes(range(64, 128)), ["w0", "w1"], ["w2", "w3"], [None, b"output"]
    batches = {b"first": CommitBatch(1, 20, [0, 1], *columns), b"second": CommitBatch(1, 10, [2, 3], *columns)}
    sink = create_autospec(SinkClient, instance=True)
    sink.read_logs.return_value = {0: [b"first"], 1: [b"second"]}
    sink.read_blob.side_effect = compiled.blobs.get
    sink.read_blobs.side_effect = lambda digests: list(map(compiled.blobs.get, digests))
    sink.read_batches.side_effect = lambda digests: [batches[digest] for digest in digests]

    async def list_commits():
        return [commits async for commits in iterate_commits(sink, job, published_only=published_only)]

    return asyncio.run(list_commits())


def test_published_only_omits_other_entries_and_counts_every_record():
    expected = [entry for commits in read_chain(published_only=False) for entry in commits.entries if entry.published]
    selected = read_chain(published_only=True)
    assert [entry.id for entry in expected] == ["3"]
    assert [entry for commits in selected for entry in commits.entries] == expected
    assert sum(commits.record_count for commits in selected) == 4


def test_batches_with_internal_dependencies_are_ordered_by_inputs_despite_clock_skew():
    assert [entry.id for commits in read_chain(published_only=False) for entry in commits.entries] == list("0123")


def test_each_line_shows_the_domains_and_mounts_of_its_own_batch():
    compiled = compile_tasks(
        [{"id": name, "command": "true", "group": "g"} for name in "abc"], header={"mounts": ["/tools"]}
    )
    job = JobRecord("job", 5, "job", compiled.manifest_digest, b"", 3, 1, True, "succeeded", 1, 0, 0)
    batches = [
        CommitBatch(1, 1.5, [index], [1], bytes(32), bytes(32), ["w0"], ["w1"], [FileSet([], name)])
        for index, name in enumerate("abc")
    ]
    for batch, fingerprint in zip(batches[1:], (b"\x01", b"\x02"), strict=True):
        batch.domains, batch.mount_fingerprints = {"w1": "host-1", "w0": "host-0"}, {"/tools": fingerprint}
    sink = create_autospec(SinkClient, instance=True)
    sink.read_logs.return_value = {0: [b"a", b"b", b"c"]}
    sink.read_blob.side_effect = compiled.blobs.get
    sink.read_blobs.side_effect = lambda digests: list(map(compiled.blobs.get, digests))
    sink.read_batches.return_value = batches

    async def list_lines():
        return [encode_entries(commits.entries).decode() async for commits in iterate_commits(sink, job)]

    old_line, *new_lines = asyncio.run(list_lines())
    # A follower resumes a version 1 ledger only if every byte of such a line stays the same.
    assert old_line == (
        f'{{"id":"a","attempt":1,"digest":"{"0" * 64}","worker":"w0","auditor":"w1","committed_at":1.5,"inputs":[],'
        f'"input_digest":"{"0" * 64}","job_id":"job","task_count":3,"format_version":1,"group":"g","published":true,'
        '"files":{}}\n'
    )
    for record, fingerprint in zip(map(json.loads, new_lines), ("01", "02"), strict=True):
        assert (record["format_version"], record["worker_domain"], record["auditor_domain"]) == (2, "host-0", "host-1")
        assert record["tools"] == {"mounts": {"/tools": fingerprint}}
