"""A job's report, as `client.report()` returns it and `slackwater report` prints it."""

from __future__ import annotations

from itertools import zip_longest
from typing import Any

import msgspec
from msgspec.structs import asdict, astuple

from slackwater.observe.causes import elapsed_by_cause, main_cause, total_of
from slackwater.observe.job_notes import errors, failed_text, progress_text, stage_text
from slackwater.observe.text import (
    count_text,
    printable,
    seconds_text,
    size_text,
    table_text,
)
from slackwater.protocol.recall import HITS, UNCOVERED
from slackwater.protocol.views import GroupReport, Report, TaskTime

USES = {  # field of SlotTime: label
    "running": "running",
    "memory": "waiting for memory",
    "disk": "waiting for disk",
    "copies": "waiting for copies",
    "starting": "waiting for a process",
    "turn": "waiting for a turn",
    "silent": "on silent workers",
    "dispatch": "being dispatched",
    "client": "waiting for the client",
    "idle": "no task ready",
}
MOST_GROUPS = 40
MOST_TASKS = 5
LONGEST_NAME = 48
TIMELINE_WIDTH = 32
_BLOCKS = " ▁▂▃▄▅▆▇█"


class JobReport(dict[str, Any]):
    """A dictionary of plain values, which prints as text and shows as a page in a notebook."""

    def __init__(self, answer: dict[str, Any]) -> None:
        report = msgspec.convert(answer, Report)
        cause, summary = main_cause(report)
        super().__init__(answer, cause=cause, summary=summary, elapsed=elapsed_by_cause(report))

    def __repr__(self) -> str:
        return _text(msgspec.convert(dict(self), Report))

    def _repr_html_(self) -> str:
        from slackwater.observe.markup import fragment  # Jinja is slow to import

        return fragment(msgspec.convert(dict(self), Report))


def figures(report: Report) -> dict[str, str]:
    crossed = total_of(report, "bytes_between_zones")
    return {
        "peak in memory": size_text(report.peak_bytes),
        "copied": size_text(total_of(report, "bytes_copied")),
        "shuffled": size_text(total_of(report, "bytes_exchanged")),
        **({"between zones": size_text(crossed)} if crossed else {}),
        "spilled": size_text(total_of(report, "bytes_spilled")),
        "recomputed": count_text(total_of(report, "recomputed"), "task"),
        "started again": count_text(total_of(report, "restarts"), "task"),
    }


def cache_text(outcomes: dict[str, int]) -> str:
    unkept = [f"{count:,} {why}" for why, count in outcomes.items() if why.startswith(UNCOVERED)]
    outcomes = {why: count for why, count in outcomes.items() if not why.startswith(UNCOVERED)}
    misses = [f"{count:,} {why}" for why, count in outcomes.items() if why != HITS and count]
    hits = f"{outcomes.get(HITS, 0):,} of {count_text(sum(outcomes.values()), 'task')} {HITS}"
    return "; ".join([f"{hits}; the others: {'; '.join(misses)}" if misses else hits, *unkept])


def slot_shares(report: Report) -> dict[str, float]:
    """The uses that are large enough to show."""
    time = asdict(report.slot_time)
    total = sum(time.values())
    return {use: time[use] / total for use in USES if time[use] > 0.005 * total}


def layers(report: Report) -> list[list[float]]:
    """The slots in each step, for each of USES."""
    return [[getattr(step, use) for step in report.timeline] for use in USES]


