"""When a scheduler takes its own disk for stuck or full."""

import resource
from dataclasses import replace

import pytest

from slackwater.config.limits import MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.runtime import StartError
from slackwater.runtime.scheduler import start as scheduler_start
from slackwater.runtime.scheduler.state import disk as disks
from slackwater.runtime.scheduler.state.disk import Disk
from slackwater.runtime.scheduler.state.journal import Journal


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


def test_a_standby_that_starts_on_a_full_disk_waits_for_room(tmp_path, monkeypatch):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)

    def make_room(*_):
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    monkeypatch.setattr(scheduler_start, "RETRY_SECONDS", 0.0)
    monkeypatch.setattr(scheduler_start.log, "error", make_room)
    alone = SchedulerSettings(state_dir=str(tmp_path))
    Journal(tmp_path).close()
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        with pytest.raises(StartError, match="can't be used"):
            scheduler_start._open_journal(alone)
        scheduler_start._open_journal(replace(alone, etcd="127.0.0.1")).close()
    finally:
        make_room()
