"""A result keeps its folder, also if only the process that made it would delete that."""

import os
import shutil
import tempfile
from os import getpid
from pathlib import Path

import pytest


@pytest.mark.parametrize("checks", [False, "os.getpid", "getpid"])
def test_a_result_keeps_a_folder_that_only_its_maker_deletes(fleet, checks):
    client, parent = fleet.start(1), fleet.folder

    class Scratch:
        def __init__(self):
            self.path, self.maker = tempfile.mkdtemp(dir=parent), os.getpid()
            Path(self.path, "note").write_text("kept")

        def __del__(self):
            process = getpid() if checks == "getpid" else os.getpid()
            if not checks or self.maker == process:
                shutil.rmtree(self.path, ignore_errors=True)

    scratch = client.submit(Scratch)
    read = client.submit(lambda scratch: Path(scratch.path, "note").read_text(), scratch)
    assert read.result(60) == "kept"


def test_one_that_checks_and_has_no_folder_is_an_ordinary_result(fleet):
    client = fleet.start(2)

    class Scratch:
        def __init__(self):
            self.path, self.maker = None, os.getpid()

        def __del__(self):
            if self.maker == os.getpid() and self.path:
                shutil.rmtree(self.path)

    made = [client.submit(Scratch, workers=[f"w{at}"], pure=False) for at in range(2)]
    assert client.submit(lambda a, b: a.maker != b.maker, *made).result(60)
