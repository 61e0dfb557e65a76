"""If a task that clears a folder runs again, so must those that fill it."""

import shutil
import time

import dask

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

SOURCES = 20


def test_a_cleared_folder_is_filled_again(fleet):
    client = fleet.start(2)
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
    def load(_):
        time.sleep(0.1)
        return "row\n" * 100

    @dask.delayed
    def write(folder, rows, name):
        (folder / name).write_text(rows)

    gate.touch()
    folder, sources = clear(), enumerate(map(load, range(SOURCES)))
    parts = [write(folder, rows, f"{number}.{kind}") for number, rows in sources for kind in "ab"]
    wait(manifest := client.compute(dask.delayed(lambda _: bytes(5_000))(parts)), timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    gate.unlink()
    began.unlink()
    (holder,) = holders(client, manifest)
    fleet.freeze(holder)
    eventually(began.exists)
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    gate.touch()
    manifest.result(60)
    assert len(list(out.iterdir())) == 2 * SOURCES
