"""Two slots write to a file that set-up left open, and each finds its data where it put them."""

import os
import subprocess
import time

import numpy as np
import pytest

from slackwater import get_worker


def interleave(fleet, open_file, begin, end):
    """One task begins, another begins and ends, and then the first ends."""
    client, folder = fleet.start(1, cap="1GiB", slots=2), fleet.folder
    client.run(lambda dask_worker: setattr(dask_worker, "file", open_file()))

    def await_mark(name):
        deadline = time.monotonic() + 50
        while not (folder / name).exists():
            assert time.monotonic() < deadline
            time.sleep(0.01)

    def first():
        begin(get_worker().file, 0)
        (folder / "begun").touch()
        await_mark("passed")
        end(get_worker().file, 0)

    def second():
        await_mark("begun")
        begin(get_worker().file, 1)
        end(get_worker().file, 1)
        (folder / "passed").touch()

    for each in [client.submit(first), client.submit(second)]:
        each.result(60)


@pytest.mark.parametrize("way", ["write", "tofile"])
def test_two_arrays_stay_in_the_region_that_their_task_sought(fleet, way):
    path = fleet.folder / "regions"

    def add(file, number):
        array = np.full(2, number + 1, "u1")
        array.tofile(file) if way == "tofile" else file.write(array.tobytes())
        file.flush()

    def begin(file, number):
        file.seek(1 + 4 * number)
        add(file, number)

    interleave(fleet, lambda: path.open("w+b"), begin, add)
    assert list(path.read_bytes()) == [0, 1, 1, 1, 1, 2, 2, 2, 2]


@pytest.mark.parametrize("way", ["write", "program"])
def test_rows_added_at_the_end_of_a_bare_descriptor_follow_each_other(fleet, way):
    path = fleet.folder / "rows"

    def add(file, number):
        if way == "write":
            os.write(file, b"%d\n" % number)
        else:
            subprocess.run(["echo", str(number)], stdout=file, check=True)

    def go_to_end(file, _):
        os.lseek(file, 0, os.SEEK_END)

    interleave(fleet, lambda: os.open(path, os.O_RDWR | os.O_CREAT), go_to_end, add)
    assert path.read_text().split() == ["1", "0"]
