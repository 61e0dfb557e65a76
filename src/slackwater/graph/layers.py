"""Tells apart the layers of one graph that Dask gives the same name."""

from __future__ import annotations

from collections import Counter
from collections.abc import Hashable

from slackwater.graph.groups import group_of

MOST_NAMESAKES = 8  # later layers share the last group, as the rounds of a loop well may
MOST_LAYERS = 4096  # remembered at once


class Layers:
    """Names groups as `group_of` does, and numbers a name's further layers: "cumsum #2".

    The scheduler expects a group's tasks to be alike. But "cumsum" is both the blocks and the thin
    rows that are carried between them, and "read_parquet" is every table of a query.
    """

    def __init__(self) -> None:
        self._groups: dict[tuple[Hashable, ...], str] = {}
        self._namesakes: Counter[str] = Counter()

    def group_of(self, keys: list[Hashable]) -> str:
        """The group of a task, or of a fused chain of them."""
        last = keys[-1]
        if type(last) is not tuple or len(last) < 2:
            return group_of(*keys)
        layer = last[0], last[1] if type(last[1]) is str else None, group_of(*keys)
        if (group := self._groups.get(layer)) is None:
            if len(self._groups) >= MOST_LAYERS:
                self._groups.clear()
            name = layer[-1]
            count = self._namesakes[name] = min(self._namesakes[name] + 1, MOST_NAMESAKES)
            group = self._groups[layer] = name if count == 1 else f"{name} #{count}"
        return group
