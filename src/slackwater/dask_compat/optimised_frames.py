"""`dask.optimize` takes the keys that sort first in the whole graph for a frame's partitions.

Those may be an exchange's, or any other step's. Such a frame is left as it was: it is optimised as
it is computed.
"""

from __future__ import annotations

from typing import Any

from dask.base import optimize, unpack_collections

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on


def install(_: object) -> None:
    divert(optimize, _optimize)


def _optimize(original: Any, /, *args: Any, traverse: bool = True, **kwargs: Any) -> Any:
    given, repack = unpack_collections(*args, traverse=traverse)
    if not (given and is_on()):
        return original(*args, traverse=traverse, **kwargs)
    pairs = zip(given, original(*given, traverse=False, **kwargs), strict=True)
    return repack([old if _has_other_keys(new, old) else new for old, new in pairs])


def _has_other_keys(new: Any, old: Any) -> bool:
    from dask.dataframe.dask_expr._collection import FrameBase

    if not isinstance(new, FrameBase):
        return False
    own = old.__dask_keys__()
    return bool(new.expr.operand("keys")[: len(own)] != own)
