"""Exceptions as bytes, of bounded size, with their chains and tracebacks.

A packed exception is a brief form, in which large attributes are shortened. If any was, the whole
exceptions follow, compressed. The last four bytes are the brief form's length, so that whoever is
short of memory can keep only that.
"""

from __future__ import annotations

import contextlib
import io
import pickle
import zlib
from collections.abc import Iterator
from types import TracebackType
from typing import Any

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.base import BRIEF_LENGTH_BYTES, sendable
from slackwater.serialization import class_data
from slackwater.serialization.canonical import Call
from slackwater.serialization.fields import fields_of, restore
from slackwater.serialization.fingerprints import fingerprint
from slackwater.serialization.values import deserialize, serialize

BRIEF_BYTES = 32 * KIB  # for each exception in a chain
BRIEF_ATTRIBUTE_BYTES = KIB  # a larger attribute of a larger exception is shortened
MAX_EXCEPTION_BYTES = 8 * MIB  # for a whole chain, compressed: it passes through the scheduler
MAX_UNCOMPRESSED_BYTES = 64 * MIB
MAX_CHAIN = 8
MAX_FRAMES = 100
MAX_MESSAGE_CHARS = 4000


class RemoteError(Exception):
    """Stands in for an exception that could not be carried between processes."""


def describe_exception(error: BaseException) -> str:
    """One bounded line such as "KeyError: 'x'"."""
    return f"{type(error).__name__}: {_message(error)}".removesuffix(": ")


def exception_chain(error: BaseException) -> Iterator[BaseException]:
    """The exception, then what it was raised from or while handling, and so on."""
    link: BaseException | None = error
    seen = set()
    while link is not None and id(link) not in seen:
        seen.add(id(link))
        yield link
        link = link.__cause__ if link.__cause__ is not None else link.__context__


def pack_exception(error: BaseException) -> bytes:
    """Keeps the type, the attributes, the chain and the tracebacks, as far as they can be kept."""
    links = []
    wholes: dict[int, bytes] = {}
    for place, link in zip(range(MAX_CHAIN), exception_chain(error), strict=False):
        packed = _pack_alone(link, MAX_UNCOMPRESSED_BYTES)
        if len(packed) > BRIEF_BYTES:
            whole = zlib.compress(packed, 1)
            if len(whole) + sum(map(len, wholes.values())) <= MAX_EXCEPTION_BYTES:
                wholes[place] = whole
            packed = _pack_alone(link, BRIEF_BYTES)
        frames, caused = _frames(link.__traceback__), link.__cause__ is not None
        links.append((packed, describe_exception(link), frames, caused, link.__suppress_context__))
    brief = pickle.dumps(links, 5)
    rest = pickle.dumps(wholes, 5) if wholes else b""
    return brief + rest + len(brief).to_bytes(BRIEF_LENGTH_BYTES, "little")


def unpack_exception(data: bytes, text: str) -> BaseException:
    """Never raises: an exception that can't be rebuilt here becomes a RemoteError."""
    inner: BaseException | None = None
    with contextlib.suppress(Exception):
        file = io.BytesIO(data)
        links = pickle.load(file)
        wholes = pickle.load(file) if len(data) - file.tell() > BRIEF_LENGTH_BYTES else {}
        for place in reversed(range(len(links))):
            packed, description, frames, caused, suppress = links[place]
            error = _unpack_alone(zlib.decompress(wholes[place])) if place in wholes else None
            error = _unpack_alone(packed) if error is None else error
            error = RemoteError(description) if error is None else error
            # Frozen dataclasses refuse plain assignment.
            BaseException.__setattr__(error, "__cause__" if caused else "__context__", inner)
            BaseException.__setattr__(error, "__suppress_context__", suppress)
            inner = error.with_traceback(_traceback(frames))
        if inner is not None:
            return inner
    return RemoteError(text)


def _message(error: BaseException) -> str:
    try:
        text = str(error)
    except Exception:
        return "<unprintable>"
    return sendable(text if len(text) <= MAX_MESSAGE_CHARS else text[:MAX_MESSAGE_CHARS] + "...")


