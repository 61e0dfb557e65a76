"""Prints the scheduler's answers. Cells are never cut or wrapped, so keys can be copied."""

from __future__ import annotations

import time
from collections.abc import Iterable, Sequence

from slackwater.observe.findings import problems, remarks, used_share
from slackwater.observe.job_notes import notes_on
from slackwater.observe.machines import Machine, machines
from slackwater.observe.text import (
    count_text,
    printable,
    seconds_text,
    size_text,
    table_text,
)
from slackwater.protocol.history import FoundJobs, JobRecord
from slackwater.protocol.views import (
    Decision,
    Explanation,
    JobView,
    ResultView,
    Status,
    UserView,
    WorkerView,
)

MOST_MACHINES = 4
MOST_WORKERS = 32
MOST_RESULTS = 10
SLOT_COLUMNS = ">SLOTS", ">MIN", ">MAX"


def show_status(status: Status, dashboard_link: str, every_worker: bool) -> None:
    totals, slots = status.totals, sum(worker.slots for worker in status.workers)
    _say(
        f"{count_text(len(status.workers), 'worker')}, {count_text(slots, 'slot')}, "
        f"{count_text(status.tasks, 'task')}, up {seconds_text(status.time - status.started)}"
    )
    _say(
        f"So far: {count_text(totals.tasks_finished, 'task')} finished, "
        f"{totals.tasks_recomputed:,} recomputed, {totals.tasks_restarted:,} started again; "
        f"{count_text(totals.workers_lost, 'worker')} lost, "
        f"{seconds_text(totals.paused_seconds)} paused"
    )
    crossed = totals.bytes_between_zones
    between = f"{size_text(crossed)} between zones, " if crossed else ""
    _say(
        f"Bytes: {size_text(totals.bytes_copied)} copied, "
        f"{size_text(totals.bytes_exchanged)} shuffled, {between}"
        f"{size_text(totals.bytes_spilled)} spilled, {size_text(totals.bytes_read_back)} read back"
    )
    waits = totals.slot_seconds_memory, totals.slot_seconds_disk, totals.slot_seconds_copies
    if busy := totals.slot_seconds_running + sum(waits):
        shares = "Slot time waiting: {:.0%} for memory, {:.0%} for disk, {:.0%} for copies"
        _say(shares.format(*(wait / busy for wait in waits)))
    if store := status.store:
        coming = f"; {store.unstored:,} published are still to come" if store.unstored else ""
        held = f"{count_text(store.results, 'result')}, {size_text(store.size)}"
        _say(f"Store: {held} in {store.url}{coming}")
    if status.standbys and status.standbys.in_step:
        _say(f"Standbys in sync: {', '.join(status.standbys.in_step)}")
    _say(f"Dashboard: {dashboard_link}")
    for finding in problems(status) + remarks(status):
        _say(f"! {finding}")
    _table(
        ["ENVIRONMENT", ">WORKERS", ">SLOTS", ">RUNNING JOBS"],
        (
            [e.id, f"{e.workers:,}", f"{e.slots:,}", f"{e.running_jobs:,}"]
            for e in status.environments
        ),
    )
    _show_machines(machines(status), every_worker)
    _show_workers(status.workers, every_worker)
    _table(
        ["USER", ">HOLDS", ">RUNNING JOBS", ">WEIGHT", *SLOT_COLUMNS],
        (
            [
                *(user.name, size_text(user.kept), f"{user.running_jobs:,}", f"{user.weight:g}"),
                *_slot_cells(user),
            ]
            for user in _notable_users(status.users)
        ),
    )
    _table(
        ["PLUGIN", "OWNER", "FOR", "SET UP BY", ">HOLDS", ">LOST TEARDOWNS"],
        (
            [
                each.name + ("" if each.is_registered else " (unregistered)"),
                each.owner,
                "everyone" if each.is_for_everyone else "its owner",
                each.scope and f"each {each.scope}",
                size_text(each.size),
                f"{len(each.lost_teardowns):,}",
            ]
            for each in status.plugins
        ),
    )
    _show_jobs(status.jobs)
    _show_results("LARGEST", status.largest)
    _show_results("HOTTEST", status.hottest)


