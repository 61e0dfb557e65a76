"""A task that fits a worker's cap is not refused for what else the worker has, or once had."""

import operator

from slackwater import wait
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig, eventually


def test_idle_processes_make_way_for_a_task_and_come_back():
    with Rig(1, slots=4) as rig:
        assert rig.on("0", chores.use, 185).result(60) == 185
        eventually(lambda: 40 * MIB < rig.workers()["0"]["task_memory"] < 100 * MIB)


def test_a_worker_that_has_had_many_results_shrinks_again():
    def overhead():
        return rig.workers()["0"]["overhead"]

    with Rig(1) as rig:
        fresh = overhead()
        numbers = rig.client.map(operator.neg, range(50_000))
        wait(rig.client.submit(sum, numbers))
        del numbers
        eventually(lambda: rig.workers()["0"]["in_memory"] < MIB)
        eventually(lambda: overhead() < fresh + 17 * MIB)
