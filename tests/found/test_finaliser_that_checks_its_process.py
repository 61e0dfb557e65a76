"""A result keeps its folder, also if only the process that made it would delete that."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

lost = pytest.mark.xfail(strict=True, reason="the finaliser does nothing in the fork that tries it")


@pytest.mark.parametrize("checks", [False, pytest.param(True, marks=lost)])
def test_a_result_keeps_a_folder_that_only_its_maker_deletes(fleet, checks):
    client, parent = fleet.start(1), fleet.folder

    class Scratch:
        def __init__(self):
            self.path, self.maker = tempfile.mkdtemp(dir=parent), os.getpid()
            Path(self.path, "note").write_text("kept")

        def __del__(self):
            if not checks or self.maker == os.getpid():
                shutil.rmtree(self.path, ignore_errors=True)

    scratch = client.submit(Scratch)
    read = client.submit(lambda scratch: Path(scratch.path, "note").read_text(), scratch)
    assert read.result(60) == "kept"
