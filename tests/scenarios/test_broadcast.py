"""A hot result is passed on as it arrives, so it reaches everyone in about one link's time."""

from collections import Counter

import pytest
from scenarios.stage import GB, SPARSE, Stage, make, on, read

from simulator.workloads import persist
from slackwater.config.limits import MIB
from slackwater.core.replicas.tuning import MOBBED, MOST_FOLLOWED, RECEIVERS
from slackwater.core.worker.following import Lag
from slackwater.protocol.transfers import PIECE_BYTES

LINK = 250 * MIB
SIZE = 2 * GB
ONE_LINK = SIZE / LINK


def cluster_of(machines, each=1):
    stage = Stage(0, pace=SPARSE, link_rate=LINK)
    for index in range(machines * each):
        stage.names.append(f"w{index}")
        stage.add_worker(f"w{index}", f"m{index // each}", 16 * GB)
    stage.run_for(0.1)
    return stage


def relay_in(stage, table):
    """One that passes the table on to another machine, half way down the line."""
    pairs = [(each.incoming.get(table.key), each) for each in stage.cluster.workers.values()]
    relays = [one for one, other in pairs if one and one.host != other.host and one.host != "m0"]
    return relays[len(relays) // 2].name


def broadcast(stage, faults=(), spared=0, size=SIZE, most_sent=RECEIVERS + 1):
    """Returns the seconds until all but `spared` workers hold it. From 2 s on, a fault a second."""
    seconds = []

    def program(client):
        table = yield from make(client, "w0", size)
        tasks = [client.task("read", [table], options=on(name)) for name in stage.names]
        client.submit(tasks, tasks)
        started, coming = stage.clock.now, list(faults)
        while len(stage.holders(table)) < len(stage.names) - spared:
            yield from client.sleep(0.05)
            assert stage.clock.now < started + 20 * ONE_LINK
            assert max(w.sending for w in stage.cluster.workers.values()) <= most_sent
            if coming and stage.clock.now > started + 2 + len(faults) - len(coming):
                hosts = {stage.workers[name].settings.host for name in stage.holders(table)}
                assert hosts == {"m0"}, "a partial copy is no holder"
                coming.pop()(stage, relay_in(stage, table))
        seconds.append(stage.clock.now - started)
        assert table.runs == 1

    stage.add_client(program)
    stage.run()
    return seconds[0]


def dies(stage, name):
    stage.cause.crash(name)


def loses_power(stage, name):
    stage.cause.crash(name, silently=True)


def freezes(stage, name):
    stage.cause.freeze(name)


def sends_slowly(stage, name):
    stage.workers[name].host.outward.slowdowns.append(10)


def receives_slowly(stage, name):
    stage.workers[name].host.inward.slowdowns.append(10)


def halves_its_link(stage, name):
    stage.workers[name].host.inward.slowdowns.append(2)
    stage.workers[name].host.outward.slowdowns.append(2)


def test_a_broadcast_reaches_2000_workers_in_one_links_time_though_relays_die_and_slow():
    """ray-project/ray#2945"""
    stage = cluster_of(500, each=4)
    assert broadcast(stage, [dies, sends_slowly], spared=1) < 1.5 * ONE_LINK
    assert sum(each.intact for each in stage.attempts) == 1998


def test_it_enters_each_machine_once():
    stage = cluster_of(14, each=2)
    assert broadcast(stage) < 1.05 * ONE_LINK
    far = [
        each for each in stage.attempts if each.source.split(":")[0] != each.worker.settings.host
    ]
    assert len(far) == 13
    stage.settle()


@pytest.mark.parametrize("each", [1, 3])
@pytest.mark.parametrize("fault", [dies, loses_power, freezes, sends_slowly])
def test_a_relay_that_fails_holds_nobody_else_up(fault, each):
    spared = int(fault is not sends_slowly)
    assert broadcast(cluster_of(14, each), [fault], spared) < 1.25 * ONE_LINK


@pytest.mark.parametrize("each", [1, 3])
@pytest.mark.parametrize("fault", [receives_slowly, halves_its_link])
def test_a_machine_with_a_slow_link_holds_no_other_up(fault, each):
    assert broadcast(cluster_of(14, each), [fault], spared=each) < 1.25 * ONE_LINK


def test_the_last_in_line_changes_places_with_a_slow_relay():
    assert broadcast(cluster_of(3), [sends_slowly]) < 1.25 * ONE_LINK


def test_a_slow_worker_beside_the_holder_does_not_fetch_from_another_machine():
    stage = cluster_of(3, each=2)
    stage.hosts["m0"].loopback.slowdowns.append(40)
    broadcast(stage)
    assert [each.source for each in stage.attempts if each.worker.name == "w1"] == ["m0:9000"]


def test_a_small_result_goes_down_a_tree_since_a_long_chain_would_take_longer():
    assert broadcast(cluster_of(500), size=8 * MIB) < 500 * PIECE_BYTES / LINK


def test_a_table_reaches_a_fleet_in_few_hops_though_each_takes_a_while():
    stage = cluster_of(250)
    stage.network.latency = 0.02
    assert broadcast(stage, size=144 * MIB) < 250 * 0.02


def test_machines_that_have_finished_take_over_the_rest_of_a_slow_chain():
    stage = cluster_of(100)
    stage.network.latency = 0.04  # so that its hops take 6 s
    assert broadcast(stage, size=400 * MIB) < 6.5
    assert len(stage.attempts) == 99


def test_a_sender_has_longer_for_its_first_word_than_for_later_ones():
    lag = Lag(SIZE)
    lag.begin(0)
    assert [lag.lags(0, None, LINK) for _ in range(3)] == [False, False, True]
    lag.begin(0)
    lag.heard(0)
    assert lag.lags(0, None, LINK)


@pytest.mark.parametrize("size", [2_000, MIB])
def test_a_small_result_that_all_want_at_once_is_not_served_by_one_worker(size):
    stage = cluster_of(30, each=4)
    broadcast(stage, size=size, most_sent=MOBBED + RECEIVERS + 2)
    assert max(Counter(each.source for each in stage.attempts).values()) < 2 * MOBBED


def test_a_bad_byte_is_caught_where_it_enters_and_reaches_no_holder():
    stage = cluster_of(6)
    stage.garbled = 1.0
    stage.after(3.0, setattr, stage, "garbled", 0.0)
    assert broadcast(stage) > ONE_LINK * 1.9
    assert any(not each.intact for each in stage.attempts)
    stage.settle()


@pytest.mark.parametrize("silently", [False, True])
def test_partial_copies_do_not_keep_each_other_waiting_when_the_only_holder_dies(silently):
    stage = cluster_of(6)

    def program(client):
        table = client.task("table", size=SIZE)
        tasks = [client.task("read", [table], options=on(name)) for name in stage.names]
        client.submit([table, *tasks], tasks)
        yield from client.sleep(3.0)
        (holder,) = stage.holders(table)
        stage.cause.crash(holder, 30.0, silently)
        yield from client.collect(tasks)
        assert table.runs == 2

    stage.play(program)


def test_a_receiver_does_not_go_back_and_forth_between_holders_that_are_all_slow():
    stage = cluster_of(4)

    def program(client):
        table = yield from make(client, "w0", SIZE)
        yield from read(client, table, ["w1", "w2"])
        for name in ("m0", "m1", "m2"):
            stage.hosts[name].outward.slowdowns.append(3)
        sources, store = [], stage.workers["w3"].machine.store
        store.source = lambda each, real=store.source: (sources.append(each), real(each))
        yield from read(client, table, ["w3"] * 3)
        assert 1 < len(sources) <= 4

    stage.play(program)


def test_a_worker_that_wants_many_shared_results_follows_only_a_few_at_once():
    stage = cluster_of(4)

    def program(client):
        parts = [client.task("part", size=8 * MIB, options=on("w0")) for _ in range(40)]
        yield from persist(client, parts)
        tasks = [client.task("sum", parts, options=on(name)) for name in stage.names[1:]]
        client.submit(tasks, tasks)
        yield from client.sleep(0.2)
        copies = stage.workers["w1"].machine.store.copies.values()
        assert len(copies) == 40 and 0 < sum(bool(each.source) for each in copies) <= MOST_FOLLOWED
        yield from client.collect(tasks)

    stage.play(program)
    assert not stage.scheduler.machine.engine.transfers._followed


def test_a_job_does_not_wait_for_machines_that_are_still_receiving():
    stage = cluster_of(6)

    def program(client):
        table = yield from make(client, "w0", SIZE)
        tasks, started = [client.task("read", [table]) for _ in range(200)], stage.clock.now
        client.submit(tasks, tasks)
        yield from client.sleep(0.5)
        assert any(worker.incoming for worker in stage.cluster.workers.values())
        yield from client.collect(tasks)
        assert stage.clock.now - started < ONE_LINK / 2
        assert all(task.runs == 1 for task in tasks)

    stage.play(program)
