"""An update in place can't be taken back, so it must bar a restart for memory."""

import mmap
import os

import pytest

from slackwater.system import writes
from slackwater.system.gate_page import ADDED_ROWS
from tests.cluster.rig import Rig


@pytest.fixture(scope="module")
def rig():
    with Rig(1) as rig:
        yield rig


@pytest.mark.xfail(strict=True, reason="journal/bugs/memory-restart-repeats-an-update-in-place.md")
@pytest.mark.parametrize("how", ["pwrite", "mmap", "mkdir"])
def test_it_counts_while_its_file_is_open(rig, tmp_path, how):
    def update():
        with open(tmp_path / "count", "r+b", 0) as file:
            if how == "pwrite":
                os.pwrite(file.fileno(), b"1", 0)
            elif how == "mmap":
                view = mmap.mmap(file.fileno(), 0)
                view[0] += 1
                view.flush()
            else:
                os.mkdir(tmp_path / "claim")
            return bool(writes.page.effects or writes.page.has_appended & ADDED_ROWS)

    (tmp_path / "count").write_bytes(b"0")
    assert rig.client.submit(update).result(120)
