"""The files that a job's inner tasks wrote must be whole after a scheduler's restart too."""

import contextlib
import time

import dask

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

PARTS, ROWS = 2, 100
PATIENCE = 10  # seconds for which a faulty scheduler is given the chance to answer early


def test_a_reader_finds_every_row_after_a_restart(fleet):
    client = fleet.start(2, slots=PARTS + 1)
    folder, gate = fleet.folder, fleet.folder / "gate"

    def write(number):
        with (path := folder / f"part-{number}.csv").open("w") as file:
            file.write("row\n" * (ROWS // 2))
            file.flush()
            while not gate.exists():
                time.sleep(0.02)
            file.write("row\n" * (ROWS // 2))
        return path

    def describe(paths):
        return {"paths": paths, "notes": bytes(5_000)}  # too large for the scheduler to keep

    def count(manifest):
        return sum(len(path.read_text().splitlines()) for path in manifest["paths"])

    gate.touch()
    parts = [dask.delayed(write)(number) for number in range(PARTS)]
    wait(manifest := client.compute(dask.delayed(describe)(parts)), timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    gate.unlink()
    (holder,) = holders(client, manifest)
    fleet.freeze(holder)
    eventually(lambda: (folder / "part-0.csv").read_text().count("\n") == ROWS // 2)
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    fleet.restart("scheduler")
    rows = client.submit(count, manifest)
    with contextlib.suppress(TimeoutError):
        rows.result(PATIENCE)
    gate.touch()
    assert rows.result(60) == PARTS * ROWS