def _pack_alone(error: BaseException, limit: int) -> bytes:
    """The most faithful form that is within the limit and comes back with the same type."""
    kind, message = type(error), _message(error)
    for exact in (True, False):  # a message may hold an address, or quote its argument
        for form in _forms(error, limit):
            with contextlib.suppress(Exception):
                packed = serialize(form)
                if packed.size <= limit:
                    copy = _unpack_alone(data := packed.tobytes())
                    if type(copy) is kind and (not exact or _agree(_message(copy), message)):
                        return data
    return b""


def _agree(one: str, other: str) -> bool:
    """Whether two messages are the same, as far as a shortened argument reaches."""
    return one[: BRIEF_ATTRIBUTE_BYTES // 2] == other[: BRIEF_ATTRIBUTE_BYTES // 2]


def _forms(error: BaseException, limit: int) -> Iterator[Any]:
    yield error
    if isinstance(error, BaseExceptionGroup):
        members = [_as_member(each, limit // len(error.exceptions)) for each in error.exceptions]
        yield Call(_unpack_group, (type(error), error.message, members), vars(error))
    kind, message = type(error), _message(error)
    state = vars(error) | fields_of(error)
    state = {name: value for name, value in state.items() if fingerprint(value) is not None}
    yield kind, error.args, state
    yield Call(kind, error.args, state, None, None, restore)  # `__init__` may set hidden fields
    yield kind, (message,), state
    short = {name: _shortened(value) for name, value in state.items()}
    if state:
        short["__notes__"] = [*short.get("__notes__", ()), "Its large attributes were shortened."]
    yield kind, tuple(map(_shortened, error.args)), short
    yield kind, (message,), short
    yield kind, (message,), {}


def _as_member(error: BaseException, limit: int) -> tuple[bytes, str]:
    return _pack_alone(error, limit), describe_exception(error)


def _unpack_group(kind: type, message: str, members: list[tuple[bytes, str]]) -> BaseException:
    errors = [(_unpack_alone(packed), text) for packed, text in members]
    group: BaseException = BaseExceptionGroup.__new__(
        kind, message, [RemoteError(text) if each is None else each for each, text in errors]
    )
    return group


def _shortened(value: Any) -> Any:
    if isinstance(value, str | bytes | bytearray):
        return value[:BRIEF_ATTRIBUTE_BYTES]
    with contextlib.suppress(Exception):
        if serialize(value).size <= BRIEF_ATTRIBUTE_BYTES:
            return value
    return [] if isinstance(value, list) else f"<a {type(value).__name__} that was left out>"


def _unpack_alone(data: bytes) -> BaseException | None:
    token = class_data.in_failure.set(True)
    try:
        form = deserialize(memoryview(bytearray(data)))
        if isinstance(form, BaseException):
            return form
        kind, args, state = form  # its __init__ may want other arguments than it keeps
        error: BaseException = kind.__new__(kind, *args)
        BaseException.__setattr__(error, "args", args)
        restore(error, state)
    except Exception:
        return None
    finally:
        class_data.in_failure.reset(token)
    return error


def _frames(traceback: TracebackType | None) -> list[tuple[str, str, int]]:
    frames = []
    while traceback is not None:
        code = traceback.tb_frame.f_code
        frames.append((code.co_filename, code.co_name, traceback.tb_lineno or 0))
        traceback = traceback.tb_next
    del frames[MAX_FRAMES // 2 : -MAX_FRAMES // 2]
    return frames


def _traceback(frames: list[tuple[str, str, int]]) -> TracebackType | None:
    import tblib

    entry = None
    for filename, name, line in reversed(frames):
        code = {"co_filename": filename, "co_name": name}
        frame = {"f_globals": {}, "f_code": code, "f_lineno": line}
        entry = {"tb_frame": frame, "tb_lineno": line, "tb_next": entry}
    return tblib.Traceback.from_dict(entry).as_traceback() if entry else None
