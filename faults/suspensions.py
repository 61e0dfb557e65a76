"""Which machines were suspended as sick, and whether the manual allows that."""

from __future__ import annotations

import re
import time
from collections.abc import Iterator
from datetime import datetime

from faults.plan import SCHEDULER, SILENCES
from faults.record import Record, Suspension, Violation
from slackwater.core.scheduler.workers import verdicts

FIRST_TERM_SECONDS = 30.0  # of up to eight machines. Each further one is twice as long
LATE_SECONDS = 2.0  # by which a term may be seen to end
LEAST_SECONDS = 1.0  # of faults: 2 in the docs, less the count in which they began
LAPSE_SECONDS = 30.0  # after a fault's end, in which what it cost may still tell
LEAST_LOSSES = 3
_STOPS = ("freeze", "vanish", "abandon")
_CUTS = ("cut-peers", "part-peers", "isolate", "drop-packets", "corrupt-wire")
_CAUSES = {  # every server that the jobs use is as near to one machine as to another
    verdicts.SLOW: ("slow-link", "slow-disk", "slow-cpu", *_CUTS, *_STOPS),
    verdicts.RELAYED: _CUTS,
    verdicts.CRAWLING: ("slow-cpu", *_STOPS),
    verdicts.DISK: ("slow-disk",),
    verdicts.LOST: ("kill", "terminate", *_STOPS, *SILENCES),
}
_LOGGED = re.compile(rf"^(\S+ \S+) WARNING \S+ pause: '(\w+)': {verdicts.SICK}: (.*)$", re.M)


def read_suspensions(record: Record, log: str) -> list[Suspension]:
    """From a scheduler's log, which has a line for each worker, and again if that reconnects."""
    hosts = {node.name: node.host for node in record.plan.nodes}
    offset = time.monotonic() - time.time()
    return [
        Suspension(datetime.fromisoformat(when).timestamp() + offset, hosts[name], reason)
        for when, name, reason in _LOGGED.findall(log)
    ]


def terms(record: Record, host: str) -> list[tuple[Suspension, float]]:
    """Each of a machine's suspensions, and when it must be over."""
    found: list[tuple[Suspension, float]] = []
    for each in sorted(each for each in record.suspensions if each.host == host):
        if not found or each.at > found[-1][1] - LATE_SECONDS:
            found.append((each, each.at + FIRST_TERM_SECONDS * 2 ** len(found)))
        elif _has_other_scheduler(
            record, found[-1][0].at, each.at
        ):  # which knows of no earlier one
            found.append((each, each.at + FIRST_TERM_SECONDS))
    return found


def terms_between(record: Record, host: str, since: float, until: float) -> list[Suspension]:
    """Those that stood at some time in between."""
    return [e for e, end in terms(record, host) if e.at <= until and since < end + LATE_SECONDS]


def is_suspended(record: Record, host: str, now: float) -> bool:
    return bool(terms_between(record, host, now, now))


def check_suspensions(record: Record) -> Iterator[Violation]:
    for host in sorted({each.host for each in record.suspensions}):
        for earlier, (each, _) in enumerate(terms(record, host)):
            record.exercised["suspensions"] += 1
            if not _is_deserved(record, each, is_on_probation=earlier > 0):
                text = f"{host} at {record.when(each.at)}, for no such fault: {each.reason}"
                yield Violation("wrongly-suspended", text)


def _is_deserved(record: Record, suspension: Suspension, is_on_probation: bool) -> bool:
    at, host, reason = suspension
    names = {node.name for node in record.plan.nodes if node.host == host}
    own = [each for each in record.injected if each.fault.victim in names and each.began < at]
    faults = [each for each in own if each.fault.kind in _CAUSES.get(reason, ())]
    if reason == verdicts.LOST:
        return len(faults) >= (1 if is_on_probation else LEAST_LOSSES)
    recent = [each for each in faults if each.over > at - LAPSE_SECONDS]
    return sum(min(each.over, at) - each.began for each in recent) >= LEAST_SECONDS


def _has_other_scheduler(record: Record, since: float, until: float) -> bool:
    return any(e.fault.victim == SCHEDULER and e.overlaps(since, until) for e in record.injected)
