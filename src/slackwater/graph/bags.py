"""Finds the tasks that may make a bag's partitions. Stored payloads name its two functions."""

from __future__ import annotations

import sys
from typing import Any

from slackwater.dask_compat.expansion.sizes import layered_parts
from slackwater.dask_compat.partitions import copied as copied
from slackwater.dask_compat.partitions import listed as listed


def has_bag(expr: Any) -> bool:
    core = sys.modules.get("dask.bag.core")
    return core is not None and any(
        part.low_level_optimizer is core.optimize for part in layered_parts(expr)
    )
