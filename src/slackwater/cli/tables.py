"""Prints the scheduler's answers. Cells are never cut or wrapped, so keys can be copied."""

from __future__ import annotations

import time
from collections.abc import Iterable, Sequence

from rich.cells import cell_len

from slackwater.observe.findings import findings, used_share
from slackwater.observe.text import count_text, printable, seconds_text, size_text
from slackwater.protocol.views import (
    Decision,
    Explanation,
    JobView,
    Report,
    ResultView,
    Status,
    UserView,
    WorkerView,
)

MOST_WORKERS = 32
MOST_RESULTS = 10


def show_status(status: Status, dashboard_link: str, every_worker: bool) -> None:
    totals, slots = status.totals, sum(worker.slots for worker in status.workers)
    _say(
        f"{count_text(len(status.workers), 'worker')}, {count_text(slots, 'slot')}, "
        f"{count_text(status.tasks, 'task')}, up {seconds_text(status.time - status.started)}"
    )
    _say(
        f"So far: {count_text(totals.tasks_finished, 'task')} finished, "
        f"{size_text(totals.bytes_copied)} copied, {size_text(totals.bytes_spilled)} spilled, "
        f"{size_text(totals.bytes_read_back)} read back, "
        f"{seconds_text(totals.paused_seconds)} paused"
    )
    waits = totals.slot_seconds_memory, totals.slot_seconds_disk, totals.slot_seconds_copies
    if busy := totals.slot_seconds_running + sum(waits):
        shares = "Slot time waiting: {:.0%} for memory, {:.0%} for disk, {:.0%} for copies"
        _say(shares.format(*(wait / busy for wait in waits)))
    if status.standbys and status.standbys.in_step:
        _say(f"Standbys in step: {', '.join(status.standbys.in_step)}")
    _say(f"Dashboard: {dashboard_link}")
    for finding in findings(status):
        _say(f"! {finding}")
    _show_workers(status.workers, every_worker)
    _show_jobs(sorted(status.jobs, key=lambda job: (job.state != "running", job.user)))
    _show_results("LARGEST", status.largest)
    _show_results("HOTTEST", status.hottest)


def show_users(users: list[UserView]) -> None:
    _table(
        [
            "USER",
            "TOKEN",
            ">WEIGHT",
            ">CLIENTS",
            ">IN STATE FOLDER",
            ">QUOTA",
            ">ON WORKERS",
            ">QUOTA",
        ],
        (
            [
                *(user.name, "yes" if user.has_token else "no", f"{user.weight:g}"),
                *(f"{user.clients:,}", size_text(user.stored)),
                size_text(user.state_quota) if user.state_quota else "auto",
                size_text(user.kept),
                size_text(user.kept_quota) if user.kept_quota else "auto",
            ]
            for user in users
        ),
    )


def show_explanations(explanations: list[Explanation]) -> None:
    for index, each in enumerate(explanations):
        if index:
            print()
        whose = f", {size_text(each.size)}, job {each.job} of {each.user}" if each.job else ""
        _say(f"{each.name}: {each.state}{whose}")
        holders = [f"{held.worker}{' (on disk)' if held.on_disk else ''}" for held in each.holders]
        _say(f"Held by {len(holders)}: {', '.join(holders)}" if holders else "Held by no worker")
        waiters = ", ".join(each.waiters) + (", ..." * (each.waiter_count > len(each.waiters)))
        _say(f"Awaited by {each.waiter_count:,}: {waiters}" if waiters else "Awaited by no task")
        _table(["TIME", "ACTION", "WORKER", "REASON"], map(_decision_row, each.decisions))


def show_report(report: Report) -> None:
    job, groups = report.job, sorted(report.groups, key=lambda group: -group.seconds)
    _say(f"Job {job.id} ({job.name}) of {job.user}: {job.state}, {_progress(job)} tasks")
    _say(
        f"{seconds_text(job.seconds)}, a peak of {size_text(report.peak_bytes)} in memory, "
        f"{size_text(sum(group.bytes_copied for group in groups))} copied, "
        f"{size_text(sum(group.bytes_spilled for group in groups))} spilled, "
        f"{count_text(sum(group.recomputed for group in groups), 'task')} recomputed"
    )
    restarted = any(group.restarts for group in groups)
    _table(
        ["GROUP", ">TASKS", ">TASK TIME", ">PEAK", ">COPIED", ">SPILLED", ">RECOMPUTED"]
        + [">STARTED AGAIN"] * restarted,
        (
            [
                group.name,
                f"{group.tasks:,}",
                seconds_text(group.seconds),
                *map(size_text, (group.peak_bytes, group.bytes_copied, group.bytes_spilled)),
                f"{group.recomputed:,}",
                *[f"{group.restarts:,}"] * restarted,
            ]
            for group in groups
        ),
    )


def _show_workers(workers: list[WorkerView], every_worker: bool) -> None:
    shown = workers
    if not every_worker:
        by_concern = sorted(workers, key=lambda each: (each.state == "running", -used_share(each)))
        shown = by_concern[:MOST_WORKERS]
    _table(
        [
            "WORKER",
            ">TASKS",
            ">CAP",
            ">USED",
            ">RESULTS",
            ">IN TASKS",
            ">OVERHEAD",
            ">ON DISK",
            "STATE",
        ],
        map(_worker_row, sorted(shown, key=lambda each: (len(each.name), each.name))),
    )
    if hidden := len(workers) - len(shown):
        _say(f"These are the paused and the fullest; --all lists {hidden:,} more.")


def _worker_row(worker: WorkerView) -> list[str]:
    kinds = (worker.in_memory, worker.task_memory, worker.overhead, worker.on_disk)
    return [
        worker.name,
        str(worker.tasks),
        size_text(worker.memory_limit),
        f"{used_share(worker):.0%}",
        *map(size_text, kinds),
        f"{worker.state}: {worker.paused}" if worker.paused else worker.state,
    ]


def _show_jobs(jobs: list[JobView]) -> None:
    _table(
        ["JOB", "USER", "STATE", ">TASKS DONE", ">TIME", ">HOLDS", "NAME"],
        (
            [
                *(job.id, job.user, job.state, _progress(job)),
                *(seconds_text(job.seconds), size_text(job.held), job.name),
            ]
            for job in jobs
        ),
    )


def _show_results(title: str, results: list[ResultView]) -> None:
    _table(
        [title, "USER", ">SIZE", ">COPIES", ">WAITERS"],
        (
            [each.name, each.user, size_text(each.size), f"{each.copies:,}", f"{each.waiters:,}"]
            for each in results[:MOST_RESULTS]
        ),
    )


def _progress(job: JobView) -> str:
    return f"{job.finished:,}/{job.tasks:,}" if job.tasks else f"{job.finished:,}"


def _decision_row(decision: Decision) -> list[str]:
    clock = time.strftime("%H:%M:%S", time.localtime(decision.time))
    return [clock, decision.action, decision.worker, decision.reason]


def _say(line: str) -> None:
    print(printable(line))


def _table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    """A heading that starts with ">" aligns its column to the right. Empty tables are left out."""
    lines = [[heading.lstrip(">") for heading in headings]]
    lines += [[printable(cell) for cell in row] for row in rows]
    if len(lines) == 1:
        return
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]
    print()
    for line in lines:
        cells = []
        for heading, cell, width in zip(headings, line, widths, strict=True):
            padding = " " * (width - cell_len(cell))
            cells.append(padding + cell if heading.startswith(">") else cell + padding)
        print("  ".join(cells).rstrip())
