"""Notices that an allocation failed, even if user code caught the error.

No single sign is enough. C's errno belongs to one thread and is overwritten by the next failing
call. numpy and Arrow raise their own classes. Python takes plain MemoryErrors from a free list.
"""

from __future__ import annotations

import ctypes
import errno
import opcode
import re
from collections.abc import Iterator
from typing import Any

from slackwater.serialization import exception_chain
from slackwater.task import libc

_ARGS_OFFSET = object.__basicsize__ + ctypes.sizeof(ctypes.c_void_p)  # in an exception
_MARK = id(())  # harmless as `args`, should another thread take the object as it is marked
_RAISE = opcode.opmap["RAISE_VARARGS"]
_SYMPTOMS = (  # how C libraries put it, which is all there is to go by in another thread
    r"(?i)can't start new thread|failed to launch worker thread|bad_alloc|allocation (error|fail)"
    r"|(out of|not enough|insufficient) memory"
    r"|(cannot|can't|could not|failed to|unable to) allocate memory"
)


class ShortageWatch:
    def __init__(self) -> None:
        self._sizes: list[int] = []  # of the allocations that libraries reported; 0 if unknown
        self._hooked: set[type] = set()
        self._address = 0
        self.arm()

    def arm(self) -> None:
        self._sizes.clear()
        # The next MemoryError will reuse this dead one's memory, and so wipe the mark.
        address = id(MemoryError())
        if address != self._address:
            self._address = address
            self._mark = ctypes.c_size_t.from_address(address + _ARGS_OFFSET)
        self._mark.value = _MARK
        libc.errno.value = 0

    def saw_failure(self) -> bool:
        return self._saw_refusal() or self._mark.value != _MARK

    def explains(self, error: BaseException) -> bool:
        """Whether more memory might have prevented an exception."""
        if self._saw_refusal():
            return True
        raised_by_hand = False
        for link in _every_link(error):
            if isinstance(link, MemoryError):
                if not _came_from_raise_statement(link):
                    return True
                raised_by_hand = True
            elif _is_symptom(link):
                return True
        return not raised_by_hand and self.saw_failure()

    def wanted(self) -> int:
        """The smallest size known to have failed: a huge one may have been only a probe."""
        return min(filter(None, self._sizes), default=0)

    def record(self, size: int) -> None:
        if len(self._sizes) < 100:
            self._sizes.append(size)

    def hook_libraries(self) -> None:
        """Call after an import, which may have defined new kinds of MemoryError."""
        for kind in MemoryError.__subclasses__():
            if kind not in self._hooked and kind.__module__.startswith(("numpy.", "pyarrow.")):
                self._hooked.add(kind)
                self._hook(kind)

    def _hook(self, kind: Any) -> None:
        original = kind.__init__

        def initialise(error: MemoryError, *args: Any) -> None:
            original(error, *args)
            self.record(_size_of(error))

        kind.__init__ = initialise

    def _saw_refusal(self) -> bool:
        return libc.errno.value == errno.ENOMEM or bool(self._sizes)


def _size_of(error: MemoryError) -> int:
    size = getattr(error, "_total_size", None)
    if size is None:
        match = re.search(r"of size (\d+)", str(error))
        size = match[1] if match else 0
    return min(int(size), 1 << 60)


def _every_link(error: BaseException, depth: int = 3) -> Iterator[BaseException]:
    for link in exception_chain(error):
        yield link
        if depth and isinstance(link, BaseExceptionGroup):
            for member in link.exceptions:
                yield from _every_link(member, depth - 1)


def _is_symptom(error: BaseException) -> bool:
    if isinstance(error, OSError) and error.errno == errno.ENOMEM:
        return True
    message = error.args[0] if error.args else None
    if not isinstance(message, str) or _came_from_raise_statement(error):
        return False
    return re.search(_SYMPTOMS, message[:1000]) is not None


def _came_from_raise_statement(error: BaseException) -> bool:
    traceback = error.__traceback__
    while traceback is not None and traceback.tb_next is not None:
        traceback = traceback.tb_next
    if traceback is None or traceback.tb_lasti < 0:
        return False
    return traceback.tb_frame.f_code.co_code[traceback.tb_lasti :][:1] == bytes([_RAISE])
