"""A cluster that runs out of room."""

from core.graph_rig import Rig, state

from slackwater.config.limits import MIB
from slackwater.protocol.base import Cause
from slackwater.protocol.workers import Health


def nearly_full():
    """Ann has filled a worker that takes 100 MiB, and has one more part to make."""
    rig = Rig("a", health=Health(room=60 * MIB, disk_room=40 * MIB))
    parts = []
    for _ in range(10):
        parts.append(rig.submit(group="part"))
        rig.finish(parts[-1], size=10 * MIB)
    return rig, parts, rig.submit(group="part")


def test_a_task_that_would_overfill_the_cluster_waits_until_there_is_room():
    rig, parts, last = nearly_full()
    assert state(last) == "held back"
    rig.release(parts[0])
    rig.pass_time(0.5)
    assert state(last) == "running"


def test_the_job_fails_after_the_timeout_and_keeps_what_it_has_made():
    rig, parts, last = nearly_full()
    rig.pass_time(rig.cluster.settings.full_timeout - 1)
    assert state(last) == "held back"
    rig.pass_time(2)
    assert last.error.cause is Cause.NO_ROOM
    assert "Of 100 MiB, ann keeps 100" in last.error.text
    assert all(part.ready for part in parts)


def test_another_users_small_job_runs_meanwhile_and_does_not_prolong_the_wait():
    rig, _, last = nearly_full()
    bob = rig.client("bob")
    for _ in range(16):
        small = rig.made(session=bob)
        rig.release(small)
        rig.pass_time(1)
    assert state(last) == "failed"


def test_nothing_fails_while_a_running_task_is_about_to_free_room():
    rig, parts, last = nearly_full()
    total = rig.submit(*parts[:2], group="sum")
    rig.release(*parts[:2])
    rig.pass_time(60)
    rig.finish(total, size=100)
    rig.pass_time(0.5)
    assert state(last) == "running"
