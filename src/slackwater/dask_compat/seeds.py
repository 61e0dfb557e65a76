"""Gives Dask's sampling of divisions the seed that it would have on one machine.

The divisions decide the order of equal rows after a sort, and the seed is the token of all that
the frame was made from. So that is described again as one machine would hold it: with values in
place of futures, Dask's tasks in place of ours (`twins`), and no marks (`names`).

A frame's history is lost where it is persisted, or becomes an array or a bag, and only its name is
passed on. So one machine's name is worked out there, while the futures are still at hand.
"""

from __future__ import annotations

import secrets
from collections.abc import Callable, Iterable
from contextlib import suppress
from copy import copy
from functools import partial
from operator import is_
from types import SimpleNamespace
from typing import Any

import numpy as np
from dask._expr import Expr
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import DataNode, Task
from dask.tokenize import normalize_token, tokenize

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import declaring, is_on
from slackwater.dask_compat.names import (
    Abridged,
    Form,
    Remote,
    hashed_again,
    mark_for,
    recording,
    unmarked,
)
from slackwater.dask_compat.twins import Builder, has_twin, stands_for, twin_of

_TWIN = "slackwater_twin"  # the attribute of an expression that builds its twin's tasks
_FRAME = "slackwater_frame"  # of a graph of delayed partitions: it gives their expression
_RENAMED = "slackwater_renamed"  # of an expression with futures: `_renamed` of it
_THEIRS = "slackwater_theirs"  # of a renamed one: what one machine would hold

# Takes futures and origins, and gives what is to be hashed for each.
Texts = Callable[[list[Any]], list[str]]


def normal_form(value: Any) -> str:
    """Runs on a worker, for `Remote.normal_forms`."""
    return repr(normalize_token(value))


def install_for_frames(package: Any) -> None:
    divert(package._quantiles.RepartitionQuantiles._layer, _sample)
    divert(package._shuffle._calculate_divisions, _calculate_divisions)
    divert(package._collection.FrameBase.to_delayed, _to_delayed)


def install_for_frames_to_arrays(module: Any) -> None:
    divert(module.create_array_collection, _to_array)


def install_for_frames_to_bags(module: Any) -> None:
    divert(module.to_bag, _to_bag)


def install_for_arrays(module: Any) -> None:
    divert(module.from_dask_array, _from_array)


def install_for_bags(module: Any) -> None:
    divert(module.Bag.to_dataframe, _from_bag)


class Label(str):
    """A persisted frame's, which goes wherever its operands go."""

    origin: Any = ""  # its `str` is one machine's name for the frame's keys, if they differ

    def follow(self, futures: Iterable[Any]) -> None:
        """Takes the frame's futures. Working out the name must not outlast their cancellation."""
        if not isinstance(self.origin, str | _Origin):
            self.origin.follow(futures)


def label_for(expr: Any, prefix: str) -> Label:
    """For the frame that is persisted from `expr`. It waits for nothing, and keeps no futures."""
    label = Label(prefix)
    if not _is_marked(expr):
        if any(_TWIN in vars(each) for each in expr.walk()):
            label.origin = _Origin(expr)
        return label
    operands = [each for inner in _inputs_first(expr) for each in inner.operands]
    is_abridged = any(isinstance(each, Abridged) and each.is_abridged for each in operands)
    if is_abridged and not (_found(operands, Remote) or _found(operands, Delayed)):
        label.origin = _Origin(expr)
        return label
    blanks: dict[str, Any] = {}

    def left_blank(values: list[Any]) -> list[str]:
        blanks.update(new := {secrets.token_hex(16): each for each in values})
        return list(new)

    with recording() as hashes:
        name = unmarked(_on_one_machine(expr, left_blank)._name)
    values = [str(each) if type(each) is _Origin else each for each in blanks.values()]
    if futures := [each for each in values if isinstance(each, Remote)]:
        naming = partial(hashed_again, name, hashes, list(blanks))
        label.origin = futures[0].from_normal_forms(naming, values)
    elif is_abridged:
        label.origin = hashed_again(name, hashes, list(blanks), *values)
    return label


class _Origin:
    """Is worked out only if it is needed, since a twin may take long to build."""

    def __init__(self, expr: Any) -> None:
        self._expr = expr

    def __str__(self) -> str:
        return str(_on_one_machine(self._expr, _awaited)._name)

    def __reduce__(self) -> Any:
        return str, (str(self),)


def _is_marked(expr: Any) -> bool:
    return bool(unmarked(str(expr._name)) != str(expr._name))


def _calculate_divisions(original: Any, frame: Any, other: Any, *args: Any, **kwargs: Any) -> Any:
    """Names decide the order in which Dask fuses steps, and so the seed."""
    other = _with_one_machines_names(other)
    return original(_with_one_machines_names(frame, only_known=True), other, *args, **kwargs)


def _to_array(original: Any, expr: Any) -> Any:
    expr = _with_one_machines_names(expr)
    return _with_twin(original(expr), expr)


def _to_bag(original: Any, df: Any, *args: Any, **kwargs: Any) -> Any:
    expr = _with_one_machines_names(df.expr)
    return _with_twin(original(type(df)(expr), *args, **kwargs), expr)


