"""The samples of a step as one *row* of sums and logarithmic histograms. Rows are merged by adding them."""

import zlib
from typing import Any

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

Rows = NDArray[np.float64]  # By step and column.
Samples = dict[str, NDArray[Any]]  # Step name -> row.

BUCKET_COUNT = 64
BUCKET_EDGES_S = 2 ** (np.arange(BUCKET_COUNT) / 2 - 10)  # Upper edges, from 1 ms to 34 days.

# Columns. A distribution is a count, a sum and BUCKET_COUNT buckets.
DURATIONS = 0
VERDICT_LATENCIES = DURATIONS + 2 + BUCKET_COUNT
OUTPUT_BYTES = VERDICT_LATENCIES + 2 + BUCKET_COUNT  # Only a count and a sum.
COLUMN_COUNT = OUTPUT_BYTES + 2


def create_rows(step_count: int) -> Rows:
    return np.zeros((step_count, COLUMN_COUNT))


def add_values(rows: Rows, column: int, steps: NDArray[Any], values: NDArray[Any]) -> None:
    rows[:, column] += np.bincount(steps, minlength=len(rows))
    rows[:, column + 1] += np.bincount(steps, values, len(rows))
    if column != OUTPUT_BYTES:
        np.add.at(rows.ravel(), steps * COLUMN_COUNT + column + 2 + BUCKET_EDGES_S[:-1].searchsorted(values), 1.0)


def compute_means(rows: Rows, column: int) -> NDArray[np.float64]:
    """Return each step's mean, or NaN if it has no sample."""
    return rows[:, column + 1] / np.where(rows[:, column] > 0, rows[:, column], np.nan)


def compute_quantiles(rows: Rows, column: int, quantile: float) -> NDArray[np.float64]:
    """Return the upper edge of the bucket with each step's quantile, or NaN if it has no sample."""
    cumulative = rows[:, column + 2 : column + 2 + BUCKET_COUNT].cumsum(axis=1)
    buckets = ((cumulative > 0) & (cumulative >= quantile * cumulative[:, -1:])).argmax(axis=1)
    return np.where(cumulative[:, -1] > 0, BUCKET_EDGES_S[buckets], np.nan)


def select_rows(samples: Samples, step_names: list[str], rows: Rows) -> Rows:
    """Copy the samples of step_names into rows, and return rows."""
    for index, name in enumerate(step_names):
        rows[index] = samples.get(name, 0)
    return rows


def encode_samples(samples: Samples) -> bytes:
    return zlib.compress(
        msgpack.encode({name: row.astype("<f4").data for name, row in samples.items()}), zlib.Z_BEST_SPEED
    )


def decode_samples(data: bytes) -> Samples:
    encoded_rows = msgpack.decode(zlib.decompress(data), type=dict[str, bytes]) if data else {}
    return {name: np.frombuffer(row, "<f4") for name, row in encoded_rows.items()}
