"""Writes payloads in the language of `slackwater.program`, and lifts large values out of them."""

from __future__ import annotations

import pickle
import zlib
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container, Hashable, Mapping, Sequence
from contextvars import copy_context
from functools import partial
from itertools import chain
from operator import getitem
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

from dask.task_spec import Alias, DataNode, GraphNode, Task, TaskRef
from dask.utils import is_namedtuple_instance
from msgspec.structs import replace

from slackwater.config.limits import KIB, MAX_PAYLOAD_BYTES
from slackwater.dask_compat.expansion.templates import Template
from slackwater.graph import hazards, native
from slackwater.graph.batch import (
    REDUCE_HANDLE,
    BuriedHandle,
    GraphError,
    Handle,
    Share,
    note_value,
)
from slackwater.graph.filling import Filler
from slackwater.graph.moulds import Moulds
from slackwater.graph.nodes import (
    ATOMS,
    FEW_ITEMS,
    MEMO_ENTRIES,
    SUBGRAPH_ARGUMENTS,
    TRANSPARENT,
    Layout,
    Reader,
    is_fused,
    is_plain,
)
from slackwater.graph.tangles import Tangles, data_in, ignores_futures
from slackwater.program import (
    AFTER,
    CACHED,
    CALL,
    CONSTANT,
    DEFLATED,
    FRESH,
    INDIRECT,
    INPUT,
    LIST,
    SUBGRAPH,
    UNPACKED,
    Expression,
)
from slackwater.protocol.clients import Options, TaskSpec
from slackwater.serialization import links, loans, nans, serialize
from slackwater.serialization.class_news import take_news
from slackwater.serialization.generators import Naming
from slackwater.serialization.views import TODAYS_WAY
from slackwater.system.arithmetic import uses_numexpr

EMBEDDED_ARGUMENT_BYTES = 4 * KIB  # a larger argument or function becomes a literal
# A worker's records of one input take about 2 KiB, so more than this many come in packs.
MOST_UNPACKED, PACK_INPUTS = 32_768, 1_024
PACK_GROUP = "pack-inputs"

EncodedStep = tuple[str, Sequence[int], Expression]
Resolve = Callable[["Scope", Hashable], Expression]  # encodes a reference to a key


def unpicklable(name: str, error: Exception) -> Exception:
    if isinstance(error, GraphError):
        return GraphError(f"task {name}: {error}")
    return pickle.PicklingError(
        f"task {name} can't be sent to the cluster, because its function or an argument "
        f"can't be pickled ({type(error).__name__}: {error})"
    )


def _no_graph(scope: Scope, key: Hashable) -> Expression:
    raise KeyError(key)


class Scope:
    """The inputs of one task or subgraph, numbered in order of first use."""

    __slots__ = ("loaded", "positions", "resolve", "used")

    def __init__(self, resolve: Resolve = _no_graph) -> None:
        self.positions: dict[Any, int] = {}
        self.used: dict[int, None] = {}  # by the current step
        self.resolve = resolve
        self.loaded: dict[int, tuple[Expression, Any]] | None = None  # see `Encoder._sharing`

    def take(self, source: Any) -> Expression:
        positions = self.positions
        position = positions.setdefault(source, len(positions))
        self.used[position] = None
        return INPUT, position


