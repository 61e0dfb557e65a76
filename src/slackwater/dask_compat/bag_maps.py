"""Has Python's own `map` run `Bag.map` in a task: Dask's takes several times as long an item."""

from __future__ import annotations

from typing import Any

from slackwater.dask_compat.diverting import divert
from slackwater.serialization.storing import is_of_a_release


def install(module: Any) -> None:
    divert(module.map_chunk, _map_chunk)


def _map_chunk(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Dask's own iterator is needed for several bags, whose lengths it compares. And a release's
    task may have stored it, in bytes that must come out the same again."""
    match chunk := original(*args, **kwargs):
        case object(f=function, iters=[items], nkws=0) if not is_of_a_release():
            return map(function, items)
    return chunk
