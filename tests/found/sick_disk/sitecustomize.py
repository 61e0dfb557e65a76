"""Stands in for a spill disk whose reads fail or hang, where this folder is on the path.

The file that SICK_DISK names says how: it is empty, "fail" or "hang".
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


os.preadv = _preadv
