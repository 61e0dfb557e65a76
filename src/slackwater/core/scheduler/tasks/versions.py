"""Fails a job whose tasks have run two versions of one of the user's own modules."""

from __future__ import annotations

from slackwater.core.state.records import Job
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.kits import Imported, module_changed


def mixture(job: Job, imported: list[Imported]) -> Failure | None:
    """Notes what a task's process has imported. Once a job is mixed, all its later results fail,
    as a process does not tell of the same imports with each."""
    for new in imported:
        known = job.imported.setdefault(new.name, [])
        if new not in known:
            for old in (each for each in known if _clash(each, new, is_graph=job.declared > 0)):
                job.mixed = old.path if old.is_late else new.path
            known.append(new)
    return Failure(Cause.MIXED, module_changed(job.mixed)) if job.mixed else None


def _clash(one: Imported, other: Imported, is_graph: bool) -> bool:
    """Machines may each have had a file of their own from the start, such as their settings. And
    calls of `submit` share a job, though each has the version from its own submission."""
    is_one_file = (one.path, one.disk) == (other.path, other.disk) and one.disk != 0
    is_edit = one.is_late or other.is_late or (is_graph and is_one_file)
    return one.digest != other.digest and is_edit
