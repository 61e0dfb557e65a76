"""Names the request, job or worker that made the scheduler raise, for its next run to refuse.

A scheduler that raises stops, and then meets the same input again: clients send their requests
again, workers come back, and jobs are in the state folder. The name is read from the traceback, and
so costs nothing until then.
"""

from __future__ import annotations

from traceback import walk_tb

from slackwater.core.state.records import Group, Job, Result, Session, Task, Worker
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.coordination import Coordinate
from slackwater.protocol.workers import Register

Request = link.Change | Coordinate | link.Collect | link.Ask


def request_name(session: Session, request: Request) -> str:
    number = request.seq if isinstance(request, link.Change) else request.request
    return f"{request.__struct_config__.tag} {number} of client {session.number}"


def job_name(session: Session, number: int) -> str:
    return f"job {session.number}-{number}"


def worker_name(worker: Worker | Register) -> str:
    """It lasts until the worker is restarted."""
    return f"worker {worker.name!r} (process {worker.process})"


def culprit_of(error: BaseException) -> str | None:
    """The request that was being taken, or else the job of the task or other record in hand, or
    else the worker that was being heard."""
    request = job = near = worker = None
    for frame, _ in walk_tb(error.__traceback__):  # innermost last
        values = list(frame.f_locals.values())
        session = next((each for each in values if isinstance(each, Session)), None)
        for value in values:
            if session and isinstance(value, Request):
                request = request_name(session, value)
            elif isinstance(value, Task):
                job = job_name(value.group.session, value.group.job.number)
            elif isinstance(value, Result | Group | Job):
                its = value.group if isinstance(value, Result) else value
                its = its.job if isinstance(its, Group) else its
                near = job_name(its.session, its.number)
            elif isinstance(value, Register) or (isinstance(value, Worker) and not worker):
                worker = worker_name(value)
    return request or job or near or worker


def refusal(name: str) -> Failure:
    text = f"{name} was refused, because it made the scheduler fail twice. That is a fault"
    return Failure(
        Cause.REFUSED, f"{text} in Slackwater: please report it, with the scheduler's log"
    )
