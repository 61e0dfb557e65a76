"""Puts `dask.annotate(once=True)` and `repeatable=True` into the tasks themselves.

Dask drops annotations when it optimises, when one kind of collection is made from another, and
from all dataframes. It never drops a task's function. Stored tasks name `Marked` and `same`.
"""

from __future__ import annotations

import copy
import inspect
import sys
from collections.abc import Callable, Mapping
from enum import IntFlag
from functools import partial, wraps
from typing import Any, ClassVar
from weakref import WeakSet

from dask.base import get_annotations, is_dask_collection
from dask.blockwise import Blockwise
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.task_spec import Task
from dask.tokenize import normalize_token
from dask.utils import funcname

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.expansion.reductions import Reduction
from slackwater.dask_compat.expansion.templates import Template, make_task
from slackwater.dask_compat.lifetimes import CACHE, current_lifetime
from slackwater.dask_compat.names import Form, mark_for
from slackwater.dask_compat.private import execute_subgraph

ANNOTATIONS = ("once", "repeatable")


class Mark(IntFlag):
    NONE = 0
    ONCE = 1
    REPEATABLE = 2
    WRITES = 4
    ADDS = 8  # to what is there, so no one may call it repeatable
    OPENS = 16  # see Options.opens


class Marked:
    """A function, the mark of any task that has it, and for how long a frame's step is cached."""

    alive: ClassVar[WeakSet[Marked]] = WeakSet()  # with none, no graph need be searched for one
    cached: ClassVar[WeakSet[Marked]] = WeakSet()

    def __init__(self, mark: Mark, function: Callable[..., Any], seconds: int = 0) -> None:
        self.mark, self.__wrapped__, self.__name__ = mark, function, funcname(function)
        self.seconds = seconds
        if mark:
            self.alive.add(self)
        if seconds:
            self.cached.add(self)

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return self.__wrapped__(*args, **kwargs)

    def __reduce__(self) -> Any:
        return Marked, (self.mark, self.__wrapped__, *[self.seconds] * bool(self.seconds))

    def __dask_tokenize__(self) -> Any:
        """Its function's, with a mark that does not move a sort's seed."""
        form = repr(normalize_token(self.__wrapped__))
        return Form(form + mark_for(f"{self.mark:d} {self.seconds}"))


def same(value: Any) -> Any:
    return value


def mark_in(annotations: Mapping[str, Any]) -> Mark:
    if not annotations:
        return Mark.NONE
    for name in ANNOTATIONS:
        if annotations.get(name) not in (None, False, True):
            raise TypeError(
                f"the annotation {name!r} must be True or False, not {annotations[name]!r}"
            )
    once, repeatable = map(annotations.get, ANNOTATIONS)
    if once and repeatable:
        raise ValueError(
            "a task can't be both 'once' and 'repeatable'; inside one of these annotations, "
            "set it to False to use the other"
        )
    return Mark.ONCE if once else Mark.REPEATABLE if repeatable else Mark.NONE


def current_mark() -> Mark:
    return mark_in(get_annotations())


def install(_: Any) -> None:
    divert(vars(HighLevelGraph)["from_collections"].__func__, _from_collections)


def _from_collections(
    original: Any, cls: Any, name: Any, layer: Any, dependencies: Any = ()
) -> Any:
    """Every step of a delayed value, an array or a bag is added by this."""
    if (mark := current_mark()) and not _is_converted(name, layer):
        layer = _marked_layer(mark, layer)
    return original(cls, name, layer, dependencies)


def _is_converted(name: Any, layer: Any) -> bool:
    """`to_delayed` makes one layer of all that was built before."""
    return str(name).startswith("delayed-") and name not in layer


def _marked_layer(mark: Mark, layer: Any) -> Any:
    if isinstance(layer, HighLevelGraph):
        return layer
    if isinstance(layer, Blockwise):
        layer = copy.copy(layer)
        layer.task = _marked_tasks(mark, {None: layer.task})[None]
        vars(layer).pop("_cached_dict", None)
    elif isinstance(layer, MaterializedLayer) and not isinstance(layer, Reduction):
        layer = copy.copy(layer)
        layer.mapping = _marked_tasks(mark, layer.mapping)
    else:
        layer = _marked_tasks(mark, layer)
    return layer


