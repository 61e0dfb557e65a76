"""Names the request or job that made the scheduler raise, so that its next run can refuse it.

A scheduler that raises stops, and then meets the same input again: clients send their requests
again, and jobs are in the state folder. The name is read from the traceback, and so costs nothing
until then.
"""

from __future__ import annotations

from traceback import walk_tb

from slackwater.core.state.records import Group, Job, Result, Session, Task
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.coordination import Coordinate

Request = link.Change | Coordinate | link.Collect | link.Ask


def request_name(session: Session, request: Request) -> str:
    number = request.seq if isinstance(request, link.Change) else request.request
    return f"{type(request).__name__} {number} of client {session.number}"


def job_name(session: Session, number: int) -> str:
    return f"job {session.number}-{number}"


def culprit_of(error: BaseException) -> str | None:
    """The request that was being taken, or else the job of the task or other record in hand."""
    request = job = near = None
    for frame, _ in walk_tb(error.__traceback__):  # the innermost is the last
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
    return request or job or near


def refusal(name: str) -> Failure:
    text = f"{name} was refused, because it made the scheduler fail twice. That is a fault"
    return Failure(
        Cause.REFUSED, f"{text} in Slackwater: please report it, with the scheduler's log"
    )
