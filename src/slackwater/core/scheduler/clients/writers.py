"""Tells a write which earlier writers of its targets could still commit after it.

Writes that a connected client still wants are that user's business. A client counts as
connected only once it has been heard since the question, as its machine may just have died.
"""

from __future__ import annotations

from collections.abc import Generator, Iterator, Sequence

from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job, Session
from slackwater.protocol.base import session_of
from slackwater.protocol.questions import WritersEnded

MOST_NAMED = 4  # in an answer
LOOK_SECONDS_A_RECORD = 1e-5  # between looks at the jobs and runs: about 50 times what one costs


def writers_ended(
    engine: Engine, asker: Session, question: WritersEnded
) -> Generator[None, None, list[str]]:
    cluster, asked_at = engine.cluster, engine.cluster.now
    own = {asker.number, *_lineage(cluster, session_of(question.parent))}
    while left := [*dict.fromkeys(_left(engine, question.targets, own, asked_at))]:
        if cluster.now >= asked_at + question.seconds:
            break
        records = len(cluster.jobs) + sum(len(each.runs) for each in cluster.workers.values())
        due = cluster.now + LOOK_SECONDS_A_RECORD * records
        yield
        while cluster.now < due:
            yield
    return left[:MOST_NAMED]


def _left(engine: Engine, targets: Sequence[str], own: set[int], asked_at: float) -> Iterator[str]:
    cluster, states = engine.cluster, engine.states
    if engine.leases.are_any_inherited:
        yield "the lease of a worker that has not been back since the scheduler restarted"
    for worker, stray in states.strays.all():
        if (task := stray.task) is None:
            yield f"a forgotten task to stop on {worker.name}"
        elif task.is_writer and _overlap(task.group.job.targets, targets):
            yield f"a writer of job {task.group.job.id} to stop on {worker.name}"
    active = (job for job in cluster.jobs.values() if job.active)
    jobs = dict.fromkeys(job for job in active if _overlap(job.targets, targets))
    for job in jobs:
        clients = [each for each in _clients_of(cluster, job) if each.number not in own]
        if not all(each.connected and each.heard_at > asked_at for each in clients):
            yield f"job {job.id}, whose client is away: `slackwater cancel {job.id}` ends it"
        elif engine.lifecycle.letting_go or states.called_off:
            yield f"the tasks of job {job.id} that are not needed to be released"
    for worker in cluster.workers.values() if jobs else ():
        for run in worker.runs.values():
            is_writer = (task := run.task) and task.is_writer and task.group.job in jobs
            if task and is_writer and (run.stopped or not task.needed):
                yield f"a writer of job {task.group.job.id} to stop on {worker.name}"


def _overlap(some: Sequence[str], others: Sequence[str]) -> bool:
    """Whether any is, or is inside, one of the other's."""
    pairs = ((f"{a.rstrip('/')}/", f"{b.rstrip('/')}/") for a in some for b in others)
    return any(a.startswith(b) or b.startswith(a) for a, b in pairs)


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
