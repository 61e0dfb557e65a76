"""Only `cancel` stops a running task, and it leaves nothing half done for later tasks."""

import importlib
import os
import sys
import time

import pytest

from tests.cluster.rig import Rig, eventually


@pytest.fixture(scope="module")
def rig():
    with Rig(1) as rig:
        yield rig


def write_slowly(path, seconds):
    path.write_text(str(os.getpid()))
    try:
        time.sleep(seconds)
        path.with_suffix(".finished").touch()
    finally:
        path.with_suffix(".unwound").touch()


def test_a_task_that_is_no_longer_wanted_finishes(rig, tmp_path):
    future = rig.client.submit(write_slowly, path := tmp_path / "task", 0.5)
    eventually(path.exists)
    del future
    eventually(path.with_suffix(".unwound").exists)
    assert path.with_suffix(".finished").exists()


def test_a_cancelled_task_unwinds_and_its_process_is_replaced(rig, tmp_path):
    future = rig.client.submit(write_slowly, path := tmp_path / "task", 60)
    eventually(lambda: path.exists() and path.read_text())
    future.cancel()
    assert rig.client.submit(os.getpid, pure=False).result() != int(path.read_text())
    assert path.with_suffix(".unwound").exists() and not path.with_suffix(".finished").exists()


def test_an_import_is_not_cut_short(rig, tmp_path):
    def load():
        sys.path.append(str(tmp_path))
        importlib.import_module("slow")
        time.sleep(60)

    begun, ended = tmp_path / "begun", tmp_path / "ended"
    lines = f"open({str(begun)!r}, 'w')", "import time; time.sleep(1)", f"open({str(ended)!r}, 'w')"
    (tmp_path / "slow.py").write_text("\n".join(lines))
    future = rig.client.submit(load)
    eventually(begun.exists)
    future.cancel()
    rig.client.submit(os.getpid, pure=False).result()
    assert ended.exists()
