"""How long to wait before absent work is redone, and before finished work is flushed."""

FLUSH_TIME_SHARE = 0.05  # See journal/power-loss.md.


def compute_max_wait_s(work_s: float, path_s: float, idle_slot_count: int) -> float:
    """Return the time after which waiting has cost as many slot-seconds as redoing the work would.

    Redoing it takes work_s slot-seconds, and at least path_s seconds, during which the other idle slots stay idle.
    """
    return max(path_s, work_s / max(idle_slot_count, 1))


def compute_flush_pause_s(flush_duration_s: float) -> float:
    """Return how long a worker collects outputs after a flush, so that flushes take FLUSH_TIME_SHARE of its time.

    The work at risk then outweighs the next flush. On a slow or busy disk, most holds are dropped before it.
    """
    return flush_duration_s / FLUSH_TIME_SHARE
