"""Keeps each job's account of where its time went, and carries it over a restart.

Nothing here is done for each task. Workers say what their slots did for each group, and the
rest follows from looking, on each tick, at how many tasks every job could be running.
"""

from __future__ import annotations

import math
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from heapq import nlargest
from itertools import takewhile, zip_longest

from msgspec.structs import asdict, astuple, replace

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.core.scheduler.timelines import Timelines
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.history import History, Shelf
from slackwater.core.state.records import Group, Job, Result
from slackwater.protocol.base import COUNTER_BITS, Cause, Failure
from slackwater.protocol.observing import GroupTime, Spent
from slackwater.protocol.views import GroupReport, JobError, JobView, Report, SlotTime

REMEMBERED_JOBS = 1_000  # with no tasks left, and as many again that failed
LOST_SECONDS = 3_600.0  # for which a lost worker is shown
SECONDS_A_JOB = 2e-5  # between looks, for each job on record: about 200 times what one costs
SECONDS_A_RUNNING_JOB = 1e-3
SAVE_SECONDS = 5.0  # between saves of a running job's account
FIRST_SAVE_SECONDS = 0.5  # by when most small jobs are gone
DRAWN_GROUPS = 40  # those with the most slot time have a timeline in the report
MOST_ERROR_CHARS = 500
REPORTED = ("running", "memory", "disk", "copies")  # by workers
SUMMED = (
    *("tasks", "seconds", "recomputed", "restarts"),
    *("bytes_copied", "bytes_spilled", "bytes_exchanged"),
)


def plain_name(group: str) -> str:
    """Without the numbers that tell apart a graph's layers of one name."""
    return re.sub(r" #\d+", "", group)


def is_running(job: Job) -> bool:
    return bool(job.active or (job.live and not job.outcome and job.received < job.declared))


def note_failure(cluster: Cluster, job: Job, failure: Failure) -> None:
    if failure.cause is not Cause.CANCELLED:
        job.failed += 1
        if job.error is None:
            cluster.totals.jobs_failed += 1
            job.error = JobError(failure.task, failure.text[:MOST_ERROR_CHARS], failure.traceback)


def charged_for_copy(result: Result) -> Group:
    """The group that made a result or, once that job is over, the latest that takes it."""
    if result.group.job.active or not result.dependents or not result.dependents[-1].active:
        return result.group
    return result.dependents[-1].group


def job_view(job: Job, now: float) -> JobView:
    running, total = is_running(job), max(job.declared, job.received)
    outcome = job.outcome or ("cancelled" if job.finished < job.received else "finished")
    state = "running" if running else "failed" if job.error else outcome
    return JobView(
        *(job.id, job.name, job.session.user, state, job.started),
        (now if running else job.ended) - job.started,
        total,
        total if state == "finished" else min(job.finished, total),
        job.held,
        job.failed,
        job.error and replace(job.error, traceback=""),
    )


@dataclass(slots=True, eq=False)
class _Account:
    """Besides REPORTED, its series are in slot-seconds too:

    slots       that the cluster had
    wanted      that the job had tasks ready for
    held_back   those of them for whose tasks the cluster had no room
    contested   the most of them that other jobs can have taken
    streaming   that it had no tasks for, while more were still to be submitted
    """

    series: Timelines = field(default_factory=Timelines)
    wanted: int = 0  # slots, at the last look
    blocked: float = 0.0  # these two are as in Report
    unserved: float = 0.0
    changed: bool = True  # since it was saved
    saved: float | None = None  # when


