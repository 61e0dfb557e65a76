"""Plans a rechunk's stages for a cluster. The stages never change its result.

Dask's own plan makes few tasks by way of 128 MiB blocks, which don't fit a small worker, and
moves all the data three to six times. A plan is made as the array is built, before a scheduler
sees it, so it can only be changed inside Dask.
"""

from __future__ import annotations

import math
from bisect import bisect_left
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import dask

from slackwater.config.limits import KIB, MIB
from slackwater.dask_compat.imports import after_import

ENABLED = "slackwater.plan-rechunks"  # a Dask setting, which is on while a client is the default
BLOCK_BYTES = 16 * MIB  # for a stage's blocks, unless the array's own are larger
PIECE_BYTES = 256 * KIB  # moving this much costs about as much as one more task
PIECES_A_BLOCK = 32  # large blocks mean large clusters, where tasks cost more than moving does
MOST_STAGES = 4
_MODULE = "dask.array.rechunk"

Chunks = tuple[tuple[int, ...], ...]


def take_over_planning() -> None:
    """Importing dask.array takes a second, so that is left until the user does it."""
    after_import(_MODULE, _replace_planner)


def _replace_planner(module: Any) -> None:
    if not isinstance(module.plan_rechunk, partial):
        module.plan_rechunk = partial(_plan, module.plan_rechunk)


def _plan(
    dasks_plan: Callable[..., list[Chunks]],
    old: Chunks,
    new: Chunks,
    itemsize: int,
    threshold: float | None = None,
    block_size_limit: int | str | None = None,
) -> list[Chunks]:
    if not dask.config.get(ENABLED, False):
        return dasks_plan(old, new, itemsize, threshold, block_size_limit)
    limit = min(dask.utils.parse_bytes(block_size_limit or BLOCK_BYTES), BLOCK_BYTES)
    plans = [dasks_plan(old, new, itemsize, threshold, limit)]
    sizes_known = all(width > 0 for axis in old + new for width in axis)  # NaN if not
    if threshold or not sizes_known or len(plans[0]) == 1:
        return plans[0]
    most_items = max(limit // itemsize, _largest_block(old), _largest_block(new))
    for stages in range(1, MOST_STAGES + 1):
        steps = [_between(old, new, n / stages, most_items) for n in range(1, stages)]
        if all(_largest_block(step) <= most_items for step in steps):
            plans.append([*steps, new])
    size = itemsize * math.prod(map(sum, old))
    piece_cost = max(PIECE_BYTES, itemsize * _largest_block(old) // PIECES_A_BLOCK)

    def cost(plan: list[Chunks]) -> int:
        return sum(size + piece_cost * _pieces(*stage) for stage in pairwise([old, *plan]))

    return min(plans, key=cost)


def _between(old: Chunks, new: Chunks, share: float, most_items: int) -> Chunks:
    """Blocks whose shape is this far from old to new, geometrically, and as large as allowed."""
    finer = [max(pair, key=len) for pair in zip(old, new, strict=True)]
    fewest = [min(len(a), len(b)) for a, b in zip(old, new, strict=True)]
    counts = [len(a) ** (1 - share) * len(b) ** share for a, b in zip(old, new, strict=True)]
    changing = [axis for axis, least in enumerate(fewest) if least < len(finer[axis])]
    spare = most_items * math.prod(counts) / math.prod(map(sum, old))
    for axis in changing:
        counts[axis] = max(counts[axis] / spare ** (1 / len(changing)), fewest[axis])
    wanted = list(map(round, counts))
    blocks = list(map(_join, finer, wanted))
    while _largest_block(blocks) > most_items and blocks != finer:  # rounding, or uneven widths
        divisible = [axis for axis, widths in enumerate(finer) if blocks[axis] != widths]
        axis = min(divisible, key=lambda axis: wanted[axis] / counts[axis])
        wanted[axis] += 1 + wanted[axis] // 16
        blocks[axis] = _join(finer[axis], wanted[axis])
    return tuple(blocks)


def _join(widths: tuple[int, ...], count: int) -> tuple[int, ...]:
    """Joins neighbours into about `count` blocks of like width."""
    if count >= len(widths):
        return widths
    ends = list(accumulate(widths))
    kept = {ends[bisect_left(ends, ends[-1] * n // count)] for n in range(1, count + 1)}
    return tuple(stop - start for start, stop in pairwise([0, *sorted(kept)]))


def _largest_block(chunks: Sequence[tuple[int, ...]]) -> int:
    return math.prod(map(max, chunks))


def _pieces(old: Chunks, new: Chunks) -> int:
    return math.prod(len({*accumulate(a), *accumulate(b)}) for a, b in zip(old, new, strict=True))
