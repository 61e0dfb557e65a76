"""Keeps the record of the store true: gives up objects that can't be read, takes back those that
can be again, and deletes those that are not needed."""

from __future__ import annotations

from functools import partial

from slackwater.core.scheduler.storing.rows import Rows, row_of
from slackwater.core.scheduler.tasks.absences import THE_STORE, Absences
from slackwater.core.scheduler.tasks.inventories import Claims
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker
from slackwater.protocol.store import Errand
from slackwater.protocol.workers import Health

ERRANDS_AT_ONCE = 128
UNREADABLE_SECONDS = 20.0  # as for a spill disk
RETRY_SECONDS, LONGEST_RETRY_SECONDS = 1.0, 30.0
# A writer that was lost may thaw and write on. So its object is deleted again and again, at
# doubling intervals, for this long.
LATEST_WRITE_SECONDS = 7 * 86_400.0


class Upkeep:
    """The driver carries out `errands`, and reports them and its own reads to `answered`.

    Only its word counts against an object: a worker may merely lack the mount or the keys.
    """

    def __init__(self, cluster: Cluster, rows: Rows, claims: Claims, absences: Absences) -> None:
        self.errands: list[Errand] = []
        self.error = ""
        self._cluster = cluster
        self._objects = cluster.objects
        self._rows = rows
        self._claims = claims
        self._absences = absences
        self._as_holder = Worker(THE_STORE, cluster.settings.store, "", 0, 0, 0, {}, Health())
        self._busy: set[int] = set()  # rows
        self._due: dict[int, float] = {}  # when each may have its next errand
        self._failing: dict[int, tuple[float, float]] = {}  # its first and latest failed read
        self._lost: set[int] = set()  # the store has answered that these are not there
        self._is_preparing = False
        self._prepared_at = float("-inf")

    def look_at(self, row: int, may_delete: bool) -> bool:
        """False if it must be looked at again soon."""
        stored, result = self._objects.rows[row], self._rows.result_of(row)
        if result is None:
            if not stored.is_doomed:
                self._absences.was_read(self._as_holder, stored.object.key)
                self._rows.doom(row)
            return not may_delete or stored.is_unclaimed or self._send("delete", row)
        if stored.is_whole and not result.ready:
            self._claims.found_in_store(result)
        self._note_absence(row, result)
        is_known = (stored.is_whole or bool(result.holders)) and not stored.is_unchecked
        return is_known or self._send("check", row)

    def prepare(self) -> None:
        """Makes the folder again if it has gone, and shows whether the store works."""
        if not self._is_preparing and self._cluster.now > self._prepared_at + RETRY_SECONDS:
            self._is_preparing = True
            self.errands.append(Errand("prepare"))

    def answered(self, errand: Errand, error: str, is_loss: bool) -> None:
        cluster, verb, wanted = self._cluster, errand.verb, errand.object
        if error and not (self.error or is_loss):
            cluster.note("error", None, None, f"the store is failing: {error}")
        self.error = "" if is_loss else error
        if verb == "prepare":
            self._is_preparing, self._prepared_at = False, cluster.now
        if wanted is None:
            return
        row = row_of(wanted)
        if verb != "read":
            self._busy.remove(row)
        if verb == "delete":
            self._deleted(row, error)
        elif row in self._objects.rows and (result := self._rows.result_of(row)):
            self._was_read(row, result, error, is_loss)

    def _send(self, verb: str, row: int) -> bool:
        if row in self._busy or self._cluster.now < self._due.get(row, 0.0):
            return True
        if len(self._busy) >= ERRANDS_AT_ONCE:
            return False
        self._busy.add(row)
        errand = Errand(verb, self._objects.rows[row].object)
        # Or a restart could still need what has been deleted.
        self._cluster.history.after_disk(partial(self.errands.append, errand))
        return True

    def _deleted(self, row: int, error: str) -> None:
        stored, now = self._objects.rows[row], self._cluster.now
        self._failing.pop(row, None)
        self._lost.discard(row)
        age = max(now - stored.doomed_at, RETRY_SECONDS)
        if error:
            self._due[row] = now + min(age, LONGEST_RETRY_SECONDS)
        elif stored.writers and age < LATEST_WRITE_SECONDS:
            self._due[row] = now + age
        else:
            self._due.pop(row, None)
            self._rows.put(row, None)

    def _was_read(self, row: int, result: Result, error: str, is_loss: bool) -> None:
        now = self._cluster.now
        first, latest = self._failing.pop(row, (now, now))
        (self._lost.add if is_loss else self._lost.discard)(row)
        if not error:
            return self._rows.change(row, is_whole=True, is_unchecked=False)
        is_whole = self._objects.rows[row].is_whole
        if is_whole and now - latest > 3 * LONGEST_RETRY_SECONDS:  # that was another outage
            first = now
        self._failing[row] = first, now
        self._due[row] = now + min(max(now - first, RETRY_SECONDS), LONGEST_RETRY_SECONDS)
        if is_whole and (is_loss or now - first >= UNREADABLE_SECONDS):
            self._rows.change(row, is_whole=False, is_unchecked=False)
            self._cluster.note("store", result, None, f"that copy no longer counts: {error}")
            self._claims.check_left(result, None, f"the store can't give it: {error}")
            self._note_absence(row, result)

    def _note_absence(self, row: int, result: Result) -> None:
        """What can't be made again waits for a failing store as for a worker."""
        if result.ready or row in self._lost:
            self._absences.was_read(self._as_holder, result.key)
        else:
            self._absences.set_aside(self._as_holder, result.key, result.checksum)