class Encoder:
    """Encodes the tasks of one submission. What they share is pickled only once."""

    def __init__(
        self,
        filler: Filler,
        reader: Reader | None = None,
        constants: Mapping[Hashable, Any] | None = None,
    ) -> None:
        """`constants` has the data that a graph's tasks refer to by key."""
        self.filler = filler
        self.moulds = Moulds()
        self.share: Share | None = None
        self._numexpr = uses_numexpr()
        self._reader, self._constants, self._tangles = reader, constants or {}, Tangles()
        self._naming = Naming()
        self.news_for = filler.bulletin.news_for if filler.bulletin else None
        self._cast_chains = native.builtin("cast_chains")
        # Entries keep their objects alive, so that an identity is never reused.
        self._small: dict[int, tuple[Expression, Any]] = {}
        self._large: dict[int, tuple[int, Any]] = {}
        self._bodies: dict[int, tuple[Any, list[Any], Any]] = {}
        self._futures: dict[int, None] = {}  # in the value that is being pickled

    def add_task(
        self,
        key: int,
        group: str,
        steps: list[EncodedStep],
        scope: Scope,
        uses: int,
        options: Options | None,
    ) -> TaskSpec:
        if self.news_for and scope.positions and (news := self.news_for(scope.positions)):
            steps = self._with_news(news, steps, scope)
        if len(scope.positions) > MOST_UNPACKED:
            steps, scope = self._packed(steps, list(scope.positions), options)
        if len(payload := self._payload(steps)) > MAX_PAYLOAD_BYTES:
            payload = self._payload(self._lifted(steps, scope))
        deps, index = list(scope.positions), self.filler.index_of(group)
        spec = TaskSpec(key, steps[-1][0], index, deps, payload, uses, len(steps), options)
        return self.filler.add(spec)

    def cast(self, chains: int, start: int, stop: int) -> tuple[list[TaskSpec], bytes | None]:
        """Adds tasks in order while they have moulds, and gives the shape of one that has none.

        `chains` is the address of an `OrderedChains`.
        """
        filler, (count, size) = self.filler, self.filler.room
        given = chains, start, min(stop, start + count), size, self._cell
        tasks, size, shape = self._cast_chains(self.moulds, filler.groups, self.news_for, *given)
        if tasks:
            filler.add_all(tasks, size)
        return tasks, shape

    def _cell(self, value: Any) -> Expression:
        """For a column's value that is not of Python's own types. None if it takes an input."""
        try:
            expression = self.value(value, scope := Scope())
        except Exception:  # its task is then encoded by itself, and named in the error
            return None
        return None if scope.positions else expression

    def add_mould(
        self, shape: bytes, group: str, blanks: list[EncodedStep], scope: Scope, example: list[Any]
    ) -> None:
        if scope.loaded is None:
            self.moulds.add(shape, self._payload(blanks), scope.positions, group, example)
        else:  # its blanks are not in the order of its arguments
            self.moulds[shape] = None

    def _payload(self, steps: list[EncodedStep]) -> bytes:
        as_here: list[Any] = [(*step, False, True) for step in steps] if self._numexpr else [*steps]
        as_here[0] = *steps[0], False, self._numexpr, TODAYS_WAY
        payload = pickle.dumps(as_here, 5)
        return pickle.dumps(nans.by_name(as_here), 5) if nans.may_be_in([payload]) else payload

    def _with_news(self, news: Any, steps: list[EncodedStep], scope: Scope) -> list[EncodedStep]:
        """Has them catch up with changes to the classes that their inputs may hold."""
        told = self.value(news, scope, "classes")
        first = CALL, (), self.value(take_news, scope), told
        literal = [told[1]] if told[0] == INPUT else []
        return [(name, (*at, *literal), (AFTER, first, each)) for name, at, each in steps]

    def _packed(
        self, steps: list[EncodedStep], inputs: list[int], options: Options | None
    ) -> tuple[list[EncodedStep], Scope]:
        """Adds tasks that put the inputs in lists, and has the steps take those instead."""
        scope, index = Scope(), self.filler.index_of(PACK_GROUP)
        # They open the values, so they run only where their user may.
        options = options and replace(options, gang=None, sets_up=False, once=False, writes=False)
        for start in range(0, len(inputs), PACK_INPUTS):
            name, deps = f"{steps[-1][0]}-inputs-{start}", inputs[start : start + PACK_INPUTS]
            step = name, range(len(deps)), (LIST, *[(INPUT, at) for at in range(len(deps))])
            scope.take(key := self.filler.reserve(1))
            self.filler.add(TaskSpec(key, name, index, deps, self._payload([step]), 1, 0, options))
        packed: list[EncodedStep] = []
        for name, positions, expression in steps:
            packs = tuple(dict.fromkeys(at // PACK_INPUTS for at in positions))
            packed.append((name, packs, (UNPACKED, packs, PACK_INPUTS, expression)))
        return packed, scope

    def _lifted(self, steps: list[EncodedStep], scope: Scope) -> list[EncodedStep]:
        """The steps with their expressions in literals, when they are too large for a payload."""
        lifted: list[EncodedStep] = []
        for name, inputs, expression in steps:
            literal = scope.take(self.filler.lift(serialize(expression), f"{name}-arguments"))
            lifted.append((name, (*inputs, literal[1]), (INDIRECT, literal)))
        return lifted

    def step(self, key: Hashable, node: Any, scope: Scope) -> Expression:
        self._naming.step = key
        data = data_in(node, self._constants, [])
        return self._sharing(data, partial(self.node, node), scope, self._constants)

    def _sharing(
        self,
        data: Sequence[Any],
        encode: Callable[[Scope], Expression],
        scope: Scope,
        constants: Container[Hashable] = (),
    ) -> Expression:
        """Encodes a call, in which an object that several of its `data` hold is still one object.

        Those are loaded first, as values of a subgraph.
        """
        linked, repeated = self._tangles.find(data)
        if not (linked or repeated):
            return encode(scope)
        outer: list[Expression] = []

        def resolve(inner: Scope, key: Hashable) -> Expression:
            if key in constants:
                return scope.resolve(inner, key)
            outer.append(scope.resolve(scope, key))
            return inner.take((len(outer) - 1,))

        inner = Scope(resolve)
        steps: list[Expression] = []
        inner.loaded = loaded = dict[int, tuple[Expression, Any]]()
        if linked:
            steps.append(self._linked(linked, inner))
            take = CALL, (), self.value(getitem, inner), (INPUT, -1)
            loaded |= {id(each): ((*take, at), each) for at, each in enumerate(linked)}
        for each in repeated:
            steps.append(self.value(each, inner))
            loaded[id(each)] = (INPUT, -len(steps)), each
        scope.loaded = {}
        body = [(-at, each, ()) for at, each in enumerate([*steps, encode(inner)], 1)]
        inputs = (scope.take(at) if type(at) is int else outer[at[0]] for at in inner.positions)
        return SUBGRAPH, body, *inputs

    def _linked(self, values: list[Any], scope: Scope) -> Expression:
        """Gives a list of them, in which they share what they did."""
        if (whole := self._tangles.as_one(values)) is not None:
            return self._with_futures(whole, scope)
        with self._naming:
            parts = self._tangles.parts(values, self.filler.batch.owners)
        return CALL, (), *[self.value(each, scope) for each in (links.load, *parts)]

    def node(self, node: Any, scope: Scope) -> Expression:
        """Encodes a node of a Dask graph, or one of its arguments."""
        kind = type(node)
        if kind is Task:
            resolve, small, function = scope.resolve, scope.loaded or self._small, node.func
            self._naming.task = node
            if entry := small.get(id(function)):
                function = entry[0]
            elif type(function) is Template:
                return self._filled(function, node.args, scope)
            elif is_fused(node):
                return self._subgraph(node, scope)
            else:
                function = self.value(function, scope)
            if keywords := node.kwargs:
                parts = [CALL, tuple(keywords), function]
                arguments = (*node.args, *keywords.values())
            else:
                parts, arguments = [CALL, (), function], node.args
            for argument in arguments:
                kind = type(argument)
                if kind is TaskRef:
                    parts.append(resolve(scope, argument.key))
                elif kind in ATOMS:
                    parts.append(argument)
                else:
                    entry = small.get(id(argument))
                    parts.append(entry[0] if entry else self.node(argument, scope))
            return tuple(parts)
        if kind in TRANSPARENT:
            items = [self.node(argument, scope) for argument in node.args]
            return self._container(node.klass, items, scope)
        if kind is DataNode:
            return self.value(node.value, scope)
        if not isinstance(node, GraphNode | TaskRef):
            return self.value(node, scope)
        if isinstance(node, Alias | TaskRef):
            return scope.resolve(scope, node.target if isinstance(node, Alias) else node.key)
        inputs: list[Expression] = []  # a class of node that only its own code can run
        for key in sorted(node.dependencies, key=str):
            inputs += self.value(key, scope), scope.resolve(scope, key)
        return CALL, (), self.value(node, scope), self._container(dict, inputs, scope)

    def value(self, value: Any, scope: Scope, name: str = "", uses: int = 0) -> Expression:
        """Encodes plain data, in which only handles are replaced."""
        if entry := (scope.loaded and scope.loaded.get(id(value))) or self._small.get(id(value)):
            return entry[0]
        kind = type(value)
        if is_plain(value):
            return (CONSTANT, value) if kind is tuple else value
        if kind is list and len(value) <= FEW_ITEMS and ATOMS.issuperset(map(type, value)):
            return LIST, *value
        if kind is dict and _are_keywords(value):  # Dask makes such a dict anew for each block
            items = [self.value(each, scope) for each in (dict, *value.values())]
            return CALL, tuple(value), *items
        if isinstance(value, Handle):
            return scope.take(value.id)
        if entry := self._large.get(id(value)):
            return scope.take(entry[0])
        try:
            return self._serialised(value, scope, name, uses)
        except BuriedHandle:
            if isinstance(value, defaultdict):
                factory, plain = self.value(value.default_factory, scope), dict(value)
                return CALL, (), self.value(kind, scope), factory, self.value(plain, scope)
            if not is_namedtuple_instance(value):  # a subclass becomes a plain one, as on Dask
                kind = next((each for each in kind.__mro__ if each in _REBUILDABLE), kind)
            if kind not in _REBUILDABLE and not is_namedtuple_instance(value):
                return self._with_futures(value, scope, name, uses)
            parts = [*chain.from_iterable(value.items())] if isinstance(value, dict) else [*value]

        def rebuild(scope: Scope) -> Expression:
            return self._container(kind, [self.value(part, scope) for part in parts], scope)

        return rebuild(scope) if scope.loaded else self._sharing(parts, rebuild, scope)

    def _with_futures(self, value: Any, scope: Scope, name: str = "", uses: int = 0) -> Expression:
        context = copy_context()
        context.run(REDUCE_HANDLE.set, _as_unused if ignores_futures(value) else self._as_reference)
        return context.run(self._serialised, value, scope, name, uses)

    def _as_reference(self, handle: Handle) -> Any:
        self._futures[handle.id] = None
        return handle.as_reference()

    def call(self, values: Sequence[Any], keywords: tuple[str, ...], scope: Scope) -> Expression:
        """Encodes a function and its arguments, of which the last have `keywords`."""

        def encode(scope: Scope) -> Expression:
            return CALL, keywords, *[self.value(each, scope) for each in values]

        return self._sharing(values, encode, scope)

    def _serialised(self, value: Any, scope: Scope, name: str, uses: int) -> Expression:
        with self._naming:
            data = serialize(sent := hazards.guarded(value))
            data = loans.lend(sent, data, self.filler.batch.owners)
        if data.size > EMBEDDED_ARGUMENT_BYTES or self._futures:
            add = partial(self.filler.lift, data, name or f"{type(value).__name__}-argument", uses)
            key = self.share(data, add) if self.share and not self._futures else add()
            if self._futures:
                self.filler.batch.contents[key], self._futures = list(self._futures), {}
            self._large[id(value)] = key, value
            note_value(key, sent)
            return scope.take(key)
        expression = CACHED if _is_function(sent) else FRESH, data.tobytes()
        hazards.check_pickle(expression[1])
        note_value(expression[1], sent)
        if len(self._small) >= MEMO_ENTRIES:
            self._small.clear()
        if not isinstance(value, GraphNode | TaskRef):  # elsewhere, these mean their results
            self._small[id(value)] = expression, value
        return expression

    def _container(self, kind: Any, items: list[Expression], scope: Scope) -> Expression:
        if issubclass(kind, dict):
            items = [(LIST, *pair) for pair in zip(items[::2], items[1::2], strict=True)]
        if kind is list:
            return LIST, *items
        if hasattr(kind, "_make"):
            return CALL, (), self.value(kind, scope), *items
        return CALL, (), self.value(kind, scope), (LIST, *items)

    def _subgraph(self, fused: Task, scope: Scope) -> Expression:
        assert self._reader
        layout = self._reader.layout(fused)
        if not layout.order:
            return self.node(fused.args[layout.inputs[fused.args[1]]], scope)
        body, sources, _ = self._shared_body(layout, partial(self._body, layout))
        arguments = [
            scope.take(source) if type(source) is int else self.node(fused.args[source[0]], scope)
            for source in sources
        ]
        return SUBGRAPH, scope.take(body) if type(body) is int else body, *arguments

    def _filled(self, template: Template, arguments: Sequence[Any], scope: Scope) -> Expression:
        entry = self._bodies.get(id(template))
        if entry is None or type(entry[0]) is list:
            entry = self._shared_body(template, partial(self._template_body, template))
        body, literals, _ = entry
        parts = [SUBGRAPH, scope.take(body) if type(body) is int else body]
        for each in arguments:
            is_key = type(each) is TaskRef
            parts.append(scope.resolve(scope, each.key) if is_key else self.node(each, scope))
        return (*parts, *map(scope.take, literals)) if literals else tuple(parts)

    def _template_body(self, template: Template) -> tuple[list[Any], list[Any]]:
        """It takes the template's arguments in order, and then the cluster keys that follow it."""
        assert self._reader
        layout = self._reader.lay_out(template.graph, template.output, template.inputs)
        body, sources = self._body(layout, len(template.inputs))
        return body, sources[len(template.inputs) :]

    def _shared_body(self, owner: Any, make: Callable[[], Any]) -> tuple[Any, list[Any], Any]:
        if entry := self._bodies.get(id(owner)):
            body, sources, _ = entry
            if type(body) is list:  # it is shared, so from now on it is worth caching
                data = serialize(body)
                if data.size <= EMBEDDED_ARGUMENT_BYTES:
                    body = DEFLATED, zlib.compress(data.tobytes())
                else:
                    body = self.filler.lift(data, "subgraph")
        else:
            body, sources = make()
            if len(self._bodies) >= MEMO_ENTRIES:
                self._bodies.clear()
        entry = self._bodies[id(owner)] = body, sources, owner
        return entry

    def _body(self, layout: Layout, in_order: int = 0) -> tuple[list[Any], list[Any]]:
        """Returns the body, and for each input a cluster key or (the outer argument's place,)."""
        local = {key: -1 - number for number, key in enumerate(layout.order)}

        def resolve(scope: Scope, key: Hashable) -> Expression:
            return (INPUT, local[key]) if key in local else scope.take((layout.inputs[key],))

        last_user = {used: key for key, needs in layout.order.items() for used in needs}
        inner = Scope(resolve)
        inner.positions = {(SUBGRAPH_ARGUMENTS + at,): at for at in range(in_order)}
        body = []
        for key, needs in layout.order.items():
            finished = {local[used] for used in needs if last_user[used] is key and used in local}
            node = self._tangles.with_data_inside(layout.graph[key])
            step = self._sharing(data_in(node, {}, []), partial(self.node, node), inner)
            body.append((local[key], step, tuple(finished)))
        return body, list(inner.positions)


_REBUILDABLE = frozenset({list, tuple, set, frozenset, dict, OrderedDict})


def _as_unused(handle: Handle) -> Any:
    return Handle, (handle.key, handle.id)


def _are_keywords(value: dict[Any, Any]) -> bool:
    return len(value) <= FEW_ITEMS and all(
        type(name) is str and is_plain(name) and (is_plain(each) or _is_named_class(each))
        for name, each in value.items()
    )


def _is_named_class(value: Any) -> bool:
    return type(value) is type and value.__module__ in ("builtins", "numpy")


def _is_function(value: Any) -> bool:
    """Other callables, such as partials and bound methods, carry data that a call may change."""
    return isinstance(value, FunctionType | type) or (
        isinstance(value, BuiltinFunctionType) and isinstance(value.__self__, ModuleType)
    )
