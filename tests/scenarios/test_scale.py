"""Thousands of workers, large graphs, a stalled scheduler, and a small night."""

import sys

import pytest
from scenarios.stage import SPARSE, Stage

from benchmarks import policies_cost
from simulator import Pace, fleet, workloads
from slackwater.config.limits import MIB

MOST_CALLS = 80_000  # in one cycle; a call takes about a third of a microsecond


@pytest.mark.parametrize("prepare", policies_cost.STATES)
def test_a_policy_cycle_does_bounded_work_at_2000_workers(prepare):
    """dask/distributed#8237. The hot results have 3 million waiters each."""
    state, calls = policies_cost.State(), []
    state.machine.engine.manager.changed.extend(prepare(state) or [])
    sys.setprofile(lambda frame, event, argument: event == "call" and calls.append(None))
    try:
        state.machine.engine.manager.cycle()
    finally:
        sys.setprofile(None)
    assert len(calls) < MOST_CALLS
    assert not state.machine.cluster.totals.policy_errors


@pytest.mark.parametrize(("workers", "stall"), [(2000, 6.0), (200, 30.0)])
def test_a_stalled_scheduler_evicts_no_one_and_recomputes_nothing(workers, stall):
    """dask/distributed#3691. In the longer stall, workers give up their connections."""
    stage = Stage(workers, pace=SPARSE)

    def program(client):
        data = [client.task("part", size=MIB, seconds=1.0) for _ in stage.names]
        yield from workloads.persist(client, data)
        readers = [client.task("read", [part], seconds=2.0) for part in data]
        client.submit(readers, readers)
        yield from client.sleep(1.0)
        stage.cause.freeze("scheduler", stall)
        yield from client.collect(readers)
        yield from client.sleep(stage.settings.worker_timeout)
        assert len(stage.cluster.workers) == workers
        assert all(task.runs == 1 for task in data + readers)

    stage.add_client(program)
    stage.run()


def test_a_small_job_is_served_while_a_large_graph_arrives():
    """dask/distributed#7980"""
    stage = Stage(4, pace=Pace(turn=0.02))  # so that each of the scheduler's turns takes time
    waits = []

    def large(client):
        tasks = [client.task("part", seconds=0.1) for _ in range(40_000)]
        client.submit(tasks, tasks)
        yield from client.sleep(5.0)

    def small(client):
        for _ in range(8):
            started = stage.clock.now
            yield from workloads.compute(client, [client.task("question")])
            waits.append(stage.clock.now - started)

    stage.add_client(large)
    stage.play(small)
    assert max(waits) < 0.5
    assert stage.totals.workers_lost == 0


def test_a_small_fleet_meets_the_night_targets_and_trimming_to_one_does_not():
    night, trimmed = (fleet.run_night(4, 6_000, policy) for policy in ("default", "trim-to-one"))
    assert night.faults and night.costs.spilled
    assert night.refetched_share < 0.01 < trimmed.refetched_share
    assert night.waiting_share < 0.02
    assert night.floor < night.seconds < 1.25 * night.floor


def test_the_fleet_command_reports_a_night(capsys):
    assert fleet.main(["--workers", "2", "--tasks", "50", "--no-faults"]) == 0
    assert "0 again after 0 faults" in capsys.readouterr().out
