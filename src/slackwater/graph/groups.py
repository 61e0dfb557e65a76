"""Names the groups of similar tasks, whose time, size and needs the scheduler learns."""

from __future__ import annotations

from collections.abc import Hashable
from functools import lru_cache

from dask.utils import key_split

from slackwater.graph.nodes import name_of


@lru_cache(maxsize=4096)
def _group(prefixes: tuple[Hashable, ...]) -> str:
    return name_of("+".join(key_split(prefix or "") for prefix in prefixes))


def group_of(*keys: Hashable) -> str:
    """The group of a task, or of a fused chain of them."""
    return _group(tuple([key[0] if type(key) is tuple and key else key for key in keys]))
