"""A task that was kept off a machine for its losses does not wait for ever beside it."""

from slackwater.protocol.tasks import Recall, Returned
from tests.core.graph_rig import Rig, sent


def test_a_machine_that_has_recovered_takes_what_the_others_have_no_slot_for():
    rig = Rig("busy")
    for _ in range(rig.cluster.workers["busy"].slots):
        rig.submit(on="busy")
    rig.join("mended")
    result = rig.submit()
    for _ in range(2):
        rig.kills["mended"] += 1
        rig.join("mended")
        rig.pass_time(10)
    rig.pass_time(60)
    busy = rig.cluster.workers["busy"]
    assert any(result.key in each.keys for each in sent(busy, Recall))
    rig.say(busy, Returned([result.key]))
    rig.pass_time(1)
    assert result.task.worker is rig.cluster.workers["mended"]
