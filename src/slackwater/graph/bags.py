"""A bag's partitions may be iterators, which have to become lists to leave their process."""

from __future__ import annotations

import sys
from collections.abc import Iterator
from copy import deepcopy
from typing import Any

from slackwater.dask_compat.expansion.sizes import layered_parts


def has_bag(expr: Any) -> bool:
    core = sys.modules.get("dask.bag.core")
    return core is not None and any(
        part.low_level_optimizer is core.optimize for part in layered_parts(expr)
    )


def listed(partition: Any) -> Any:
    """For an output, whose items Dask itself would only put in a list."""
    return iter(list(partition)) if isinstance(partition, Iterator) else partition


def copied(partition: Any) -> Any:
    """For a later task, which must see each item as it was when it was yielded."""
    return iter(list(map(deepcopy, partition))) if isinstance(partition, Iterator) else partition
