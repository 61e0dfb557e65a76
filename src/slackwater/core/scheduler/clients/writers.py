"""Tells a write which earlier writers of its targets could still commit after it.

Writes whose client has been there throughout are that user's business. A client counts as there
only once it has been heard since the question, as its machine may just have died. One that has been
away may have been given up, so its write is waited for to its end, unless that waits for the asker.

A job names the targets of its writers. A task names those of a write that runs on its own threads.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

from slackwater.core.replicas.orders import OrderFailed
from slackwater.core.scheduler.accounts.jobs import is_running
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import first_intent
from slackwater.core.state.records import RUNNING, Attempt, Job, Result, Session, Task, Worker
from slackwater.protocol.base import Ping, session_of
from slackwater.protocol.changes import path_digest
from slackwater.protocol.intents import Intent, IntentRecorded
from slackwater.protocol.questions import WritersEnded

MOST_NAMED = 4  # in an answer, besides the jobs of absent clients
MOST_REMEMBERED = 4096  # of the writes that have run inside tasks
LOOK_SECONDS_A_RECORD = 1e-5  # between looks at the jobs and runs: about 50 times what one costs

_CALL = Ping(wants_answer=True)

Runs = dict[int, tuple[Worker, Attempt]]  # by key


class _Write(NamedTuple):
    started: float
    job: Job
    task: int  # that began it, if any did
    targets: Sequence[str]
    supplants: frozenset[int] = frozenset()  # the running tasks that were unwanted by then


class _Asked(NamedTuple):
    since: float
    targets: Sequence[str]  # none once its client has sent what it will


class _Asker(NamedTuple):
    targets: Sequence[str]
    task: int
    own: set[int]  # sessions
    since: float
    announced: Sequence[str]  # of its earlier answers
    is_inside: bool = False  # its write will run in that task


class Writers:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._cluster = engine.cluster
        self._naming: set[int] | None = None  # the keys of running tasks that may have targets
        self._inside = deque[_Write](maxlen=MOST_REMEMBERED)
        self._open: dict[int, float] = {}  # since when each of those tasks has been writing
        self._asked: dict[tuple[Session, int], _Asked] = {}  # by job
        self._asking: dict[tuple[Session, int], _Asker] = {}  # likewise, until it is answered
        self._awaited: dict[int, set[Job]] = {}  # by the task that waits for them
        engine.intents.on_targets = self._name

    def ended(self, session: Session, question: WritersEnded) -> Generator[None, None, list[str]]:
        cluster, job = self._cluster, question.job
        if job is not None and not question.targets:
            self._asking.pop((session, job), None)  # as after Ctrl-C
            if asked := self._asked.get((session, job)):
                self._asked[session, job] = _Asked(asked.since, ())
            return []
        own = {session.number, *_lineage(cluster, session_of(question.parent))}
        asker = _Asker(question.targets, question.parent, own, cluster.now, question.announced)
        if job is None:
            return (yield from self._await(asker, question.seconds))
        self._asking[session, job] = asker
        try:
            left = yield from self._await(asker, question.seconds)
        finally:
            if is_wanted := self._asking.get((session, job)) is asker:
                del self._asking[session, job]
        if is_wanted and not left:
            self._asked[session, job] = _Asked(cluster.now, question.targets)
        return left

    def _await(self, asker: _Asker, seconds: float) -> Generator[None, None, list[str]]:
        cluster = self._cluster
        while (left := self._first_left(asker)) and cluster.now < asker.since + seconds:
            records = len(cluster.jobs) + sum(len(each.runs) for each in cluster.workers.values())
            due = cluster.now + LOOK_SECONDS_A_RECORD * records
            yield
            while cluster.now < due:
                yield
        return left

    def _name(self, intent: Intent) -> IntentRecorded:
        """The targets become the task's once nothing is left. Until then it asks again."""
        if intent.has_ended:
            self._open.pop(intent.key, None)
            return IntentRecorded(intent)
        cluster, since = self._cluster, intent.since or self._cluster.now
        own = _lineage(cluster, session_of(intent.key))
        asker = _Asker(intent.targets, intent.key, own, since, intent.announced, True)
        try:
            left = ["the scheduler to recover"] if cluster.recovering else self._first_left(asker)
        except OrderFailed as error:
            return IntentRecorded(intent, refusal=str(error))
        if not left and (task := cluster.tasks.get(intent.key)):
            for mark in _marks(intent.targets, "is", "is inside"):
                self._engine.intents.note(intent.key, mark, 0)
            self._naming = {*(self._naming or ()), intent.key}
            self._open.setdefault(intent.key, cluster.now)
            unwanted = frozenset(_unwanted_runs(self._engine, True) if task.needed else ())
            write = _Write(cluster.now, task.group.job, task.key, intent.targets, unwanted)
            self._inside.append(write)
        return IntentRecorded(intent, left=left, since=since)

    def _first_left(self, asker: _Asker) -> list[str]:
        cluster, overlaps = self._cluster, _overlaps(asker.targets)
        jobs = [job for job in cluster.jobs.values() if overlaps(job.targets) and is_running(job)]
        running = {key: each for key, each in self._awaited.items() if _runs(cluster, key)}
        self._awaited = running | {asker.task: set()}
        left = [*dict.fromkeys(self._left(asker, jobs))]
        absent = [
            e
            for e in jobs
            if _unheard(cluster, e.session, asker) or self._is_back(e, self._start(e), asker)
        ]
        return [*dict.fromkeys([*left[:MOST_NAMED], *map(_is_away, absent)])]

    def _start(self, job: Job) -> float:
        asked = self._asked.get((job.session, job.number))
        return asked.since if asked else job.started

    def _is_back(self, job: Job, since: float, asker: _Asker) -> bool:
        """Whether to wait for a write of that job's, since its client has been away meanwhile."""
        was_away = _is_away(job) in asker.announced or _is_back(
            self._cluster, job.session, since, asker
        )
        if not was_away or self._waits_for(job, _jobs_above(self._cluster, asker.task)):
            return False
        self._awaited[asker.task].add(job)
        return True

    def _waits_for(self, job: Job, others: set[Job]) -> bool:
        """Whether it is one of those, or has a task that waits for a job that does."""
        waits = [(_jobs_above(self._cluster, key), its) for key, its in self._awaited.items()]
        reached, new = set[Job](), {job}
        while others and new:
            reached |= new
            new = {e for above, its in waits if not above.isdisjoint(new) for e in its} - reached
        return not reached.isdisjoint(others)

    def _on_their_way(self, asker: _Asker) -> Iterator[str]:
        """The writes that have been allowed, and have not been sent whole."""
        cluster, overlaps = self._cluster, _overlaps(asker.targets)
        for (client, number), (since, targets) in list(self._asked.items()):
            job = client.jobs.get(number)
            is_over = job.outcome or not (targets or is_running(job)) if job else not targets
            if is_over or cluster.sessions.get(client.number) is not client:
                del self._asked[client, number]
            elif overlaps(targets) and (
                _unheard(cluster, client, asker) or _is_back(cluster, client, since, asker)
            ):
                unsent = f"job {client.number}-{number}, which its absent client has yet to send"
                yield _is_away(job) if job else unsent

    def _left(self, asker: _Asker, jobs: list[Job]) -> Iterator[str]:
        cluster, engine, overlaps = self._cluster, self._engine, _overlaps(asker.targets)
        line = _submitters(cluster, asker.task)
        unwanted = _unwanted_runs(engine, bool(jobs) or not _are_needed(cluster, line))
        naming = [task for task in self._running_namers(unwanted) if task.key not in line]
        if mine := [unwanted.pop(key)[1] for key in line if key in unwanted]:
            self._check_turn(asker, line, mine)
        if engine.leases.are_any_inherited:
            yield "the lease of a worker that has not been back since the scheduler restarted"
        yield from self._own_clients(asker)
        yield from self._on_their_way(asker)
        for worker, run in unwanted.values():
            if (task := run.task) is None:
                yield f"a forgotten task to stop on {worker.name}"
            elif mine and task.is_once and not run.stopped:
                continue  # it is left to finish as well, and may be waiting for this one
            elif task.is_writer and overlaps(task.group.job.targets):
                yield f"a writer of job {task.group.job.id} to stop on {worker.name}"
        for job in jobs:
            if not unwanted.keys().isdisjoint(_submitters(cluster, job.submitter)):
                yield f"job {job.id}, which a task began that is no longer wanted"
            elif engine.lifecycle.letting_go or engine.states.called_off:
                yield f"the tasks of job {job.id} that are not needed to be released"
        marks = _marks(asker.targets, "is inside", "is") | _marks(asker.targets, "is", "")
        for task in naming:
            if any(first_intent(cluster, task.key, each) is not None for each in marks) and (
                why := self._why_await(task, asker, unwanted, bool(mine))
            ):
                yield why

    def _running_namers(self, unwanted: Runs) -> list[Task]:
        cluster = self._cluster
        keys = cluster.intents if self._naming is None else self._naming
        tasks = filter(None, map(cluster.tasks.get, keys))
        running = [each for each in tasks if each.state == RUNNING or each.key in unwanted]
        if not self._engine.leases.are_any_inherited:
            self._naming = {each.key for each in running}
            self._open = {key: at for key, at in self._open.items() if key in self._naming}
        return running

    def _why_await(self, task: Task, asker: _Asker, unwanted: Runs, is_unwanted: bool) -> str:
        """A running task that has a write of its own there. Two that are left to finish, or
        whose clients have both gone, must not wait for each other."""
        cluster, job = self._cluster, task.group.job
        is_stopped = task.key in unwanted and unwanted[task.key][1].stopped
        above = filter(None, map(cluster.tasks.get, _submitters(cluster, task.key)))
        is_orphan = any(each.state == RUNNING and not each.needed for each in above)
        if is_stopped or ((is_orphan or task.key in unwanted) and not is_unwanted):
            return f"the task {task.name} of job {job.id}, which is no longer wanted, to end"
        goes_first = is_unwanted or (asker.task < task.key and self._has_begun_alone(asker))
        if goes_first or not task.needed:
            return ""
        is_away = _unheard(cluster, job.session, asker) or (
            task.key in self._open and self._is_back(job, self._open[task.key], asker)
        )
        return _is_away(job) if is_away else ""

    def _has_begun_alone(self, asker: _Asker) -> bool:
        """Whether it is a task that has targets already, and no user's client that is connected."""
        clients = filter(
            None, map(self._cluster.sessions.get, _lineage(self._cluster, session_of(asker.task)))
        )
        is_attended = any(each.connected and not each.parent for each in clients)
        return asker.task in (self._naming or ()) and not is_attended

    def _own_clients(self, asker: _Asker) -> Iterator[str]:
        """A client that is away may have been killed, and a later write may be its rerun's."""
        cluster = self._cluster
        for client in filter(None, map(cluster.sessions.get, asker.own if asker.task else ())):
            if client.parent or _is_heard(client, asker) or not client.tasks:
                continue
            for write in self._writes(asker.targets, client.heard_at):
                if client.number not in _lineage(cluster, write.job.session.number):
                    _call(cluster, client, asker)
                    yield f"its client, which has been away since job {write.job.id} wrote there"

    def _check_turn(self, asker: _Asker, line: list[int], runs: list[Attempt]) -> None:
        """An unwanted task begins no job that writes, as a rerun can't wait for one that has no
        target yet. A `once` task may, and any may write by itself, until another job has. A
        call that is made again may share this one's job, and counts as another."""
        if not (runs := [run for run in runs if not (run.task and run.task.needed)]):
            return
        tasks = [*filter(None, (runs[0].task, *map(self._cluster.tasks.get, line)))]
        if not (asker.is_inside or any(task.is_once for task in tasks)):
            raise OrderFailed("this task is no longer wanted, so it may not begin a write")
        since = min(run.since or (run.task.group.job.started if run.task else 0.0) for run in runs)
        for _, job, task, _, supplants in self._writes(asker.targets, since):
            is_anothers = all(job is not each.group.job for each in tasks)
            if task not in line and (is_anothers or not supplants.isdisjoint(line)):
                raise OrderFailed(
                    f"this task is no longer wanted, and job {job.id} has written there"
                )

    def _writes(self, targets: Sequence[str], since: float) -> Iterator[_Write]:
        overlaps, jobs = _overlaps(targets), self._cluster.jobs.values()
        for job in jobs:
            if job.started > since and overlaps(job.targets):
                yield _Write(job.started, job, job.submitter, job.targets)
        for write in reversed(self._inside):
            if write.started <= since:
                break
            if overlaps(write.targets):
                yield write


