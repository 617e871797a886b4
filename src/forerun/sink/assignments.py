"""Follows the running jobs. A store sends only those that have changed since the previous reading."""

from msgspec.structs import replace

from forerun.sink.pool import StorePool
from forerun.sink.protocol import AssignmentPage, WatchAssignments
from forerun.sink.records import Assignment, Assignments


class AssignmentWatcher:
    def __init__(self, pool: StorePool) -> None:
        self.revision = 0  # Of the last page.
        self._pool = pool
        self._previous = Assignments(0, [])

    async def watch_assignments(self, known_revision: int, generation: int) -> Assignments:
        """An unchanged job has the same Assignment object as in the previous result."""
        base = self._previous
        page = await self._read_page(known_revision, 0, generation, base)
        first, entries = page.header, page.jobs
        while not page.is_last:
            last_key = entries[-1].job.key if isinstance(entries[-1], Assignment) else entries[-1]
            page = await self._read_page(first.revision - 1, last_key, first.generation, base)
            if page.header.generation != first.generation:
                return await self.watch_assignments(0, 0)
            entries += page.jobs
        unchanged = {each.job.key: each for each in base.jobs}
        jobs = [unchanged[each] if isinstance(each, int) else each for each in entries]
        self._previous = replace(first, jobs=[each for each in jobs if each.job.key <= first.revision])
        return self._previous

    async def _read_page(
        self, known_revision: int, after_key: int, generation: int, base: Assignments
    ) -> AssignmentPage:
        # A later page may be newer than the first. No page is older than an earlier one, so owners never go back.
        known_revision = known_revision and max(known_revision, self.revision - 1)
        request = WatchAssignments(known_revision, after_key, generation, base.generation, base.revision)
        page: AssignmentPage | None = None
        while page is None:
            page = await self._pool.call_any(request, AssignmentPage | None)
        self.revision = page.header.revision
        return page
