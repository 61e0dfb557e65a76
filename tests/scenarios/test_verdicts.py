"""A machine that costs more than its loss would is given up, as a whole. No other is."""

import pytest
from scenarios.stage import Stage, make, on, read
from scenarios.test_half_sick import fleet, lose, seconds_with

from simulator import chaos, shapes, sick
from simulator.exchanges import block, exchange
from simulator.work import Habits
from simulator.workloads import persist
from slackwater.config.limits import MIB
from slackwater.core.scheduler.tasks.rescue import calls_off
from slackwater.core.scheduler.workers import verdicts
from slackwater.core.state.slowness import Slowness
from slackwater.core.state.speeds import MOST_LAPSE_SECONDS
from slackwater.protocol.clients import Options
from slackwater.protocol.workers import Unanswered

PARTS = 64


def machines():
    return fleet(8, 2, link_rate=250e6)


def shuffle(client, habits=None):
    blocks = [block(client, [], 32 * MIB, PARTS, 0.2, habits) for _ in range(PARTS)]
    gathered = exchange(client, blocks, range(PARTS))
    merged = [client.task("merge", [each], seconds=0.2) for each in gathered.parts]
    client.submit([*blocks, gathered, *merged], merged)
    yield from client.collect(merged)
    client.release(merged)
    return blocks


def shuffles(client):
    for _ in range(4):
        yield from shuffle(client)


def until_suspended(stage, within=30.0):
    assert stage.run_until(lambda: sick.suspended(stage), within)
    return stage.clock.now


SICKNESSES = {
    "a slow link": (lambda it: sick.slow_link(it, "m0", 100), {"m0"}),
    "two slow links": (lambda it: [sick.slow_link(it, m, 100) for m in ("m0", "m5")], {"m0", "m5"}),
    "few peers": (lambda it: sick.half_cut(it, "m0", "m1"), {"m0"}),
    "a crash loop": (lambda it: sick.crash_loop(it, "m0", 3.0, 60.0), {"m0"}),
}


@pytest.mark.parametrize("name", SICKNESSES)
def test_a_sick_machine_is_given_up_as_a_whole_and_costs_one_wait_more_than_its_loss(name):
    (fault, expected), stage = SICKNESSES[name], machines()
    lost = seconds_with(lose, machines(), shuffles, 0.7)
    assert seconds_with(fault, stage, shuffles, 0.7) < lost + 15
    assert sick.suspended(stage) == expected
    assert all(each.shunned for each in stage.cluster.workers.values() if each.host in expected)


@pytest.mark.xfail(strict=True, reason="journal/bugs/tenfold-slower-link-gets-no-verdict.md")
def test_a_link_that_is_ten_times_slower_costs_one_wait_more_than_its_loss():
    def program(client):
        return shapes.shuffle(client, 200, 44 * MIB)

    most = seconds_with(lose, machines(), program, 0.7) + 20
    assert seconds_with(lambda it: sick.slow_link(it, "m0", 10), machines(), program, 0.7) < most


def test_a_machine_that_crawls_is_given_up_though_it_sends_plenty_whenever_it_runs():
    stage = fleet(8, 2, link_rate=25e9)
    stage.add_client(lambda client: shapes.shuffle(client, 400, 4 * MIB))
    assert stage.run_until(lambda: stage.totals.bytes_exchanged, 10.0)
    sick.crawl(stage, "m0", 1.0, 30.0)
    until_suspended(stage, 15.0)
    assert sick.suspended(stage) == {"m0"}


@pytest.mark.parametrize("factors", [[2, 1] * 4, [2] + [1] * 7, [100] * 8, [100] + [50] * 7])
def test_machines_that_are_all_slow_or_differ_twofold_are_kept(factors):
    stage = machines()
    for index, factor in enumerate(factors):
        sick.slow_link(stage, f"m{index}", factor)
    client = stage.add_client(shuffle)
    stage.run_until(lambda: client.completed or sick.suspended(stage), 600.0)
    assert client.completed and not stage.totals.tasks_recomputed


def test_what_had_a_side_effect_is_read_from_a_machine_that_was_given_up():
    def program(client):
        blocks = yield from shuffle(client, Habits(marked=True))
        assert {each.runs for each in blocks} == {1}

    stage = machines()
    client = stage.add_client(program)
    stage.cause.later(0.7, sick.slow_link, stage, "m0", 50)
    until_suspended(stage)
    assert stage.run_until(lambda: client.completed, 100.0)


def test_two_draws_of_a_random_block_are_not_mixed():
    """The simulator checks what each output was made from."""
    stage = machines()
    client = stage.add_client(lambda client: shuffle(client, Habits(unstable=True)))
    stage.cause.later(0.7, sick.slow_link, stage, "m0", 50)
    assert stage.run_until(lambda: client.completed, 100.0) and stage.totals.tasks_recomputed