def _is_away(job: Job) -> str:
    return f"job {job.id}, whose client is away or has been: `slackwater cancel {job.id}` ends it"


def _runs(cluster: Cluster, key: int) -> bool:
    return (task := cluster.tasks.get(key)) is not None and task.state == RUNNING


def _jobs_above(cluster: Cluster, key: int) -> set[Job]:
    return {
        each.group.job for each in filter(None, map(cluster.tasks.get, _submitters(cluster, key)))
    }


def _is_heard(client: Session, asker: _Asker) -> bool:
    return client.connected and client.heard_at > asker.since


def _clients(cluster: Cluster, session: Session, asker: _Asker) -> list[Session]:
    """It and those in whose tasks it is, but for the asker's own."""
    above = filter(None, map(cluster.sessions.get, _lineage(cluster, session.parent)))
    return [each for each in (session, *above) if each.number not in asker.own]


def _is_back(cluster: Cluster, session: Session, since: float, asker: _Asker) -> bool:
    return any(each.back_at > since for each in _clients(cluster, session, asker))


def _unheard(cluster: Cluster, session: Session, asker: _Asker) -> bool:
    others = _clients(cluster, session, asker)
    for client in (unheard := [each for each in others if not _is_heard(each, asker)]):
        _call(cluster, client, asker)
    return bool(unheard)


