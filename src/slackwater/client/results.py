"""Brings results back to the user's thread."""

from __future__ import annotations

import time
from bisect import bisect
from itertools import accumulate
from math import inf
from typing import Any

from slackwater.client.defaults import fetched_through
from slackwater.client.errors import ClusterError, as_exception
from slackwater.client.replies import Reply, wait_for_either
from slackwater.client.session import lenders
from slackwater.client.session.link import Link
from slackwater.client.session.state import Session
from slackwater.client.session.transfers import Fetched
from slackwater.protocol.base import Failure, basis_of
from slackwater.protocol.clients import Collected, Value
from slackwater.serialization import deserialize, loans
from slackwater.system.collector import collector_paused

FIRST_RETRY_SECONDS = 0.05
LONGEST_RETRY_SECONDS = 1.0


class Deadline:
    def __init__(self, seconds: float | None) -> None:
        self.seconds = seconds
        self._start = time.monotonic()

    def left(self) -> float | None:
        if self.seconds is None:
            return None
        return max(0.0, self._start + self.seconds - time.monotonic())


def collect(
    link: Link,
    session: Session,
    ids: list[int],
    timeout: float | None = None,
    job_failed: Reply[Failure] | None = None,
    most_bytes: float = inf,
) -> dict[int, Any]:
    """Waits for distinct held keys and returns their values, or raises the first failure.

    The values all belong to one answer from the scheduler, so a result is never returned
    beside one that came from another generation of it. Past `most_bytes`, later keys are left out.
    """
    if not ids:
        return {}
    deadline = Deadline(timeout)
    fetched: Fetched = {}
    in_hand = 0
    pause, stuck_seconds = FIRST_RETRY_SECONDS, 0.0
    while True:
        answer = _locate(session, ids, in_hand, deadline, job_failed)
        link.printer.settle()
        if answer.failure is not None:
            if len(ids) == 1:
                session.holds.end(ids, answer.failure)
            with fetched_through(link):
                raise as_exception(answer.failure)
        values = answer.values
        if len(ids) > 1 and sum(value.size for value in values) > most_bytes:
            sizes = {value.key: value.size for value in values}
            ids = ids[: bisect(list(accumulate(sizes[id] for id in ids)), most_bytes) or 1]
            continue
        if missing := _missing(values, fetched):
            started = time.monotonic()
            link.run(link.transfers.fetch(missing, fetched), deadline.left())
            if missing := _missing(missing, fetched):
                stuck_seconds += pause + time.monotonic() - started
                if stuck_seconds > link.patience:
                    raise ClusterError(f"a result can't be fetched from {missing[0].source}")
                time.sleep(pause)
                pause = min(2 * pause, LONGEST_RETRY_SECONDS)
                continue
        if not answer.final:
            in_hand = basis_of(value.checksum for value in values)
            continue
        with collector_paused(), fetched_through(link):
            return _loaded(session, values, fetched)


def _loaded(session: Session, values: list[Value], fetched: Fetched) -> dict[int, Any]:
    """A copy of a result that owns files holds that result, so that they last as long as it."""
    loaded = {}
    token = loans.fetched.set(copies := list[Any]())
    try:
        for value in values:
            loaded[value.key] = deserialize(
                fetched.pop((value.key, value.checksum))
                if value.data is None
                else memoryview(bytearray(value.data))
            )
            if copies:
                lenders.hold(session, value.key, copies)
                copies.clear()
    finally:
        loans.fetched.reset(token)
    return loaded


def _missing(values: list[Value], fetched: Fetched) -> list[Value]:
    return [v for v in values if v.data is None and (v.key, v.checksum) not in fetched]


def _locate(
    session: Session,
    ids: list[int],
    in_hand: int,
    deadline: Deadline,
    job_failed: Reply[Failure] | None,
) -> Collected:
    request, reply = session.collect(ids, in_hand)
    try:
        if job_failed is not None:
            wait_for_either(reply, job_failed, deadline.left())
            if job_failed.done() and not reply.done():
                return Collected(request, [], failure=job_failed.result())
        return reply.result(deadline.left())
    except TimeoutError:
        raise TimeoutError(f"the result was not ready after {deadline.seconds} s") from None
    finally:
        if not reply.done():
            session.abandon(request)
