"""Ends a task where its steps' tables may not fit together: see journal/several-tables.md."""

from __future__ import annotations

from typing import Any

from slackwater.config.limits import MIB

TABLES_SHARE = 0.6  # of a worker's cap, for those of one task
LEAST_CAP = 256 * MIB  # which is assumed while there are no workers
UNKNOWN_SHARE = 0.6  # of that room, for a table whose size doesn't show: so two never share a task


def room_for_tables(cap: float) -> float:
    return TABLES_SHARE * max(cap, LEAST_CAP)


def end_of_stage(partition: Any, in_batches: bool) -> Any:
    """Ends its task. The next may take a large partition `in_batches`. Stored tasks name it."""
    if not in_batches:
        return partition
    from slackwater.dask_compat.batches.partitions import Spooled, whole_of
    from slackwater.dask_compat.batches.pipeline import spooled_if_large
    from slackwater.dask_compat.batches.stored import as_part

    rows = spooled_if_large(partition)
    return as_part(rows) if type(rows) is Spooled and rows.is_on_disk else whole_of(rows)
