"""Alternatives to the shipped worker sharing and commit linger, as edits of the scheduler."""

from forerun.scheduler.commits import MIN_LINGER_S
from forerun.scheduler.workers import PREFETCH_S

from experiments.mutations.catalog import Edit, edit_scheduler

LATENCY_PREFIX = "commit-latency"


def append_to_scheduler(module: str, original: str, addition: str) -> Edit:
    return edit_scheduler(module, original, original + addition)


# Each scheduler has an equal, exclusive part of the slots, whatever its demand.
FIXED_SHARES = [
    append_to_scheduler("core", "ShareAllocator(name, self.pool)\n", "        self._shares.names = scheduler_names\n"),
    edit_scheduler(
        "shares",
        "divide_slots(self.demands, 2 * half_count)",
        "dict.fromkeys(self.names, 2 * half_count / len(self.names))",
    ),
]

# Each scheduler uses every slot. The active schedulers divide PREFETCH_S, so a worker's queue is as long as before.
ALL_WORKERS = [
    append_to_scheduler(
        "shares",
        "            return 0, 0\n",
        f"""\
        from forerun.scheduler import workers
        workers.PREFETCH_S = {PREFETCH_S} / len(shares)
        return 0, half_count
""",
    )
]

# Writes one line to stderr for each log entry: its task count and their total and maximum seconds since verification.
LATENCY_PROBE = [
    append_to_scheduler("commits", "        self._claim = claim\n", "        self._verified_at = []\n"),
    append_to_scheduler(
        "commits",
        "        self._attempts += attempts\n",
        "        self._verified_at += [self._effects.get_time()] * len(attempts)\n",
    ),
    append_to_scheduler(
        "commits",
        "        self._log_length += 1\n",
        f"""\
        if count := len(nodes):
            now, times = self._effects.get_time(), self._verified_at[:count]
            del self._verified_at[:count]
            print("{LATENCY_PREFIX}", self._claim.job.id, count, count * now - sum(times), now - times[0], flush=True)
""",
    ),
]

VARIANTS = {
    "shipped": [],
    "fixed-shares": FIXED_SHARES,
    "all-workers": ALL_WORKERS,
    **{
        f"linger-{linger_s}": [
            edit_scheduler("commits", f"MIN_LINGER_S = {MIN_LINGER_S}", f"MIN_LINGER_S = {linger_s}")
        ]
        for linger_s in (0, 0.05, 0.2, 1)
    },
}
