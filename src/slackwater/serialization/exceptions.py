"""Exceptions as bytes, of bounded size, with their chains and tracebacks."""

from __future__ import annotations

import contextlib
import pickle
from collections.abc import Iterator
from types import TracebackType
from typing import Any

from slackwater.config.limits import KIB
from slackwater.serialization.values import deserialize, fingerprint, serialize

MAX_EXCEPTION_BYTES = 32 * KIB  # for each exception in a chain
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
    """Keeps the type, the chain and the tracebacks, as far as they can be kept."""
    links = [
        (
            _pack_alone(link),
            describe_exception(link),
            _frames(link.__traceback__),
            link.__cause__ is not None,
            link.__suppress_context__,
        )
        for link, _ in zip(exception_chain(error), range(MAX_CHAIN), strict=False)
    ]
    return pickle.dumps(links, 5)


def unpack_exception(data: bytes, text: str) -> BaseException:
    """Never raises: an exception that can't be rebuilt here becomes a RemoteError."""
    inner: BaseException | None = None
    with contextlib.suppress(Exception):
        for packed, description, frames, caused, suppress in reversed(pickle.loads(data)):
            error = _unpack_alone(packed)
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
    text = text if len(text) <= MAX_MESSAGE_CHARS else text[:MAX_MESSAGE_CHARS] + "..."
    return text.encode(errors="backslashreplace").decode()


def _pack_alone(error: BaseException) -> bytes:
    """The most faithful form that is small and comes back with the same type."""
    kind, message = type(error), _message(error)
    state = {name: value for name, value in vars(error).items() if fingerprint(value) is not None}
    forms: list[Any] = [error, (kind, error.args, state)]
    forms += [(kind, (message,), state), (kind, (message,), {})]
    for exact in (True, False):  # a message may hold an address, or quote its argument
        for form in forms:
            with contextlib.suppress(Exception):
                packed = serialize(form)
                if packed.size <= MAX_EXCEPTION_BYTES:
                    copy = _unpack_alone(data := packed.tobytes())
                    if type(copy) is kind and (not exact or _message(copy) == message):
                        return data
    return b""


def _unpack_alone(data: bytes) -> BaseException | None:
    try:
        form = deserialize(memoryview(bytearray(data)))
        if isinstance(form, BaseException):
            return form
        kind, args, state = form  # its __init__ may want other arguments than it keeps
        error: BaseException = kind.__new__(kind, *args)
        BaseException.__setattr__(error, "args", args)
        vars(error).update(state)
    except Exception:
        return None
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