def _notable_users(users: list[UserView]) -> list[UserView]:
    """Those that keep the most bytes, which come first, or hold the most slots."""
    active = [user for user in users if user.kept or user.running_jobs or user.min_slots]
    rest = sorted(active[MOST_RESULTS:], key=lambda user: -user.slots)
    return active[:MOST_RESULTS] + [user for user in rest[:MOST_RESULTS] if user.slots]


def _slot_cells(user: UserView) -> list[str]:
    most = f"{user.max_slots:,}" if user.max_slots else "all"
    return [f"{user.slots:,}", f"{user.min_slots:,}", most]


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
            *SLOT_COLUMNS,
        ],
        (
            [
                *(user.name, "yes" if user.has_token else "no", f"{user.weight:g}"),
                *(f"{user.clients:,}", size_text(user.stored)),
                size_text(user.state_quota) if user.state_quota else "auto",
                size_text(user.kept),
                size_text(user.kept_quota) if user.kept_quota else "auto",
                *_slot_cells(user),
            ]
            for user in users
        ),
    )


def show_history(found: FoundJobs, since: float | None, until: float | None) -> None:
    period = f" from {_moment(since)}" if since is not None else ""
    period += f" to {_moment(until)}" if until is not None else ""
    shown = f"; these are the last {len(found.jobs):,} to end, and --limit lists more"
    _say(
        f"{count_text(found.matched, 'job')} found{period}"
        f"{shown * (0 < len(found.jobs) < found.matched)}. Times are {time.strftime('%Z')}."
    )
    if found.only_user is not None:
        _say(f"This token shows only the jobs of {found.only_user}.")
    _table(
        [
            *("JOB", "USER", "STARTED", ">TIME", "STATE", ">TASKS DONE", ">SLOT TIME"),
            *(">PEAK", ">MOVED", ">SPILLED", "NAME"),
        ],
        map(_record_row, found.jobs),
    )
    _table(["FAILED JOB", "ERROR"], ([job.id, job.error] for job in found.jobs if job.error))
    _table(
        ["USER", ">JOBS", ">FAILED", ">SLOT TIME", ">SLOT HOURS"],
        (
            [
                *(each.user, f"{each.jobs:,}", f"{each.failed:,}"),
                *(seconds_text(each.slot_seconds), f"{each.slot_seconds / 3600:,.2f}"),
            ]
            for each in found.users
        ),
    )
    if unlisted := sum(each.unlisted for each in found.users):
        _say(f"The totals include {count_text(unlisted, 'job')} that the history had no room for.")


def _record_row(job: JobRecord) -> list[str]:
    sizes = job.peak_bytes, job.bytes_copied + job.bytes_exchanged, job.bytes_spilled
    return [
        *(job.id, job.user, _moment(job.started), seconds_text(job.ended - job.started)),
        *(job.state, f"{job.finished:,}/{job.tasks:,}", seconds_text(job.slot_seconds)),
        *map(size_text, sizes),
        job.name,
    ]


def _moment(when: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(when))


def show_explanations(explanations: list[Explanation]) -> None:
    for index, each in enumerate(explanations):
        if index:
            print()
        whose = f", {size_text(each.size)}, job {each.job} of {each.user}" if each.job else ""
        _say(f"{each.name}: {each.state}{whose}")
        holders = [f"{held.worker}{' (on disk)' if held.on_disk else ''}" for held in each.holders]
        if each.error:
            _say(f"Error in {each.error}")
        if each.exchanged:
            _say(f"A shuffle of {size_text(each.exchanged)}, read from the blocks that it takes")
        elif holders:
            _say(f"Held by {len(holders)}: {', '.join(holders)}")
        else:
            _say("Held by no worker")
        if each.stored_as:
            _say(f"In the store as {each.stored_as}")
        waiters = ", ".join(each.waiters) + (", ..." * (each.waiter_count > len(each.waiters)))
        _say(f"Awaited by {each.waiter_count:,}: {waiters}" if waiters else "Awaited by no task")
        _table(["TIME", "ACTION", "WORKER", "REASON"], map(_decision_row, each.decisions))


