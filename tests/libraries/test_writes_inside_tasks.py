"""A write that a task begins never lands on top of its rerun's."""

import asyncio
import math
import os
import signal
import subprocess
import sys
import time

import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import Client, fire_and_forget, secede
from slackwater.client.session import job_numbers, link
from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually

KILLED = """
import logging, os, sys, time
import dask.dataframe as dd, pandas as pd, slackwater

def export(out, has_client):
    from slackwater.dask_compat.writing import targets
    targets.log.addHandler(handler := logging.FileHandler(f"{out}.log"))
    if has_client:
        slackwater.get_client()
    open(f"{out}.began", "w").close()
    while not os.path.exists(f"{out}.go"):
        time.sleep(0.02)
    try:
        dd.from_pandas(pd.DataFrame({"a": [1]}), 1).to_parquet(out, overwrite=True)
    finally:
        targets.log.removeHandler(handler)
        open(f"{out}.ended", "w").close()

client = slackwater.Client(sys.argv[1], token=sys.argv[2], grace=600)
with open(f"{sys.argv[3]}.job", "w") as file:
    file.write(f"{client.session.number}-1")
client.submit(export, sys.argv[3], sys.argv[4] == "True").result()
"""


@pytest.fixture
def out(tmp_path):
    return os.path.realpath(tmp_path / "out")


def rerun(out):
    dd.from_pandas(pd.DataFrame({"a": [2]}), 1).to_parquet(out, overwrite=True)


def left(client, *targets):
    return client.session.ask("writers_ended", {"targets": list(targets), "seconds": 0})


@pytest.mark.parametrize("how", ["to_csv", "to_json"])
def test_only_a_write_to_the_same_place_waits_for_an_unwanted_tasks(default, out, how):
    def part(_):
        open(f"{out}.began", "w").close()
        eventually(lambda: os.path.exists(f"{out}.go"))
        return pd.DataFrame({"a": [1]})

    future = default.submit(
        lambda: getattr(dd.from_map(part, [0], meta={"a": int}), how)(f"{out}/day/*.part")
    )
    try:
        eventually(lambda: os.path.exists(f"{out}.began"))
        assert not left(default, out)
        future.release()
        assert left(default, out) and left(default, f"{out}/day/0.part")
        assert not left(default, f"{out}/day/1.part", f"{out}/night")
    finally:
        open(f"{out}.go", "w").close()
    eventually(lambda: not left(default, out))


@pytest.mark.parametrize("is_rerun", [True, False])
def test_an_unwanted_task_may_write_until_another_job_has(default, out, is_rerun):
    def export():
        open(f"{out}.began", "w").close()
        eventually(lambda: os.path.exists(f"{out}.go"))
        try:
            dd.from_pandas(pd.DataFrame({"a": [1]}), 1).to_parquet(out, overwrite=True)
        finally:
            open(f"{out}.ended", "w").close()

    future = default.submit(export)
    eventually(lambda: os.path.exists(f"{out}.began"))
    future.release()
    if is_rerun:
        rerun(out)
    default.submit(abs, -1, pure=False).result()  # so the scheduler has heard of the release
    open(f"{out}.go", "w").close()
    eventually(lambda: os.path.exists(f"{out}.ended"))
    assert pd.read_parquet(out).a.tolist() == [1 + is_rerun]


@pytest.mark.parametrize("has_client", [True, False])
def test_a_killed_scripts_task_begins_no_write_after_the_rerun(roomy_cluster, out, has_client):
    with Client(roomy_cluster) as client:
        words = roomy_cluster.scheduler_address, client.link.token, out, str(has_client)
        with subprocess.Popen([sys.executable, "-c", KILLED, *words]) as script:
            eventually(lambda: os.path.exists(f"{out}.began"))
            script.send_signal(signal.SIGKILL)
        with open(f"{out}.job") as file:
            job = file.read()
        rerun(out)
        open(f"{out}.go", "w").close()
        try:
            eventually(lambda: os.path.exists(f"{out}.ended") or os.path.getsize(f"{out}.log"))
        finally:
            client.session.ask("cancel_job", {"job": job})
        eventually(lambda: not any(client.processing().values()))
    assert pd.read_parquet(out).a.tolist() == [2]


def test_two_fired_tasks_that_write_to_one_folder_do_not_wait_for_each_other(roomy_cluster, out):
    def export(name):
        secede()
        for turn in "first", "second":
            dd.from_pandas(pd.DataFrame({"a": [1]}), 1).to_parquet(
                out, name_function=lambda _, turn=turn: f"{name}-{turn}.parquet"
            )
            eventually(lambda: os.path.exists(f"{out}.go"))

    with Client(roomy_cluster) as one, Client(roomy_cluster) as other:
        fire_and_forget([one.submit(export, "one"), other.submit(export, "other")])
        for name in "one", "other":
            eventually(lambda name=name: os.path.exists(f"{out}/{name}-first.parquet"))
    open(f"{out}.go", "w").close()
    eventually(lambda: len(os.listdir(out)) == 4, 30)


def test_a_tasks_targets_outlast_the_scheduler(tmp_path, out):
    def part(_):
        open(f"{out}.began", "w").close()
        while not os.path.exists(f"{out}.go"):
            time.sleep(0.02)
        return pd.DataFrame({"a": [1]})

    with Fleet(tmp_path) as fleet:
        client = fleet.start(1, cap="1GiB")
        future = client.submit(lambda: dd.from_map(part, [0], meta={"a": int}).to_parquet(out))
        eventually(lambda: os.path.exists(f"{out}.began"))
        fleet.kill("scheduler")
        fleet.scheduler()
        eventually(lambda: any(client.processing().values()) and not left(client, out))
        future.release()
        assert "no longer wanted" in str(left(client, out))
        open(f"{out}.go", "w").close()


def test_an_unwanted_task_may_not_write_after_the_same_call_made_again(default, out, monkeypatch):
    def export(value):
        if value == 1:
            secede()
            open(f"{out}.began", "w").close()
            eventually(lambda: os.path.exists(f"{out}.go"))
        try:
            dd.from_pandas(pd.DataFrame({"a": [value]}), 1).to_parquet(out, overwrite=True)
        finally:
            open(f"{out}.ended{value}", "w").close()

    monkeypatch.setattr(job_numbers, "CALLS_GAP_SECONDS", math.inf)  # so they share a job
    future = default.submit(export, 1)
    eventually(lambda: os.path.exists(f"{out}.began"))
    future.release()
    default.submit(export, 2).result()
    open(f"{out}.go", "w").close()
    eventually(lambda: os.path.exists(f"{out}.ended1"))
    assert pd.read_parquet(out).a.tolist() == [2]


def test_a_write_waits_for_no_heartbeat_of_another_client(roomy_cluster, out, monkeypatch):
    def export(name, waits):
        secede()
        dd.from_pandas(pd.DataFrame({"a": [1]}), 1).to_parquet(out, name_function=lambda _: name)
        eventually(lambda: not waits or os.path.exists(f"{out}.go"))

    monkeypatch.setattr(link.Link, "_watch", lambda *_: asyncio.Event().wait())  # of new clients
    with Client(roomy_cluster) as one, Client(roomy_cluster) as other:
        first = one.submit(export, "one", True)
        try:
            eventually(lambda: os.path.exists(f"{out}/one"))
            other.submit(export, "other", False).result(15)
            assert not first.done()
        finally:
            open(f"{out}.go", "w").close()
