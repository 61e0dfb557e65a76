"""A Submit's tasks, which the table reads from their bytes. Few ever become a TaskSpec."""

from __future__ import annotations

from array import array

from msgspec import DecodeError, Raw
from msgspec.msgpack import Decoder, encode

from slackwater.config.limits import EMBEDDED_LITERAL_BYTES
from slackwater.core.state.native import native
from slackwater.protocol.clients import Submit, TaskSpec

_SPEC, _SPECS = Decoder(TaskSpec), Decoder(list[TaskSpec])


class Specs:
    """If they can't be read there are none, and `fault` says why."""

    __slots__ = ("fault", "keys", "packed", "submit", "unusual")

    def __init__(self, submit: Submit) -> None:
        tasks: object = submit.tasks
        self.packed = tasks if isinstance(tasks, Raw) else Raw(encode(tasks))
        self.submit, self.fault = submit, ""
        try:
            keys, unusual = _survey(self.packed, len(submit.groups))
            self.unusual = {place: _SPEC.decode(each) for place, each in unusual.items()}
        except (ValueError, DecodeError) as error:
            keys, self.unusual, self.fault = b"", {}, _wrong_field(self.packed) or str(error)
        self.keys = array("q", keys)

    def decoded(self) -> list[TaskSpec]:
        return [] if self.fault else _SPECS.decode(self.packed)

    def uploaded_literals(self) -> list[tuple[int, int]]:
        """The keys and sizes of those that have files of their own."""
        return [
            (spec.key, spec.literal.size)
            for spec in self.unusual.values()
            if spec.literal is not None and spec.literal.size > EMBEDDED_LITERAL_BYTES
        ]


def _wrong_field(packed: Raw) -> str:
    try:
        _SPECS.decode(packed)
    except (ValueError, DecodeError) as error:
        return str(error)
    return ""


@native
def _survey(packed: Raw, groups: int, /) -> tuple[bytes, dict[int, bytes]]:
    """Their keys, and by their places those that Python must see: literals, exchanges, the first of
    each run with the same options, and any whose name, group or inputs may be wrong."""
