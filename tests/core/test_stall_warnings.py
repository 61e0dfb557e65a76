"""The scheduler warns of a stall only if something is wrong."""

from slackwater.core.scheduler.base import events
from slackwater.protocol.pauses import FULL_OF_TASKS, SLOW_DISK
from slackwater.protocol.workers import Health
from tests.core.desk import Desk


def test_tasks_that_fill_memory_are_no_cause_for_a_warning_but_a_disk_that_then_stalls_is():
    desk = Desk()
    desk.worker("a")

    def warnings(reason):
        health = Health(paused=reason, stalled=True)
        desk.machine.handle(events.WorkerSpoke("a", [health]), desk.now)
        return list(desk.machine.ready(desk.now).warnings)

    assert not warnings(FULL_OF_TASKS)
    assert warnings(SLOW_DISK) == [f"pause: 'a': {SLOW_DISK}"]
    assert not warnings(SLOW_DISK)
