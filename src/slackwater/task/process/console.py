"""Forwards what a task prints and warns to its user."""

from __future__ import annotations

import contextlib
import io
import os
import sys
import time
import warnings
from typing import Any

from slackwater.config.limits import KIB
from slackwater.protocol.base import Output
from slackwater.task import worker
from slackwater.task.link import Link

MAX_TASK_BYTES = 256 * KIB
BATCH_BYTES = 8 * KIB
PROMPT_MESSAGES = 50  # after this many in one task, lines wait for company
BATCH_SECONDS = 0.2
WARNING_OVERHEAD = 256  # so that the bound on bytes also bounds their number


class Console:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._stream = "stdout"
        self._pending = bytearray()
        self._bytes = self._messages = 0
        self._sent_at = 0.0
        self._warned = False
        self._files = [self._open(1), self._open(2)]
        self._spares = [os.dup(1), os.dup(2)]
        self._wrappers: dict[int, Any] = {}  # of user code's, which would close what they wrap

    def begin_task(self) -> None:
        if sys.stdout is not self._files[0] or sys.stderr is not self._files[1]:
            self._take_back()
        if not worker.has_actor:
            warnings.showwarning = self._warn
        self._bytes = self._messages = 0

    def end_task(self, left_traces: bool) -> None:
        out, err = self._files
        are_ours = getattr(sys, "stdout", None) is out and getattr(sys, "stderr", None) is err
        if left_traces or not are_ours or out.buffer is None or err.buffer is None:
            self._take_back()
        if self._pending:
            self._flush()
        if self._warned:
            self._warned = False
            with warnings.catch_warnings():  # forgets what was shown: the next user hasn't seen it
                pass

    def _open(self, descriptor: int) -> io.TextIOWrapper:
        sink = _Sink(self, "stdout" if descriptor == 1 else "stderr", descriptor)
        return io.TextIOWrapper(sink, "utf-8", "backslashreplace", write_through=True)

    def _take_back(self) -> None:
        """User code may have wrapped, detached or closed the streams and their descriptors."""
        if worker.has_actor:
            return
        for at, name in enumerate(("stdout", "stderr")):
            stream: Any = getattr(sys, name, None)
            if stream is not self._files[at]:
                with contextlib.suppress(Exception):
                    stream.flush()
                    is_ours = type(getattr(stream, "buffer", None)) is _Sink
                    if stream.fileno() in (1, 2) and not is_ours:
                        self._wrappers[id(stream)] = stream
            if self._files[at].buffer is None:
                self._files[at] = self._open(at + 1)
            setattr(sys, name, self._files[at])
        del stream
        for descriptor, spare in enumerate(self._spares, 1):
            try:
                os.get_inheritable(descriptor)
            except OSError:  # the next file to be opened would get what libraries log
                os.dup2(spare, descriptor)

    def write(self, stream: str, data: bytes) -> bool:
        """False if no task is running, so that there is nobody to tell."""
        with self._link.lock:
            if self._link.task is None:
                return False
            if self._bytes > MAX_TASK_BYTES:
                return True
            if stream != self._stream or stream == "warning":
                self._flush()
                self._stream = stream
                self._bytes += WARNING_OVERHEAD if self._messages > PROMPT_MESSAGES else 0
            self._pending += data[: max(MAX_TASK_BYTES - self._bytes, 0)]
            self._bytes += len(data)
            if self._bytes > MAX_TASK_BYTES:
                self._flush()
                self._send("stderr", f"\n[output past {MAX_TASK_BYTES // KIB} KiB is not shown]\n")
            elif stream == "warning":
                self._flush()
            elif b"\n" in data and self._is_due():
                self._flush(self._pending.rfind(b"\n") + 1)
            return True

    def _is_due(self) -> bool:
        return (
            self._messages < PROMPT_MESSAGES
            or len(self._pending) >= BATCH_BYTES
            or time.monotonic() - self._sent_at >= BATCH_SECONDS
        )

    def _flush(self, size: int | None = None) -> None:
        if text := self._pending[:size].decode(errors="replace"):
            del self._pending[:size]
            self._send(self._stream, text)

    def _send(self, stream: str, text: str) -> None:
        if self._link.task is not None:
            self._link.send(Output(self._link.task, stream, text))
        self._messages += 1
        self._sent_at = time.monotonic()

    def _warn(self, message: Any, category: type[Warning], *_: Any, **__: Any) -> None:
        self._warned = True
        data = f"{category.__name__}: {message}".encode(errors="backslashreplace")
        if not self.write("warning", data):
            os.write(2, data + b"\n")


class _Sink(io.RawIOBase):
    def __init__(self, console: Console, stream: str, descriptor: int) -> None:
        self.name = f"<{stream}>"
        self._console = console
        self._stream = stream
        self._descriptor = descriptor

    def write(self, data: Any) -> int:
        data = bytes(data)
        if not self._console.write(self._stream, data):
            os.write(self._descriptor, data)
        return len(data)

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor

    def close(self) -> None:
        """Later tasks need it open."""
