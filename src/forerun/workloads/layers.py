"""Layered graphs without groups, in which many edges cross partitions.

Each function returns the indices, within the previous level, of the inputs of task index of level.
"""

import math
from collections.abc import Callable
from random import Random

InputSelector = Callable[[Random, int, int, int], list[int]]  # Takes rng, level, index and width.

MESH_FAN_IN = 16
SHUFFLE_FAN_IN = 32
SHUFFLE_PERIOD = 5
MAX_RANDOM_FAN_IN = 4


def select_mesh_inputs(rng: Random, level: int, index: int, width: int) -> list[int]:
    """Any 16 tasks."""
    return rng.sample(range(width), min(MESH_FAN_IN, width))


def select_random_inputs(rng: Random, level: int, index: int, width: int) -> list[int]:
    """Any 1 to 4 tasks."""
    return rng.sample(range(width), rng.randint(1, min(MAX_RANDOM_FAN_IN, width)))


def select_butterfly_inputs(rng: Random, level: int, index: int, width: int) -> list[int]:
    """The same index, and the one that differs from it in one bit. The bit rotates with the level."""
    partner = index ^ 1 << level % max((width - 1).bit_length(), 1)
    return [index, partner] if partner < width else [index]


def select_stencil_inputs(rng: Random, level: int, index: int, width: int) -> list[int]:
    """The same cell of a torus and its four neighbours."""
    side = math.isqrt(width)
    return sorted({(index + offset) % width for offset in (0, -1, 1, -side, side)})


def select_shuffle_inputs(rng: Random, level: int, index: int, width: int) -> list[int]:
    """Chains, with an all-to-all exchange within sets of 32 at every fifth level: by turns adjacent and strided."""
    exchange, phase = divmod(level, SHUFFLE_PERIOD)
    if phase:
        return [index]
    if exchange % 2:
        start = index - index % SHUFFLE_FAN_IN
        return list(range(start, min(start + SHUFFLE_FAN_IN, width)))
    stride = math.ceil(width / SHUFFLE_FAN_IN)
    return list(range(index % stride, width, stride))
