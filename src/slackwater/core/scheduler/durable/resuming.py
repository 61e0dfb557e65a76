"""Whether a script's next run resumes, starts over, or may do neither.

It starts over only if nothing would be left of what its tasks have done.
"""

from __future__ import annotations

from collections.abc import Iterator
from itertools import chain
from operator import itemgetter
from typing import Any

from msgspec.structs import replace

from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.durable.named import NamedBatch
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job, Task
from slackwater.core.state.stored import Shelf
from slackwater.protocol.base import Cause
from slackwater.protocol.changes import addition, additions_in, digests_in, packed_addition, reaches
from slackwater.protocol.scripts import MOST_CHANGED, Left

_MOST_GONE = 4096
_MOST_CLEARED = 2 * MOST_CHANGED  # so a rehearsal has room, whatever the first run has cleared
_MEANWHILE = "it had changed files or objects that its tasks may have been writing"


class Resuming:
    def __init__(self, cluster: Cluster, durable: Durable) -> None:
        self._cluster = cluster
        self._durable = durable
        self._rows = durable.scripts.all

    def _change(self, key: int, **fields: Any) -> None:
        self._durable.commit(Shelf.SCRIPT, key, replace(self._rows[key], **fields))

    def written(self, key: int) -> set[bytes]:
        """By its latest run, and by those whose work stands."""
        record, script = self._durable.named.records.get(key), self._rows[key]
        return record.written_since(min(script.first_run, script.runs)) if record else set()

    def undo(self, key: int, why: str) -> None:
        """No work of its runs so far stands, nor any more of the present one's."""
        if (script := self._rows[key]).first_run <= script.runs:
            fields = {"undone": why, "changed": b"", "removals": {}}
            self._change(key, first_run=script.runs + 1, **fields)

    def changing(self, key: int, digests: bytes) -> None:
        """Its tasks have ended by the time of its next run, which is when this is judged."""
        script = self._rows[key]
        changed = b"".join(dict.fromkeys(digests_in(script.changed + digests)))
        if len(changed) > MOST_CHANGED:
            self.undo(key, _MEANWHILE)
        elif changed != script.changed and script.first_run <= script.runs:
            self._change(key, changed=changed)

    def clearing(self, key: int, digests: bytes, added: bytes = b"", gone: bytes = b"") -> None:
        """What there is no room for counts as never cleared."""
        script = self._rows[key]
        cleared = b"".join(dict.fromkeys(digests_in(script.cleared + digests)))[:_MOST_CLEARED]
        added = script.added if added in script.added else script.added + added
        added = added if len(added) < MOST_CHANGED else addition()
        times = script.gone | dict.fromkeys(digests_in(gone), self._cluster.now)
        latest = sorted(times.items(), key=itemgetter(1))[-_MOST_GONE:]
        self._change(key, cleared=cleared, added=added, gone=dict(latest))

    def note_once(self, key: int, name: str) -> None:
        if not self._rows[key].once:
            self._change(key, once=name)

    def note_misread(self, key: int, name: str) -> None:
        self._change(key, misread=name)

    def objection(self, key: int) -> str:
        """Comes between two runs. Gives the reason, if there may be no next."""
        script = self._rows[key]
        if script.removals or reaches(digests_in(script.changed), self.written(key)):
            self.undo(key, _MEANWHILE)
        script = self._rows[key]
        if script.first_run <= script.runs or not (harm := self.harm(key)):
            return ""
        return (
            f"It can't resume, as {script.undone}, and starting over could repeat {harm}. Check "
            "what that did, and submit a script for the rest"
        )

    def harm(self, key: int) -> str:
        """What starting over could repeat."""
        if once := self._begun_once(key):
            return f"the `once` task {once}"
        script = self._rows[key]
        cleared = set(digests_in(script.cleared))
        if name := self.leftover(key, script.runs + 1, cleared):
            return f"the task {name}, whose changes the script was not seen to clear"
        is_left = any(map(cleared.isdisjoint, additions_in(script.added)))
        return "changes of its earlier run that the script was not seen to clear" * is_left

    def leftover(self, key: int, run: int, cleared: set[bytes]) -> str:
        """A task before that run with a change that is neither gone nor among those."""
        left = (task.name for task, its in self._left(key, run) if cleared.isdisjoint(its))
        return next(left, "")

    def leftovers(self, key: int, run: int, with_unrecorded: bool = True) -> Left:
        script, found = self._rows[key], dict[bytes, list[bytes]]()
        unrecorded = filter(
            script.gone.keys().isdisjoint, additions_in(script.added * with_unrecorded)
        )
        for each in filter(None, chain(map(itemgetter(1), self._left(key, run)), unrecorded)):
            found.setdefault(b"".join(each[1:]), []).append(each[0])
        return {folders: b"".join(its) for folders, its in found.items()}

    def _left(self, key: int, run: int) -> Iterator[tuple[Task, list[bytes]]]:
        record, gone = self._durable.named.records.get(key), self._rows[key].gone
        batches = [each for each in (record.batches.values() if record else ()) if each.run < run]
        for named, task, changes in self._changes(batches):
            if not any(gone.get(each, 0) > named.at for each in changes):
                yield task, changes

    def _changes(self, batches: list[NamedBatch]) -> Iterator[tuple[NamedBatch, Task, list[bytes]]]:
        """Each as in `additions_in`. An append of Dask's may have been made and not reported."""
        reported, appends = set[Job](), list[tuple[NamedBatch, Task]]()
        for named in batches:
            for task, _, _ in self._durable.named.tasks_in(named):
                for each in additions_in(self._cluster.wrote.get(task.key, b"")):
                    reported.add(named.job)
                    yield named, task, each
                if task.has_effect and not (named.notes or task.is_repeatable):
                    yield named, task, []  # an earlier release did not list them
                if task.made and task.options and task.options.opens and not task.is_repeatable:
                    appends.append((named, task))
        for named, task in appends:
            for target in () if named.job in reported else named.job.targets or [""]:
                yield (
                    named,
                    task,
                    additions_in(addition(target.encode(errors="surrogateescape")))[0],
                )

    def note_unrecorded(self, key: int, wrote: bytes) -> None:
        """Of a task that its record lacks."""
        script = self._rows[key]
        if addition() not in script.added and (changes := additions_in(wrote)):
            cleared = set(digests_in(script.cleared))
            if left := b"".join(map(packed_addition, filter(cleared.isdisjoint, changes))):
                self.clearing(key, b"", left)

    def is_spent(self, task: Task) -> bool:
        """Whether it is marked `once`, and may have begun."""
        error = task.result.error
        has_failed = error and error.task == task.name and error.cause is not Cause.CANCELLED
        return task.is_once and bool(task.made or has_failed or task.key in self._cluster.begun)

    def _begun_once(self, key: int) -> str:
        record = self._durable.named.records.get(key)
        tasks = filter(self.is_spent, record.once if record else ())
        return next((each.name for each in tasks), self._rows[key].once)
