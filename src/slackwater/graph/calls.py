"""Compiles `submit`, `map` and `scatter`, which need no graph."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from slackwater.graph.batch import Batch, Reserve
from slackwater.graph.encoding import Encoder, Scope, unpicklable
from slackwater.graph.groups import group_of
from slackwater.graph.nodes import name_of
from slackwater.protocol.clients import Options
from slackwater.serialization import loans, serialize

Call = tuple[Hashable, Sequence[Any], Mapping[str, Any]]  # name, arguments, keywords


def compile_calls(
    function: Callable[..., Any],
    calls: Sequence[Call],
    reserve: Reserve,
    options: Options | None = None,
) -> Iterator[Batch]:
    encoder = Encoder(reserve)
    for key, arguments, keywords in calls:
        if encoder.full:
            yield from encoder.flush(last=False)
        name, scope = name_of(key), Scope()
        try:
            values = function, *arguments, *keywords.values()
            call = encoder.call(values, tuple(keywords), scope, together=len(calls) == 1)
        except Exception as error:
            raise unpicklable(name, error) from error
        step = name, range(len(scope.positions)) if scope.positions else (), call
        number = encoder.batch.outputs[key] = reserve(1)
        encoder.add_task(number, group_of(key), [step], scope, 0, options)
    if encoder.batch.tasks:
        yield from encoder.flush(last=True)


def compile_literals(values: Iterable[tuple[Hashable, Any]], reserve: Reserve) -> Iterator[Batch]:
    encoder = Encoder(reserve)
    for name, value in values:
        try:
            data = loans.lend(value, serialize(value), encoder.batch.owners)
        except Exception as error:
            raise unpicklable(name_of(name), error) from error
        number = encoder.batch.outputs[name] = reserve(1)
        encoder.add_literal(number, name_of(name), group_of(name), data, uses=0, steps=1)
        if encoder.full:
            yield from encoder.flush(last=True)
    if encoder.batch.tasks:
        yield from encoder.flush(last=True)
