"""If a task that clears a folder runs again and differs, those that fill it must still follow."""

import shutil
import time

import dask
import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

FILES = 40


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="discarded-run-leaves-files-deleted")
def test_a_folder_that_a_differing_run_cleared_is_filled_again(fleet):
    client = fleet.start(2)
    out, cleared = fleet.folder / "out", fleet.folder / "cleared"

    @dask.delayed
    def clear():
        shutil.rmtree(out, ignore_errors=True)
        out.mkdir()
        cleared.touch()
        return time.time()

    @dask.delayed
    def write(_, number):
        (out / f"{number}.csv").write_text("row\n")

    began = clear()
    parts = [write(began, number) for number in range(FILES)]
    wait(manifest := client.compute(dask.delayed(lambda _: bytes(5_000))(parts)), timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    cleared.unlink()
    (holder,) = holders(client, manifest)
    fleet.freeze(holder)
    eventually(cleared.exists)
    time.sleep(2)  # for that run to be judged
    fleet.thaw(holder)
    manifest.result(60)
    assert len(list(out.iterdir())) == FILES
