"""Whether a script's next run resumes, starts over, or may do neither."""

from __future__ import annotations

from typing import Any

from msgspec.structs import replace

from slackwater.core.scheduler.durable import Durable
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task
from slackwater.core.state.stored import Shelf
from slackwater.protocol.base import Cause
from slackwater.protocol.changes import addition, additions_in, digests_in, reaches
from slackwater.protocol.scripts import MOST_CHANGED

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

    def clearing(self, key: int, digests: bytes, added: bytes = b"") -> None:
        """What there is no room for counts as never cleared."""
        script = self._rows[key]
        cleared = b"".join(dict.fromkeys(digests_in(script.cleared + digests)))[:MOST_CHANGED]
        added = script.added if added in script.added else script.added + added
        self._change(key, cleared=cleared, added=added if len(added) < MOST_CHANGED else addition())

    def note_once(self, key: int, name: str) -> None:
        if not self._rows[key].once:
            self._change(key, once=name)

    def objection(self, key: int) -> str:
        """Comes between two runs. Gives the reason, if there may be no next."""
        script = self._rows[key]
        if script.removals or reaches(digests_in(script.changed), self.written(key)):
            self.undo(key, _MEANWHILE)
        script = self._rows[key]
        if script.first_run <= script.runs or not (harm := self.harm(key, set())):
            return ""
        return (
            f"It can't resume, as {script.undone}, and starting over could repeat {harm}. Check "
            "what that did, and submit a script for the rest"
        )

    def harm(self, key: int, also_cleared: set[bytes]) -> str:
        """What starting over could repeat."""
        if once := self._begun_once(key):
            return f"the `once` task {once}"
        adder = self._adder(key, also_cleared.union(digests_in(self._rows[key].cleared)))
        return adder and f"the rows or requests of {adder}, which the script was not seen to clear"

    def adds(self, key: int) -> bool:
        """Whether that task was seen to do what a repeat would add to."""
        return bool(additions_in(self._cluster.wrote.get(key, b"")))

    def _adder(self, key: int, cleared: set[bytes]) -> str:
        """Something that has added to what the script does not clear."""
        record, wrote = self._durable.named.records.get(key), self._cluster.wrote
        for named in record.batches.values() if record else ():
            for each in filter(wrote.__contains__, named.batch.keys):
                if any(map(cleared.isdisjoint, additions_in(wrote[each]))):
                    return f"the task {self._cluster.tasks[each].name}"
        is_left = any(map(cleared.isdisjoint, additions_in(self._rows[key].added)))
        return "its earlier run" if is_left else ""

    def is_spent(self, task: Task) -> bool:
        """Whether it is marked `once`, and may have begun."""
        error = task.result.error
        has_failed = error and error.task == task.name and error.cause is not Cause.CANCELLED
        return task.is_once and bool(task.made or has_failed or task.key in self._cluster.begun)

    def _begun_once(self, key: int) -> str:
        record = self._durable.named.records.get(key)
        tasks = filter(self.is_spent, record.once if record else ())
        return next((each.name for each in tasks), self._rows[key].once)
