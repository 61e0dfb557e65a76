"""What kind of storage a folder is on."""

from __future__ import annotations

import os
from pathlib import Path

from slackwater.system import cgroups


def is_in_memory(folder: str | Path) -> bool:
    """Whether files written to this folder stay in memory."""
    number = os.stat(folder).st_dev
    device = f"{os.major(number)}:{os.minor(number)}"
    kinds = {mount.kind for mount in cgroups.mounts(cgroups.PROC) if mount.device == device}
    return bool(kinds & {"tmpfs", "ramfs", "devtmpfs"})