class Accounts:
    def __init__(self, cluster: Cluster, history: History, held_back: Callable[[Job], int]) -> None:
        """`held_back` counts a job's tasks that wait for the cluster to have room."""
        self._cluster = cluster
        self._history = history
        self._held_back = held_back
        self._accounts: dict[Job, _Account] = {}
        self._unbooked: dict[int, GroupTime] = {}  # all workers' since the last look, by group
        self._read_back: dict[int, Report] = {}
        self._next_look = self._next_sweep = 0.0
        self._looked: float | None = None

    def spent(self, spent: Spent) -> None:
        now = self._cluster.now
        for each in spent.groups:
            began, ended = now - each.began, now - each.ended
            if (total := self._unbooked.get(each.group)) is None:
                self._unbooked[each.group] = replace(each, began=began, ended=ended)
                continue
            total.began, total.ended = min(total.began, began), max(total.ended, ended)
            total.running += each.running
            total.memory += each.memory
            total.disk += each.disk
            total.copies += each.copies

    def tick(self) -> None:
        if self._read_back:
            self._restore()
        if self._cluster.now >= self._next_look:
            self._look()

    def cycle(self) -> None:
        cluster = self._cluster
        long_ago = cluster.now - LOST_SECONDS
        for worker in list(takewhile(lambda each: each.time < long_ago, cluster.lost.values())):
            del cluster.lost[worker.name]
        if cluster.recovering or self._read_back or cluster.now < self._next_sweep:
            return
        self._next_sweep = cluster.now + 5 * SECONDS_A_JOB * len(cluster.jobs)
        for job, account in self._accounts.items():
            if account.changed or (account.saved is not None and not job.live):
                self._save(job, account)
        if len(cluster.jobs) > REMEMBERED_JOBS:
            over = [job for job in cluster.jobs.values() if not job.live]
            for failed in (False, True):
                for job in [job for job in over if bool(job.error) == failed][:-REMEMBERED_JOBS]:
                    self._forget(job)

    def read_back(self, name: int, report: Report | None) -> None:
        """Takes a row of the journal. It counts once this scheduler leads."""
        if report is None:
            self._read_back.pop(name, None)
        else:
            self._read_back[name] = report

    def report(self, job: Job) -> Report:
        self._book()
        view, account = job_view(job, self._cluster.now), self._account(job)
        view.error = job.error
        series = account.series
        series.reach(view.seconds)
        groups = _by_name(job, series)
        # What workers have yet to report must not pass for time in which nothing ran.
        finished = sum(max(each.seconds - each.slot_time.running, 0.0) for each in groups)
        unreported = account.wanted * HEARTBEAT_SECONDS if view.state == "running" else 0.0
        steps = _steps(series, finished, unreported, math.ceil(view.seconds / series.step))
        total = SlotTime(*map(sum, zip(*map(astuple, steps), strict=True)))
        timeline = [SlotTime(*_averages(astuple(each), series.step)) for each in steps]
        return Report(
            view, job.peak, groups, total, series.step, timeline, account.blocked, account.unserved
        )

    def _account(self, job: Job) -> _Account:
        return self._accounts.get(job) or self._accounts.setdefault(job, _Account())

    def _look(self) -> None:
        cluster = self._cluster
        now, slots, since = cluster.now, cluster.slots, self._looked or cluster.started
        running = [job for job in cluster.jobs.values() if job.live and is_running(job)]
        self._looked = now
        self._next_look = now + SECONDS_A_JOB * len(cluster.jobs)
        self._next_look += SECONDS_A_RUNNING_JOB * len(running)
        wants = {job: min(job.runnable + self._held_back(job), slots) for job in running}
        demand = sum(wants.values())
        for job, wanted in wants.items():
            account = self._account(job)
            account.wanted, account.changed = wanted, True
            began, ended = max(since - job.started, 0.0), now - job.started
            if not slots:
                account.unserved += ended - began
            elif not wanted and job.received >= job.declared:
                account.blocked += ended - began
            for name, count in (
                ("slots", slots),
                ("wanted", wanted),
                ("held_back", wanted - min(job.runnable, slots)),
                ("contested", max(min(wanted, demand - slots), 0)),
                ("streaming", slots - wanted if job.received < job.declared else 0),
            ):
                account.series.add(name, count * (ended - began), began, ended)
        if (paused := self._unbooked.pop(0, None)) is not None:
            self._count(paused)
            for job, wanted in wants.items():
                share = wanted / max(demand, slots, 1)
                self._charge(job, paused, share)
        self._book()

    def _book(self) -> None:
        for number in [number for number in self._unbooked if number]:
            self._count(spent := self._unbooked.pop(number))
            if (group := self._cluster.groups.get(number)) is None:
                continue
            job = group.job
            self._charge(job, spent)
            _add(group.report.slot_time, spent, REPORTED)
            series, span = self._accounts[job].series, _span(spent, job)
            series.add((number, "running"), spent.running, *span)
            series.add((number, "waiting"), spent.memory + spent.disk + spent.copies, *span)

    def _count(self, spent: GroupTime) -> None:
        totals = self._cluster.totals
        totals.slot_seconds_running += spent.running
        totals.slot_seconds_memory += spent.memory
        totals.slot_seconds_disk += spent.disk
        totals.slot_seconds_copies += spent.copies

    def _charge(self, job: Job, spent: GroupTime, share: float = 1.0) -> None:
        account = self._account(job)
        account.changed = True
        for name in REPORTED:
            account.series.add(name, share * getattr(spent, name), *_span(spent, job))

    def _save(self, job: Job, account: _Account) -> None:
        now = self._cluster.now
        if not job.live:
            if account.saved is not None:
                self._history.replace(Shelf.JOB, _row_name(job), None)
            account.changed, account.saved = False, None
            return
        due = job.started + FIRST_SAVE_SECONDS
        if account.saved is not None and is_running(job):
            due = account.saved + SAVE_SECONDS
        if now >= due:
            self._history.replace(Shelf.JOB, _row_name(job), self.report(job))
            account.changed, account.saved = is_running(job), now

    def _restore(self) -> None:
        saved, self._read_back = self._read_back, {}
        for name, report in saved.items():
            if (job := self._cluster.jobs.get(report.job.id)) is None:
                self._history.replace(Shelf.JOB, name, None)
            else:
                _restore_job(job, report)
                series, view = _restored_series(job, report), report.job
                account = self._accounts[job] = _Account(series, 0, report.blocked, report.unserved)
                account.saved = view.started + view.seconds
                if view.state == "running":
                    account.unserved += max(self._cluster.started - account.saved, 0.0)

    def _forget(self, job: Job) -> None:
        del self._cluster.jobs[job.id], job.session.jobs[job.number]
        self._accounts.pop(job, None)
        for group in job.groups.values():
            self._cluster.groups.pop(group.number, None)


