"""One job's table of step costs in one scheduler."""

import numpy as np

from forerun.costs.samples import COLUMN_COUNT, Samples, decode_samples

# The samples of the previous job count this much. A step's first samples are its shortest, so they must not prevail.
SEED_WEIGHT = 0.125
_SEED_SOURCE = -1


class CostTable:
    """Adds up the latest samples of every partition, and those of the previous job with the same name."""

    def __init__(self) -> None:
        self.totals: Samples = {}
        self.version = 0
        self._sources: dict[int, Samples] = {}

    def set_seed(self, data: bytes) -> None:
        if data and _SEED_SOURCE not in self._sources:
            self.set_samples(_SEED_SOURCE, {name: SEED_WEIGHT * row for name, row in decode_samples(data).items()})

    def set_samples(self, partition: int, samples: Samples) -> None:
        previous, self._sources[partition] = self._sources.get(partition, {}), samples
        for name, row in previous.items():
            self.totals[name] -= row
        for name, row in samples.items():
            if name not in self.totals:
                self.totals[name] = np.zeros(COLUMN_COUNT)
            self.totals[name] += row
        self.version += 1
