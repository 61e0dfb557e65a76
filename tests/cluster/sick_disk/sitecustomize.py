"""Stands in for a spill disk that is full, or whose reads fail or hang.

It acts in each process with this folder on its path. The file that SICK_DISK names says how: it is
empty, "fail", "hang" or "full", which only refuses to set room aside, or "unwritable",
or "stuck", which hangs its writes.
"""

import errno
import fcntl
import os
import time
from pathlib import Path


def _preadv(descriptor, *more, real=os.preadv):
    if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:  # as only spill files are opened
        while (state := Path(os.environ["SICK_DISK"]).read_text()) == "hang":
            Path(os.environ["SICK_DISK"]).with_name("hung").touch()
            time.sleep(0.05)
        if state == "fail":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
    return real(descriptor, *more)


def _posix_fallocate(*arguments, real=os.posix_fallocate):
    if (state := Path(os.environ["SICK_DISK"])).read_text() == "full":
        state.with_name("refused").mkdir(exist_ok=True)  # a file would be the task's side effect
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return real(*arguments)


def _pwrite(descriptor, *more, real=os.pwrite):
    is_in_spill_folder = "/spill-" in os.readlink(f"/proc/self/fd/{descriptor}")
    while is_in_spill_folder and Path(os.environ["SICK_DISK"]).read_text() == "stuck":
        time.sleep(0.05)
    if is_in_spill_folder and Path(os.environ["SICK_DISK"]).read_text() == "unwritable":
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return real(descriptor, *more)


os.preadv, os.posix_fallocate, os.pwrite = _preadv, _posix_fallocate, _pwrite