def _marked_tasks(mark: Mark, tasks: Mapping[Any, Any]) -> dict[Any, Any]:
    made: dict[int, Marked] = {}  # so that a function is still pickled once

    def marked(function: Any) -> Any:
        if type(function) is Marked:
            return function
        return made.get(id(function)) or made.setdefault(id(function), Marked(mark, function))

    def task(node: Any) -> Any:
        if type(node) is tuple and node and callable(node[0]):
            return marked(node[0]), *node[1:]
        if type(node) is not Task:
            return node
        if node.func is execute_subgraph or type(node.func) is Template:
            return Task(node.key, marked(same), node)
        return make_task(node.key, marked(node.func), node.args, node.kwargs)

    return {key: task(node) for key, node in tasks.items()}


def install_for_frames(package: Any) -> None:
    """The mark goes to what can have an effect: users' functions, readers and writers."""
    frames, groups = package._collection, package._groupby
    divert(frames.FrameBase.__init__, _init_frame)
    for function in (frames.map_partitions, frames.map_overlap, frames.from_map):
        divert(function, _with_marked_functions)
    divert(frames.read_parquet.__wrapped__, _read_parquet)
    for kind, names in (
        (frames.FrameBase, ["reduction"]),
        (frames.DataFrame, ["apply", "map", "combine"]),
        (frames.Series, ["apply", "map", "combine"]),
        (frames.Index, ["map"]),
        (groups.GroupBy, ["apply", "transform"]),
        (sys.modules["dask.dataframe.groupby"].Aggregation, ["__init__"]),
    ):
        for name in names:
            setattr(kind, name, _marking(getattr(kind, name)))


def install_for_windows(module: Any) -> None:
    module.Rolling.apply = _marking(module.Rolling.apply)


def _init_frame(original: Any, frame: Any, expr: Any) -> None:
    """Dask would warn that the marks are ignored."""
    if (annotations := get_annotations()) and annotations.keys() <= {*ANNOTATIONS, CACHE}:
        frame._expr = expr
    else:
        original(frame, expr)


def _marking(method: Any) -> Any:
    @wraps(method)
    def marking(*args: Any, **kwargs: Any) -> Any:
        return _with_marked_functions(method, *args, **kwargs)

    return marking


_FUNCTIONS = frozenset({"func", "function", "arg", "chunk", "combine", "aggregate", "agg"})


def _is_users(value: Any) -> bool:
    """Dask builds its own readers and methods from the same calls."""
    while type(value) is partial:
        value = value.func
    module = str(getattr(value, "__module__", "")).partition(".")[0]
    return module not in ("dask", "slackwater")


def _with_marked_functions(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    mark, seconds = current_mark(), current_lifetime()
    if not (mark or seconds):
        return original(*args, **kwargs)

    def marked(name: str, value: Any) -> Any:
        is_function = name in _FUNCTIONS and callable(value) and not is_dask_collection(value)
        if not is_function or type(value) is Marked:
            return value
        lifetime = seconds if _is_users(value) else 0
        return Marked(mark, value, lifetime) if mark or lifetime else value

    names = list(inspect.signature(original).parameters)
    args = (*map(marked, names, args), *args[len(names) :])
    return original(*args, **{name: marked(name, value) for name, value in kwargs.items()})


def _read_parquet(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """It has no function to mark, so it reads all the columns that it was given."""
    frame = original(*args, **kwargs)
    if not (mark := current_mark()):
        return frame
    from dask.dataframe import from_graph

    frame = frame.optimize(fuse=False)
    tasks = _marked_tasks(mark, frame.__dask_graph__())
    return from_graph(tasks, frame._meta, frame.divisions, frame.__dask_keys__(), "read_parquet")


def install_for_writing_parquet(module: Any) -> None:
    divert(module.to_parquet, _to_parquet)


def _to_parquet(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Its one function is that which names the files."""
    if not (mark := current_mark()):
        return original(*args, **kwargs)
    options = inspect.signature(original).bind(*args, **kwargs)
    naming = options.arguments.get("name_function") or "part.{}.parquet".format
    options.arguments["name_function"] = Marked(mark, naming)
    return original(*options.args, **options.kwargs)