def _with_twin(made: Any, expr: Any) -> Any:
    """An array or a bag has a copy of its frame's graph, and so of our tasks."""
    if not is_on() or hasattr(made, "expr"):  # an array's expression has no layers
        return made
    name, layer = made.name, made.dask.layers[made.name]
    last = {key: layer[key] for key in flatten(made.__dask_keys__())}
    return stands_for(made, partial(_with_dasks_tasks, expr, name, last))


def _with_dasks_tasks(expr: Any, name: str, last: dict[Any, Any]) -> Any:
    with declaring():
        lowered = expr.optimize()
    with declaring(False):
        tasks = last | lowered.__dask_graph__()
    return SimpleNamespace(dask=HighLevelGraph.from_collections(name, tasks))


def _to_delayed(original: Any, frame: Any, optimize_graph: bool = True) -> Any:
    parts = original(frame, optimize_graph)
    if parts and _is_marked(frame.expr):
        lowered = frame.expr.optimize if optimize_graph else frame.expr.lower_completely
        setattr(parts[0].dask, _FRAME, Builder(lowered))
    return parts


def _with_one_machines_names(top: Any, only_known: bool = False) -> Any:
    """This waits for persisted data, and hashes it the first time."""
    for expr in _inputs_first(top) if _is_marked(top) and not only_known else ():
        if (operands := _in_full(expr.operands)) is not expr.operands:
            top = top.substitute(expr, type(expr)(*operands))
    for expr in list(top.walk()) if _is_marked(top) else ():
        if type(expr).__name__ != "FromGraph" or not _is_marked(expr) or _THEIRS in vars(expr):
            continue
        if _RENAMED not in vars(expr) and not only_known:
            with suppress(Exception):  # a failure is raised when something needs the data
                vars(expr)[_RENAMED] = _renamed(expr)
        if _RENAMED in vars(expr):
            top = top.substitute(expr, vars(expr)[_RENAMED])
    return top


def _in_full(operands: list[Any]) -> Any:
    new = [each.in_full() if isinstance(each, Abridged) else each for each in operands]
    return operands if all(map(is_, new, operands)) else new


def _renamed(expr: Any) -> Any:
    """With one machine's name and keys, once their marks are left out."""
    theirs, mark = _on_one_machine(expr, _awaited), mark_for(expr._name)
    layer, meta, divisions, keys, prefix = expr.operands
    if getattr(prefix, "origin", ""):
        keys = [(f"{name}-{mark}", at) for name, at in theirs.operand("keys")]
        layer = dict(zip(keys, map(layer.get, expr.operand("keys")), strict=True))
    token = unmarked(theirs.deterministic_token) + mark
    renamed = type(expr)(layer, meta, divisions, keys, str(prefix), _determ_token=token)
    vars(renamed)[_THEIRS] = theirs
    return renamed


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
    frame, *others = expr.operands
    token = unmarked(tokenize([_on_one_machine(frame, _awaited), *others]))
    seeded.operands[expr._parameters.index("random_state")] = int(token, 16) % np.iinfo("i4").max
    return original(seeded)


def _on_one_machine(top: Any, texts: Texts) -> Any:
    made: dict[str, Any] = {}
    names: dict[Builder, str] = {}

    def rebuilt(expr: Expr) -> Expr:
        return made[expr._name]  # type: ignore[no-any-return]

    def rekeyed(part: Any) -> Any:
        if not (lowered := getattr(part.dask, _FRAME, None)):
            return part
        if lowered not in names:
            names[lowered] = _on_one_machine(lowered(), texts)._name
        return Delayed((names[lowered], *part.key[1:]), {})

    for expr in _inputs_first(top):
        if _THEIRS in vars(expr):
            made[expr._name] = vars(expr)[_THEIRS]
            continue
        if type(expr).__name__ == "FromGraph":
            source = _leaf(vars(expr)[_TWIN]()) if _TWIN in vars(expr) else expr
            layer, meta, divisions, keys, prefix = expr.operands
            layer = _with_values(source.operand("layer"), texts)
            if (origin := getattr(prefix, "origin", "")) and (name := texts([origin])[0]):
                layer = {(name, at): value for (_, at), value in layer.items()}
                keys = sorted(layer)
            new = [layer, meta, divisions, keys, prefix]
        else:
            new = _replaced(_replaced(expr.operands, Expr, rebuilt), Delayed, rekeyed)
            new = _in_full(new)
        is_same = all(a is b for a, b in zip(new, expr.operands, strict=True))
        # Dask would hand out an expression that was made as usual to whoever asks for its name.
        made[expr._name] = expr if is_same else Expr.__new__(type(expr), *new)
    return rebuilt(top)


def _awaited(values: list[Any]) -> list[str]:
    is_future = isinstance(values[0], Remote)
    return values[0].normal_forms(values) if is_future else list(map(str, values))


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


def _with_values(layer: Any, texts: Texts) -> Any:
    futures = _found(layer, Remote)
    forms = dict(zip(futures, texts(futures), strict=True)) if futures else {}
    return _replaced(layer, Remote, lambda future: Form(forms[future]))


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
