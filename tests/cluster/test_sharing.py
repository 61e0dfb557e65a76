"""One user's appetite hurts only that user."""

import operator
import time

import pytest

from slackwater import wait
from slackwater.client.errors import TaskMemoryError
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig, eventually


@pytest.fixture(scope="module")
def rig():
    with Rig(1, spill_limit=1024 * MIB) as rig:
        yield rig


def test_a_small_job_passes_an_endless_one(rig):
    endless = rig.connect("night").map(time.sleep, [0.05] * 5_000, pure=False)
    wait(endless, return_when="FIRST_COMPLETED")
    assert sum(rig.client.gather(rig.client.map(operator.neg, range(20)))) == -190
    assert sum(future.done() for future in endless) < len(endless) // 10
    endless[0].client.close()


def test_a_hog_spills_its_own_results_first(rig):
    mine = rig.fill("0", 32)
    hog = rig.connect("hog")
    kept = hog.map(chores.block, range(50), size=8 * MIB)
    wait(kept)
    eventually(lambda: rig.workers()["0"]["on_disk"] > 150 * MIB)
    for future in mine.values():
        (explanation,) = rig.client.ask("explain", name=future.key)
        assert explanation["holders"] == [{"worker": "0", "on_disk": False}]
    assert isinstance(hog.submit(chores.hoard).exception(), TaskMemoryError)
    rig.check_intact(mine)
    hog.close()


def test_a_hot_python_object_is_not_unpickled_for_every_task(rig):
    table = rig.client.submit(chores.Table, 100_000)
    loads = rig.client.gather(rig.client.map(chores.Table.look_up, [table] * 200, range(200)))
    assert len(set(loads)) <= 5
