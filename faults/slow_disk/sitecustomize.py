"""Stands in for a machine's slow disk, in every process that has this folder on its path.

The file that FAULTS_DISK names holds two doubles: the bytes a second that the disk moves, or 0
while it is well, and the time at which it will have done all that it has been asked.

A limit on files' sizes stands for a failing disk, and is the worker's alone: its children lift it.
"""

import fcntl
import os
import resource
import struct
import time
from collections.abc import Callable
from typing import Any


def _slowed(call: Callable[..., Any], size_of: Callable[[Any], int]) -> Callable[..., Any]:
    def slow(descriptor: int, what: Any, *more: Any) -> Any:
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:  # as only spill files are opened
            _take_turn(size_of(what))
        return call(descriptor, what, *more)

    return slow


def _take_turn(size: int) -> None:
    """Takes no lock, which a frozen worker could keep. A race only makes the disk a bit faster."""
    with open(os.environ["FAULTS_DISK"], "r+b", buffering=0) as file:
        rate, free_at = struct.unpack("dd", file.read())
        if not rate:
            return
        free_at = max(free_at, time.monotonic()) + size / rate
        file.seek(8)
        file.write(struct.pack("d", free_at))
    time.sleep(max(free_at - time.monotonic(), 0))


resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
if "FAULTS_DISK" in os.environ:
    from slackwater.system import ranges

    os.pwrite = _slowed(os.pwrite, len)
    os.preadv = _slowed(os.preadv, lambda buffers: sum(map(len, buffers)))
    ranges.read_ranges = _slowed(ranges.read_ranges, lambda numbers: sum(numbers[1::3]))
