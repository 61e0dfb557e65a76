"""Graphs of several times the cluster's memory, most of which need never be kept."""

from __future__ import annotations

import time
from typing import Any, ClassVar

import dask
import dask.array as da
import numpy as np
from dask.delayed import delayed

from benchmarks.compare.realistic.job import CollectionJob
from slackwater.bench.workload import Size, digest
from slackwater.config.limits import MIB

BLOCK = (1024, 1024)  # 8 MiB
LATENCY = 0.1


class Stream(CollectionJob):
    default_size = Size(nodes=4, cap_mib=512)
    imports: ClassVar[tuple[str, ...]] = (__name__,)
    caps_dask = True

    def blocks(self, counts: tuple[int, ...], shape: tuple[int, ...] = BLOCK) -> Any:
        whole = tuple(count * length for count, length in zip(counts, shape, strict=True))
        return da.random.default_rng(self.size.seed).random(whole, chunks=shape)


class ManyInputs(Stream):
    """Each task has six inputs of its own, which fill 60% of a worker. Nothing must spill."""

    INPUTS = 6

    def compute(self) -> bytes:
        length = int(0.6 * self.memory_limit / self.slots / self.INPUTS) // 8
        make, use = delayed(np.full), delayed(_sum_of_means)
        tasks = [
            use(*(make(length, self.size.seed + task + n / 8) for n in range(self.INPUTS)))
            for task in range(self.for_each_node(25))
        ]
        return _bytes_of(delayed(np.array)(tasks))


class Cumsum(Stream):
    """A running sum along the chunked axis of 1.5 GiB a node. Nothing must spill."""

    def compute(self) -> bytes:
        values = self.blocks((2, self.for_each_node(96)), (512, 2048))
        return _bytes_of(values.cumsum(axis=1).mean(axis=0))


class Overlap(Stream):
    """A stencil over 1.1 GiB a node, 24 blocks wide. Nothing must spill."""

    def compute(self) -> bytes:
        values = self.blocks((self.for_each_node(6), min(self.scaled(24), 24)))
        return _bytes_of(values.map_overlap(_blur, depth=1, boundary="reflect").max(axis=0))


class Climatology(Stream):
    """The mean square of anomalies from each day's mean. The 1.2 GiB a node is needed twice."""

    imports = (__name__, "xarray")
    DAYS = 30

    def compute(self) -> bytes:
        import xarray as xr

        steps = self.for_each_node(300)
        days = {"day": ("time", np.arange(steps) % self.DAYS)}
        field = xr.DataArray(self.blocks((steps, 1), (1, MIB // 2)), days, ("time", "place"))
        by_day = field.groupby("day")
        return _bytes_of(((by_day - by_day.mean("time")) ** 2).mean("time").data)


class SquareProduct(Stream):
    """A matrix of 0.9 GiB on four nodes is multiplied by itself, in 10 GiB of partial products."""

    def compute(self) -> bytes:
        count = max(round(self.for_each_node(30) ** 0.5), 2)
        # Whole numbers, whose sums are the same however many threads add them up.
        matrix = self.blocks((count, count), (1000, 1000)).round()
        return _bytes_of(matrix.dot(2 * matrix).sum(axis=1))


class PersistLoop(Stream):
    """Six steps, each of which persists a state of 1 GiB a node and takes its mean."""

    def compute(self) -> bytes:
        state, means = self.blocks((self.for_each_node(128), 1)).persist(), []
        for _ in range(6):
            state = (3.2 * state * (1 - state)).persist()
            means.append(_bytes_of(state.mean()))
        return b"".join(means)


class NearlyFullLoop(Stream):
    """Ten steps of diffusion, each of which persists a state of 60% of the memory anew."""

    default_size = Size(nodes=2, slots=2, cap_mib=2048)

    def compute(self) -> bytes:
        state, means = self.blocks((self.for_each_node(38), 1), (2048, 2048)).persist(), []
        for _ in range(10):
            state = state.map_blocks(_blur, meta=np.empty((0, 0))).persist()
            means.append(_bytes_of(state.mean()))
        return b"".join(means)


class SlowStorage(Stream):
    """The mean product of two fields, four times the memory, whose blocks take 100 ms to come."""

    default_size = Size(nodes=2, slots=16, cap_mib=1024)

    def reference(self) -> str:
        with dask.config.set(scheduler="sync"):
            return digest(self.compute(latency=0))

    def floor(self, cores: int) -> float:
        waiting = 2 * self.for_each_node(256) * LATENCY / (self.size.nodes * self.slots)
        return max(super().floor(cores), waiting)

    def compute(self, latency: float = LATENCY) -> bytes:
        chunks = (BLOCK[0],) * self.for_each_node(256), (BLOCK[1],)
        seeds, meta = (self.size.seed, self.size.seed + 1), np.empty((0, 0))
        u, v = (da.map_blocks(_fetched, each, latency, chunks=chunks, meta=meta) for each in seeds)
        means = da.compute(u.mean(axis=0), v.mean(axis=0), (u * v).mean(axis=0))
        return b"".join(each.tobytes() for each in means)


def _fetched(seed: int, latency: float, block_id: tuple[int, int] = (0, 0)) -> Any:
    time.sleep(latency)
    return np.random.default_rng([seed, *block_id]).random(BLOCK)


def _sum_of_means(*inputs: Any) -> float:
    return sum(float(each.mean()) for each in inputs)


def _blur(block: Any) -> Any:
    return (np.roll(block, 1, 0) + np.roll(block, -1, 1) + block) / 3


def _bytes_of(array: Any) -> bytes:
    return bytes(array.compute().tobytes())
