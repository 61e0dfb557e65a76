"""Workers that leave on purpose."""

from collections import Counter

import pytest
from scenarios.stage import Stage, on

from simulator import workloads
from slackwater.config.limits import MIB


def test_retiring_a_busy_worker_moves_each_of_its_results_once():
    """dask/distributed#5626"""
    stage = Stage(4)

    def program(client):
        data = [client.task("part", size=4 * MIB, options=on("w0")) for _ in range(30)]
        yield from workloads.persist(client, data)
        busy = [client.task("busy", seconds=1.0) for _ in range(40)]
        client.submit(busy, busy)
        yield from client.sleep(0.5)
        assert stage.cluster.workers["w0"].assigned
        assert not (yield from client.ask("retire", workers=["w0"])).error
        yield from client.wait(busy)
        assert [len(stage.attempts_at(part)) for part in data] == [1] * 30

    stage.play(program)
    assert not stage.workers["w0"].alive


@pytest.mark.parametrize("seed", range(8))
def test_retiring_half_in_stages_with_late_heartbeats_loses_nothing(seed):
    """dask/distributed#8522"""
    stage = Stage(12, seed=seed)
    stage.network.hiccups, stage.network.longest_hiccup = 0.3, 0.6

    def break_link_once_retiring(name):
        if stage.cluster.workers[name].retiring:
            stage.after(stage.random.uniform(0.0, 1.0), stage.cause.reset, name)
        else:
            stage.after(0.01, break_link_once_retiring, name)

    def program(client):
        data = yield from workloads.parts(client, 60)
        scattered = yield from client.scatter(8 * MIB)
        for first in range(0, 6, 2):
            leaving = stage.names[first : first + 2]
            stage.after(0.0, break_link_once_retiring, leaving[0])
            stage.attempts.clear()
            assert not (yield from client.ask("retire", workers=leaving)).error
            yield from client.sleep(3.0)
            assert not any(stage.workers[name].alive for name in leaving)
            arrivals = Counter(each.worker.name for each in stage.attempts)
            assert not arrivals.keys() & set(leaving)
        yield from client.collect([*data, scattered])
        assert all(part.runs == 1 for part in data)

    stage.play(program)


def test_a_costly_result_is_back_on_two_machines_after_a_holder_retires():
    stage = Stage(4)

    def program(client):
        (model,) = yield from workloads.persist(client, [client.task("fit", size=MIB, seconds=3)])
        yield from client.sleep(2)
        leaving, _ = sorted(stage.holders(model))
        assert not (yield from client.ask("retire", workers=[leaving])).error
        yield from client.sleep(2)
        assert len(stage.holders(model) - {leaving}) == 2

    stage.play(program)
