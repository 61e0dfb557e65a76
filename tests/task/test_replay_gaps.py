"""A replay's programs find its stand-ins, however they ask for them."""

import subprocess
import tempfile
from pathlib import Path

from task.second_runs import second_run

from slackwater.protocol.base import Fence


def sort_in_place():
    with tempfile.TemporaryDirectory() as folder:
        (path := Path(folder, "rows")).write_text("b\na\n")
        said = subprocess.run(["sort", "-o", path, path, path], capture_output=True).stderr
        return path.read_text(), said


def test_it_may_sort_its_own_scratch_file_in_place():
    assert second_run(sort_in_place, Fence.REPLAY, int) == sort_in_place()