def test_a_reconnection_neither_ends_a_verdict_nor_calls_off_its_second_runs():
    stage = machines()
    client = stage.add_client(shuffle)
    stage.cause.later(0.7, sick.slow_link, stage, "m0", 1000)
    until_suspended(stage)
    for name in sick.on_machine(stage, "m0"):
        stage.cause.reset(name)
    assert stage.run_until(lambda: client.completed, 8.0)
    assert not (stage.cluster.workers["w0"].open or stage.cluster.workers["w1"].open)


def test_a_copy_that_has_reached_a_sound_worker_calls_off_a_second_run():
    stage, answers = machines(), []

    def program(client):
        part = client.task("part", size=8 * MIB, options=on("w0"))
        yield from persist(client, [part, client.task("read", [part], options=on("w4"))])
        result = next(iter(stage.cluster.results([part.key])))
        stage.cluster.steered[part.key] = []  # as when it is to be made again
        answers.append((len(result.holders), calls_off(stage.cluster, result.task)))
        stage.cluster.steered.pop(part.key, None)

    stage.play(program)
    assert answers == [(2, True)]


@pytest.mark.parametrize("is_suspended", [False, True])
def test_so_does_one_in_the_memory_of_a_slow_machine_unless_that_is_suspended(is_suspended):
    def program(client):
        part = client.task("part", size=8 * MIB, options=on("w0"))
        yield from persist(client, [part])
        cluster, holder = stage.cluster, stage.cluster.workers["w0"]
        cluster.steered[part.key] = []
        holder.slow, holder.shunned = Slowness(1.0, 20.0, 20.0), is_suspended
        answers.append(calls_off(cluster, cluster.tasks[part.key]))
        holder.slow, holder.shunned = None, False
        cluster.steered.pop(part.key, None)

    stage, answers = machines(), []
    stage.play(program)
    assert answers == [not is_suspended]


def test_a_task_that_can_run_only_there_does_not_wait_for_a_suspension_to_end():
    stage = machines()
    stage.add_client(shuffle)
    stage.cause.later(0.7, sick.slow_link, stage, "m0", 1000)
    until_suspended(stage)
    client = stage.add_client(lambda it: make(it, "w0"))
    assert stage.run_until(lambda: client.completed, 3.0)


def test_nothing_is_moved_to_the_machine_that_is_idle_because_its_link_is_slow():
    def program(client):
        yield from read(client, (yield from make(client, "w1", 4 * MIB)), stage.names)
        yield from shapes.flat(client, 40, 0.2)
        assert stage.cluster.workers["w0"].slow
        parts = [client.task("part", size=8 * MIB, options=on("w1")) for _ in range(60)]
        yield from persist(client, parts)
        yield from client.sleep(5.0)
        assert {name for each in parts for name in stage.holders(each)} == {"w1", "w2", "w3"}

    stage = Stage(4, disk_rate=100e6)
    stage.cause.slow_link("w0", 20)
    stage.play(program)


@pytest.mark.parametrize("recovers", [False, True])
def test_a_machine_comes_back_on_probation(recovers):
    stage = fleet(5, 1, link_rate=1e9)
    stage.add_client(shuffle)
    stage.cause.later(0.7, sick.slow_link, stage, "m0", 1000, 25.0 if recovers else None)
    until_suspended(stage)
    assert stage.run_until(lambda: not sick.suspended(stage), verdicts.SHUN_SECONDS + 1)
    stage.run_for(MOST_LAPSE_SECONDS)
    began, client = stage.clock.now, stage.add_client(shuffle)
    assert stage.run_until(lambda: stage.cluster.workers["w0"].held, 2.0)
    if recovers:
        stage.run_until(lambda: client.completed or sick.suspended(stage), 15.0)
        assert client.completed
    else:
        assert until_suspended(stage) - began < 10
        assert not stage.run_until(lambda: not sick.suspended(stage), verdicts.SHUN_SECONDS + 5)


@pytest.mark.parametrize("rounds", [1, 2])
def test_a_machine_is_blamed_for_a_server_only_once_another_has_reached_it(rounds):
    def program(client):
        for _ in range(rounds):
            near = [Options(workers=[name], allow_other_workers=True) for name in ("w0", "w1")]
            client.submit(
                reads := [client.task("read", [], 16, 2.0, options=e) for e in near], reads
            )
            yield from client.sleep(0.5)
            for name, task in zip(("w0", "w1"), reads, strict=True):
                stage.workers[name].socket.send([Unanswered([task.key], [])])
            yield from client.wait(reads)
            assert {each.runs for each in reads} == {2}
            yield from client.sleep(1.5)

    stage = fleet(4, 2)
    client = stage.add_client(program)
    assert stage.run_until(lambda: client.completed, 20.0)
    assert sick.suspended(stage) == ({"m0"} if rounds > 1 else set())


def test_machines_that_are_all_lost_again_and_again_are_kept():
    stage = machines()
    for index in range(8):
        sick.crash_loop(stage, f"m{index}", 4.0, 16.0)
    stage.add_client(lambda client: shapes.flat(client, 400, 1.0))
    assert not stage.run_until(lambda: sick.suspended(stage), 25.0)


@pytest.mark.parametrize("seed", range(4))
def test_random_sicknesses(seed):
    chaos.run(sick.build(seed))
