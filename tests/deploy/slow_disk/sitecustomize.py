"""Stands in for a spill disk that writes 4 MiB a second, where this folder is on the path."""

import os
import time


def _pwrite(descriptor, data, position, real=os.pwrite):
    if os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}")).startswith("spill-"):
        time.sleep(len(data) / (4 << 20))
    return real(descriptor, data, position)


os.pwrite = _pwrite
