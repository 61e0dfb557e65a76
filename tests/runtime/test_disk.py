"""When a scheduler takes its own disk for stuck or full."""

from slackwater.config.limits import MIB
from slackwater.runtime import disk as disks
from slackwater.runtime.disk import Disk


def test_a_disk_wants_a_better_one_while_a_write_hangs(tmp_path, monkeypatch):
    (disk := Disk(tmp_path)).free = 100 * MIB
    monkeypatch.setattr(disks, "STUCK_SECONDS", -1.0)
    with disk.writing():
        assert disk.wants() and not disk.room()
    monkeypatch.undo()
    assert not disk.wants()


def test_a_disk_that_refused_something_wants_more_room_than_its_like_has(tmp_path):
    (disk := Disk(tmp_path)).free = 100 * MIB
    disk.refused(1)
    assert disk.wants() > 2 * disk.room() > 0
    disk.free = 1_000 * MIB
    assert not disk.wants()