def _call(cluster: Cluster, client: Session, asker: _Asker) -> None:
    """At the first look, so that no write waits for a client's next heartbeat."""
    if cluster.now == asker.since and not (client.outbox and client.outbox[-1] is _CALL):
        cluster.reply(client, _CALL)


def _are_needed(cluster: Cluster, keys: Iterable[int]) -> bool:
    return all(task and task.needed for task in map(cluster.tasks.get, keys))


def _unwanted_runs(engine: Engine, is_thorough: bool) -> Runs:
    """Only the strays, unless `is_thorough`."""
    found = {}
    for worker in engine.cluster.workers.values() if is_thorough else ():
        for key, run in worker.runs.items():
            if run.task and (run.stopped or not run.task.needed):
                found[key] = worker, run
    for worker in {worker: None for worker, _ in engine.states.strays.all()}:
        found |= {key: (worker, run) for key, run in worker.strays.items()}
    return found


def _overlaps(targets: Sequence[str]) -> Callable[[Sequence[str]], bool]:
    """Whether any of some others is one of these, or is above or inside one."""
    own = {each.rstrip("/") for each in targets}
    above = {folder for each in own for folder in _with_folders(each)}

    def overlaps(others: Sequence[str]) -> bool:
        its = (each.rstrip("/") for each in others)
        return any(each in above or not own.isdisjoint(_with_folders(each)) for each in its)

    return overlaps


