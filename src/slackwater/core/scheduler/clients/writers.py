"""Tells a write which earlier writers of its targets could still commit after it.

Writes that a connected client still wants are that user's business. A client counts as
connected only once it has been heard since the question, as its machine may just have died.
"""

from __future__ import annotations

from collections.abc import Callable, Container, Generator, Iterator, Sequence
from itertools import accumulate

from slackwater.core.replicas.orders import OrderFailed
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Attempt, Job, Session, Worker
from slackwater.protocol.base import session_of
from slackwater.protocol.questions import WritersEnded

MOST_NAMED = 4  # in an answer
LOOK_SECONDS_A_RECORD = 1e-5  # between looks at the jobs and runs: about 50 times what one costs


def writers_ended(
    engine: Engine, asker: Session, question: WritersEnded, fired: Container[int]
) -> Generator[None, None, list[str]]:
    cluster, asked_at = engine.cluster, engine.cluster.now
    own = {asker.number, *_lineage(cluster, session_of(question.parent))}
    overlaps = _overlaps(question.targets)
    while left := [*dict.fromkeys(_left(engine, overlaps, question.parent, own, asked_at, fired))]:
        if cluster.now >= asked_at + question.seconds:
            break
        records = len(cluster.jobs) + sum(len(each.runs) for each in cluster.workers.values())
        due = cluster.now + LOOK_SECONDS_A_RECORD * records
        yield
        while cluster.now < due:
            yield
    return left[:MOST_NAMED]


def _left(
    engine: Engine,
    overlaps: Callable[[Job], bool],
    asking: int,
    own: set[int],
    asked_at: float,
    fired: Container[int],
) -> Iterator[str]:
    cluster, states = engine.cluster, engine.states
    jobs = [job for job in cluster.jobs.values() if job.active and overlaps(job)]
    unwanted = _unwanted_runs(engine, asking != 0 or bool(jobs))
    line = _submitters(cluster, asking, fired)
    if mine := [unwanted.pop(key)[1] for key in line if key in unwanted]:
        _check_turn(cluster, overlaps, line, mine)
    if engine.leases.are_any_inherited:
        yield "the lease of a worker that has not been back since the scheduler restarted"
    for worker, run in unwanted.values():
        if (task := run.task) is None:
            yield f"a forgotten task to stop on {worker.name}"
        elif mine and task.is_once and not run.stopped:
            continue  # it is left to finish as well, and may be waiting for this one
        elif task.is_writer and overlaps(task.group.job):
            yield f"a writer of job {task.group.job.id} to stop on {worker.name}"
    for job in jobs:
        clients = [each for each in _clients_of(cluster, job) if each.number not in own]
        if not all(each.connected and each.heard_at > asked_at for each in clients):
            yield f"job {job.id}, whose client is away: `slackwater cancel {job.id}` ends it"
        elif not unwanted.keys().isdisjoint(_submitters(cluster, job.submitter, fired)):
            yield f"job {job.id}, which a task began that is no longer wanted"
        elif engine.lifecycle.letting_go or states.called_off:
            yield f"the tasks of job {job.id} that are not needed to be released"


def _unwanted_runs(engine: Engine, is_thorough: bool) -> dict[int, tuple[Worker, Attempt]]:
    """By key. Only the strays, unless `is_thorough`."""
    found = {}
    for worker in engine.cluster.workers.values() if is_thorough else ():
        for key, run in worker.runs.items():
            if run.task and (run.stopped or not run.task.needed):
                found[key] = worker, run
    for worker in {worker: None for worker, _ in engine.states.strays.all()}:
        found |= {key: (worker, run) for key, run in worker.strays.items()}
    return found


def _check_turn(
    cluster: Cluster, overlaps: Callable[[Job], bool], line: list[int], runs: list[Attempt]
) -> None:
    """An unwanted task begins no write, as a rerun can't wait for one that has no target yet.

    A `once` task is left to finish, so it may, until another job has written there.
    """
    if not (runs := [run for run in runs if not (run.task and run.task.needed)]):
        return
    if not any(task and task.is_once for task in (runs[0].task, *map(cluster.tasks.get, line))):
        raise OrderFailed("this task is no longer wanted, so it may not begin a write")
    since = min(run.since or (run.task.group.job.started if run.task else 0.0) for run in runs)
    for job in cluster.jobs.values():
        if job.started > since and overlaps(job) and job.submitter not in line:
            raise OrderFailed(f"this task is no longer wanted, and job {job.id} has written there")


def _overlaps(targets: Sequence[str]) -> Callable[[Job], bool]:
    """Whether a job has a target that is one of these, or is above or inside one."""
    own = {each.rstrip("/") for each in targets}
    above = {folder for each in own for folder in _with_folders(each)}

    def overlaps(job: Job) -> bool:
        its = (each.rstrip("/") for each in job.targets)
        return any(each in above or not own.isdisjoint(_with_folders(each)) for each in its)

    return overlaps


def _with_folders(path: str) -> Iterator[str]:
    return accumulate(path.split("/"), "{}/{}".format)


def _submitters(cluster: Cluster, key: int, fired: Container[int]) -> list[int]:
    """That task, the one that submitted it, and so on. One that was `fired` needs no other."""
    found = list[int]()
    while key and key not in found:
        found.append(key)
        options = task.options if (task := cluster.tasks.get(key)) else None
        key = options.submitter or options.parent if options and key not in fired else 0
    return found


def _clients_of(cluster: Cluster, job: Job) -> list[Session]:
    """Its own, and any in whose task that runs."""
    above = map(cluster.sessions.get, _lineage(cluster, job.session.parent))
    return [job.session, *filter(None, above)]


def _lineage(cluster: Cluster, number: int) -> set[int]:
    """That client, the one whose task it is in, and so on."""
    found = set[int]()
    while number and number not in found:
        found.add(number)
        number = session.parent if (session := cluster.sessions.get(number)) else 0
    return found
