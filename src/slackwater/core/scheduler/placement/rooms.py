"""Finds a worker for a task that another can't hold. One that none can hold is paged."""

from __future__ import annotations

from slackwater.config.limits import MIB, MOST_CAPS
from slackwater.core.scheduler.placement.constraints import candidates
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker
from slackwater.protocol.tasks import Done, Outgrown

MOST_MOVES = 3  # of one task, since workers' rooms change


def room_of(worker: Worker) -> int:
    """What it could give one task."""
    return worker.health.for_one_task or worker.memory_limit * 7 // 8


def survey_rooms(cluster: Cluster) -> None:
    cluster.most_room = max(map(room_of, filter(_has_room, cluster.workers.values())), default=0)


def room_elsewhere(cluster: Cluster, task: Task) -> int:
    """For its Run."""
    return 0 if task.in_gang or cluster.moves.get(task.key, 0) >= MOST_MOVES else cluster.most_room


def move(cluster: Cluster, task: Task, worker: Worker, outgrown: Outgrown) -> None:
    """Steers it to the workers where it may fit, or else to the largest, or has it stay."""
    worker.health.for_one_task = outgrown.room
    task.group.needs.outgrew(outgrown.scratch, outgrown.size)
    rooms = {each: room_of(each) for each in filter(_has_room, candidates(cluster, task))}
    least = min(outgrown.size, max(rooms.values(), default=0) * 15 // 16)
    better = [each for each, room in rooms.items() if room >= least and room > outgrown.room]
    cluster.moves[task.key] = cluster.moves.get(task.key, 0) + (1 if better else MOST_MOVES)
    if better:
        cluster.note("move", task, worker, f"it needs {outgrown.size // MIB:,} MiB or more")
        _steer(cluster, task, better)


def try_roomier(cluster: Cluster, task: Task, worker: Worker) -> bool:
    """Steers a task that was too large to workers with more memory, or far more disk to page it."""
    able = list(filter(_has_room, candidates(cluster, task)))
    better = [each for each in able if each.memory_limit > worker.memory_limit]
    if not better and (moves := cluster.moves.get(task.key, 0)) < MOST_MOVES:
        least = max(2 * worker.health.disk_room, worker.memory_limit)
        better = [e for e in able if e is not worker and _pageable(e) > least]
        better = [each for each in better if each.memory_limit == worker.memory_limit]
        if better:
            cluster.moves[task.key] = moves + 1
    if better:
        _steer(cluster, task, better)
    return bool(better)


def _pageable(worker: Worker) -> int:
    return min(worker.health.disk_room, MOST_CAPS * worker.memory_limit)


def _steer(cluster: Cluster, task: Task, workers: list[Worker]) -> None:
    workers[0].missed |= all(each.shunned for each in workers)
    cluster.steered[task.key] = [each.name for each in workers]


def note_detours(cluster: Cluster, task: Task, worker: Worker, done: Done) -> None:
    """For the job's report, and for `explain`."""
    report = task.group.report
    if paged := done.paged:
        report.paged += 1
        report.bytes_paged += paged.written
        report.paging += paged.seconds
        cost = f"{paged.written // MIB:,} MiB went to disk, which cost {paged.seconds:.1f} s"
        cluster.note("page", task, worker, f"its task did not fit in memory, so {cost}")
    if cut := done.cut:
        report.cut += 1
        report.batches += cut.batches
        report.bytes_cut += cut.written
        report.cutting += cut.seconds
        cost = f"{cut.written // MIB:,} MiB went to disk, in {cut.seconds:.1f} s"
        cluster.note("cut", task, worker, f"its task ran in {cut.batches:,} batches, and {cost}")


def _has_room(worker: Worker) -> bool:
    return not (worker.retiring or worker.health.out_of_room)
