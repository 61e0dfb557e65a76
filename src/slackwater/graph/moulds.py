"""Encodes one of many similar tasks, and casts the others' payloads from its pickle.

Tasks have one *shape* if they differ only in their names, their plain arguments and the keys of
their inputs. The encoder is given a copy of one with blanks in those places, and its payload, cut
at the blanks, is the shape's *mould*. system/native/graph/moulds.c finds shapes and fills the
gaps. What a cast loads as is what the encoder would have written for that task.
"""

from __future__ import annotations

import copy
import ctypes
import pickle
import secrets
import zlib
from collections.abc import Iterable
from typing import Any, NamedTuple

from dask.task_spec import DataNode

from slackwater.config.limits import KIB, MAX_PAYLOAD_BYTES
from slackwater.graph.batch import Handle
from slackwater.graph.nodes import MEMO_ENTRIES, TRANSPARENT, is_plain

WORTH_A_MOULD = 3  # tasks of one shape
LONGEST_PLAIN = KIB  # a longer mould is compressed
MOST_FILLING = 16 * KIB
MOST_FIXED = 1_024  # inputs that all tasks of a shape take
BLANK: Any = (1 << 62) | secrets.randbits(62)
_PICKLED_BLANK = pickle.LONG1 + b"\x08" + BLANK.to_bytes(8, "little")


class Mould(NamedTuple):
    pieces: tuple[bytes, ...]
    fixed: dict[int, int]  # the inputs that are not blank, with their positions
    group: str
    steps: int
    example: Any  # a shape has the addresses of its objects, so they must not be reused


class OrderedChains(ctypes.Structure):
    """A compiled graph, for casting. It has its arrays' addresses, and doesn't keep them alive."""

    _fields_ = (
        *((name, ctypes.py_object) for name in ("keys", "nodes", "options")),
        ("first_key", ctypes.c_int64),
        *((name, ctypes.c_void_p) for name in ("last_nodes", "uses")),  # by place
        *(
            (name, ctypes.c_void_p)
            for name in ("previous", "starts", "references", "rows", "sources")
        ),
    )


class Moulds(dict[bytes, Mould | None]):
    """By shape. Casting gives a task, or else its shape, or None if it can have no mould."""

    def __init__(self) -> None:
        self._seen: dict[bytes, int] = {}

    def is_due(self, shape: bytes) -> bool:
        """Counts a task that had no mould."""
        if len(self._seen) >= MEMO_ENTRIES:
            self._seen.clear()
        count = self._seen[shape] = self._seen.get(shape, 0) + 1
        return count >= WORTH_A_MOULD

    def add(
        self, shape: bytes, payload: bytes, inputs: Iterable[int], group: str, example: list[Any]
    ) -> None:
        """`example` has the steps that were blanked. A blank input has a negative key."""
        if len(self) >= MEMO_ENTRIES:
            self.clear()
        fixed = {key: position for position, key in enumerate(inputs) if key >= 0}
        mould = Mould((*payload.split(_PICKLED_BLANK),), fixed, group, len(example), example)
        fits = len(payload) + MOST_FILLING <= MAX_PAYLOAD_BYTES and len(fixed) <= MOST_FIXED
        whole = _unframed(mould, len(payload)) if fits else None
        self[shape] = _deflated(whole) if whole and len(payload) > LONGEST_PLAIN else whole


def _unframed(mould: Mould, length: int) -> Mould | None:
    """A frame states its length, and is optional. None if the pickle has several."""
    first, *others = mould.pieces
    is_whole = first[2:11] == pickle.FRAME + (length - 11).to_bytes(8, "little")
    return mould._replace(pieces=(first[:2] + first[11:], *others)) if is_whole else None


def _deflated(mould: Mould) -> Mould:
    """Its casts are a template and a row: see `program`. All that differs is then at the end."""
    template = zlib.compress((pickle.NONE + pickle.BINPERSID).join(mould.pieces))
    head = (
        pickle.PROTO + b"\5" + pickle.MARK + pickle.BINBYTES + len(template).to_bytes(4, "little")
    )
    between = (b"",) * (len(mould.pieces) - 2)
    return mould._replace(pieces=(head + template, *between, pickle.TUPLE + pickle.STOP))


def blank_value(value: Any) -> Any:
    if issubclass(type(value), Handle):
        return Handle(value.key, ~value.id)
    return BLANK if is_plain(value) else value


def blank_node(node: Any) -> Any:
    """Its references stay, and must be resolved to blank inputs."""
    if type(node) is DataNode:
        return DataNode("blank", blank_value(node.value))
    if type(node) not in TRANSPARENT:
        return blank_value(node)
    blank = copy.copy(node)
    blank.args = (*map(blank_node, node.args),)
    blank.kwargs = {name: blank_node(value) for name, value in node.kwargs.items()}
    return blank
