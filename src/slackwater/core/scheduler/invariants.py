"""What is true of the scheduler's records whenever it has nothing left to do.

Checking it visits every task, so only the simulator and tests do.
"""

from __future__ import annotations

from collections import Counter

from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.tasks.withheld import is_withheld
from slackwater.core.state.attempts import NOTING, SENT, STOPPED, STOPPING, STRAY
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    DONE,
    FAILED,
    FORGOTTEN,
    IDLE,
    QUEUED,
    RESERVING,
    RUNNING,
    WAITING,
    Result,
    Task,
    Wait,
)


def validate(cluster: Cluster, owned_waits: list[tuple[int, Wait]]) -> None:
    """Raises AssertionError, naming the record, if the graph or the copies are inconsistent.

    `owned_waits` are those that some part of the scheduler is going to end.
    """
    tasks = list(cluster.tasks.values())
    results = [result for task in tasks for result in task.results]
    children = Counter(dep for task in tasks for dep in task.deps)
    users = Counter(dep for task in tasks if task.keeps_inputs for dep in task.deps)
    listed = {task for result in results if not result.ready for task in result.waiters or ()}
    for task in tasks:
        _check_task(cluster, task)
        waits = task in listed or task.key in cluster.waits
        assert task.state != WAITING or waits, f"{task} waits for nothing"
    for result in results:
        assert result.children == children[result], f"{result} miscounts its dependents"
        held = result.holds if result.cancelled is None else 0
        if is_withheld(result):  # its one reference outlasts its holds by a cycle
            held = int(bool(result.holds) or result.refs > users[result])
        assert result.refs == held + users[result], f"{result} miscounts who needs it"
        _check_result(cluster, result)
    active = Counter(task.group for task in tasks if task.active)
    for group in {task.group for task in tasks}:
        assert group.active == active[group], f"{group.report.name} miscounts its active tasks"
    runnable = Counter(task.group.job for task in tasks if RESERVING <= task.state <= RUNNING)
    for job in {task.group.job for task in tasks}:
        assert job.runnable == runnable[job], f"job {job.id} miscounts its runnable tasks"
    distinct = sum(result.size for result in results if result.holders)
    assert distinct == sum(job.distinct for job in {task.group.job for task in tasks})
    _check_workers(cluster)
    _check_runs(cluster, owned_waits)


def _check_runs(cluster: Cluster, owned_waits: list[tuple[int, Wait]]) -> None:
    listed = Counter((key, each) for key, reasons in cluster.waits.items() for each in reasons)
    owned = Counter(owned_waits)
    assert listed == owned, f"waits {[*(listed - owned), *(owned - listed)]} are leaked or lost"
    for worker in cluster.workers.values():
        for key, run in worker.runs.items():
            is_current = run.stage in (NOTING, SENT, STOPPING) and run.task is worker.task(key)
            assert is_current, f"{worker.name} has run {run.number} of {run.task} on record"
        for key, run in worker.strays.items():
            is_stray = run.stage in (STRAY, STOPPED) and Wait.STRAY in cluster.waits.get(key, ())
            assert is_stray and key not in worker.runs, f"{worker.name} has a bad stray of {key}"
    for key in (*cluster.begun, *cluster.remaking):
        assert key in cluster.tasks, f"a run of {key} is on record, and its task is forgotten"


def _check_task(cluster: Cluster, task: Task) -> None:
    state = task.state
    assert state != FORGOTTEN, f"{task} is still listed"
    assert task.referenced or state == RUNNING, f"{task} should have been forgotten"
    assert (state == FAILED) == (task.failure is not None), f"{task} has failure {task.failure}"
    if task.needed:
        assert state != IDLE, f"{task} is needed"
    elif state != DONE or cluster.lingering.keys().isdisjoint(task.results):
        assert state in (IDLE, RUNNING, FAILED) or task.result.literal, f"{task} is not needed"
    if state == RUNNING and task.exchange is None:
        worker = task.worker
        assert worker and worker.alive and worker.task(task.key) is task, f"{task} runs nowhere"
    elif state != QUEUED:
        assert task.worker is None, f"{task} has a worker"
    if task.exchange is not None and state in (RUNNING, DONE):
        assert all(dep.task.state != IDLE for dep in task.deps), f"{task} lacks a block"


def _check_result(cluster: Cluster, result: Result) -> None:
    task = result.task
    assert cluster.result(result.key) is result, f"{result} can't be found"
    is_done, may_lack_block = task.state == DONE, task.exchange is not None
    assert result.ready == is_done or (is_done and may_lack_block), f"{result} is not as {task}"
    is_short = result.size < tuning.LEAST_SHELVED_BYTES
    assert not (result.is_shelved and is_short), f"{result} is kept, and has no bytes"
    if result.ready:
        kept = result.holders or result.is_at_scheduler
        kept = kept or cluster.objects.of(result) is not None
        assert result.checksum and (kept or task.exchange is not None), f"{result} is nowhere"
    elif result.holders:
        assert task.active, f"{result} has copies, and is neither ready nor being made again"
    for worker in result.holders or ():
        assert worker.alive and worker.held.get(result.key) is result, f"{result} has a bad holder"


def _check_workers(cluster: Cluster) -> None:
    for worker in cluster.workers.values():
        held = worker.held.values()
        assert all(worker in (result.holders or ()) for result in held), worker.name
        assert worker.stored == sum(result.size for result in held), worker.name
        in_memory = sum(result.size for result in held if result.key not in worker.on_disk)
        assert worker.in_memory == in_memory, worker.name
        for task in (*worker.assigned.values(), *worker.seceded.values()):
            assert task.state == RUNNING and task.worker is worker, f"{worker.name} has {task}"
        assert set(worker.runs) == {*worker.assigned, *worker.seceded}, worker.name
    assert cluster.stored == sum(worker.stored for worker in cluster.workers.values())
