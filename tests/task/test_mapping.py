"""A task process's map of the arena."""

import os

from slackwater.config.limits import MIB, PAGE
from slackwater.system.linux import memfd_create
from slackwater.task.data.mapping import ArenaMap


def test_making_a_results_pages_takes_no_others_and_changes_no_bytes(monkeypatch):
    monkeypatch.setattr(os, "register_at_fork", lambda **_: None)
    with open(memfd_create("arena"), "r+b", buffering=0) as file:
        file.truncate(8 * MIB)
        os.pwrite(file.fileno(), b"kept", MIB + PAGE)
        ArenaMap(file.fileno(), 8 * MIB).make_pages(MIB + PAGE, MIB + 1)
        assert os.fstat(file.fileno()).st_blocks * 512 == MIB + PAGE
        assert os.pread(file.fileno(), 4, MIB + PAGE) == b"kept"
