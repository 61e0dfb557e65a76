"""Turns a job's account into its report."""

from __future__ import annotations

import math
from collections.abc import Iterator
from heapq import nlargest
from itertools import zip_longest

from msgspec.structs import astuple

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.core.scheduler.accounts.account import REPORTED, WHOLE_JOB, Account, Levels
from slackwater.core.scheduler.accounts.jobs import plain_name, standing_error
from slackwater.core.scheduler.accounts.outlook import Outlook
from slackwater.core.scheduler.accounts.timelines import Timelines
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Group, Job
from slackwater.protocol.observing import MOST_SLOWEST
from slackwater.protocol.views import GroupReport, Report, SlotTime

DRAWN_GROUPS = 40  # those with the most slot time have a timeline in the report
SUMMED = (
    *("tasks", "seconds", "recomputed", "restarts", "runs", "starting"),
    *("bytes_copied", "bytes_spilled", "bytes_exchanged", "bytes_refetched"),
    "bytes_between_zones",
    *("paged", "bytes_paged", "paging", "cut", "batches", "bytes_cut", "cutting"),
    *("looks", "on_full_cores", "in_io", "asleep"),
)


def report_of(account: Account, cluster: Cluster) -> Report:
    job, series, outlook = account.job, account.series, Outlook(cluster)
    view = outlook.view(account)
    view.error = standing_error(job)
    account.catch_up(cluster.now)
    series.reach(view.seconds)
    groups = _by_name(job, series, outlook)
    # What workers have yet to report must not pass for time in which nothing ran.
    finished = sum(max(each.seconds - each.slot_time.running, 0.0) for each in groups)
    wanted = account.levels.wanted if account.levels and view.state == "running" else 0
    length = math.ceil(view.seconds / series.step)
    steps = _steps(series, finished, wanted * HEARTBEAT_SECONDS, length)
    total = SlotTime(*map(sum, zip(*map(astuple, steps), strict=True)))
    timeline = [SlotTime(*_averages(astuple(each), series.step)) for each in steps]
    causes = account.blocked, account.unserved, list(job.slowed_by.values())
    cache = {outcome: count for outcome, count in sorted(job.recalled.items()) if count}
    return Report(view, job.peak, groups, total, series.step, timeline, *causes, cache=cache)


def _averages(amounts: tuple[float, ...] | list[float], step: float) -> list[float]:
    return [round(amount / step, 3) for amount in amounts]


def _by_name(job: Job, series: Timelines, outlook: Outlook) -> list[GroupReport]:
    """Adds up the groups of layers that have one name. Only the costliest get timelines."""
    layers: dict[str, list[Group]] = {}
    for name, group in job.groups.items():
        layers.setdefault(plain_name(name), []).append(group)
    reports = {name: GroupReport(name) for name in layers}
    for name, report in reports.items():
        for group in layers[name]:
            add_up(report, group.report, SUMMED)
            add_up(report.slot_time, group.report.slot_time, REPORTED)
            report.peak_bytes = max(report.peak_bytes, group.report.peak_bytes)
            slowest = report.slowest + outlook.slowest(group)
            report.slowest = nlargest(MOST_SLOWEST, slowest, lambda each: each.seconds)
    for report in nlargest(DRAWN_GROUPS, reports.values(), lambda r: sum(astuple(r.slot_time))):
        for use in ("running", "waiting"):
            parts = (series.get((group.number, use)) for group in layers[report.name])
            amounts = list(map(sum, zip_longest(*parts, fillvalue=0.0)))
            setattr(report, use, _averages(amounts, series.step))
    return list(reports.values())


def add_up(total: object, part: object, fields: tuple[str, ...]) -> None:
    for name in fields:
        setattr(total, name, getattr(total, name) + getattr(part, name))


def _steps(series: Timelines, finished: float, unreported: float, least: int) -> list[SlotTime]:
    """Shares out the slot time that a job wanted, and that no worker has reported.

    Of that, `finished` seconds are known to have run tasks, and `unreported` may have.
    """
    length = max(least, 1, *(len(series.get((WHOLE_JOB, name))) for name in (*REPORTED, "slots")))

    def rows(names: tuple[str, ...]) -> Iterator[tuple[float, ...]]:
        columns = (series.get((WHOLE_JOB, name)) for name in names)
        return zip(*(each + [0.0] * (length - len(each)) for each in columns), strict=True)

    steps = [SlotTime(*row) for row in rows(REPORTED)]
    seen = [Levels(*row) for row in rows(Levels._fields)]
    gaps = [each.wanted - sum(astuple(step)) for step, each in zip(steps, seen, strict=True)]
    # The two sources are a little out of step, so a gap in one step may be made up in the next.
    missing = max(sum(gaps), 0.0)
    scale = missing / (sum(gap for gap in gaps if gap > 0) or 1.0)
    ran = min(finished / missing, 1.0) if missing else 0.0
    for step, levels, gap in reversed(list(zip(steps, seen, gaps, strict=True))):
        gap = max(gap, 0.0) * scale
        step.running, gap = step.running + gap * ran, gap * (1 - ran)
        limits = {"silent": levels.silent, "memory": levels.held_back, "turn": levels.contested}
        for use, most in limits.items():
            setattr(step, use, getattr(step, use) + min(gap, most))
            gap -= min(gap, most)
        step.dispatch = gap
        awaited = min(step.dispatch, unreported)
        step.running, step.dispatch = step.running + awaited, step.dispatch - awaited
        unreported -= awaited
        spare = max(levels.slots - sum(astuple(step)), 0.0)
        step.client = min(spare, levels.streaming)
        step.idle = spare - step.client
    return steps
