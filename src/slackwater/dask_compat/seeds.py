"""Gives Dask's sampling of divisions the seed that it would have on one machine.

The divisions decide the order of equal rows after a sort, and the seed is the token of all that
the frame was made from. So that is described again as one machine would hold it: with values in
place of futures, Dask's tasks in place of ours (`twins`), and no marks (`names`).
"""

from __future__ import annotations

from collections.abc import Callable
from copy import copy
from typing import Any

import numpy as np
from dask._expr import Expr
from dask.task_spec import DataNode, Task
from dask.tokenize import normalize_token, tokenize

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.names import Remote, unmarked
from slackwater.dask_compat.twins import has_twin, twin_of

_TWIN = "slackwater_twin"  # the attribute of an expression that builds its twin's tasks
_ORIGIN = "slackwater_origin"  # the attribute of a persisted one that has what it was made from


def normal_form(value: Any) -> str:
    """Runs on a worker, for `Remote.normal_forms`."""
    return repr(normalize_token(value))


def install_for_frames(package: Any) -> None:
    divert(package._quantiles.RepartitionQuantiles._layer, _sample)


def install_for_arrays(module: Any) -> None:
    divert(module.from_dask_array, _from_array)


def install_for_bags(module: Any) -> None:
    divert(module.Bag.to_dataframe, _from_bag)


def persisted_from(expr: Any, build: Callable[[Any], Any], futures: Any) -> Any:
    """Builds a frame whose keys are named after `expr`, which has another name if it has a twin.

    An expression with futures is not kept, since that would keep their results.
    """
    frame = build(futures)
    if unmarked(expr._name) == expr._name and any(_TWIN in vars(e) for e in expr.walk()):
        vars(_leaf(frame))[_ORIGIN] = expr
    return frame


def _from_array(original: Any, *args: Any, **kwargs: Any) -> Any:
    given = by_name(original, args, kwargs)
    frame = original(**given)
    if has_twin(given["x"]):
        vars(_leaf(frame))[_TWIN] = lambda: original(**given | {"x": twin_of(given["x"])})
    return frame


def _from_bag(original: Any, bag: Any, *args: Any, **kwargs: Any) -> Any:
    frame = original(bag, *args, **kwargs)
    if has_twin(bag):
        given = by_name(original, (bag, *args), kwargs) | {"meta": frame._meta, "columns": None}
        vars(_leaf(frame))[_TWIN] = lambda: original(**given | {"self": twin_of(bag)})
    return frame


def _leaf(frame: Any) -> Any:
    return next(expr for expr in frame.expr.walk() if not expr.dependencies())


def _sample(original: Any, expr: Any) -> Any:
    if expr.random_state is not None:
        return original(expr)
    seeded = object.__new__(type(expr))  # the same expression under the same name
    vars(seeded).update(vars(expr), operands=list(expr.operands))
    token = unmarked(tokenize(_on_one_machine(expr.operands)))
    seeded.operands[expr._parameters.index("random_state")] = int(token, 16) % np.iinfo("i4").max
    return original(seeded)


def _on_one_machine(operands: list[Any]) -> list[Any]:
    frame, *others = operands
    made: dict[str, Any] = {}

    def rebuilt(expr: Expr) -> Expr:
        return made[expr._name]  # type: ignore[no-any-return]

    for expr in _inputs_first(frame):
        if type(expr).__name__ == "FromGraph":
            source = _leaf(vars(expr)[_TWIN]()) if _TWIN in vars(expr) else expr
            layer, meta, divisions, keys, prefix = expr.operands
            layer = _with_values(source.operand("layer"))
            if _ORIGIN in vars(expr):
                (origin,) = _on_one_machine([vars(expr)[_ORIGIN]])
                layer = {(origin._name, at): value for (_, at), value in layer.items()}
                keys = sorted(layer)
            new = [layer, meta, divisions, keys, prefix]
        else:
            new = _replaced(expr.operands, Expr, rebuilt)
        is_same = all(a is b for a, b in zip(new, expr.operands, strict=True))
        made[expr._name] = expr if is_same else type(expr)(*new)
    return [rebuilt(frame), *others]


def _inputs_first(top: Expr) -> list[Any]:
    """Unlike `walk`, this finds the members of a fused expression too."""
    ordered: dict[str, Expr] = {}
    stack = [top]
    while stack:
        inputs = _found(stack[-1].operands, Expr)
        if waiting := [each for each in inputs if each._name not in ordered]:
            stack += waiting
        else:
            ordered[stack[-1]._name] = stack[-1]
            stack.pop()
    return list(ordered.values())


def _with_values(layer: Any) -> Any:
    futures = _found(layer, Remote)
    forms = dict(zip(futures, futures[0].normal_forms(futures), strict=True)) if futures else {}
    return _replaced(layer, Remote, lambda future: _Value(forms[future]))


def _found(value: Any, kind: type) -> list[Any]:
    found: list[Any] = []

    def note(each: Any) -> Any:
        found.append(each)
        return each

    _replaced(value, kind, note)
    return found


def _replaced(value: Any, kind: type, replace: Callable[[Any], Any]) -> Any:
    """Replaces each `kind` in containers and tasks. What has nothing to replace is not copied."""
    if isinstance(value, kind):
        return replace(value)
    if isinstance(value, DataNode):
        inner = _replaced(value.value, kind, replace)
        return value if inner is value.value else DataNode(value.key, inner)
    if isinstance(value, Task):
        if (args := _replaced(value.args, kind, replace)) is not value.args:
            value = copy(value)
            value.args, value._token = args, None
        return value
    if type(value) not in (list, tuple, dict):
        return value
    old = value.values() if type(value) is dict else value
    new = [_replaced(each, kind, replace) for each in old]
    if all(a is b for a, b in zip(new, old, strict=True)):
        return value
    return dict(zip(value, new, strict=True)) if type(value) is dict else type(value)(new)


class _Value:
    """Is hashed as the value whose normal form it has."""

    def __init__(self, form: str) -> None:
        self._form = form

    def __dask_tokenize__(self) -> _Value:
        return self

    def __repr__(self) -> str:
        return self._form
