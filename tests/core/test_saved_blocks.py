"""Exchanges of blocks that were saved in the state folder, and that no worker holds any more."""

import pytest
from core.graph_rig import Rig, sent, state

from slackwater.protocol.exchanges import MeasureSections
from slackwater.protocol.workers import Acquire, Fetched, Health


@pytest.mark.parametrize("when", ["before the exchange", "while it is measured"])
def test_a_worker_fetches_the_block_first(when):
    rig = Rig("a", "b")
    block = rig.made(on="a")
    rig.engine.lifecycle.save(block, block.size)
    if when == "before the exchange":
        rig.kill("a")
    section = rig.submit(block, sections=[0, 1])
    if when == "while it is measured":
        rig.kill("a")
    rig.pass_time(1)
    other = rig.cluster.workers["b"]
    assert [each.key for each in sent(other, Acquire)] == [block.key]
    assert block.ready and not section.ready and not sent(other, MeasureSections)
    rig.say(other, Fetched(block.key, 9, block.checksum, block.size))
    rig.pass_time(1)
    assert [each.blocks for each in sent(other, MeasureSections)] == [[(block.key, block.checksum)]]


def test_it_fails_if_no_worker_has_room_for_the_block():
    rig = Rig("a")
    block = rig.made()
    rig.engine.lifecycle.save(block, block.size)
    rig.kill("a")
    rig.health = Health(paused="its disk is full", out_of_room=True)
    rig.join("b")
    section = rig.submit(block, sections=[0, 1])
    rig.pass_time(4 * rig.cluster.settings.full_timeout)
    assert state(section) == "failed"
