"""Where the fence around a second run and its tasks stops too much, or too little."""

import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import DataLost, Event, Queue, Variable, worker_client
from tests.cluster.fleet import TOKEN

LARGE = 1_000_000


def run_once(client, step):
    def parent():
        with worker_client() as own:
            step(own)
        return bytes(LARGE)

    large = client.submit(parent)
    if error := large.exception(60):
        pytest.fail(f"the first run failed: {error!r}")
    return large


@pytest.mark.xfail(strict=True, raises=DataLost, reason="fence-stops-harmless-nested-work")
@pytest.mark.parametrize("how", ["rewrite", "scratch", "handover", "new csv", "progress"])
def test_a_second_run_may_change_what_only_its_family_has_written(fleet, how):
    client, folder = fleet.start(1), fleet.folder

    def step(own):
        if how == "rewrite":
            own.submit((folder / "out").write_text, "same").result()
        elif how == "scratch":
            with TemporaryDirectory(dir=folder) as scratch:
                own.submit(Path(scratch, "part").write_text, "part").result()
        elif how == "handover":
            (path := Path(mkdtemp(dir=folder), "input")).write_text("input")
            own.submit(path.unlink).result()
        elif how == "new csv":
            frame = dd.from_pandas(pd.DataFrame({"n": [1, 2]}), 2)
            frame.to_csv(f"{mkdtemp(dir=folder)}/all.csv", single_file=True)
        else:
            for percent in (50, 100):
                Variable("progress").set(percent)

    large = run_once(client, step)
    fleet.restart("w0")
    assert len(large.result(60)) == LARGE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fence-misses-queues-and-programs")
@pytest.mark.parametrize("how", ["put", "get", "clear", "program"])
def test_a_second_run_disturbs_nothing_that_came_later(fleet, how):
    client, path = fleet.start(1), fleet.folder / "out"
    program = (
        "import pathlib, slackwater\n"
        f"with slackwater.Client({fleet.address!r}, token={TOKEN!r}) as client:\n"
        f"    client.submit(pathlib.Path({str(path)!r}).write_text, 'first').result()"
    )

    def step(_):
        if how == "put":
            Queue("work").put("first")
        elif how == "get":
            Queue("work").get()
        elif how == "clear":
            Event("ready").clear()
        else:
            subprocess.run([sys.executable, "-c", program], check=True)

    (work := Queue("work", client)).put("first")
    large = run_once(client, step)
    work.put("later")
    (ready := Event("ready", client)).set()
    path.write_text("later")
    waiting = work.qsize()
    fleet.restart("w0")
    with suppress(DataLost):
        large.result(60)
    assert (work.qsize(), ready.is_set(), path.read_text()) == (waiting, True, "later")
