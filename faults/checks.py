"""Judges a finished run's record. PROMISES.md says which promise each check stands for."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from faults.copies import check_copies
from faults.observer import DEFAULTS, MARGIN_SECONDS
from faults.plan import CLIENTS, FORGETTING
from faults.record import Link, Outcome, Record, Violation
from slackwater.config.limits import HEARTBEAT_SECONDS, MIB
from slackwater.protocol import workers
from slackwater.protocol.base import session_of

ONCE_ONLY = ("calm", "restart", "drain")  # profiles in which no result is ever lost
PROBE_HEARTBEATS = 3  # that a paused worker may send before it has refused an offer
_ENDING = ("restart", *FORGETTING)


def check(record: Record) -> None:
    for each in (_answers, _memory, _executions, _logs, check_copies):
        record.violations += each(record)
    for link in record.links:
        if link.peer not in CLIENTS and link.said:
            record.violations += [*_pauses(record, link), *_eviction(record, link)]


def judge(outcome: Outcome, allowed: set[str]) -> Violation | None:
    name = f"{outcome.job} ({outcome.kind}, seed {outcome.seed})"
    if outcome.ended is None:
        return Violation("hang", f"{name} never ended")
    if outcome.expected is None:
        return Violation("unchecked", f"{name} ended, but its answer was never checked")
    if outcome.got != outcome.expected:
        return Violation("wrong-answer", f"{name} gave {outcome.got}, not {outcome.expected}")
    diverged = outcome.error == "ResultDiverged"
    cause = outcome.text.strip().rpartition("\n")[2]
    if diverged and not (outcome.kind == "seen_fit" and "unseeded_fit" in cause):
        return Violation("error", f"{name}: {cause}")
    if outcome.error and outcome.error not in allowed:
        return Violation(
            "copies" if outcome.error == "TooFewCopies" else "error", f"{name}: {cause}"
        )
    return None


def _answers(record: Record) -> Iterator[Violation]:
    lost: Counter[str] = Counter()  # sessions, by client
    for outcome in record.outcomes:
        before = [i.fault.kind for i in record.injected if i.began < (outcome.ended or math.inf)]
        allowed = set()
        if before and record.plan.profile not in ONCE_ONLY:
            allowed.add("ResultDiverged")
        client = outcome.job.partition("j")[0]
        if lost[client] < sum(kind in FORGETTING for kind in before):
            allowed.add("SessionLost")
        lost[client] += outcome.error == "SessionLost"
        if outcome.kind == "oversized":
            allowed.add("ClusterFull")
        record.exercised[outcome.error or "right answers"] += 1
        if violation := judge(outcome, allowed):
            yield violation


def _memory(record: Record) -> Iterator[Violation]:
    for name, peak, cap in record.peaks:
        if peak > cap:
            yield Violation("over-cap", f"{name} held {peak / MIB:.1f} MiB of {cap / MIB:g}")


def _executions(record: Record) -> Iterator[Violation]:
    record.exercised["tasks"] += len(record.executions)
    for task, runs in record.executions.items():
        record.exercised["tasks redone"] += len(runs) > 1
        if len(runs) > 1 and record.plan.profile in ONCE_ONLY:
            yield Violation("redone", f"{task} ran on {' and '.join(runs)}")


def _logs(record: Record) -> Iterator[Violation]:
    for name, text in record.logs.items():
        last = text.strip().rpartition("\n")[2]
        if "Traceback" in text:
            yield Violation("crash", f"{name} logged a traceback; its log ends: {last}")
        elif text and record.plan.profile == "calm":
            yield Violation("noisy", f"{name} logged: {last}")


def _pauses(record: Record, link: Link) -> Iterator[Violation]:
    """An offer that is unanswered when the worker resumes proves nothing, and is forgotten."""
    offers: dict[int, tuple[float, int]] = {}  # when it arrived, and heartbeats since
    paused = False
    for said in link.said:
        refused: list[int] = []
        match message := said.message:
            case workers.Run(key) | workers.Acquire(key) if paused and not session_of(key):
                offers[key] = said.passed, 0
            case workers.Returned(keys):
                refused = keys
            case workers.Declined(key):
                refused = [key]
            case workers.Locate(key) if key in offers:
                yield Violation("paused-accepts", f"{link} at {record.when(said.at)}")
            case workers.Health():
                paused = bool(message.paused)
                offers = {k: (at, n + (at < said.at)) for k, (at, n) in offers.items() if paused}
                late = said.at - PROBE_HEARTBEATS * HEARTBEAT_SECONDS
                if any(n > PROBE_HEARTBEATS and at < late for at, n in offers.values()):
                    yield Violation("paused-accepts", f"{link} kept one at {record.when(said.at)}")
                    return
        for key in refused:
            record.exercised["refusals while paused"] += offers.pop(key, None) is not None


def _eviction(record: Record, link: Link) -> Iterator[Violation]:
    restarts = [i for i in record.injected if i.fault.kind in _ENDING]
    heard = [said.passed for said in link.said if said.up and said.passed < link.ended]
    for start, end in pairwise([*heard, link.ended]):
        if end - start > DEFAULTS.worker_timeout + MARGIN_SECONDS:
            listened = _listened(record, link, start, end)
            if listened > DEFAULTS.worker_timeout + MARGIN_SECONDS:
                yield Violation("not-evicted", f"{link} was silent from {record.when(start)}")
    if link.ended_by != "scheduler" or not heard:
        return
    if any(i.began <= link.ended <= i.ended for i in restarts):
        return
    record.exercised["evictions"] += 1
    # What arrived in the last moment may have been too late for the scheduler's decision.
    last = max((at for at in heard if at < link.ended - HEARTBEAT_SECONDS), default=heard[0])
    silent = link.ended - last - record.stalled(last, link.ended)
    replaced = any(
        other.peer == link.peer and other.said and other.said[0].passed <= link.ended
        for other in record.links[link.number + 1 :]
    )
    if silent < DEFAULTS.worker_timeout - 2 * HEARTBEAT_SECONDS and not replaced:
        yield Violation("evicted", f"{link} at {record.when(link.ended)}, after {silent:.1f} s")


def _listened(record: Record, link: Link, start: float, end: float) -> float:
    """For how long, meanwhile, the scheduler ran and other workers' heartbeats reached it."""
    heard = sorted(
        said.passed
        for said in record.said
        if said.up and start <= said.passed < end and said.link.peer not in CLIENTS
        if said.link.scheduler == link.scheduler
    )
    gaps = (gap for gap in pairwise(heard) if gap[1] - gap[0] < 2 * HEARTBEAT_SECONDS)
    return sum(until - since - record.stalled(since, until) for since, until in gaps)
