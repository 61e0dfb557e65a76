"""The shape of Dask's task shuffle, which shows in its results."""

from __future__ import annotations

import math

MAX_BRANCH = 32  # Dask's default


def count_stages(sources: int, max_branch: int | None) -> tuple[int, int]:
    """The number of stages, and of pieces that each cuts a partition into. Rounds as Dask does."""
    stages = math.ceil(math.log(sources) / math.log(max_branch or MAX_BRANCH)) or 1
    return stages, math.ceil(sources ** (1 / stages)) if stages > 1 else sources
