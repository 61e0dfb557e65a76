"""Compiles `submit`, `map` and `scatter`, which need no graph."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from slackwater.graph import native
from slackwater.graph.batch import Batch, Reserve, Share, note_value
from slackwater.graph.encoding import EncodedStep, Encoder, Scope, unpicklable
from slackwater.graph.filling import Filler
from slackwater.graph.groups import group_of
from slackwater.graph.moulds import BLANK, blank_value
from slackwater.graph.nodes import name_of
from slackwater.protocol.clients import Options, TaskSpec
from slackwater.serialization import loans, serialize

Call = tuple[Hashable, Sequence[Any], Mapping[str, Any]]  # name, arguments, keywords


def compile_calls(
    function: Callable[..., Any],
    calls: Sequence[Call],
    reserve: Reserve,
    options: Options | None = None,
    share: Share | None = None,
) -> Iterator[Batch]:
    filler = Filler(reserve)
    encoder, cast_call = Encoder(filler), native.builtin("cast_call")
    moulds, encoder.share = encoder.moulds, share

    def step(name: str, values: Iterable[Any], names: Iterable[str], scope: Scope) -> EncodedStep:
        call = encoder.call((function, *values), tuple(names), scope)
        return name, range(len(scope.positions)) if scope.positions else (), call

    for number, (key, arguments, keywords) in enumerate(calls, reserve(len(calls))):
        if filler.full:
            yield from filler.flush(last=False)
        cast = cast_call(
            moulds, filler.groups, encoder.news_for, number, options, key, arguments, keywords
        )
        if type(cast) is TaskSpec:
            filler.add(cast)
        else:
            name, group, values = name_of(key), group_of(key), (*arguments, *keywords.values())
            try:
                own = step(name, values, keywords, scope := Scope())
            except Exception as error:
                raise unpicklable(name, error) from error
            encoder.add_task(number, group, [own], scope, 0, options)
            if type(cast) is bytes and moulds.is_due(cast):
                blank = step(BLANK, map(blank_value, values), keywords, scope := Scope())
                encoder.add_mould(cast, group, [blank], scope, [values])
        filler.batch.outputs[key] = number
    if filler.batch.tasks:
        yield from filler.flush(last=True)


def compile_literals(values: Iterable[tuple[Hashable, Any]], reserve: Reserve) -> Iterator[Batch]:
    filler = Filler(reserve)
    for name, value in values:
        try:
            data = loans.lend(value, serialize(value), filler.batch.owners)
        except Exception as error:
            raise unpicklable(name_of(name), error) from error
        number = filler.batch.outputs[name] = reserve(1)
        filler.add_literal(number, name_of(name), group_of(name), data, uses=0, steps=1)
        note_value(number, value)
        if filler.full:
            yield from filler.flush(last=True)
    if filler.batch.tasks:
        yield from filler.flush(last=True)
