"""A guest's inputs and result are in two processes at once, and either may be paged."""

import numpy as np
import pytest

from slackwater import ClusterFull, get_client
from tests.cluster.rig import MIB, Rig
from tests.cluster.test_guests import Audit

ITEMS = 8_000_000


def add_up(folder, slots, count):
    def child(number, array):
        with (folder / "runs").open("a") as file:
            file.write(str(number))
        return array + np.ones(ITEMS)

    def parent():
        inner = get_client()
        array = inner.submit(np.ones, ITEMS)
        sums = [inner.submit(np.sum, inner.submit(child, n, array)) for n in range(count)]
        return inner.gather(sums)

    with Rig(1, slots=slots, cap=512 * MIB) as rig:
        rig.client.register_plugin(Audit())
        assert rig.client.submit(parent).result(240) == [2 * ITEMS] * count
    assert sorted(map(int, (folder / "runs").read_text())) == list(range(count))


pytestmark = pytest.mark.filterwarnings("ignore:a task was stopped")


def test_a_host_has_room_for_its_guests_step(tmp_path):
    add_up(tmp_path, slots=1, count=2)


@pytest.mark.xfail(
    raises=ClusterFull,
    run=False,  # it takes a minute, and fails only now and then
    reason="journal/bugs/large-guests-crowd-each-other-out.md",
)
def test_large_guests_take_turns(tmp_path):
    add_up(tmp_path, slots=4, count=8)
