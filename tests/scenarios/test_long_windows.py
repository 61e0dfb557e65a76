"""A lone client's quick tasks are sent far ahead, and that holds nothing else up for long."""

import pytest
from scenarios.stage import Stage

from simulator.workloads import compute
from slackwater.core.scheduler.placement.tuning import LONG_WINDOW_SECONDS
from slackwater.protocol.clients import Options

QUICK = 0.005


def start_many(client, count=2_000, seconds=QUICK, options=None):
    tasks = [client.task("call", seconds=seconds, options=options) for _ in range(count)]
    client.submit(tasks, tasks)
    yield from client.sleep(1.5)
    return tasks


@pytest.fixture
def stage():
    stage = Stage(1)
    stage.run_for(1)
    return stage


def is_long(stage, seconds=QUICK):
    return len(stage.cluster.workers["w0"].assigned) * seconds > 0.6 * LONG_WINDOW_SECONDS


@pytest.mark.parametrize(
    ("count", "seconds", "is_alone", "expected"),
    [
        (2_000, QUICK, True, True),
        (2_000, QUICK, False, False),
        (900, QUICK, True, False),
        (2_000, 0.025, True, False),
    ],
)
def test_only_a_lone_clients_many_quick_tasks_get_one(stage, count, seconds, is_alone, expected):
    def other(client):
        yield from compute(client, [client.task("small")])
        yield from client.sleep(5)

    def program(client):
        yield from start_many(client, count, seconds)
        assert is_long(stage, seconds) == expected

    if not is_alone:
        stage.add_client(other)
    stage.play(program)


def test_once_tasks_get_none_as_all_in_it_would_fail_with_their_worker(stage):
    def program(client):
        yield from start_many(client, options=Options(once=True))
        assert stage.work.finishes > 100 and not is_long(stage)

    stage.play(program)


@pytest.mark.parametrize("by_another", [False, True])
def test_a_newcomer_or_a_higher_priority_waits_for_one_window_at_most(stage, by_another):
    def small(client):
        began, options = stage.clock.now, None if by_another else Options(priority=1)
        assert is_long(stage)
        yield from compute(client, [client.task("small", seconds=QUICK, options=options)])
        assert stage.clock.now - began < 1.5 * LONG_WINDOW_SECONDS

    def program(client):
        yield from start_many(client)
        if by_another:
            stage.add_client(small)
        yield from client.sleep(2) if by_another else small(client)

    stage.play(program)


def test_its_tasks_do_not_run_once_they_are_given_up(stage):
    def program(client):
        tasks = yield from start_many(client)
        assert is_long(stage)
        finished = stage.work.finishes
        client.release(tasks)
        yield from client.sleep(1)
        assert stage.work.finishes - finished < 5

    stage.play(program)
