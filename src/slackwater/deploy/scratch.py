"""Temporary folders on a real disk."""

from __future__ import annotations

import contextlib
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from slackwater.runtime import StartError
from slackwater.system.folders import is_in_memory
from slackwater.system.trees import remove_tree

NEWBORN_SECONDS = 60  # a folder this young may not have been locked yet


@contextlib.contextmanager
def scratch_folder(parent: str = "") -> Iterator[Path]:
    """A private folder, removed afterwards. The next one made here removes a killed owner's."""
    place = Path(parent).absolute() if parent else _default_place()
    try:
        place.mkdir(parents=True, exist_ok=True)
        folder = Path(tempfile.mkdtemp(prefix=_prefix(), dir=place))
    except OSError as error:
        raise StartError(f"can't write to the spill folder {place}: {error.strerror}") from None
    with _locked(folder):
        try:
            _remove_abandoned(place)
            yield folder
        finally:
            remove_tree(folder)


def _default_place() -> Path:
    places = [tempfile.gettempdir(), "/var/tmp", os.path.expanduser("~"), os.getcwd()]
    for place in places:
        if os.access(place, os.W_OK | os.X_OK) and not is_in_memory(place):
            return Path(place)
    raise StartError(f"no writable folder on a real disk among {', '.join(places)}; set spill_dir")


@contextlib.contextmanager
def _locked(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


def _remove_abandoned(place: Path) -> None:
    for folder in place.glob(f"{_prefix()}*"):
        with contextlib.suppress(OSError):  # in use, or already gone
            facts = folder.lstat()
            if facts.st_uid == os.getuid() and time.time() - facts.st_mtime > NEWBORN_SECONDS:
                with _locked(folder):
                    shutil.rmtree(folder)


def _prefix() -> str:
    # On a network disk, another machine's lock on a folder may be invisible from here.
    return f"slackwater-scratch-{os.uname().nodename}-"
