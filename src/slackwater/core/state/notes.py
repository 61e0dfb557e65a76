"""What is noted on a job only so that people can see it. No decision depends on any of it."""

from __future__ import annotations

import re
from collections.abc import Iterable
from functools import lru_cache
from heapq import nlargest
from operator import attrgetter

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker
from slackwater.protocol.base import Failure
from slackwater.protocol.observing import MOST_SLOWEST, Seen, Timed
from slackwater.protocol.views import JobError, TaskTime

MOST_ERROR_CHARS = 500
MOST_ERRORS, MOST_OF_A_KIND = 10, 3  # different ones, of one job
MUCH_READ = 8  # tasks
MOST_MUCH_READ = 12  # results of one job
_NUMBERS = re.compile(r"[\d,]+")


def note_timed(cluster: Cluster, worker: Worker, timed: Timed) -> None:
    if (group := cluster.groups.get(timed.group)) is not None:
        report = group.report
        report.starting += timed.starting
        least = report.slowest[-1].seconds if len(report.slowest) == MOST_SLOWEST else 0.0
        if timed.seconds > least:
            others = (each for each in report.slowest if each.name != timed.step)
            slowest = [*others, TaskTime(timed.step, worker.name, timed.seconds)]
            report.slowest = nlargest(MOST_SLOWEST, slowest, attrgetter("seconds"))


def note_seen(cluster: Cluster, worker: Worker, seen: Seen) -> None:
    for each in seen.groups:
        if (group := cluster.groups.get(each.group)) is None:
            continue
        group.report.looks += each.looks
        group.report.on_full_cores += each.computing * seen.cores_are_full
        group.report.in_io += each.in_io
        group.report.asleep += each.looks - each.computing - each.in_io
        if each.looks:
            worker.computing += (each.computing / each.looks - worker.computing) / 4
        if each.key or each.paged:
            group.long_running[worker] = cluster.now, each
        elif group.long_running:
            group.long_running.pop(worker, None)


def note_parked(task: Task) -> None:
    """It is ready, but no open worker may run it."""
    if (options := task.options) is not None:
        demand = tuple(options.resources.items()), tuple(options.workers)
        task.group.job.parked.setdefault(demand, {})[task.key] = None


def note_reads(results: Iterable[Result]) -> None:
    """New tasks take these."""
    for result in results:
        if result.reads >= MUCH_READ:
            job = result.group.job
            job.much_read[result.key] = result
            if len(job.much_read) > 4 * MOST_MUCH_READ:
                known = (each for each in job.much_read.values() if each.holds or each.children)
                kept = nlargest(MOST_MUCH_READ, known, attrgetter("reads"))
                job.much_read = {each.key: each for each in kept}


def with_error(first: JobError | None, failure: Failure) -> JobError:
    """Adds a failed task to a job's errors. No flood of one kind pushes out another kind."""
    text = failure.text[:MOST_ERROR_CHARS]
    if first is None:
        return JobError(failure.task, text, failure.traceback)
    kind, listed = _kind(text, failure.traceback), [first, *first.others]
    alike = [each for each in listed if _kind(each.text, each.traceback) == kind]
    if same := [each for each in alike if each.text == text]:
        same[0].tasks += 1
    elif len(alike) < MOST_OF_A_KIND and len(listed) < MOST_ERRORS:
        first.others.append(JobError(failure.task, text, failure.traceback))
    elif alike:
        alike[-1].similar += 1
    elif repeats := _repeats(listed):
        kept, dropped = repeats
        kept.similar += dropped.tasks + dropped.similar
        first.others = [each for each in first.others if each is not dropped]
        first.others.append(JobError(failure.task, text, failure.traceback))
    return first


def _repeats(errors: list[JobError]) -> tuple[JobError, JobError] | None:
    """Two of one kind, the earlier first."""
    earlier: dict[tuple[str, str], JobError] = {}
    for each in errors:
        if (kept := earlier.setdefault(_kind(each.text, each.traceback), each)) is not each:
            return kept, each
    return None


@lru_cache(maxsize=64)
def _kind(text: str, traceback: str) -> tuple[str, str]:
    """The exception's class, and the line that raised it."""
    place = traceback.rpartition('File "')[2].partition("\n")[0]
    return _NUMBERS.sub("", text.partition(":")[0]), place