def _show_machines(found: list[Machine], every_one: bool) -> None:
    shown = found if every_one else found[:MOST_MACHINES]
    sizes = ">CAP", ">USED", ">COMPRESSED", ">ON DISK", ">SPILLED", ">READ BACK"
    title = "MACHINE" + f" ({len(shown)} OF {len(found):,})" * (len(shown) < len(found))
    _table([title, ">WORKERS", *sizes, "IN TROUBLE"], map(_machine_row, shown))


def _machine_row(each: Machine) -> list[str]:
    sizes = each.memory_limit, each.used, each.packed, each.on_disk, each.spilled, each.read_back
    troubles = ", ".join(f"{count:,} {state}" for state, count in each.troubles.items())
    return [each.host, f"{each.workers:,}", *map(size_text, sizes), troubles]


def _show_workers(workers: list[WorkerView], every_worker: bool) -> None:
    shown = workers
    if not every_worker:
        by_concern = sorted(
            workers, key=lambda each: (_state(each) == "running", -used_share(each))
        )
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
        _say(f"These are in trouble or the fullest; --all lists {hidden:,} more.")


def _worker_row(worker: WorkerView) -> list[str]:
    kinds = (worker.in_memory, worker.task_memory, worker.overhead, worker.on_disk)
    return [
        worker.name,
        str(worker.tasks),
        size_text(worker.memory_limit),
        f"{used_share(worker):.0%}",
        *map(size_text, kinds),
        _state(worker),
    ]


def _state(worker: WorkerView) -> str:
    if worker.paused:
        return f"{worker.state}: {worker.paused}"
    return f"slow: {worker.slow}" if worker.slow and worker.state == "running" else worker.state


def _running_on(job: JobView) -> str:
    return f", {job.running_on:,} running on" if job.running_on else ""


def _show_jobs(jobs: list[JobView]) -> None:
    noted = [(job, notes_on(job)) for job in jobs]
    _table(
        ["JOB", "USER", "STATE", ">TASKS DONE", ">TIME", "WORK DONE", ">HOLDS", "NAME"],
        (
            [
                *(
                    job.id,
                    job.user,
                    notes.state + _running_on(job),
                    f"{job.finished:,}/{job.tasks:,}",
                ),
                *(seconds_text(job.seconds), notes.progress, size_text(job.held), job.name),
            ]
            for job, notes in noted
        ),
    )
    _table(["JOB", "NOW"], ([job.id, notes.stage] for job, notes in noted if notes.stage))
    _table(
        ["JOB", "ERRORS AND DELAYS"],
        ([job.id, line] for job, notes in noted for line in notes.faults + notes.remarks),
    )
    if jobs:
        _say("`slackwater history` finds earlier jobs.")


def _show_results(title: str, results: list[ResultView]) -> None:
    _table(
        [title, "USER", ">SIZE", ">COPIES", ">READS", ">WAITERS"],
        (
            [each.name, each.user, size_text(each.size)]
            + [f"{count:,}" for count in (each.copies, each.reads, each.waiters)]
            for each in results[:MOST_RESULTS]
        ),
    )


def _decision_row(decision: Decision) -> list[str]:
    clock = time.strftime("%H:%M:%S", time.localtime(decision.time))
    return [clock, decision.action, decision.worker, decision.reason]


def _say(line: str) -> None:
    print(printable(line))


def _table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    if text := table_text(headings, rows):
        print(f"\n{text}")
