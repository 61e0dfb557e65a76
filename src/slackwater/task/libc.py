"""The few C calls that Python has no wrapper for."""

from __future__ import annotations

import ctypes
import signal

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


class _MallocInfo(ctypes.Structure):
    _fields_ = (("before", ctypes.c_uint * 8), ("free", ctypes.c_uint), ("top", ctypes.c_uint))


_python = ctypes.PyDLL(None)  # libraries change the prototypes in `ctypes.pythonapi`
_libc = ctypes.CDLL(None)
_libc.mallinfo.restype = _MallocInfo
_libc.__errno_location.restype = ctypes.c_void_p

errno = ctypes.c_int.from_address(_libc.__errno_location())  # the main thread's


def die_with_parent() -> None:
    _libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def adopt_orphans() -> None:
    _libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def free_heap_bytes() -> int:
    """Walks malloc's free lists, so it takes longer on a fragmented heap."""
    free: int = _libc.mallinfo().free
    return free


def trim_heap() -> None:
    _libc.malloc_trim(ctypes.c_size_t(0))


def address_of(view: memoryview) -> int:
    """Of a read-only view too, which ctypes refuses."""
    buffer = (ctypes.c_size_t * 10)()  # a Py_buffer, whose first field is the address
    _python.PyObject_GetBuffer(ctypes.py_object(view), buffer, 0)
    address: int = buffer[0]
    _python.PyBuffer_Release(buffer)
    return address


def set_thread_stack_size(size: int) -> None:
    """For every thread that doesn't choose its own, whether Python or a library starts it."""
    attributes = ctypes.create_string_buffer(128)
    _libc.pthread_attr_init(attributes)
    _libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(size))
    _libc.pthread_setattr_default_np(attributes)
