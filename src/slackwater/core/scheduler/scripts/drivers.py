"""Follows each script's driver, which is an ordinary `once` task, and acts on how that ends."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.durable.resuming import Resuming
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.placement.constraints import candidates
from slackwater.core.scheduler.scripts.output import Output
from slackwater.core.state.facts import Begun, Fact
from slackwater.core.state.records import RESERVING, RUNNING, Session, Task
from slackwater.core.state.stored import Shelf, StoredScript
from slackwater.protocol.base import Cause, Failure, session_of
from slackwater.protocol.scripts import CannotResume, ScriptNotStored, StartOver, exit_words

MOST_ENDED = 10_000  # records
LEAST_AGE = 86_400.0  # for which one is kept, however short the history is
MOST_FALSE_STARTS = 5  # of a driver that is lost before its script has begun
MANY_CLIENTS = 256  # of one script, past which those that have left nothing behind are struck
SWEEP_SECONDS = 10.0


class Drivers:
    """A script's end goes on record only once its process is gone, and is never taken back.

    Its clients are ended then, and no sooner, or their errors would unwind its `with` blocks.
    """

    end_clients: Callable[[list[int]], None]  # set by their owner

    def __init__(self, engine: Engine, durable: Durable, output: Output) -> None:
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self._rows = durable.scripts
        self._output = output
        self.resuming = Resuming(engine.cluster, durable)
        self._swept = self._cluster.now
        self.ending: dict[int, StoredScript] = {}  # as they were, until their ends are on record
        engine.last_work.script_clients = self._clients_of

    def _clients_of(self, key: int) -> dict[int, bool]:
        return script.clients if (script := self._rows.all.get(key)) else {}

    def change(self, key: int, **fields: Any) -> None:
        self._durable.commit(Shelf.SCRIPT, key, replace(self._rows.all[key], **fields))

    def stop_clock(self, key: int, seconds: float | None = None) -> None:
        """A run is over. Only its driver knows how long it took, if the scheduler was away."""
        if (script := self._rows.all[key]).running_since:
            seconds = self._cluster.now - script.running_since if seconds is None else seconds
            self.change(key, seconds=(script.seconds or 0.0) + seconds, running_since=0.0)

    def client_joined(self, session: Session, parent: Session) -> None:
        """A client in a driver is its script's, and so is one in a task of such a client,
        unless that task is the driver of another script."""
        cluster = self._cluster
        driven = [key for key in self._rows.live if session_of(key) == parent.number]
        is_own = bool(driven)
        for key in driven or list(self._rows.live):
            clients = self._rows.all[key].clients
            if (is_own or parent.number in clients) and session.number not in clients:
                if len(clients) % MANY_CLIENTS == MANY_CLIENTS - 1:
                    working = {job.session.number for job in cluster.jobs.values() if job.active}
                    working.update(cluster.sessions)
                    clients = {each: clients[each] for each in clients if each in working}
                self.change(key, clients=clients | {session.number: is_own})

    def cycle(self) -> None:
        if self._cluster.recovering:
            return
        for key in list(self._rows.live):
            self._review(key, self._rows.all[key], self._cluster.tasks.get(key))
        if self._cluster.now > self._swept + SWEEP_SECONDS:
            self._swept = self._cluster.now
            self._sweep()

    def _review(self, key: int, script: StoredScript, task: Task | None) -> None:
        if script.code is not None:
            if task is None or task.state != RUNNING:
                self._end(key, reason=f"it {exit_words(script.code)}" if script.code else "")
        elif task is None or task.made:
            self._end(key, reason="it has run, but this state folder does not have its exit status")
        elif (failure := task.result.error) is None:
            self._watch(script, task)
        elif self._may_be_going(key):
            return
        elif failure.cause is Cause.CANCELLED:
            reason = failure.text.replace(f"job {script.job}", "it")
            self._end(key, reason=reason, is_cancelled=True)
        elif script.runner:
            self._stop_work(script)
            self.stop_clock(key)
            self.change(key, runner=0, reason=self._why_lost(script, failure))
            if why := _raised(failure, StartOver):  # which uses up none of its restarts
                self.resuming.undo(key, why)
                self.change(key, restarts=script.restarts + 1)
            self._review(key, self._rows.all[key], task)
        elif self._was_not_stored(task, failure) and self._turn_elsewhere(task):
            self._engine.retries.retry([task.result])
        elif not self._may_restart(task, script, failure):
            reason = script.reason or f"its driver failed: {_gist(failure)}"
            if script.runs and script.tries:
                reason += f", and its next driver failed: {_gist(failure)}"
            self._fail(task, reason)
        elif self._is_working(script):
            return
        elif objection := self.resuming.objection(key):
            self._fail(task, f"{script.reason}. {objection}")
        else:
            self.change(key, tries=script.tries + 1)
            self._engine.retries.retry([task.result])

    def _fail(self, driver: Task, reason: str) -> None:
        if error := driver.group.job.error:
            error.text = reason  # for the history and the dashboard
        self._end(driver.key, reason=reason)

    def _watch(self, script: StoredScript, task: Task) -> None:
        """A lost `once` task fails when it is next to be sent, but there may be no place for it."""
        engine, worker = self._engine, self._cluster.workers.get(script.worker)
        if self._durable.keys.has_revoked(task.group.session):
            revoked = Failure(Cause.CANCELLED, f"{script.user}'s token was revoked")
            engine.lifecycle.cancel(task.result, revoked)
        elif task.state == RESERVING and not self._may_be_going(task.key):
            if failure := engine.states.once.objection(task):
                engine.lifecycle.fail(task, failure)
        elif script.runner and worker and worker.health.draining and not script.had_notice:
            self.change(task.key, had_notice=True)

    def _was_not_stored(self, task: Task, failure: Failure) -> bool:
        """By one worker. What has had no room anywhere has already waited for `full_timeout`."""
        if failure.cause is Cause.NO_ROOM:
            return not self._engine.capacity.has_nowhere_for(task)
        return bool(_raised(failure, ScriptNotStored))

    def _turn_elsewhere(self, task: Task) -> bool:
        """Whether another worker could take it. Only if none could is it a false start."""
        places = self._engine.reservations.script_places
        if task.sent_to is not None:  # which a restart forgets
            places.close(task, task.sent_to)
        return not all(places.is_closed(task, each) for each in candidates(self._cluster, task))

    def _may_be_going(self, key: int) -> bool:
        return key in self._cluster.waits or key in self._cluster.inherited

    def _may_restart(self, task: Task, script: StoredScript, failure: Failure) -> bool:
        """A `once` task fails if it may have begun, but the record knows whether the script has."""
        is_mishap = failure.cause is Cause.CRASHED or self._was_not_stored(task, failure)
        is_mishap |= bool(_raised(failure, StartOver))
        if not is_mishap or self._cluster.begun.get(task.key) == Begun.SINCE_BACKUP:
            return False
        return script.runs <= script.restarts and script.tries < MOST_FALSE_STARTS

    def _why_lost(self, script: StoredScript, failure: Failure) -> str:
        where = f"its worker {script.worker} on {script.host}"
        worker = self._cluster.workers.get(script.worker)
        if _raised(failure, StartOver):
            return f"run {script.runs} could not go on from the one before"
        if why := _raised(failure, CannotResume):
            return why
        if script.had_notice:
            return f"{where} was told to stop, and did so before the script had ended"
        if worker is None or worker.process != script.process:
            return f"{where} was lost"
        return f"on {script.worker}, its driver {_gist(failure)}"

    def _end(self, key: int, **fields: Any) -> None:
        self._stop_work(self._rows.all[key])
        self.stop_clock(key)
        size, history = self._output.size(key), self._cluster.history
        self.ending[key], history.urgent = self._rows.all[key], True
        history.after_disk(partial(self.ending.pop, key))
        self.change(key, ended=self._cluster.now, output_bytes=size, clients={}, **fields)

    def _stop_work(self, script: StoredScript) -> None:
        """Fired tasks outlive a script that exits, as they do any client, but not one that is cut
        short. What it has published stays."""
        self.end_clients([number for number, is_own in script.clients.items() if is_own])
        holds, clients = self._durable.holds, set(script.clients)
        for result in list(holds.detached.values()) if script.code is None else ():
            if result.group.session.number in clients:
                holds.commit(result, Fact.DETACHED, 0)
                self._engine.lifecycle.call_off(result)

    def _is_working(self, script: StoredScript) -> bool:
        """Whether tasks of its last run may be going. The next would write the same files."""
        cluster, clients = self._cluster, set(script.clients)
        if any(job.active and job.session.number in clients for job in cluster.jobs.values()):
            return True
        return any(session_of(key) in clients for key in cluster.waits)

    def _sweep(self) -> None:
        """Forgets old records, and then the oldest of the user who has most."""
        oldest = self._cluster.now - max(self._cluster.settings.history_age, LEAST_AGE)
        ended = sorted((each.ended, key) for key, each in self._rows.all.items() if each.ended)
        by_user: dict[str, list[int]] = {}
        for when, key in reversed(ended):
            if when < oldest:
                self._forget(key)
            else:
                by_user.setdefault(self._rows.all[key].user, []).append(key)
        for _ in range(sum(map(len, by_user.values())) - MOST_ENDED):
            self._forget(max(by_user.values(), key=len).pop())

    def _forget(self, key: int) -> None:
        self._output.forget(key)
        self._durable.commit(Shelf.SCRIPT, key, None)


def _raised(failure: Failure, kind: type[Exception]) -> str:
    """What it says, if the driver raised that."""
    name, _, text = failure.text.partition(": ")
    return text if failure.cause is Cause.RAISED and name == kind.__name__ else ""


def _gist(failure: Failure) -> str:
    """Without the advice to `retry`, which is for a task's user."""
    if failure.cause is Cause.RAISED:
        return f"raised {failure.text[:500]}"
    return failure.text.partition(". ")[0] if failure.cause is Cause.CRASHED else failure.text
