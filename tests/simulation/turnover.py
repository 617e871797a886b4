"""Replaces workers by empty ones with new names, as a batch system or a spot market does."""

from functools import partial
from math import inf

TURNOVER_MODES = "drain", "kill-in-turn", "kill-all"


class Turnover:
    """Replaces every worker once in each period_s, for duration_s. A drain is killed after half of a period."""

    def __init__(self, cluster, mode, period_s, duration_s=inf):
        self._cluster = cluster
        self._mode = mode
        self._period_s = period_s
        self._ends_at = cluster.loop.now + duration_s
        self._interval_s = period_s / max(len(cluster.list_workers()), 1) if mode == "kill-in-turn" else period_s
        cluster.loop.call_later(self._interval_s, self._replace_workers)

    def stop(self):
        self._ends_at = -inf

    def _replace_workers(self):
        cluster = self._cluster
        if cluster.loop.now > self._ends_at:
            return
        cluster.loop.call_later(self._interval_s, self._replace_workers)
        workers = cluster.list_workers()[: 1 if self._mode == "kill-in-turn" else None]
        if self._mode == "drain":
            drain_workers(cluster, workers, self._period_s / 2)
        else:
            replace_workers(cluster, workers)


def replace_workers(cluster, workers):
    for worker in workers:
        cluster.network.kill_process(worker, peer_delay_s=0.001)
        cluster.add_worker(cluster.worker_options[worker.name])
        cluster.counts["replaced workers"] += 1


def drain_workers(cluster, workers, timeout_s):
    """Start their replacements once all have exited, or after timeout_s."""
    workers = list(workers)

    def end_drain():
        replace_workers(cluster, workers)
        workers.clear()

    def end_process(worker):
        cluster.network.kill_process(worker, peer_delay_s=4 * cluster.network.mean_delay_s)
        if not any(each.is_alive for each in workers):
            end_drain()

    for worker in workers:
        worker.start_routine(worker.drain_executions(partial(end_process, worker)))
    cluster.loop.call_later(timeout_s, end_drain)
