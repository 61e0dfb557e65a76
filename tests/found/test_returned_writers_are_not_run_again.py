"""If a task that clears a folder runs again, so must the outputs that fill it."""

import shutil
import time

import dask
import pytest

from slackwater import wait
from tests.deploy.processes import eventually

PARTS = 20
SPARED = pytest.mark.xfail(strict=False, raises=AssertionError, reason="their originals are used")


@pytest.mark.parametrize("returns", [False, pytest.param(True, marks=SPARED)])
def test_a_cleared_folder_is_filled_again(fleet, returns):
    client = fleet.start(1)
    out, gate, began = (fleet.folder / name for name in ("out", "gate", "began"))

    @dask.delayed
    def clear():
        shutil.rmtree(out, ignore_errors=True)
        out.mkdir()
        began.touch()
        while not gate.exists():
            time.sleep(0.02)
        return out

    @dask.delayed
    def write(folder, name):
        (folder / name).write_text("row")
        return name.ljust(5_000)

    gate.touch()
    folder = clear()
    parts = [write(folder, f"{number}.csv") for number in range(PARTS)]
    wait(parts := client.compute(parts), timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == PARTS)
    gate.unlink()
    began.unlink()
    fleet.freeze("w0")
    fleet.worker("w1", machine=1)
    eventually(began.exists)
    if returns:
        fleet.thaw("w0")
        client.wait_for_workers(2, timeout=60)
    else:
        fleet.kill("w0")
    gate.touch()
    client.gather(parts)
    assert len(list(out.iterdir())) == PARTS
