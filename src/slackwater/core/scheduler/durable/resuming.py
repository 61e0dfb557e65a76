"""Whether a script's next run resumes, starts over, or may do neither."""

from __future__ import annotations

from typing import Any

from msgspec.structs import replace

from slackwater.core.scheduler.durable import Durable
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task
from slackwater.core.state.stored import Shelf
from slackwater.protocol.base import Cause
from slackwater.protocol.scripts import MOST_CHANGED
from slackwater.protocol.tasks import ADDED, digests_in, path_digest, reaches

_MEANWHILE = "it had changed files or objects that its tasks may have been writing"


class Resuming:
    def __init__(self, cluster: Cluster, durable: Durable) -> None:
        self._cluster = cluster
        self._durable = durable
        self._rows = durable.scripts.all

    def _change(self, key: int, **fields: Any) -> None:
        self._durable.commit(Shelf.SCRIPT, key, replace(self._rows[key], **fields))

    def written(self, key: int) -> set[bytes]:
        record = self._durable.named.records.get(key)
        return record.written_since(self._rows[key].first_run) if record else set()

    def undo(self, key: int, why: str, clears: bool = True) -> None:
        """No work of its runs so far stands, nor any more of the present one's."""
        if (script := self._rows[key]).first_run <= script.runs:
            fields = {"undone": why, "has_cleared": clears, "changed": b"", "removals": {}}
            self._change(key, first_run=script.runs + 1, **fields)

    def changing(self, key: int, digests: bytes) -> None:
        """Its tasks have ended by the time of its next run, which is when this is judged."""
        script = self._rows[key]
        changed = b"".join(dict.fromkeys(digests_in(script.changed + digests)))
        if len(changed) > MOST_CHANGED:
            self.undo(key, _MEANWHILE, clears=False)
        elif changed != script.changed and script.first_run <= script.runs:
            self._change(key, changed=changed)

    def note_once(self, key: int, name: str) -> None:
        if not self._rows[key].once:
            self._change(key, once=name)

    def objection(self, key: int) -> str:
        """Comes between two runs. Gives the reason, if there may be no next."""
        script = self._rows[key]
        if script.removals or reaches(digests_in(script.changed), self.written(key)):
            self.undo(key, _MEANWHILE, clears=bool(script.removals))
        script = self._rows[key]
        if script.first_run <= script.runs:
            return ""
        if once := self._begun_once(key):
            harm = f"the `once` task {once}"
        elif not script.has_cleared and (adder := self._adder(key)):
            harm = f"the rows or requests of the task {adder}"
        else:
            return ""
        return (
            f"It can't resume, as {script.undone}, and starting over could repeat {harm}. Check "
            "what that did, and submit a script for the rest"
        )

    def adds(self, key: int) -> bool:
        """Whether that task was seen to do what a repeat would add to."""
        return path_digest(ADDED.encode()) in digests_in(self._cluster.wrote.get(key, b""))

    def _adder(self, key: int) -> str:
        record = self._durable.named.records.get(key)
        batches = record.batches.values() if record else ()
        keys = (
            each for named in batches for each in named.batch.keys if each in self._cluster.wrote
        )
        return next((self._cluster.tasks[each].name for each in keys if self.adds(each)), "")

    def is_spent(self, task: Task) -> bool:
        """Whether it is marked `once`, and may have begun."""
        error = task.result.error
        has_failed = error and error.task == task.name and error.cause is not Cause.CANCELLED
        return task.is_once and bool(task.made or has_failed or task.key in self._cluster.begun)

    def _begun_once(self, key: int) -> str:
        record = self._durable.named.records.get(key)
        tasks = filter(self.is_spent, record.once if record else ())
        return next((each.name for each in tasks), self._rows[key].once)
