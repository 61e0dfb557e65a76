"""What the nights share. `keep_mib` is what each node keeps until the model has been fitted.

All arithmetic is on integers, and every input follows from its position. So a reference can make
any part of the data in the order that suits it, and needs no shuffle.
"""

from __future__ import annotations

from abc import abstractmethod
from typing import Any

import dask
import numpy as np
from numpy.typing import NDArray

from benchmarks.compare.floors import Divisible
from slackwater.bench import kernels
from slackwater.bench.kernels import Words, scramble
from slackwater.bench.workload import Client, digest
from slackwater.bench.workloads.graphs import MODEL_BYTES

Integers = NDArray[np.int64]


class Night(Divisible):
    @abstractmethod
    def compute(self) -> NDArray[Any]:
        """The user's program. Building its graph is timed too."""

    @property
    def kept_mib(self) -> int:
        return self.scaled(self.size.nodes * self.size.keep_mib)

    def run(self, client: Client) -> str:
        with dask.config.set(scheduler=client.get):
            return digest(self.compute().tobytes())


def drawn_at(positions: NDArray[Any], seed: int) -> Integers:
    """40 random bits for each position."""
    words = scramble(scramble(positions.astype(np.uint64) + np.uint64((seed << 40) % 2**64 + 1)))
    return (words >> np.uint64(24)).astype(np.int64)


def fit(statistics: NDArray[Any]) -> Words:
    return kernels.fit(MODEL_BYTES, statistics)
