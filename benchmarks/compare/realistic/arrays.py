"""Jobs on dask.array."""

from __future__ import annotations

import dask.array as da
import numpy as np

from benchmarks.compare.realistic.job import CollectionJob
from slackwater.config.limits import MIB


class ArrayJob(CollectionJob):
    imports = (__name__,)


class Rechunk(ArrayJob):
    """Images stored by time are rechunked into series by pixel, for each one's main frequency."""

    def compute(self) -> bytes:
        chunks = self.for_each_node(16)
        rng = da.random.default_rng(self.size.seed)
        images = rng.standard_normal((4 * chunks, 512, 512), chunks=(4, 512, 512))
        pixels_across = max(1, int(512 / chunks**0.5))
        series = images.rechunk((-1, pixels_across, pixels_across), block_size_limit=16 * MIB)
        anomaly = series - da.median(series, axis=0)
        power = abs(da.fft.rfft(anomaly, axis=0))
        return bytes(power.max(axis=0).compute().tobytes())


class IterativeFit(ArrayJob):
    """Logistic regression by gradient descent: 25 short passes over persisted data."""

    FEATURES = 32
    CHUNK_ROWS = 32_768  # 8 MiB
    PASSES = 25

    def compute(self) -> bytes:
        rows = self.for_each_node(8) * self.CHUNK_ROWS
        rng = da.random.default_rng(self.size.seed)
        x = rng.standard_normal((rows, self.FEATURES), chunks=(self.CHUNK_ROWS, -1)).persist()
        noise = rng.logistic(size=rows, chunks=self.CHUNK_ROWS)
        y = (x.dot(np.linspace(-1, 1, self.FEATURES)) + noise > 0).persist()
        weights = np.zeros(self.FEATURES)
        for _ in range(self.PASSES):
            error = 1 / (1 + da.exp(-x.dot(weights))) - y
            weights = weights - 2 * (x * error[:, None]).mean(axis=0).compute()
        return weights.tobytes()
