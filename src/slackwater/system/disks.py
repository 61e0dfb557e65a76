"""Tells whether a path leads two processes to the same file, even on two machines."""

from __future__ import annotations

from functools import cache

from slackwater.system.cgroups import Mount, mounts
from slackwater.system.liveness import boot_id
from slackwater.system.versions import digest_of, folders_above

_SHARED = "beegfs", "ceph", "cifs", "fuse.glusterfs", "gpfs", "lustre", "nfs", "nfs4", "smb3"


def disk_of(real_path: str) -> int:
    """Two that have the same one have the same file. Zero if that is not known."""
    table = _disks()
    return next(
        (table[each] for each in (real_path, *folders_above(real_path)) if each in table), 0
    )


@cache
def _disks() -> dict[str, int]:
    """By mount point."""
    try:
        boot = boot_id()
        return {str(each.point): _digest(each, boot) for each in mounts()}
    except OSError:
        return {}


def _digest(mount: Mount, boot: str) -> int:
    disk = mount.source if mount.kind in _SHARED else f"{boot} {mount.device}"
    return digest_of(disk, str(mount.root), str(mount.point))
