"""Compares looks at files with a cover, and says which files are nobody's data."""

from __future__ import annotations

import os
import re
import stat
import sys

from slackwater.protocol.covers import Cover, Sort, entry
from slackwater.system import sources
from slackwater.system.versions import CODE, folders_above, is_installed, status_of, version_of
from slackwater.task import worker

_PROGRAMS = "bin sbin lib lib32 lib64 libexec include share ssl pyvenv.cfg"
_SETTINGS = (  # of the system and of libraries, in /etc
    "alternatives apache2 boto.cfg ca-certificates dask fonts gai.conf group host.conf hosts httpd "
    "ld.so.cache locale.alias localtime lsb-release mime.types mtab nsswitch.conf os-release "
    "passwd pki resolv.conf services ssl timezone"
)
_CREDENTIALS = ".aws .azure .boto .config/gcloud .netrc _netrc"  # in the home folder
_NAMING_CREDENTIALS = (
    "AWS_CONFIG_FILE AWS_SHARED_CREDENTIALS_FILE AWS_WEB_IDENTITY_TOKEN_FILE AWS_CA_BUNDLE "
    "GOOGLE_APPLICATION_CREDENTIALS REQUESTS_CA_BUNDLE SSL_CERT_FILE"
)
_SYSTEM = "/proc /sys /dev /run/secrets /var/run/secrets"
_OF_LIBRARIES = re.compile(r"/\.numba_config\.yaml$|^(/var)?/tmp/polars-[^/]*(/|$)|/__pycache__/")
_SHARED_MEMORY = "/dev/shm/"  # a folder like any other, but for these
_SEMAPHORES = "/dev/shm/sem.", "/dev/shm/psm_"


class Places:
    def __init__(self, scratch: str, packages: list[str]) -> None:
        """Files whose paths begin with `scratch` are the worker's own."""
        self._packages = tuple(f"{e}/" for e in {*packages, *map(os.path.realpath, packages)})
        self._scratch = scratch, os.path.realpath(scratch)
        self._home = os.path.expanduser("~")
        roots = "/", "/usr", "/usr/local", sys.prefix, sys.base_prefix
        named = (os.environ.get(each) for each in _NAMING_CREDENTIALS.split())
        places = [
            *(os.path.join(root, each) for root in roots for each in _PROGRAMS.split()),
            *(f"/etc/{each}" for each in _SETTINGS.split()),
            *(os.path.join(self._home, each) for each in _CREDENTIALS.split()),
            *map(os.path.abspath, filter(None, named)),
            *_SYSTEM.split(),
        ]
        self._left_out = tuple(f"{each}/" for each in {*places, *map(os.path.realpath, places)})
        others = *self._scratch, os.path.join(os.getcwd(), "x"), "/tmp/x", "/var/tmp/x", __file__
        self._on_the_way = {up for each in (*places, *others) for up in folders_above(each)}

    def is_left_out(self, path: str) -> bool:
        """Programs, libraries, credentials and uploads, but not what tasks leave each other."""
        if path.startswith(self._scratch):
            return not os.path.realpath(path).startswith(os.path.realpath(worker.folder.path) + "/")
        if path.startswith(_SHARED_MEMORY):
            return path.startswith(_SEMAPHORES)
        is_anothers = "-packages/" in path and not path.startswith(self._packages)  # Python's
        is_library = (
            (is_installed(path) and not is_anothers)
            or ".egg-info/" in path
            or bool(_OF_LIBRARIES.search(path))
        )
        return is_library or f"{path}/".startswith(self._left_out)

    def is_passed(self, path: str) -> bool:
        """Whether it is only searched for a program, or is a folder that is always there."""
        if path in self._on_the_way or path == os.environ.get("TMPDIR", "").rstrip("/"):
            return True
        return os.path.dirname(path) in os.get_exec_path()

    def opened(self) -> list[str]:
        """The data that the latest task has read, even on a library's import."""
        caches = tuple(os.path.join(self._home, each, "") for each in (".cache", ".config"))
        paths = (each for each in sources.files() if not each.endswith((*CODE, ".pyc")))
        return sorted(e for e in paths if not (e.startswith(caches) or self.is_left_out(e)))


def is_covered(named: str, is_read: bool, cover: Cover) -> bool:
    """As it is now. Unless it `is_read`, a folder need only be known to be one."""
    path, status = os.path.normpath(named), status_of(named)
    if status is None:
        above = next(filter(os.path.isdir, folders_above(path)), path)
        if entry(Sort.ABSENT, path, version_of(status_of(above))) in cover.entries:
            return True
    else:
        is_passed = stat.S_ISDIR(status.st_mode) and not is_read
        found = entry(Sort.FILE, path, version_of(status)), is_passed and entry(Sort.FOLDER, path)
        if not cover.entries.isdisjoint(found):
            return True
    return bool(cover.trees) and _is_in_tree(path, status, cover)


def _is_in_tree(path: str, status: os.stat_result | None, cover: Cover) -> bool:
    """Nothing on the way to it may have changed since the tree was named."""
    if status != status_of(path):  # it was named through a link and its parent
        return False
    changed = 0
    for each in (path, *folders_above(path)):
        if status := status_of(each):
            changed = max(changed, status.st_ctime_ns)
            if (latest := cover.trees.get(entry(Sort.FILE, each, version_of(status)))) is not None:
                return changed <= latest
    return False
