# mypy: disable-error-code="empty-body"
"""A Submit's tasks, which the table reads from their bytes. Few ever become a TaskSpec."""

from __future__ import annotations

from array import array
from collections.abc import Iterator
from functools import lru_cache

from msgspec import DecodeError, Raw
from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from slackwater.config.limits import EMBEDDED_LITERAL_BYTES
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.native import native
from slackwater.core.state.records import Batch, Group, Result, Task
from slackwater.protocol.clients import Options, Submit, TaskSpec

SHARED_OPTIONS = 4_096  # more than an exchange has teams

_SPEC, _SPECS, _OPTIONS = Decoder(TaskSpec), Decoder(list[TaskSpec]), Decoder(Options)
_PLAIN = Options()


class Specs:
    """If they can't be read there are none, and `fault` says why."""

    __slots__ = ("_spans", "_start", "fault", "keys", "packed", "submit", "unusual")

    def __init__(self, submit: Submit) -> None:
        tasks: object = submit.tasks
        self.packed = tasks if isinstance(tasks, Raw) else Raw(encode(tasks))
        self.submit, self.fault = submit, ""
        try:
            keys, self._start, self._spans = _survey(self.packed, len(submit.groups))
            view = memoryview(self.packed)
            self.unusual = [_SPEC.decode(view[start:end]) for start, end in self._spans]
        except (ValueError, DecodeError) as error:
            self._start, self._spans = len(self.packed), []
            keys, self.unusual, self.fault = b"", [], _wrong_field(self.packed) or str(error)
        self.keys = array("q", keys)

    def decoded(self) -> list[TaskSpec]:
        return [] if self.fault else _SPECS.decode(self.packed)

    def pieces(self) -> Iterator[tuple[memoryview, TaskSpec | None]]:
        """All their bytes in order, for `make_tasks`. Each unusual one is a piece by itself."""
        view, at = memoryview(self.packed), self._start
        for (start, end), spec in zip(self._spans, self.unusual, strict=True):
            if at < start:
                yield view[at:start], None
            yield view[start:end], spec
            at = end
        if at < len(view):
            yield view[at:], None

    def uploaded_literals(self) -> list[tuple[int, int]]:
        """The keys and sizes of those that have files of their own."""
        return [
            (spec.key, spec.literal.size)
            for spec in self.unusual
            if spec.literal is not None and spec.literal.size > EMBEDDED_LITERAL_BYTES
        ]


def lean(options: Options) -> Options:
    """An equal record that shares what it can. Each task of a wide exchange has its own."""
    if options.team is None or options.workers or options.resources:
        return options
    return _shared(encode(options))


@lru_cache(SHARED_OPTIONS)
def _shared(packed: bytes) -> Options:
    return replace(_OPTIONS.decode(packed), workers=_PLAIN.workers, resources=_PLAIN.resources)


def _wrong_field(packed: Raw) -> str:
    try:
        _SPECS.decode(packed)
    except (ValueError, DecodeError) as error:
        return str(error)
    return ""


@native
def _survey(packed: Raw, groups: int, /) -> tuple[bytes, int, list[tuple[int, int]]]:
    """Their keys, where the first begins, and the spans of the unusual: literals, exchanges, the
    first of each run with the same options, and any whose name, group or inputs may be wrong."""


@native
def make_tasks(
    piece: memoryview,
    options: Options | None,
    groups: list[Group],
    batch: Batch,
    tasks: KeyMap[Task],
    further_results: KeyMap[Result],
    patterns: dict[Group, bytes],
    /,
) -> tuple[list[Task], list[Task]]:
    """Makes a piece's records, puts them in `tasks`, and lists them as their inputs' dependents.

    Those that have options get these. `patterns` keeps, from piece to piece, the payloads that
    others are abridged against. Returns the tasks, and those of them that name an unknown input.
    """
