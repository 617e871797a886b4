"""Decides whether a task is skipped, and which of its inputs it reads (journal/skips.md)."""

from collections.abc import Callable, Sequence, Set
from typing import Self

from msgspec import Struct

from forerun.outputs import SKIPPED_OUTPUT, SYNTHETIC_FILE_NAME, Output


class InputRules(Struct, array_like=True, frozen=True):
    """A task's `after`, `run_if` and `optional_inputs`. In a stored job, an input is an index among the task's own."""

    after: tuple[int, ...] = ()  # The inputs that it does not read.
    gate: int | None = None
    gate_file: str = ""
    has_optional_inputs: bool = False

    def translate_inputs(self, inputs: Sequence[int]) -> Self:
        """Return these rules with the item of inputs in place of each index."""
        gate = None if self.gate is None else inputs[self.gate]
        return type(self)(tuple(inputs[each] for each in self.after), gate, self.gate_file, self.has_optional_inputs)

    def select_read_inputs(
        self, inputs: Sequence[int], skipped: Set[int], get_output: Callable[[int], Output | None]
    ) -> list[int] | None:
        """Return those of inputs that the task reads, or None if it is skipped. inputs lacks the omitted ones."""
        if self.gate is not None and not (self.gate in inputs and _has_path(get_output(self.gate), self.gate_file)):
            return None
        if skipped and not self.has_optional_inputs:
            return None
        unread = {*skipped, *self.after}
        return [each for each in inputs if each not in unread]


DEFAULT_RULES = InputRules()


def _has_path(output: Output | None, path: str) -> bool:
    if output is None or isinstance(output, bytes):
        return path == SYNTHETIC_FILE_NAME and output != SKIPPED_OUTPUT
    return any(f"{file.path}/".startswith(f"{path}/") for file in output.files)
