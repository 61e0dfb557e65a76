"""A machine that is sick costs little more than one that is lost."""

from collections import Counter

import pytest
from scenarios.stage import Stage

from simulator import shapes
from simulator.exchanges import block, exchange
from simulator.sick import half_cut, on_machine
from slackwater.config.limits import GIB, MIB


def bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def fleet(machines, workers_each, **conditions):
    stage = Stage(0, **conditions)
    for index in range(machines * workers_each):
        stage.add_worker(f"w{index}", f"m{index // workers_each}", GIB)
    stage.run_for(1)
    return stage


def lose(stage):
    for name in on_machine(stage, "m0"):
        stage.cause.isolate(name)


def seconds_with(fault, stage, program, at, within=300.0):
    began, client = stage.clock.now, stage.add_client(program)
    stage.run_for(at)
    fault(stage)
    stage.run_until(lambda: client.completed, within)
    return stage.clock.now - began


def assert_costs_about_a_loss(fault, make_fleet, program, at):
    most = 2 * seconds_with(lose, make_fleet(), program, at) + 25
    assert seconds_with(fault, make_fleet(), program, at, most) < most


def test_a_task_does_not_stay_on_a_machine_that_begins_to_crawl():
    def crawl(stage):
        for name in on_machine(stage, "m0"):
            for turn in range(50):
                stage.cause.later(2.1 * turn, stage.cause.freeze, name, 2.0)
            stage.cause.slow_tasks(name, 21)  # a simulated task's time passes in a freeze too

    def program(client):
        yield from client.sleep(0.5)
        yield from shapes.finish(client, [client.task("fit", seconds=10.0) for _ in range(6)])

    assert_costs_about_a_loss(crawl, lambda: fleet(5, 2), program, 0.4)


def test_a_cheap_table_behind_a_slow_link_is_made_again_elsewhere():
    def program(client):
        table = client.task("table", size=48 * MIB, seconds=0.1)
        uses = [client.task("use", [table], seconds=0.3) for _ in range(700)]
        yield from shapes.finish(client, uses)

    def slow_link(stage):
        (maker,) = [each for each in stage.cluster.workers.values() if each.assigned]
        stage.cause.slow_link(maker.name, 1000)

    assert_costs_about_a_loss(slow_link, lambda: fleet(8, 2, link_rate=250e6), program, 0.05)


def test_a_shuffles_outputs_do_not_pile_up_beside_a_machine_that_reaches_few_peers():
    stage, held = fleet(8, 2), Counter()

    def program(client):
        blocks = [block(client, [], MIB, 256, seconds=0.05) for _ in range(64)]
        gathered = exchange(client, blocks, range(256))
        merged = [client.task("merge", [each], MIB, 0.02) for each in gathered.parts]
        client.submit([*blocks, gathered, *merged], merged)
        yield from client.wait(merged)
        held.update(stage.cluster.workers[min(stage.holders(each))].host for each in merged)

    seconds_with(lambda it: half_cut(it, "m0", "m1"), stage, program, 0.1)
    assert max(held.values()) <= 3 * 256 / 8
