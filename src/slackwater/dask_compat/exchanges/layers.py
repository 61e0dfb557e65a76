"""A declared exchange as a layer of a high-level graph."""

from __future__ import annotations

from collections.abc import Hashable
from typing import Any

from dask.base import clone_key
from dask.highlevelgraph import MaterializedLayer
from dask.task_spec import Task, TaskRef


class ExchangeLayer(MaterializedLayer):
    def clone(self, keys: set[Any], seed: Hashable, bind_to: Any = None) -> tuple[Any, bool]:
        """For `bind` and `clone`. Dask's own renames the inputs of tuples, but not of tasks."""
        from dask.graph_manipulation import chunks

        cloned, is_bound = {}, False
        for key, node in self.items():
            if key in keys:
                renamed = {each: clone_key(each, seed) for each in node.dependencies & keys}
                key = clone_key(key, seed)
                node = node.substitute(renamed, key=key)
                if bind_to is not None and not renamed:
                    node, is_bound = Task(key, chunks.bind, node, TaskRef(bind_to)), True
            cloned[key] = node
        return ExchangeLayer(cloned), is_bound
