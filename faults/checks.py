"""Judges a finished run's record. PROMISES.md says which promise each check stands for."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from faults.copies import check_copies, check_exchanges
from faults.excuses import UNREPEATABLE, excuses
from faults.generations import check_undone
from faults.names import check_names
from faults.observer import DEFAULTS, MARGIN_SECONDS
from faults.plan import FORGETTING, MISTAKES, RESTARTING
from faults.record import CANCELLED, SECOND_START, Link, Outcome, Record, Violation
from faults.suspensions import check_suspensions
from slackwater.config.limits import HEARTBEAT_SECONDS, MIB
from slackwater.protocol import workers
from slackwater.protocol.base import session_of

ONCE_ONLY = ("calm", "restart", "drain", "handover", "takeover", "no-scheduler")  # lose no result
PROBE_HEARTBEATS = 3  # that a paused worker may send before it has refused an offer
UNINTERRUPTED = ("calm", "restart", "no-scheduler")  # profiles that stop no healthy task
# Jobs that hold a finished, unseeded result, and may rightly learn that it can't be remade.
MAY_DIVERGE = ("fit", "seen_fit", "written", "snapshot", "use_original", "original")


def check(record: Record) -> None:
    of_copies = list(check_copies(record))  # first, since it finds what may be made again
    for each in (_answers, _names, _memory, _executions, _logs, check_exchanges, check_undone):
        record.violations += each(record)
    record.violations += [*of_copies, *check_suspensions(record)]
    for link in record.links:
        if not link.of_client and link.said:
            record.violations += [*_pauses(record, link), *_eviction(record, link)]


def judge(outcome: Outcome, allowed: set[str]) -> Violation | None:
    name = f"{outcome.job} ({outcome.kind}, seed {outcome.seed})"
    if outcome.ended is None:
        return Violation("hang", f"{name} never ended")
    if outcome.expected is None:
        return Violation("unchecked", f"{name} ended, but its answer was never checked")
    if outcome.got != outcome.expected:
        return Violation("wrong-answer", f"{name} gave {outcome.got}, not {outcome.expected}")
    cause = outcome.cause
    named = "unseeded_" in cause or "original-" in cause
    if outcome.error in UNREPEATABLE and not (outcome.kind in MAY_DIVERGE and named):
        return Violation("error", f"{name}: {cause}")
    if outcome.error and outcome.error not in allowed:
        check = "copies" if outcome.error == "TooFewCopies" else "error"
        return Violation("lost-original" if outcome.copies else check, f"{name}: {cause}")
    return None


def _answers(record: Record) -> Iterator[Violation]:
    lost: Counter[str] = Counter()  # sessions, by client
    for outcome in record.outcomes:
        before = [each for each in record.injected if each.began < (outcome.ended or math.inf)]
        allowed = excuses(record, outcome)
        client = outcome.job.partition("j")[0]
        kinds = [each.fault.kind for each in before]
        starts = sum(kind in FORGETTING for kind in kinds) + sum(kind in MISTAKES for kind in kinds)
        if lost[client] < starts and outcome.kind != "original":
            allowed.add("SessionLost")
        lost[client] += outcome.error == "SessionLost"
        record.exercised[outcome.error or "right answers"] += 1
        record.exercised[f"jobs: {outcome.kind}"] += 1
        if violation := judge(outcome, allowed):
            yield violation


def _names(record: Record) -> Iterator[Violation]:
    calls = [call for outcome in record.outcomes for call in outcome.calls] + record.witnessed
    record.exercised["reads of names"] += sum(call.verb == "read" for call in calls)
    return check_names(calls, record.injected)


def _memory(record: Record) -> Iterator[Violation]:
    for name, peak, cap in record.peaks:
        if peak > cap:
            held = f"{peak / MIB:.1f} MiB of {cap / MIB:g}"
            when = record.when(record.passed_cap.get(name, math.inf))
            yield Violation(
                "over-cap", f"{name} held {held}, by {when}: {record.excesses.get(name)}"
            )


def _executions(record: Record) -> Iterator[Violation]:
    record.exercised["tasks"] += len(record.executions)
    profile = "calm" if record.plan.profile == "sick" else record.plan.profile
    for task, events in record.executions.items():
        started = [place for event, place in events if event == "started"]
        finished = [place for event, place in events if event == "finished"]
        record.exercised["tasks redone"] += len(finished) > 1
        allowed = 1 + _announced(record, task)
        record.exercised["tasks started again for memory"] += allowed > 1
        allowed += record.remade[record.keys.get(task, 0)]
        is_once = "/rank-" in task or "/_append-" in task
        crawled = 0 if is_once else record.crawled[record.keys.get(task, 0)]
        crawled = min(crawled, _starts_before_effect(events))
        if any(event == "unwound" for event, _ in events):
            yield Violation("unwound", f"{task}: {events}")
        elif len(finished) > allowed and profile in ONCE_ONLY:
            yield Violation("redone", f"{task} ran on {' and '.join(finished)}")
        elif len(started) > allowed + crawled and (profile in UNINTERRUPTED or is_once):
            yield Violation("restarted", f"{task} started on {' and '.join(started)}")
        elif not finished and profile == "calm":
            # Only sleepers and marked jobs are cancelled, and only `_fail` raises.
            is_cancelled = "/sleep-" in task or f"{CANCELLED}/" in task
            if not (is_cancelled or ("/_fail-" in task and events[-1][0] == "raised")):
                yield Violation("cut-short", f"{task}: {events}")


def _starts_before_effect(events: list[tuple[str, str]]) -> int:
    """That came to nothing, before any run of it had one. A place ends with its time."""
    kinds = [kind for kind, _ in sorted(events, key=lambda each: _time(each[1]))]
    return kinds[: kinds.index("acted")].count("started") - 1 if "acted" in kinds else len(kinds)


def _time(place: str) -> float:
    return float(place.partition(" at ")[2] or 0)


def _announced(record: Record, task: str) -> int:
    """Its second starts that its user was warned of, if it is one that can crowd a worker.

    Those are the tasks of 128 MiB parts, and those that wait for others.
    """
    crowding = (record.plan.work == "wide" and task.startswith("c0j")) or "/_descend-" in task
    return record.warned[record.keys.get(task, 0)] if crowding else 0


def _logs(record: Record) -> Iterator[Violation]:
    for name, text in record.logs.items():
        last = text.strip().rpartition("\n")[2]
        if "Traceback" in text:
            yield Violation("crash", f"{name} logged a traceback; its log ends: {last}")
        elif record.plan.profile == "sick":
            for line in [x for x in text.splitlines() if " lost: " in x][:1]:
                yield Violation("evicted", f"a worker was only slow, but {name} logged: {line}")
        elif record.plan.profile == "calm":
            # `_executions` judges which task the warning was about.
            lines = text.splitlines()
            for line in [x for x in lines if name != "clients" or SECOND_START not in x][-1:]:
                yield Violation("noisy", f"{name} logged: {line}")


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
    restarts = [i for i in record.injected if i.fault.kind in RESTARTING]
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
    gone = record.superseded.get(link.scheduler)
    if gone is not None and heard[0] < gone <= link.ended:  # its end is seen after that exit
        return
    record.exercised["evictions"] += 1
    # What arrived in the last moment may have been too late for the scheduler's decision.
    last = max((at for at in heard if at < link.ended - HEARTBEAT_SECONDS), default=heard[0])
    silent = link.ended - last - record.stalled(last, link.ended)
    replaced = any(
        other.peer == link.peer and other.said and other.said[0].passed <= link.ended
        for other in record.links[link.number + 1 :]
        if not other.of_client
    )
    if silent < DEFAULTS.worker_timeout - 2 * HEARTBEAT_SECONDS and not replaced:
        yield Violation("evicted", f"{link} at {record.when(link.ended)}, after {silent:.1f} s")


def _listened(record: Record, link: Link, start: float, end: float) -> float:
    """For how long, meanwhile, the scheduler ran and other workers' heartbeats reached it."""
    heard = sorted(
        said.passed
        for said in record.said
        if said.up and start <= said.passed < end and not said.link.of_client
        if said.link.scheduler == link.scheduler
    )
    gaps = (gap for gap in pairwise(heard) if gap[1] - gap[0] < 2 * HEARTBEAT_SECONDS)
    return sum(until - since - record.stalled(since, until) for since, until in gaps)
