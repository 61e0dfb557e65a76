"""Tells when a second run of a task is sure to give another result, so that it is saved."""

from __future__ import annotations

import re

from slackwater.config.limits import MAX_ITEM_BYTES
from slackwater.serialization import Serialized
from slackwater.task import worker

_RANDOM_NAME = re.compile(rb"-[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}")


def is_unique(result: Serialized) -> bool:
    """Its task has said so, or it is a graph with a delayed call, which Dask names at random."""
    if result.size > MAX_ITEM_BYTES:  # `Saving` sees to smaller ones with futures in them
        return worker.task is not None and bool(worker.task.at_result)
    if worker.task is not None and worker.task.is_unique:
        return True
    has_graph = any(str(kind.__module__).startswith("dask.") for kind in result.kinds)
    return has_graph and any(map(_RANDOM_NAME.search, result.parts))
