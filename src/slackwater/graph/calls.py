"""Compiles `submit`, `map` and `scatter`, which need no graph."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from slackwater.graph import native
from slackwater.graph.batch import Batch, Reserve, Share
from slackwater.graph.encoding import EncodedStep, Encoder, Scope, unpicklable
from slackwater.graph.groups import group_of
from slackwater.graph.moulds import BLANK, blank_value
from slackwater.graph.nodes import name_of
from slackwater.protocol.clients import Options
from slackwater.serialization import loans, serialize

Call = tuple[Hashable, Sequence[Any], Mapping[str, Any]]  # name, arguments, keywords


def compile_calls(
    function: Callable[..., Any],
    calls: Sequence[Call],
    reserve: Reserve,
    options: Options | None = None,
    share: Share | None = None,
) -> Iterator[Batch]:
    encoder, cast_call = Encoder(reserve), native.builtin("cast_call")
    moulds, encoder.share = encoder.moulds, share

    def step(name: str, values: Iterable[Any], names: Iterable[str], scope: Scope) -> EncodedStep:
        call = encoder.call((function, *values), tuple(names), scope, together=len(calls) == 1)
        return name, range(len(scope.positions)) if scope.positions else (), call

    for number, (key, arguments, keywords) in enumerate(calls, reserve(len(calls))):
        if encoder.full:
            yield from encoder.flush(last=False)
        cast = cast_call(moulds, key, arguments, keywords)
        if not (type(cast) is tuple and encoder.add_cast(number, cast, 0, options)):
            name, group, values = name_of(key), group_of(key), (*arguments, *keywords.values())
            try:
                own = step(name, values, keywords, scope := Scope())
            except Exception as error:
                raise unpicklable(name, error) from error
            encoder.add_task(number, group, [own], scope, 0, options)
            if type(cast) is bytes and moulds.is_due(cast):
                blank = step(BLANK, map(blank_value, values), keywords, scope := Scope())
                encoder.add_mould(cast, group, [blank], scope, [values])
        encoder.batch.outputs[key] = number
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
