"""How much room a cluster is taken to have, and when a job is given up for the lack of it."""

import pytest
from core.graph_rig import Rig, state

from slackwater.config.limits import GIB, MIB
from slackwater.protocol.workers import Health


@pytest.mark.parametrize(
    ("file_systems", "limit", "disks"),
    [
        ((1, 1, 1), GIB, GIB),
        ((1, 1, 2), GIB, 2 * GIB),
        ((1, 2, 3), GIB, 3 * GIB),
        ((1, 1, 1), GIB // 4, 3 * GIB // 4),
    ],
)
def test_a_disk_counts_once_however_many_workers_share_it(file_systems, limit, disks):
    rig = Rig()
    for name, each in zip("abc", file_systems, strict=True):
        rig.health = Health(room=MIB, disk_room=limit, disk_free=GIB, file_system=each)
        rig.join(name)
    rig.pass_time(2)
    assert rig.cluster.capacity == pytest.approx(3 * MIB + disks, abs=3)


def test_a_worker_has_the_whole_disk_once_its_neighbour_has_gone():
    rig = Rig("a", "b", health=Health(room=MIB, disk_room=GIB, disk_free=GIB, file_system=1))
    rig.pass_time(2)
    rig.kill("b")
    rig.pass_time(2)
    assert rig.cluster.capacity == MIB + GIB


def test_a_job_that_is_too_large_fails_though_workers_keep_being_replaced():
    rig = Rig("a", "spot0", health=Health(room=60 * MIB, disk_room=40 * MIB))
    rig.cluster.settings = rig.cluster.settings.__class__(saved_per_user=0, holder_timeout=12)
    parts = [rig.submit(group="part") for _ in range(60)]
    for turn in range(8):
        for _ in range(16):
            for each in parts:
                if state(each) == "running":
                    rig.finish(each, size=10 * MIB)
            rig.pass_time(0.25)
        rig.freeze(f"spot{turn}")
        rig.join(f"spot{turn + 1}")
    assert state(parts[-1]) == "failed"


def test_a_shuffle_is_not_refused_because_its_first_blocks_are_its_largest():
    rig = Rig("a", health=Health(room=60 * MIB, disk_room=40 * MIB))
    blocks = [rig.submit(group="block") for _ in range(40)]
    shuffle = rig.submit(*blocks, sections=range(2), group="shuffle")
    for each in blocks[:7]:
        rig.finish(each, size=10 * MIB)
    rig.pass_time(1)
    assert state(shuffle) == "waiting"
