"""Moves the results in a spill file that no worker will open into another worker's."""

from __future__ import annotations

import contextlib
import fcntl
import os
import time
from pathlib import Path

from slackwater.config.limits import PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.runtime.worker import last_reports
from slackwater.runtime.worker.spill.catalogue import Catalogue, is_leaving
from slackwater.runtime.worker.spill.owners import note_owner
from slackwater.runtime.worker.spill.spill_claims import LOOK_SECONDS, catalogue_of, claim, upgrade


def merge(source: Path, folder: Path, name: str) -> None:
    """For the worker of this name and folder, before it starts. A file that is in use is left.

    The source goes last, so a failure at any step loses nothing: a result may only come twice.
    """
    while is_leaving(catalogue_of(source)):
        time.sleep(LOOK_SECONDS)
    if not source.exists():
        return
    with contextlib.ExitStack() as stack:
        old = stack.enter_context(source.open("rb")).fileno()
        try:
            fcntl.flock(old, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        target, lock = claim(folder, name)
        stack.callback(os.close, lock)
        upgrade(source)
        upgrade(target)
        new = stack.enter_context(target.open("r+b")).fileno()
        copies = (former := Catalogue(catalogue_of(source))).load()
        catalogue = Catalogue(catalogue_of(target))
        ends = (copy.disk + copy.size for copy in catalogue.load())
        length = os.fstat(new).st_size
        shift = whole_pages(max(length, max(ends, default=0)))
        try:
            _append(copies, old, new, shift)
        except OSError:
            os.ftruncate(new, length)  # or it would keep what room the disk had
            raise
        for copy in reversed(copies):
            catalogue.add(copy, copy.disk + shift, copy.recorded_by)
        catalogue.recorders = catalogue.recorders.merged(former.recorders)
        catalogue.close(keep=True)
        catalogue.sync()
        last_reports.move(source, target)
        former.delete()
        note_owner(source, "")
        source.unlink()


def _append(copies: list[Copy], old: int, new: int, shift: int) -> None:
    at = 0
    for start, size in sorted((copy.disk, copy.size) for copy in copies):
        at, end = max(at, start & -PAGE), whole_pages(start + size)
        while at < end and (count := os.copy_file_range(old, new, end - at, at, at + shift)):
            at += count
    os.fsync(new)
