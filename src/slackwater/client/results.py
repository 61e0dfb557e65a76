"""Brings results back to the user's thread."""

from __future__ import annotations

import time
from bisect import bisect
from contextlib import suppress
from itertools import accumulate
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


class Ahead:
    """For a loop: limits each `collect` to `most_bytes`, and meanwhile fetches the next's bytes."""

    def __init__(self, most_bytes: int, most_early: int) -> None:
        self._most_bytes, self._most_early = most_bytes, most_early
        self._early: Fetched = {}
        self._fetching: Reply[None] | None = None

    @property
    def has_begun(self) -> bool:
        return self._fetching is not None

    def split(self, values: list[Value]) -> tuple[list[Value], list[Value]]:
        """The first of them that fit, or else one, and the rest."""
        count = bisect(list(accumulate(value.size for value in values)), self._most_bytes) or 1
        return values[:count], values[count:]

    def start(self, link: Link, values: list[Value]) -> None:
        wanted = _missing(self.split(values)[0], {})
        if wanted and wanted[0].size <= self._most_early:
            self._fetching = link.start(link.transfers.fetch(wanted, self._early))

    def take(self) -> Fetched:
        """What is late is fetched again, in case its holder has stopped answering."""
        if self._fetching is not None:
            with suppress(TimeoutError):
                self._fetching.result(LONGEST_RETRY_SECONDS)
        early, self._early, self._fetching = dict(self._early), {}, None
        return early


def collect(
    link: Link,
    session: Session,
    ids: list[int],
    timeout: float | None = None,
    job_failed: Reply[Failure] | None = None,
    ahead: Ahead | None = None,
) -> dict[int, Any]:
    """Waits for distinct held keys and returns their values, or raises the first failure.

    The values all belong to one answer from the scheduler, so a result is never returned
    beside one that came from another generation of it. With `ahead`, later keys may be left out.
    """
    if not ids:
        return {}
    deadline = Deadline(timeout)
    fetched = ahead.take() if ahead else {}
    in_hand, later = 0, list[Value]()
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
        if ahead:
            by_key = {value.key: value for value in values}
            first, rest = ahead.split([by_key[id] for id in ids])
            if rest:
                ids, later = [value.key for value in first], rest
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
        if ahead:
            ahead.start(link, later)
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
