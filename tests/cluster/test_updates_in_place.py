"""An update in place can't be taken back, so it must bar a restart for memory."""

import mmap
import os
import tempfile
from pathlib import Path

import pytest

from slackwater.system import writes
from tests.cluster.rig import Rig


@pytest.fixture(scope="module")
def rig():
    with Rig(1) as rig:
        yield rig


@pytest.mark.parametrize("how", ["pwrite", "pwritev", "mmap", "truncate", "w", "x", "new", "mkdir"])
def test_it_counts_while_its_file_is_open(rig, tmp_path, how):
    def update():
        name, mode = {"w": ("count", "wb"), "x": ("claim", "xb"), "new": ("new", "wb")}.get(
            how, ("count", "r+b")
        )
        with open(tmp_path / name, mode, 0) as file:
            if how == "pwrite":
                os.pwrite(file.fileno(), b"1", 0)
            elif how == "pwritev":
                os.pwritev(file.fileno(), [b"1"], 0)
            elif how == "truncate":
                file.truncate(0)
            elif how == "mmap":
                view = mmap.mmap(file.fileno(), 0)
                view[0] += 1
                view.flush()
            elif how == "mkdir":
                os.mkdir(tmp_path / "claim")
            return bool(writes.page.effects or writes.page.is_changing)

    (tmp_path / "count").write_bytes(b"0")
    assert rig.client.submit(update).result(120)


def test_reading_and_temporary_files_do_not_count(rig, tmp_path):
    def read():
        with open(tmp_path / "count", "r+b") as old, tempfile.TemporaryFile(dir=tmp_path) as new:
            os.pwrite(new.fileno(), old.read(), 0)
            tmp_path.mkdir(exist_ok=True)
            with tempfile.TemporaryDirectory(dir=tmp_path) as folder:
                Path(folder, "part").write_text("0")
            return bool(writes.page.effects or writes.page.is_changing)

    (tmp_path / "count").write_bytes(b"0")
    assert not rig.client.submit(read).result(120)
