"""`nightly`'s shape as a Dask array of small blocks, so that Dask has to make the graph."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import delayed

from benchmarks.compare.nights.night import Night, fit, pooled_total
from slackwater.bench.kernels import ROW_WORDS, SUMMARY_WORDS, Words, join, noise, smooth, summary
from slackwater.bench.workload import Size, digest
from slackwater.bench.workloads.graphs import TABLE_BYTES
from slackwater.config.limits import KIB, MIB

BLOCK_BYTES = 128 * KIB
BLOCK_WORDS = BLOCK_BYTES // 8
META = np.empty(0, np.uint64)


class Blocks(Night):
    """About 45 tasks for each MiB that is kept."""

    default_size = Size(nodes=8, slots=4, cap_mib=2048, keep_mib=512)
    imports = (__name__,)

    @property
    def parts(self) -> int:
        return self.kept_mib * MIB // BLOCK_BYTES

    def compute(self) -> Words:
        seed, chunks = self.size.seed, ((BLOCK_WORDS,) * self.parts,)
        blocks = da.map_blocks(read_block, seed, chunks=chunks, meta=META)
        kept = blocks.map_blocks(join, delayed(noise)(TABLE_BYTES, seed), meta=META)
        model = delayed(fit)(_total(kept.map_blocks(summary, chunks=(SUMMARY_WORDS,), meta=META)))
        edged = da.overlap.overlap(kept, depth={0: (ROW_WORDS, 0)}, boundary="none")
        scores = edged.map_blocks(score, model, chunks=(SUMMARY_WORDS,), meta=META)
        answer: Words = _total(scores).compute()
        return answer

    def reference(self) -> str:
        table = noise(TABLE_BYTES, self.size.seed)

        def kept(part: int) -> Words:
            return join(read_block(self.size.seed, (part,)), table)

        def scored(part: int) -> Words:
            edge = kept(part - 1)[-ROW_WORDS:] if part else META
            return score(np.concatenate([edge, kept(part)]), model)

        model = fit(pooled_total(self.parts, lambda part: summary(kept(part))))
        return digest(pooled_total(self.parts, scored).tobytes())

    def one_part(self) -> Callable[[int], object]:
        table, model = noise(TABLE_BYTES, self.size.seed), fit(np.array([self.size.seed]))

        def work(part: int) -> None:
            kept = join(read_block(self.size.seed, (part,)), table)
            summary(kept)
            score(np.concatenate([kept[-ROW_WORDS:], kept]), model)

        return work


def read_block(seed: int, block_id: tuple[int] = (0,)) -> Words:
    return noise(BLOCK_BYTES, seed, 10, *block_id)


def score(edged: Words, model: Words) -> Words:
    """Of a block that starts with the last row of the one before."""
    return summary(smooth(edged[-BLOCK_WORDS:], edged[:BLOCK_WORDS], model))


def _total(summaries: Any) -> Any:
    rows = summaries.map_blocks(
        np.atleast_2d, new_axis=1, chunks=(1, SUMMARY_WORDS), meta=META[:, None]
    )
    return rows.sum(axis=0)
