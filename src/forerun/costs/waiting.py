"""How long to wait for work that is absent, before it is redone."""


def compute_max_wait_s(work_s: float, path_s: float, idle_slot_count: int) -> float:
    """Return the time after which waiting has cost as many slot-seconds as redoing the work would.

    Redoing it takes work_s slot-seconds, and at least path_s seconds, during which the other idle slots stay idle.
    """
    return max(path_s, work_s / max(idle_slot_count, 1))
