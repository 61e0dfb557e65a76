"""The pickles of NumPy's numbers and plain arrays, written and read without pickle.

Pickle spends most of its time on such a value in finding NumPy's names. But all of the pickle
except the data follows from the value's type and shape, so that is worked out once.
"""

from __future__ import annotations

import functools
import pickle
import re
from collections.abc import Callable
from typing import Any

from slackwater.serialization.canonical import Call

NAMES = frozenset(
    [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
    + ["bool", "float16", "float32", "float64", "complex64", "complex128"]
)
LONGEST_PICKLE = 400  # of those that are worth a look

_FRAME_START = 11  # after the protocol, and the frame's length
# What follows the data, or stands for it if it is out of band.
_NUMBER_TAIL = b"\x94\x86\x94R\x94."
_ARRAY_TAIL = b"\x94K\x00Nt\x94R\x94."
_BUFFER_TAIL = b"\x87\x94R\x94."
_LENGTHS = rb"(?:K.|M..|J....)+"
_SHAPE = rb"(?:\)|%b[\x85-\x87]\x94|\(%bt\x94)" % (_LENGTHS, _LENGTHS)
_SHAPE_AND_CODE = _SHAPE + rb"\x8c.[<>|][\w\[\]]+\x94"
_HEAD = re.compile(
    rb"\x80\x05\x95.{8}\x8c(?:"
    # ndarray and its arguments, as far as the start of a bytearray or a buffer
    rb"\x05numpy\x94\x8c\x07ndarray\x94\x93\x94(?:\(%b\x96.{8}|%b\x97)"
    # scalar, a dtype with its state, and the start of bytes
    rb"|.numpy\._?core\.multiarray\x94\x8c\x06scalar\x94\x93\x94"
    rb"\x8c\x05numpy\x94\x8c\x05dtype\x94\x93\x94\x8c.[biufc]\d+\x94\x89\x88\x87\x94R\x94"
    rb"\(K\x03\x8c\x01[<|]\x94NNNJ\xff{4}J\xff{4}K\x00t\x94bC.)"
    % (_SHAPE_AND_CODE, _SHAPE_AND_CODE),
    re.DOTALL,
).match


def pickled(value: Any, code: str) -> bytes:
    """A number, or a small contiguous array, whose `dtype_code` is `code`."""
    kind: Any = type(value)
    head, tail = _around(kind, code, value.shape)
    return head + (value.tobytes() if tail is _ARRAY_TAIL else value.data) + tail  # type: ignore[no-any-return]


@functools.lru_cache(maxsize=1024)
def _around(kind: Any, code: str, shape: tuple[int, ...]) -> tuple[bytes, bytes]:
    if kind.__name__ in NAMES:
        sample, size, tail = kind(0), kind(0).nbytes, _NUMBER_TAIL
    else:
        size, tail = kind(shape, code).nbytes, _ARRAY_TAIL
        sample = Call(kind, (shape, code, bytearray(size), 0, None))
    return pickle.dumps(sample, 5)[: -size - len(tail)], tail


def loaded(stream: bytes, buffers: list[Any]) -> Any:
    """None if it is a pickle of something else."""
    if (found := _HEAD(stream)) is None:
        return None
    make, size, tail = _reader(head := found[0])
    end = len(head) + size
    if stream[end:] != tail:
        return None
    if tail is _BUFFER_TAIL:
        return make(buffers[0])
    data = stream[len(head) : end]
    return make(data if tail is _NUMBER_TAIL else bytearray(data))


@functools.lru_cache(maxsize=1024)
def _reader(head: bytes) -> tuple[Callable[[Any], Any], int, bytes]:
    """What makes a value of the data after this head, how long that is, and what must follow."""
    if b"scalar" in head:
        return functools.partial(*_stack(head[:-2])), head[-1], _NUMBER_TAIL
    if head.endswith(pickle.NEXT_BUFFER):
        return functools.partial(*_stack(head[:-1])), 0, _BUFFER_TAIL
    ndarray, arguments = _stack(head[:-9] + pickle.TUPLE)
    return functools.partial(ndarray, *arguments), int.from_bytes(head[-8:], "little"), _ARRAY_TAIL


def _stack(start: bytes) -> Any:
    """What pickle has made once it has read so much."""
    return pickle.loads(pickle.MARK + start[_FRAME_START:] + pickle.TUPLE + pickle.STOP)
