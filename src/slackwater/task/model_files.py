"""Notes which file each ONNX Runtime session was built from, as a twin has to build it again."""

from __future__ import annotations

import functools
import os
import time
import weakref
from typing import Any, NamedTuple


class Source(NamedTuple):
    file: tuple[int, ...]
    read_at: float


sources: weakref.WeakKeyDictionary[Any, Source] = weakref.WeakKeyDictionary()


def identity(path: Any) -> tuple[int, ...]:
    """Nothing, for a model that was given as bytes."""
    if not (isinstance(path, str | os.PathLike) and os.path.exists(path)):
        return ()
    status = os.stat(path)
    return status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns


def note_sources(onnxruntime: Any) -> None:
    build = onnxruntime.InferenceSession.__init__

    @functools.wraps(build)
    def build_and_note(self: Any, path_or_bytes: Any, *args: Any, **kwargs: Any) -> None:
        source = Source(identity(path_or_bytes), time.time())
        build(self, path_or_bytes, *args, **kwargs)
        is_plain = type(self) is onnxruntime.InferenceSession
        if is_plain and kwargs.keys() <= {"sess_options", "providers", "provider_options"}:
            sources[self] = source  # a second build would forget any other keyword

    onnxruntime.InferenceSession.__init__ = build_and_note
