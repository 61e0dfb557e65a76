"""Stores the arrays of one value that share memory as views of one buffer, so that they still do.

A *host* is a stretch of memory that some of the value's arrays cover with no gap. So it holds
nothing that is not part of the value.
"""

from __future__ import annotations

import sys
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass
from operator import attrgetter
from typing import Any

from slackwater.serialization import canonical, views

MOST_GROWTH = 4  # of what is stored or sent, so that views that overlap in part still do


@dataclass(slots=True, eq=False)
class Host:
    start: int  # addresses
    stop: int
    data: Any  # an array that starts there; in the end, all its bytes
    padding: int = 0  # zeros before those
    array: Any = None  # if it is just one


def hosts_of(arrays: list[Any]) -> list[Host]:
    """Those that hold several of the arrays, in order."""
    if len(arrays) < 2 or all(each.base is None for each in arrays):
        return []
    from numpy.lib.stride_tricks import as_strided

    spans = [Host(*_bounds(each), each) for each in arrays if _is_bytes(each)]
    hosts: list[Host] = []
    for each in sorted(spans, key=attrgetter("start")):
        if not each.data.flags.forc:
            continue
        if hosts and each.start < hosts[-1].stop:
            hosts[-1].stop = max(hosts[-1].stop, each.stop)
        else:
            hosts.append(Host(each.start, each.stop, each.data))
    guests = Counter(_around(hosts, each.start, each.stop) for each in spans)
    hosts = [each for each in hosts if guests[each] > 1]
    for each in hosts:
        each.data = as_strided(bytes_of(each.data), [each.stop - each.start], [1])
    for each in sorted(spans, key=attrgetter("data.dtype.alignment")):
        if each.data.flags.aligned and (host := _around(hosts, each.start, each.stop)):
            _pad(host, (host.start - each.start) % each.data.dtype.alignment)
    return hosts


def stretches(objects: list[Any]) -> list[list[Any]]:
    """The arrays among them, in order, in groups whose bounds overlap."""
    spans = [Host(*_bounds(each), each) for each in objects if _is_array(each) and _is_bytes(each)]
    groups: list[list[Any]] = []
    stop = 0
    for each in sorted(spans, key=attrgetter("start")):
        if each.start >= stop:
            groups.append([])
        groups[-1].append(each.data)
        stop = max(stop, each.stop)
    return groups


def union_of(stretch: list[Any]) -> Any:
    """All the bytes of a stretch of arrays with no gaps."""
    from numpy.lib.stride_tricks import as_strided

    size = max(_bounds(each)[1] for each in stretch) - stretch[0].ctypes.data
    return as_strided(bytes_of(stretch[0]), [size], [1])


def _pad(host: Host, count: int) -> None:
    """So that an array that lies in it is loaded aligned."""
    import numpy as np

    if count > host.padding:
        host.data, host.padding = np.pad(host.data[host.padding :], (count, 0)), count


def host_of(value: Any, hosts: list[Host]) -> Host | None:
    can_lie = hosts and _is_array(value) and _is_bytes(value)
    return _around(hosts, *_bounds(value)) if can_lie else None


def reduce(array: Any, dtype: Any, hosts: list[Host]) -> Any:
    """NotImplemented unless it lies in a host."""
    if (host := host_of(array, hosts)) is None or host.data is array:
        return NotImplemented
    offset = array.ctypes.data - host.start + host.padding
    return load, (is_writeable(array), array.shape, dtype, host.data, offset, array.strides)


def is_writeable(array: Any) -> bool:
    """Once it is loaded."""
    return array.flags.writeable or not views.has_repeats(array)


def anchors_of(host: Host) -> list[Any]:
    """Aligned views to store beside one of `whole_hosts`, so that later guests are aligned too."""
    data = bytes_of(host.array)
    skips = ((-host.start % size, size) for size in (2, 4, 8))
    return [data[at : at + n].view(f"u{n}") for at, n in skips if at and at + n <= len(data)]


def whole_hosts(objects: list[Any]) -> list[Host]:
    """The arrays among them that have no gaps and lie in no other, in order."""
    arrays = (e for e in objects if _is_array(e) and e.flags.forc and _is_bytes(e))
    hosts: list[Host] = []
    for each in sorted(arrays, key=lambda each: (each.ctypes.data, -each.nbytes)):
        host = Host(*_bounds(each), canonical.Call(bytes_of, (each,)), array=each)
        if not hosts or host.stop > hosts[-1].stop:
            hosts.append(host)
    return hosts


def reduce_guest(hosts: list[Host], value: Any) -> Any:
    """For any object. NotImplemented unless it is an array that lies in one of `whole_hosts`."""
    return reduce(value, value.dtype, hosts) if _is_array(value) else NotImplemented


def owner_of(value: Any) -> Any:
    """The object whose memory an array uses. None for anything else."""
    if not _is_array(value):
        return None
    while getattr(value, "base", None) is not None:
        value = value.base
    return value


def _is_array(value: Any) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


def bytes_of(array: Any) -> Any:
    """Of one with no gaps, as they lie. Stored payloads name this function."""
    return array.ravel("K").view("B")


def load(writeable: bool, *layout: Any) -> Any:
    """Stored results name this function."""
    import numpy as np

    view = np.ndarray(*layout)
    view.flags.writeable &= writeable
    return view


def _is_bytes(array: Any) -> bool:
    return bool(array.nbytes and not (array.dtype.hasobject or canonical.is_padded(array.dtype)))


def _bounds(array: Any) -> tuple[int, int]:
    start = array.ctypes.data
    if array.flags.forc:
        return start, start + array.nbytes
    reaches = [(n - 1) * step for n, step in zip(array.shape, array.strides, strict=True)]
    start += sum(each for each in reaches if each < 0)
    return start, start + sum(map(abs, reaches)) + array.itemsize


def _around(hosts: list[Host], start: int, stop: int) -> Host | None:
    at = bisect_right(hosts, start, key=attrgetter("start"))
    return hosts[at - 1] if at and stop <= hosts[at - 1].stop else None
