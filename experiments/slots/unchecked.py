"""Turns the simulator's checks off, which take most of its time on a large job."""

from contextlib import contextmanager
from unittest.mock import patch

from tests.simulation import scheduler, sink


class NullChecker:
    def __init__(self, *_):
        self.workers, self.lineages = {}, {}

    def defer_check(self, check, *arguments):
        if check.__name__ == "_start_copy_batch":
            check(*arguments)

    def record_received_frame(self, *_):
        return 0

    def __getattr__(self, _):
        return lambda *_: []


@contextmanager
def disable_checks():
    with (
        patch.object(scheduler, "SchedulerChecker", NullChecker),
        patch.multiple(
            sink, check_append=lambda *_: None, check_durable_frontier=lambda *_: None, check_outcome=lambda *_: None
        ),
    ):
        yield
