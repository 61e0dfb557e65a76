"""A write that waits for an absent client's job is not let loose by that client's return."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.dataframe as dd
import pandas as pd
import pytest

from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with Fleet(tmp_path_factory.mktemp("fleet")) as fleet:
        fleet.start(2, cap="1GiB")
        yield fleet


@pytest.mark.parametrize("is_inside", [False, True])
def test_the_old_job_does_not_overwrite_the_rerun(fleet, tmp_path, is_inside):
    out, began, go, waits = (tmp_path / each for each in ("out", "began", "go", "waits"))
    waits.write_text("")

    def old_part(_):
        began.touch()
        while not go.exists():
            time.sleep(0.01)
        return pd.DataFrame({"job": [1]})

    def rerun(scheduler):
        """Adds a character to `waits` whenever it says that it waits."""
        from slackwater.dask_compat.writing import targets

        with pytest.MonkeyPatch.context() as patch, waits.open("ab", 0) as said:
            patch.setattr(targets, "SILENT_SECONDS", 0.1)
            patch.setattr(targets, "SECONDS_A_MESSAGE", 0.1)
            patch.setattr(targets.log, "warning", lambda *_: said.write(b"."))
            rows = dd.from_pandas(pd.DataFrame({"job": [2]}), 1)
            rows.to_csv(f"{out}/*.csv", compute_kwargs={"scheduler": scheduler})

    wire = f"client-{is_inside}"
    client, other = fleet.client(), fleet.client(wired_as=wire)
    rows = dd.from_map(old_part, [0], meta={"job": int})
    old = other.compute(dask.delayed(rows.to_csv(f"{out}/*.csv", compute=False)))
    eventually(began.exists, 120)
    fleet.cut(wire)
    with ThreadPoolExecutor(1) as pool:
        new = client.submit(rerun, "sync") if is_inside else pool.submit(rerun, client)
        try:
            eventually(lambda: os.path.getsize(waits), 120)
            fleet.mend(wire)
            other.processing()  # so it has been heard
            enough = os.path.getsize(waits) + 3
            eventually(lambda: new.done() or os.path.getsize(waits) >= enough, 120)
        finally:
            fleet.mend(wire)
            go.touch()
        old.result(120), new.result(120)
    assert pd.read_csv(out / "0.csv").job.tolist() == [2]