def _row_name(job: Job) -> int:
    return job.session.number << COUNTER_BITS | job.number % (1 << COUNTER_BITS)


def _span(spent: GroupTime, job: Job) -> tuple[float, float]:
    """A report may come late, and a job's timeline ends when the job does."""
    last = math.inf if is_running(job) else job.ended
    return min(spent.began, last) - job.started, min(spent.ended, last) - job.started


def _averages(amounts: tuple[float, ...] | list[float], step: float) -> list[float]:
    return [round(amount / step, 3) for amount in amounts]


def _by_name(job: Job, series: Timelines) -> list[GroupReport]:
    """Adds up the groups of layers that have one name. Only the costliest get timelines."""
    layers: dict[str, list[Group]] = {}
    for name, group in job.groups.items():
        layers.setdefault(plain_name(name), []).append(group)
    reports = {name: GroupReport(name) for name in layers}
    for name, report in reports.items():
        for group in layers[name]:
            _add(report, group.report, SUMMED)
            _add(report.slot_time, group.report.slot_time, REPORTED)
            report.peak_bytes = max(report.peak_bytes, group.report.peak_bytes)
    for report in nlargest(DRAWN_GROUPS, reports.values(), lambda r: sum(astuple(r.slot_time))):
        for use in ("running", "waiting"):
            parts = (series.get((group.number, use)) for group in layers[report.name])
            amounts = list(map(sum, zip_longest(*parts, fillvalue=0.0)))
            setattr(report, use, _averages(amounts, series.step))
    return list(reports.values())


def _add(total: object, part: object, fields: tuple[str, ...]) -> None:
    for name in fields:
        setattr(total, name, getattr(total, name) + getattr(part, name))


def _steps(series: Timelines, finished: float, unreported: float, least: int) -> list[SlotTime]:
    """Shares out the slot time that a job wanted, and that no worker has reported.

    Of that, `finished` seconds are known to have run tasks, and `unreported` may have.
    """
    names = (*REPORTED, "slots", "wanted", "held_back", "contested", "streaming")
    rows = list(zip_longest(*map(series.get, names), [0.0] * max(least, 1), fillvalue=0.0))
    gaps = [row[5] - sum(row[:4]) for row in rows]
    # The two sources are a little out of step, so a gap in one step may be made up in the next.
    missing = max(sum(gaps), 0.0)
    scale = missing / (sum(gap for gap in gaps if gap > 0) or 1.0)
    ran = min(finished / missing, 1.0) if missing else 0.0
    steps = []
    for row, gap in zip(rows[::-1], gaps[::-1], strict=True):
        slots, _, held_back, contested, streaming, _ = row[4:]
        step, gap = SlotTime(*row[:4]), max(gap, 0.0) * scale
        step.running, gap = step.running + gap * ran, gap * (1 - ran)
        held_back = min(gap, held_back)
        step.memory += held_back
        step.turn = min(gap - held_back, contested)
        step.dispatch = gap - held_back - step.turn
        awaited = min(step.dispatch, unreported)
        step.running, step.dispatch = step.running + awaited, step.dispatch - awaited
        unreported -= awaited
        spare = max(slots - sum(astuple(step)), 0.0)
        step.client = min(spare, streaming)
        step.idle = spare - step.client
        steps.append(step)
    return steps[::-1]


def _restore_job(job: Job, report: Report) -> None:
    view = report.job
    job.started, job.peak = view.started, max(job.peak, report.peak_bytes)
    if view.state != "running":
        job.ended = view.started + view.seconds
        job.outcome = job.outcome or ("" if view.state == "finished" else view.state)
    job.failed, job.error = max(job.failed, view.failed), view.error or job.error
    # The journal drops batches that are over, so it alone would count too few.
    submitted = view.tasks if view.state != "running" or not job.declared else job.received
    dropped = max(submitted - job.received, view.finished - job.finished, 0)
    job.received, job.finished = job.received + dropped, job.finished + dropped
    for saved in report.groups:
        if (group := job.groups.get(saved.name)) is None:
            group = job.groups[saved.name] = Group(job, job.session, saved, -len(job.groups) - 1)
        group.report = replace(saved, running=[], waiting=[])


def _restored_series(job: Job, report: Report) -> Timelines:
    series, step = Timelines(report.step), report.step
    sums = {
        **{name: (name,) for name in REPORTED},
        "slots": SlotTime.__struct_fields__,
        "wanted": (*REPORTED, "turn", "dispatch"),
        "contested": ("turn",),
        "streaming": ("client",),
    }
    steps = list(map(asdict, report.timeline))
    for name, parts in sums.items():
        series.put(name, (step * sum(each[part] for part in parts) for each in steps))
    for saved in report.groups:
        for name, slots in (("running", saved.running), ("waiting", saved.waiting)):
            series.put((job.groups[saved.name].number, name), (step * each for each in slots))
    return series
