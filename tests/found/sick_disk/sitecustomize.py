"""Stands in for a spill disk that is full, or whose reads fail or hang.

It acts in each process with this folder on its path. The file that SICK_DISK names says how: it is
empty, "fail", "hang" or "full". A full disk only refuses to set room aside.
"""

import errno
import fcntl
import os
import time
from pathlib import Path


def _preadv(descriptor, *more, real=os.preadv):
    if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:  # as only spill files are opened
        while (state := Path(os.environ["SICK_DISK"]).read_text()) == "hang":
            time.sleep(0.05)
        if state == "fail":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
    return real(descriptor, *more)


def _posix_fallocate(*arguments, real=os.posix_fallocate):
    if (state := Path(os.environ["SICK_DISK"])).read_text() == "full":
        state.with_name("refused").touch()
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return real(*arguments)


os.preadv, os.posix_fallocate = _preadv, _posix_fallocate
