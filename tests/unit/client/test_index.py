"""JobIndex reads only the batches that it needs."""

import asyncio
from hashlib import sha256
from types import SimpleNamespace

import pytest

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.index import JobIndex
from forerun.job.compile.compiler import compile_tasks
from forerun.sink.client import _build_job_record
from forerun.sink.formats import BATCH_FORMAT
from forerun.sink.log_index import MAX_UNINDEXED_ENTRIES, MAX_UNINDEXED_TASKS, LogIndexer
from forerun.sink.protocol import LogEntry
from forerun.sink.records import CommitBatch, TaskFailure

TASK_COUNT = 4 * MAX_UNINDEXED_ENTRIES + 10


class FakeLog:
    """The log of a job's only partition. A batch's digest is its log index."""

    def __init__(self):
        self.batches, self.entries, self.read_indices, self.indexer = [], [], [], LogIndexer()
        self._indexes = {}
        self.blobs = SimpleNamespace(read_blobs=self._read_blobs)
        compiled = compile_tasks([{"id": f"t{task}", "synthetic": {}} for task in range(TASK_COUNT)])
        self.index = JobIndex(self, JobCatalog(self, _build_job_record("job", compiled, True, 0), [compiled.manifest]))

    def append_batch(self, batch):
        if index := self.indexer.add_batch(batch):
            self._indexes[sha256(index).digest()] = index
        self.entries.append(LogEntry(len(self.batches), None, index_digest=sha256(index).digest() if index else None))
        self.batches.append(batch)

    def commit_tasks(self, tasks, run=1):
        for task in tasks:
            self.append_batch(CommitBatch(run, tasks=[task], digests=task.to_bytes(32), outputs=[None]))

    def fail_task(self, task, run):
        self.append_batch(CommitBatch(run, failures=[TaskFailure(task, run, "worker", f"failed in run {run}")]))

    def find_committed(self, *tasks):
        self.read_indices.clear()
        return asyncio.run(self.index.find_committed(tasks))

    async def read_log_entries(self, job, start_indices):
        return {0: self.entries[start_indices[0] :]}

    async def _read_blobs(self, digests):
        self.read_indices += [digest for digest in digests if digest not in self._indexes]
        return {digest: self._indexes.get(digest) or BATCH_FORMAT.encode(self.batches[digest]) for digest in digests}


def test_indexed_task_costs_one_batch_and_any_other_only_the_tail():
    log = FakeLog()
    log.commit_tasks(reversed(range(1, TASK_COUNT)))

    assert (log.find_committed(100), log.read_indices) == ({100}, [TASK_COUNT - 101])
    assert log.index.get_digest(100) == (100).to_bytes(32)
    assert (log.find_committed(0), len(log.read_indices)) == (set(), 9)
    assert (log.find_committed(0, 1, 100), log.read_indices) == ({1, 100}, [])
    log.commit_tasks([0])
    assert (log.find_committed(0), log.read_indices) == ({0}, [TASK_COUNT - 1])


@pytest.mark.parametrize("takeover_index", [1, MAX_UNINDEXED_ENTRIES - 1, MAX_UNINDEXED_ENTRIES + 5])
def test_entries_that_a_replaced_owner_did_not_index_are_found(takeover_index):
    log = FakeLog()
    log.commit_tasks(range(takeover_index))
    log.indexer = LogIndexer()
    log.commit_tasks(range(takeover_index, TASK_COUNT))

    assert all(log.find_committed(task) == {task} for task in reversed(range(TASK_COUNT)))


def test_latest_failure_of_a_task_is_found_until_it_commits():
    log = FakeLog()
    for run in (1, 2):
        log.fail_task(0, run)
        log.commit_tasks(range(run * MAX_UNINDEXED_ENTRIES, (run + 1) * MAX_UNINDEXED_ENTRIES), run)

    assert log.find_committed(0) == set()
    assert log.index.get_failures(2)[0].message == "failed in run 2"
    assert (log.find_committed(0), log.read_indices) == (set(), [])
    log.commit_tasks(range(MAX_UNINDEXED_ENTRIES), 3)
    assert log.find_committed(0) == {0}


def test_large_entry_is_indexed_at_once():
    assert LogIndexer().add_batch(CommitBatch(1, tasks=list(range(MAX_UNINDEXED_TASKS))))
