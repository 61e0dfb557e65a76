"""Says in a few sentences what is wrong with a cluster, and what is slowing it down."""

from __future__ import annotations

from collections import defaultdict
from heapq import nlargest

from slackwater.observe.job_notes import is_thrashing, obstacle_text, thrashing_text
from slackwater.observe.text import count_text, seconds_text, size_text
from slackwater.protocol.views import JobView, Status, WorkerView

MOST_REASONS = 3


def used_share(worker: WorkerView) -> float:
    return (worker.overhead + worker.task_memory + worker.in_memory) / max(worker.memory_limit, 1)


def problems(status: Status) -> list[str]:
    """The most pressing first. Empty when all is well."""
    found = []
    if status.recovering:
        found.append("The scheduler has restarted, and is waiting for its workers to return.")
    elif not status.workers:
        found.append("No worker is connected.")
    found += _silences(status) + _storage(status) + _standbys(status) + _obstacles(status)
    found += [
        f"No worker has {each.id}, for {count_text(each.running_jobs, 'job')} that can't go on."
        for each in status.environments
        if status.workers and each.running_jobs and not (each.workers or status.recovering)
    ]
    if store := status.store:
        found += [f"The store is failing: {store.error}."] if store.error else []
        found += [f"{w} can't write to the store: {e}." for w, e in store.worker_errors.items()]
    if failing := ", ".join(status.failing_policies):
        failures = count_text(status.totals.policy_errors, "time")
        found.append(f"Policies have failed {failures}, lately {failing}; see the scheduler's log.")
    return found


def remarks(status: Status) -> list[str]:
    """What a working cluster does when a machine is slow, or memory is short."""
    found = _slow_machines(status.workers) + _pauses(status.workers)
    if spilling := [worker for worker in status.workers if worker.on_disk]:
        on_disk = size_text(sum(worker.on_disk for worker in spilling))
        found.append(f"{on_disk} is on the disks of {count_text(len(spilling), 'worker')}.")
        if status.users and (user := status.users[0]).kept:
            found[-1] += f" {user.name} keeps the most: {size_text(user.kept)}."
    return found + _thrashing(status.jobs)


def _thrashing(jobs: list[JobView]) -> list[str]:
    running = [job for job in jobs if job.state == "running" and is_thrashing(job)]
    worst = nlargest(MOST_REASONS, running, lambda job: job.bytes_refetched)
    return [f"Job {job.id} of {job.user}: {thrashing_text(job)}" for job in worst]


def _obstacles(status: Status) -> list[str]:
    stuck = [(job, job.obstacle) for job in status.jobs if job.obstacle and status.workers]
    lines = [f"Job {job.id} of {job.user}: {obstacle_text(each)}" for job, each in stuck]
    if others := len(lines[MOST_REASONS:]):
        lines[MOST_REASONS:] = [f"Tasks of {count_text(others, 'more job')} can't start either."]
    return lines


def _storage(status: Status) -> list[str]:
    storage, found = status.storage, []
    if storage.error:
        found.append(f"The scheduler {storage.error}.")
    elif storage.full:
        found.append(
            f"The state folder's disk is nearly full, with {size_text(storage.free)} free. "
            f"{storage.largest_user} has the most there: {size_text(storage.largest_stored)}."
        )
    if storage.outdated:
        found.append(
            "The state folder is an older copy. These datasets changed later, and must be "
            f"published again: {', '.join(storage.outdated)}."
        )
    if storage.suspended:
        found.append(
            f"The restored state folder refuses {count_text(storage.suspended, 'token')}. Repeat "
            "any `user revoke` or `environment` command from after its backup, and run "
            "`slackwater user trust`."
        )
    if keeping := [worker.unclaimed for worker in status.workers if worker.unclaimed]:
        found.append(
            f"{size_text(sum(keeping))} on {count_text(len(keeping), 'worker')} is unknown to this "
            "state folder, and is kept. Is it the right folder? If so, give that up with "
            "`slackwater unclaimed --delete`."
        )
    return found


def _standbys(status: Status) -> list[str]:
    found = []
    if (standbys := status.standbys) and not standbys.in_step:
        why = f"{standbys.behind[0]} is behind" if standbys.behind else "no standby is connected"
        found.append(f"The cluster is unprotected against losing its scheduler: {why}.")
    if standbys and standbys.etcd_down:
        found.append(
            f"etcd does not answer at {', '.join(standbys.etcd_down)}, or another etcd does. "
            "The cluster stops if half of its members are down."
        )
    if standbys and standbys.parted:
        found.append(
            f"This scheduler lacks acknowledged work that {', '.join(standbys.parted)} has, as "
            "after etcd was restored from a backup. That scheduler's log says what to do."
        )
    return found


def _silences(status: Status) -> list[str]:
    found = []
    if silent := [worker for worker in status.workers if worker.silent]:
        seconds = seconds_text(min(worker.silent for worker in silent))
        found.append(f"{_some([worker.name for worker in silent], f'silent for {seconds}')}.")
        if len(silent) == len(status.workers):
            found[-1] += " That is all of them: they are frozen, or the scheduler is cut off."
    by_reason = defaultdict(list)
    for worker in reversed(status.lost):
        by_reason[worker.reason].append(worker)
    for reason, workers in by_reason.items():
        ago = seconds_text(status.time - workers[0].time)
        found.append(f"{_some([each.name for each in workers], f'lost {ago} ago')}: {reason}.")
    if status.unfenced:
        found.append(
            f"{_some(status.unfenced, 'out of reach, and perhaps still running tasks')}. Those "
            "wait for up to `longest_outage`. If a worker has ended, run `slackwater retire "
            "--gone NAME`."
        )
    if awaited := status.awaited:
        results = count_text(sum(each.results for each in awaited), "result")
        found.append(
            f"{_some([each.name for each in awaited], 'awaited')}, for {results} that no other "
            f"has or can make, such as {awaited[0].example}. If a worker is gone or "
            "unreadable for good, `slackwater retire --gone NAME` fails what waits for it."
        )
    return found


def _some(names: list[str], how: str) -> str:
    listed = ", ".join(names[:3]) + (", ..." if names[3:] else "")
    return f"{count_text(len(names), 'worker')} {how} ({listed})"


def _slow_machines(workers: list[WorkerView]) -> list[str]:
    by_machine = defaultdict(list)
    for worker in workers:
        if worker.slow:
            by_machine[worker.host].append(worker)
    lines = [
        f"{_some([each.name for each in slow], f'on {host} given less work')}: {slow[0].slow}."
        for host, slow in list(by_machine.items())[:MOST_REASONS]
    ]
    if others := list(by_machine)[MOST_REASONS:]:
        lines.append(f"Slow too: {count_text(len(others), 'more machine')}, first {others[0]}.")
    for worker in [each for each in workers if each.slow_task > 1][:MOST_REASONS]:
        took = f"one task there took {worker.slow_task:.0f} times as long as those like it"
        lines.append(f"{worker.name} is given less work for now: {took}.")
    return lines


def _pauses(workers: list[WorkerView]) -> list[str]:
    by_reason = defaultdict(list)
    for worker in workers:
        if worker.paused and not worker.silent:
            by_reason[worker.paused].append(worker.name)
    commonest = sorted(by_reason.items(), key=lambda item: -len(item[1]))
    lines = [f"{_some(names, 'paused')}: {reason}" for reason, names in commonest[:MOST_REASONS]]
    if others := sum(len(names) for _, names in commonest[MOST_REASONS:]):
        lines.append(f"{count_text(others, 'more worker')} paused for other reasons.")
    return lines
