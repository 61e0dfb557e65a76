"""Chooses a worker's spill file among those in its folder, locks it and upgrades it."""

from __future__ import annotations

import contextlib
import fcntl
import logging
import os
import time
from itertools import chain, count
from pathlib import Path

from slackwater.former import spill as former_spill
from slackwater.runtime import StartError
from slackwater.runtime.worker.spill.catalogue import Catalogue, is_former, is_leaving
from slackwater.runtime.worker.spill.owners import (
    note_owner,
    note_successor,
    owner_of,
    take_successors_note,
)

log = logging.getLogger(__name__)

NAMESAKE_SECONDS = 20.0  # for one that is not leaving, and may be another cluster's
LOOK_SECONDS = 0.05


def catalogue_of(spill_file: Path) -> Path:
    return spill_file.with_name(f"catalogue-of-{spill_file.name}")


def claim(folder: Path, name: str) -> tuple[Path, int]:
    """Opens a spill file that no live worker has locked: its own, else another, else a new one.

    It waits for a predecessor that still has its own, or what that writes would never be read.
    Names may have changed, so it also waits for any that is leaving before it makes a new one.
    """
    patient_until, has_said = time.monotonic() + (NAMESAKE_SECONDS if name else 0), False
    while True:
        found = [path for path in sorted(folder.glob("spill-*")) if path.name[6:].isdecimal()]
        found = list(filter(Path.is_file, found))
        own = [path for path in found if owner_of(path) == name]
        # This comes first, as a predecessor may exit at any moment.
        waits = any(time.monotonic() < patient_until or is_leaving(catalogue_of(p)) for p in own)
        leaving = [path for path in found if is_leaving(catalogue_of(path))]
        new = () if leaving else (folder / f"spill-{n}" for n in count())
        for path in own if waits else chain(own, found, new):
            if (descriptor := _lock(path)) is not None:
                note_owner(path, name)
                take_successors_note(path)
                return path, descriptor
        for path in leaving:  # or it would wait for this one to join
            note_successor(path)
        if not has_said:
            log.warning("waiting for the worker that still has %s to exit", (own + leaving)[0])
        has_said = True
        time.sleep(LOOK_SECONDS)


def _lock(path: Path) -> int | None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o600)
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.fstat(descriptor).st_nlink:  # or else its worker has just left
            return descriptor
    os.close(descriptor)
    return None


def upgrade(path: Path) -> None:
    """For a spill file that the caller has locked. It does nothing to one of today's format."""
    if not is_former(catalogue_of(path)):
        return
    catalogue = Catalogue(catalogue_of(path))
    try:
        with path.open("r+b", buffering=0) as file:
            former_spill.upgrade(file.fileno(), catalogue)
        catalogue.mark_upgraded()
    except OSError as error:
        raise StartError(
            f"the spill file {path} is from an earlier release, and can't be upgraded: {error}. "
            "Nothing is lost. Make room on its disk, or move its folder to a better one"
        ) from None
    finally:
        catalogue.release()
