"""The pages of a worker's arena, as both the worker and its task processes handle them.

These calls release the GIL, which `mmap`'s methods don't.
"""

from __future__ import annotations

import ctypes
import mmap

from slackwater.config.limits import HUGE_PAGE as HUGE_PAGE
from slackwater.config.limits import LEAST_HUGE as LEAST_HUGE
from slackwater.system.linux import checked, libc

WRITABLE = mmap.PROT_READ | mmap.PROT_WRITE

_PYBUF_WRITE = 0x200
_MAP_FIXED = 0x10
_MAP_NORESERVE = 0x4000
_MADV_COLD = 20
_MADV_POPULATE_READ, _MADV_POPULATE_WRITE = 22, 23  # since Linux 5.14
_MADV_COLLAPSE = 25  # since Linux 6.1; it works where shared memory gets no huge pages by default

libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_size_t, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.madvise.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_size_t, ctypes.c_size_t]
libc.mincore.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_void_p]
_Flag = ctypes.c_ubyte * 1
_python = ctypes.PyDLL(None)  # libraries change the prototypes in `ctypes.pythonapi`
_view_of = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_size_t, ctypes.c_ssize_t, ctypes.c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)


def map_file(descriptor: int, offset: int, size: int, sharing: int) -> int:
    """Maps a file writable, where its huge pages can be mapped as such, and out of core dumps."""
    size += -size % mmap.PAGESIZE
    room = checked(libc.mmap(0, size + HUGE_PAGE, 0, mmap.MAP_PRIVATE | mmap.MAP_ANON, -1, 0))
    address, flags = room + (offset - room) % HUGE_PAGE, sharing | _MAP_FIXED | _MAP_NORESERVE
    checked(libc.mmap(address, size, WRITABLE, flags, descriptor, offset))
    checked(libc.madvise(address, size, mmap.MADV_DONTDUMP))
    libc.munmap(room, address - room)
    libc.munmap(address + size, room + HUGE_PAGE - address)
    return address


def unmap(address: int, size: int) -> None:
    checked(libc.munmap(address, size))


def view_of(address: int, size: int) -> memoryview:
    """Owns nothing, and calls itself writable whatever the memory is."""
    view: memoryview = _view_of(address, size, _PYBUF_WRITE)
    return view


def huge_pages_in(start: int, size: int) -> range:
    """Where each huge page begins that lies wholly in a range."""
    return range(start + -start % HUGE_PAGE, start + size - HUGE_PAGE + 1, HUGE_PAGE)


def make_pages(address: int, size: int) -> None:
    """Backs a range of shared memory, with huge pages where they fit, and keeps what it holds."""
    make_huge_pages(address, size)
    populate_for_reading(address, size)


def make_adjacent_pages(address: int, size: int) -> None:
    """Ordinary pages that lie side by side in the machine, so the disk takes them as one piece.

    They are huge pages, cut up. That needs them to be mapped by no other process yet.
    """
    make_huge_pages(address, size)
    for page in huge_pages_in(address, size):
        ctypes.string_at(page, 1)
        libc.madvise(page, mmap.PAGESIZE, _MADV_COLD)  # advice on a part splits the whole
    populate_for_reading(address, size)


def make_huge_pages(address: int, size: int) -> None:
    """A kernel that is too old, or has no huge page to spare, refuses. That only costs speed."""
    # Asking stops every core for a moment, so what has pages already is left as it is.
    if cold := [page for page in huge_pages_in(address, size) if not is_present(page, HUGE_PAGE)]:
        for page in cold:
            ctypes.string_at(page, 1)  # only a range that has a page already is collapsed
        libc.madvise(cold[0], cold[-1] + HUGE_PAGE - cold[0], _MADV_COLLAPSE)


def populate(address: int, size: int) -> None:
    """Has the effect of writing to each page, but for its contents."""
    libc.madvise(address, size, _MADV_POPULATE_WRITE)


def populate_for_reading(address: int, size: int) -> None:
    """Maps sixteen pages to a fault. In a shared map they are writable too."""
    libc.madvise(address, size, _MADV_POPULATE_READ)


def is_present(address: int, size: int) -> bool:
    """Whether all of a range has pages."""
    flags = ctypes.create_string_buffer(size // mmap.PAGESIZE)
    checked(libc.mincore(address, size, flags))
    return 0 not in flags.raw


def has_page(address: int) -> bool:
    flag = _Flag()
    checked(libc.mincore(address, 1, flag))
    return bool(flag[0])


def remove_pages(address: int, size: int) -> None:
    """Gives a range of shared memory back to the system."""
    checked(libc.madvise(address, size, mmap.MADV_REMOVE))


def unmap_pages(address: int, size: int) -> None:
    """A mapped file reads as it is stored again: any private copies of its pages are dropped."""
    checked(libc.madvise(address, size, mmap.MADV_DONTNEED))


def discard_pages(address: int, size: int) -> None:
    """Gives most of a range of private memory back to the system."""
    if huge := huge_pages_in(address, size):
        libc.madvise(huge[0], len(huge) * HUGE_PAGE, mmap.MADV_DONTNEED)


def address_of(view: memoryview) -> int:
    """Of a read-only view too, which ctypes refuses."""
    buffer = (ctypes.c_size_t * 10)()  # a Py_buffer, whose first field is the address
    _python.PyObject_GetBuffer(ctypes.py_object(view), buffer, 0)
    address: int = buffer[0]
    _python.PyBuffer_Release(buffer)
    return address
