"""Fails a job whose tasks have run two versions of one of the user's own modules."""

from __future__ import annotations

from functools import lru_cache

from xxhash import xxh3_64_intdigest

from slackwater.core.state.records import Job
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.kits import Imported, Imports, module_changed, read_imports

_read = lru_cache(maxsize=64)(read_imports)  # so that jobs share their records


def mixture(job: Job, imports: Imports | None) -> Failure | None:
    """Notes what a task's process has imported. Once a job is mixed, all its later results fail,
    as a process does not tell of the same imports with each."""
    if imports and not job.mixed and (report := xxh3_64_intdigest(imports[1])) not in job.reports:
        job.reports.add(report)
        job.unread.append(imports)
        while len(job.reports) > 1 and job.unread:  # most jobs have only one
            disk, packed = job.unread.pop(0)
            for each in _read(packed):
                _note(job, disk, each)
    return Failure(Cause.MIXED, module_changed(job.mixed)) if job.mixed else None


def _note(job: Job, disk: int, new: Imported) -> None:
    """Machines may each have had a file of their own from the start, such as their settings. And
    calls of `submit` share a job, though each has the version from its own submission."""
    known = job.imported.setdefault(new.name, [])
    for its_disk, old in known:
        if (old.digest, old.is_late) == (new.digest, new.is_late):
            return
        is_one_file = its_disk == disk != 0 and old.path == new.path
        is_edit = old.is_late or new.is_late or (job.declared and is_one_file)
        if is_edit and old.digest != new.digest:
            job.mixed = old.path if old.is_late else new.path
    known.append((disk, new))
