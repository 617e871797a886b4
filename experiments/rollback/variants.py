"""Alternatives to the shipped rollback broadcast, as edits of the package."""

from experiments.mutations.catalog import Edit, edit_source

# Each partition walks its records, sends each affected worker one Cancel, and tells the partitions downstream.
CASCADE = [edit_source("partition/rollbacks", "        is_hub = ", "        is_hub = False and ")]

VARIANTS = {"broadcast": [], "cascade": CASCADE}


def create_delay_edits(delay_s: float) -> list[Edit]:
    """Delay, at the receiver, every frame between two schedulers or a scheduler and a worker. Only those are lists."""
    path = "src/forerun/net/connection.py"
    methods = f"""\
    def _delay_message(self, message):
        if type(message) is not list:
            return self._on_message(message)
        self._delayed.append(message)
        self._loop.call_later({delay_s}, self._deliver_delayed)

    def _deliver_delayed(self):
        if not self.is_closed:
            self._on_message(self._delayed.popleft())

"""
    return [
        Edit(path, "self._on_message(message)", "self._delay_message(message)"),
        Edit(path, "        self._socket = sock\n", "        self._socket = sock\n        self._delayed = deque()\n"),
        Edit(path, "    def _report_close(", methods + "    def _report_close("),
    ]