def _marks(targets: Sequence[str], of_each: str, of_folders: str) -> set[int]:
    """A task's targets are stored among its intents, as digests of what each is and is inside."""
    names = set[str]()
    for target in targets:
        *folders, name = _with_folders(target.rstrip("/"))
        names |= {f"{of_each} {name}", *(f"{of_folders} {e}" for e in folders if of_folders)}
    return {int.from_bytes(path_digest(ascii(each).encode()), signed=True) for each in names}


def _with_folders(path: str) -> Iterator[str]:
    return accumulate(path.split("/"), "{}/{}".format)


def _submitters(cluster: Cluster, key: int) -> list[int]:
    """That task, the one that submitted it, and so on. One that is kept needs no unwanted other."""
    found = list[int]()
    while key and key not in found:
        found.append(key)
        options = task.options if (task := cluster.tasks.get(key)) else None
        key = options.submitter or options.parent if options else 0
    for count, key in enumerate(() if _are_needed(cluster, found) else found[:-1], 1):
        if any(_is_kept(cluster, each) for each in _followers(cluster.tasks[key])):
            return found[:count]
    return found


def _followers(task: Task) -> Iterator[Result]:
    """Its results, and those of the tasks that wait for it."""
    seen, unseen = {task.key}, [task]
    while unseen:
        for result in unseen.pop().results:
            yield result
            for each in result.dependents or ():
                if each.active and each.key not in seen:
                    seen.add(each.key)
                    unseen.append(each)


def _is_kept(cluster: Cluster, result: Result) -> bool:
    """By anything but tasks' clients: by a user's, by a name, or since it was fired."""
    if not result.holds or result.cancelled:
        return False
    by_tasks = sum(result.key in each.held for each in cluster.sessions.values() if each.parent)
    return result.holds > by_tasks + result.awaits_save


def _lineage(cluster: Cluster, number: int) -> set[int]:
    """That client, the one whose task it is in, and so on."""
    found = set[int]()
    while number and number not in found:
        found.add(number)
        number = session.parent if (session := cluster.sessions.get(number)) else 0
    return found
