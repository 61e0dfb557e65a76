"""Carries out what scripts' users and drivers ask. Any step may come twice, and acts once."""

from __future__ import annotations

from functools import partial

from slackwater.core.replicas.orders import Order, OrderFailed
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.scripts.drivers import Drivers
from slackwater.core.scheduler.scripts.output import Output
from slackwater.core.state.records import RESERVING, Session
from slackwater.core.state.stored import Shelf, StoredScript
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import ScriptEnded, session_of
from slackwater.protocol.questions import Question, Script
from slackwater.protocol.scripts import ScriptView, State


def is_promise(question: Question) -> bool:
    """Whether its answer waits for the disk. Listing and reading work while that is failing."""
    return isinstance(question, Script) and not isinstance(question.step, steps.List | steps.Read)


class Scripts:
    def __init__(self, engine: Engine, durable: Durable) -> None:
        self._cluster = engine.cluster
        self._durable = durable
        self._rows = durable.scripts
        self._places = engine.reservations.script_places
        self._output = Output(durable, engine.quota)
        self.drivers = Drivers(engine, durable, self._output)
        self._recorded: dict[int, int] = {}  # bytes, of each script that has output on its way
        engine.recording.script_ended = self._ended

    def answer(self, asker: Session, step: steps.Step) -> Order:
        match step:
            case steps.Adopt():
                return self._view(self._adopt(asker, step))
            case steps.Find(id, digest):
                found = self._namesake(asker, id, digest)
                return None if found is None else self._view(found)
            case steps.List(job):
                ending = self.drivers.ending
                return [self._view(key, ending.get(key)) for key in self._visible(asker, job)]
            case steps.Read(job, start, waits):
                key = self._named(asker, job)
                while waits and self._is_live(key) and self._readable(key) <= start:
                    yield
                size, has_ended = self._readable(key), not self._is_live(key)
                place, data = self._output.read(key, start)
                place = min(place, max(start, size))
                return steps.Excerpt(place, data[: max(size - place, 0)], size, has_ended)
            case steps.Wait(job):
                key = self._named(asker, job)
                while key in self._rows.live:
                    yield
                return self._view(key)
            case steps.Begin(key):
                while key not in self._rows.all and session_of(key) in self._cluster.sessions:
                    yield  # its submitter has yet to have it adopted
                return self._begin(asker, step)
            case steps.Write(key, runner, start, data):
                self._check_runner(key, runner)
                self._write(key, start, data)
            case steps.Exit(key, runner, code, seconds):
                self._check_runner(key, runner)
                self.drivers.change(key, code=code)
                self.drivers.stop_clock(key, seconds)
            case steps.Undone(key, runner, why):
                self._check_runner(key, runner)
                self.drivers.resuming.undo(key, why)
            case steps.Clearing(key, runner, digests, added, gone):
                self._check_runner(key, runner)
                self.drivers.resuming.clearing(key, digests, added, gone)
            case steps.Leftover(key, runner, run):
                self._check_runner(key, runner)
                return self.drivers.resuming.leftover(key, run, set())
            case steps.Leftovers(key, runner, run):
                self._check_runner(key, runner)
                return self.drivers.resuming.leftovers(key, run)
            case steps.Misread(key, runner):
                self._check_runner(key, runner)
                return self._rows.all[key].misread
            case steps.Changing(key, runner, digests):
                self._check_runner(key, runner)
                self.drivers.resuming.changing(key, digests)
        return None

    def _ended(self, ended: ScriptEnded) -> None:
        if self._is_runner(ended.key, ended.runner):
            for start, data in ended.pieces:
                self._write(ended.key, start, data)
            self.drivers.change(ended.key, code=ended.code)
            self.drivers.stop_clock(ended.key, ended.seconds)

    def _write(self, key: int, start: int, data: bytes) -> None:
        self._recorded.setdefault(key, self._output.size(key))
        self._output.add(key, start, data)
        self._cluster.history.after_disk(partial(self._stored, key, self._output.size(key)))

    def _stored(self, key: int, size: int) -> None:
        self._recorded[key] = size
        if key not in self._rows.all or size == self._output.size(key):
            del self._recorded[key]

    def _readable(self, key: int) -> int:
        """After a crash, another run's output could take the place of any further bytes."""
        return self._recorded.get(key, self._output.size(key))

    def _is_live(self, key: int) -> bool:
        """As far as is on record."""
        return key in self._rows.live or key in self.drivers.ending

    def _adopt(self, asker: Session, step: steps.Adopt) -> int:
        if known := self._rows.all.get(step.key):
            if known.nonce != step.nonce:
                raise OrderFailed(f"an earlier job had the number {known.job}; submit this again")
            return step.key
        if (key := self._namesake(asker, step.id, step.digest)) is not None:
            return key
        task = self._cluster.tasks.get(step.key)
        if task is None or task.group.session is not asker or not task.is_once:
            raise OrderFailed("the scheduler has not accepted this script's task")
        job, now = task.group.job, self._cluster.now
        script = StoredScript(
            job.id, job.name, asker.user, now, step.nonce, step.id, step.digest, step.restarts
        )
        self._durable.commit(Shelf.SCRIPT, step.key, script)
        return step.key

    def _namesake(self, asker: Session, id: str, digest: str) -> int | None:
        for key, script in self._rows.all.items() if id else ():
            if (script.id, script.user) == (id, asker.user):
                if script.digest != digest:
                    raise OrderFailed(
                        f"job {script.job} has the id {id!r}, with another script or package, "
                        "other arguments or other variables; give this one another id"
                    )
                return key
        return None

    def _begin(self, asker: Session, step: steps.Begin) -> steps.Permit:
        key, task = step.key, self._cluster.tasks.get(step.key)
        if key not in self._rows.live or task is None or task.result.error:
            raise OrderFailed("this script is no longer wanted")
        script = self._rows.all[key]
        if not script.runner and asker.user == script.user:
            worker = self._cluster.workers.get(step.worker)
            self.drivers.change(
                key,
                runner=step.runner,
                runs=script.runs + 1,
                tries=0,
                started=script.started or self._cluster.now,
                seconds=script.seconds or 0.0,
                running_since=self._cluster.now,
                worker=step.worker,
                host=worker.host if worker else "a lost machine",
                process=worker.process if worker else 0,
                had_notice=False,
                clients=script.clients | {asker.number: True},  # it may have joined before Adopt
            )
        self._check_runner(key, step.runner)
        script = self._rows.all[key]
        undone = script.undone if script.first_run >= script.runs else ""
        run = script.job, script.runs, self._output.size(key), script.reason, script.restarts
        return steps.Permit(*run, undone, script.first_run)

    def _is_runner(self, key: int, runner: int) -> bool:
        return key in self._rows.live and 0 != runner == self._rows.all[key].runner

    def _check_runner(self, key: int, runner: int) -> None:
        if not self._is_runner(key, runner):
            raise OrderFailed("this run of the script has been given up")

    def _visible(self, asker: Session, name: str | None) -> list[int]:
        """An operator's own id hides the same id of another user's."""
        scripts = self._rows.all
        if (key := self._rows.by_job.get(name or "")) is not None:
            if not asker.operator and (owner := scripts[key].user) != asker.user:
                raise OrderFailed(f"job {name} is {owner}'s, and you are {asker.user}")
            return [key]
        found = [key for key, each in scripts.items() if name is None or "" != name == each.id]
        mine = [key for key in found if scripts[key].user == asker.user]
        if not asker.operator or (name and mine):
            found = mine
        return sorted(found, key=lambda key: scripts[key].submitted)

    def _named(self, asker: Session, name: str) -> int:
        if not (found := self._visible(asker, name)):
            raise OrderFailed(f"no submitted job is named {name!r}; see `slackwater jobs`")
        if found[1:]:
            jobs = " or ".join(self._rows.all[key].job for key in found)
            raise OrderFailed(f"several users have a job with the id {name!r}: give {jobs}")
        return found[0]

    def _view(self, key: int, recorded: StoredScript | None = None) -> ScriptView:
        script = recorded or self._rows.all[key]
        code, until = script.code if script.ended else None, script.ended or self._cluster.now
        since = script.started if script.seconds is None else script.running_since
        is_queued, task = _state(script) == "queued", self._cluster.tasks.get(key)
        return ScriptView(
            *(script.job, script.id, script.name, script.user, _state(script)),
            *(script.submitted, script.started or None, script.ended or None),
            (script.seconds or 0.0) + max(until - (since or until), 0.0),
            *("" if is_queued else script.worker, script.runs),
            128 - code if code and code < 0 else code,
            script.reason,
            self._output.size(key),
            self._places.awaited(task) if is_queued and task and task.state == RESERVING else "",
        )


def _state(script: StoredScript) -> State:
    if not script.ended:
        return "running" if script.runner else "queued"
    return "cancelled" if script.is_cancelled else "finished" if script.code == 0 else "failed"
