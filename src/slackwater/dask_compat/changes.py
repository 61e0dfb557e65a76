"""Lists the changes to how Dask builds graphs. Each is made when its module is imported."""

from __future__ import annotations

from typing import Any

from slackwater.dask_compat import array_locks, mapped_files, names, seeds
from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges import arrays, bags, frames
from slackwater.exchange.declaring import Meeting, Section
from slackwater.system.imports import after_import


def install() -> None:
    """Changes nothing for graphs that are built for another scheduler."""
    after_import("dask", names.install)
    after_import("dask._expr", _install_renaming)
    after_import("dask.array.core", mapped_files.install)
    after_import("dask.array.core", array_locks.install)
    after_import("dask.array.rechunk", arrays.install)
    after_import("dask.bag.core", bags.install)
    after_import("dask.dataframe.dask_expr", frames.install)
    after_import("dask.dataframe.dask_expr", seeds.install_for_frames)
    after_import("dask.dataframe.io.io", seeds.install_for_arrays)
    after_import("dask.bag.core", seeds.install_for_bags)


def _install_renaming(module: Any) -> None:
    divert(module.ProhibitReuse.__dask_graph__, _renamed)


def _renamed(original: Any, expr: Any) -> Any:
    """Dask renames a collection that a delayed call takes by nesting each task in a new one."""
    graph = original(expr)
    for key, node in graph.items():
        if getattr(node, "func", None) is expr._identity:
            (inner,) = node.args
            if isinstance(inner, Meeting | Section):
                graph[key] = inner.substitute({}, key=key)
    return graph