def most_slots(report: Report) -> float:
    """The cluster's size. Late reports can pile more than that into one step."""
    sums = sorted(filter(None, map(sum, zip(*layers(report), strict=True))))
    return max(sums[len(sums) * 3 // 4] if sums else 0.0, 1.0)


def widest(group: GroupReport) -> float:
    return max(map(sum, zip_longest(group.running, group.waiting, fillvalue=0.0)), default=0) or 1


def longest_wait(group: GroupReport) -> str:
    return max(
        ("memory", "disk", "copies", "starting"), key=lambda use: getattr(group.slot_time, use)
    )


def shown_groups(report: Report) -> list[GroupReport]:
    """Those that cost the most, in the order in which they began."""

    def cost(group: GroupReport) -> tuple[bool, float]:
        return bool(group.bytes_exchanged), max(group.seconds, sum(astuple(group.slot_time)))

    def start(group: GroupReport) -> int:
        return next((at for at, slots in enumerate(group.running) if slots), len(report.timeline))

    costliest = set(map(id, sorted(report.groups, key=cost, reverse=True)[:MOST_GROUPS]))
    return sorted((group for group in report.groups if id(group) in costliest), key=start)


def slowest_tasks(report: Report) -> list[TaskTime]:
    tasks = (each for group in report.groups for each in group.slowest)
    return sorted(tasks, key=lambda each: -each.seconds)[:MOST_TASKS]


def group_columns(groups: list[GroupReport]) -> dict[str, list[str]]:
    """A column of zeros is left out."""
    columns: dict[str, tuple[Any, list[float]]] = {
        "tasks": ("{:,}".format, [group.tasks for group in groups]),
        "in tasks": (seconds_text, [group.seconds for group in groups]),
        "for memory": (seconds_text, [round(group.slot_time.memory, 2) for group in groups]),
        "for disk": (seconds_text, [round(group.slot_time.disk, 2) for group in groups]),
        "for copies": (seconds_text, [round(group.slot_time.copies, 2) for group in groups]),
        "for a process": (seconds_text, [round(group.slot_time.starting, 2) for group in groups]),
        "peak": (size_text, [group.peak_bytes for group in groups]),
        "copied": (size_text, [group.bytes_copied for group in groups]),
        "shuffled": (size_text, [group.bytes_exchanged for group in groups]),
        "spilled": (size_text, [group.bytes_spilled for group in groups]),
        "paged": (size_text, [group.bytes_paged for group in groups]),
        "batches": ("{:,}".format, [group.batches for group in groups]),
        "recomputed": ("{:,}".format, [group.recomputed for group in groups]),
        "started again": ("{:,}".format, [group.restarts for group in groups]),
    }
    return {
        heading: [show(value) if value else "" for value in values]
        for heading, (show, values) in columns.items()
        if any(values)
    }


def _text(report: Report) -> str:
    job, groups = report.job, shown_groups(report)
    shares = ", ".join(f"{share:.0%} {USES[use]}" for use, share in slot_shares(report).items())
    lines = [
        f"Job {job.id} ({job.name}) of {job.user}: {job.shown_state}, "
        f"{job.finished:,} of {count_text(job.tasks, 'task')} in {seconds_text(job.seconds)}"
        + f"; {progress_text(job)}"
        * (job.state == "running"),
        *filter(None, [stage_text(job)]),
        main_cause(report)[1],
        *_error_lines(report),
        "",
        *[f"Slot time: {shares}"] * bool(shares),
        ", ".join(f"{value} {name}" for name, value in figures(report).items()),
        *([cache_text(report.cache)] if report.cache else []),
    ]
    columns = group_columns(groups)
    table = table_text(
        ["GROUP", "TIMELINE", *(f">{heading.upper()}" for heading in columns)],
        zip(
            [_shortened(group.name) for group in groups],
            _sparklines(report, groups),
            *columns.values(),
            strict=True,
        ),
    )
    hidden = len(report.groups) - len(groups)
    more = [f"{count_text(hidden, 'smaller group')} not shown."] * bool(hidden)
    slowest = table_text(
        ["SLOWEST TASK", "WORKER", ">TIME", ""],
        (
            [each.name, each.worker, seconds_text(each.seconds), "so far" * each.running]
            for each in slowest_tasks(report)
        ),
    )
    return "\n".join([*map(printable, lines), "", table, *more, *["", slowest] * bool(slowest)])


def _error_lines(report: Report) -> list[str]:
    found, lines = errors(report.job), []
    for each in found:
        lines += ["", f"{each.task}: {each.text} ({failed_text(each)})"] * (len(found) > 1)
        lines += each.traceback.splitlines()
    return lines


def _shortened(name: str) -> str:
    half = LONGEST_NAME // 2
    return name if len(name) <= LONGEST_NAME else f"{name[:half]}…{name[1 - half :]}"


def _sparklines(report: Report, groups: list[GroupReport]) -> list[str]:
    """The slots that each group was running on, all to one scale."""
    steps = len(report.timeline)
    starts = [column * steps // TIMELINE_WIDTH for column in range(TIMELINE_WIDTH)]
    spans = [(a, max(b, a + 1)) for a, b in zip(starts, [*starts[1:], steps], strict=True)]
    rows = [[sum(group.running[a:b]) / (b - a) for a, b in spans] for group in groups]
    top = max((max(row) for row in rows), default=0.0) or 1.0
    return [
        "".join(_BLOCKS[max(round(8 * slots / top), slots > 0)] for slots in row) for row in rows
    ]
