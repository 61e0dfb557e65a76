"""Writers that append, when their task runs again."""

import gzip
import os
import signal

import dask
import dask.dataframe as dd
import pandas as pd
import pytest

from tests.deploy.processes import eventually


@pytest.mark.parametrize("mode", ["wt", "a"])
def test_a_killed_writer_repeats_no_rows(fleet, mode):
    path, halted = fleet.folder / "one.csv", fleet.folder / "halted"

    class Cell:
        def __str__(self):
            if not halted.exists():
                halted.write_text(os.environ["WORKER"])
                os.kill(os.getpid(), signal.SIGSTOP)
            return "cell"

    def with_cell(part):
        return part.assign(b=[Cell() if a == 29_999 else "cell" for a in part.a])

    fleet.scheduler()
    for name in ("w0", "w1"):
        fleet.environment["WORKER"] = name
        fleet.worker(name, cap="1GiB")
    rows = pd.DataFrame({"a": range(40_000)})
    with fleet.client(set_as_default=True) as client:
        frame = dd.from_pandas(rows, 4).map_partitions(with_cell, meta={"a": int, "b": object})
        writes = frame.to_csv(path, single_file=True, mode=mode, compute=False, chunksize=100)
        (written,) = client.compute(writes)
        fleet.kill(eventually(lambda: halted.exists() and halted.read_text()))
        assert written.result(120) == str(path)
    assert path.read_text().splitlines() == rows.assign(b="cell").to_csv().splitlines()


@pytest.mark.parametrize("older", [0, 7, 100, 200])
@pytest.mark.parametrize(
    "options", [{}, {"encoding": "utf-16"}, {"compression": "gzip"}, {"sep": ";"}]
)
def test_the_file_is_what_dask_writes(client, tmp_path, older, options):
    frame = dd.from_pandas(pd.DataFrame({"a": range(100)}), 3)
    ours, theirs = tmp_path / "new" / "ours", tmp_path / "theirs"
    if older:
        ours.parent.mkdir()
        pd.DataFrame({"a": range(older)}).to_csv(ours)
    with dask.config.set(scheduler="sync"):
        frame.to_csv(theirs, single_file=True, **options)
    with dask.config.set(scheduler=client.get):
        assert frame.to_csv(ours, single_file=True, **options) == [str(ours)]
    decode = gzip.decompress if "compression" in options else bytes
    assert decode(ours.read_bytes()) == decode(theirs.read_bytes())
