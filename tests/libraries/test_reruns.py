"""Writes fail, are cancelled or lose their client, under kills and cuts, and are run again.

After each success, and once every earlier run has ended, the target has exactly that job's rows.
"""

import logging
import random
import threading
import time
from contextlib import suppress
from itertools import product

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd

from slackwater import WorkerPlugin, get_worker
from slackwater.client.errors import TeardownError
from slackwater.dask_compat.writing import targets
from tests.cluster.stores import SECRET, bucket
from tests.deploy.processes import eventually

WORKERS = "w0", "w1"


class Connection(WorkerPlugin):
    """A stopped task is left to finish, if its process has a teardown to run."""

    def setup(self, worker):
        pass

    def teardown(self, worker):
        pass


def write(client, url, options, job, gate=None, fails=False):
    """With a `gate`, the first partition says where it is, and then waits for that file."""

    def part(number):
        if gate and number == 0:
            gate.with_suffix(".worker").write_text(get_worker().name)
            while not gate.exists():
                time.sleep(0.01)
        while fails and number == 1:
            if gate.with_suffix(".fail").exists():
                raise ValueError("a bad row")
            time.sleep(0.01)
        return pd.DataFrame({"job": [job]})

    with dask.config.set(scheduler=client):
        rows, lazily = dd.from_map(part, [0, 1], meta={"job": int}), {"compute": False, **options}
        if url.endswith("csv"):
            return client.compute(dask.delayed(rows.to_csv(f"{url}/*.csv", **lazily)))
        return client.compute(rows.to_parquet(url, overwrite=True, **lazily))


def jobs_in(url, options):
    fs, folder = fsspec.url_to_fs(url, use_listings_cache=False, **options["storage_options"])
    read = pd.read_csv if url.endswith("csv") else pd.read_parquet
    paths = [each for each in fs.find(folder) if "/.slackwater-" not in each]
    return [job for path in paths for job in read(fs.open(path)).job]


def test_a_rerun_is_never_overwritten(fleet, monkeypatch):
    draws, said = random.Random(0), []
    stories = [*product(["error", "cancel", "silent client"], ["none", "cut"]), ("cancel", "kill")]
    draws.shuffle(stories)
    monkeypatch.setattr(targets, "SILENT_SECONDS", 0.2)
    monkeypatch.setattr(logging.getLogger(targets.__name__), "warning", lambda *e: said.append(e))
    fleet.scheduler()
    for index, name in enumerate(WORKERS):
        fleet.worker(name, cap="1GiB", machine=index, wired=True)
    client, other = fleet.client(), fleet.client(wired_as="client")
    client.wait_for_workers(2, timeout=120)
    client.register_plugin(Connection(), name="connection")

    def let_go(gate, done):
        """Only once the rerun waits for it, or else has succeeded."""
        eventually(lambda: said or done.is_set(), 120)
        gate.touch()
        for name in fleet.wires:
            fleet.mend(name)

    with bucket() as place:
        on_s3 = {"key": "dummy", "secret": SECRET, "endpoint_url": place.files.endpoint_url}
        for job, (ending, fault) in enumerate(stories):
            url = f"{draws.choice(['s3://night', fleet.folder])}/{draws.choice(['parquet', 'csv'])}"
            options = {"storage_options": on_s3 if url.startswith("s3") else {}}
            gate, first = fleet.folder / f"gate{job}", other if "client" in ending else client
            future = write(first, url, options, -1, gate, ending == "error")
            noted = gate.with_suffix(".worker")
            name = eventually(lambda noted=noted: noted.exists() and noted.read_text())
            if ending == "error":
                eventually(lambda: all(client.processing().values()))
            if fault != "none":
                fleet.cut(name) if fault == "cut" else fleet.restart(name)
            if ending == "error":
                gate.with_suffix(".fail").touch()
                with suppress(ValueError):
                    future.result(120)
            else:
                future.cancel() if ending == "cancel" else fleet.cut("client")
            said.clear()
            (
                thread := threading.Thread(target=let_go, args=(gate, done := threading.Event()))
            ).start()
            try:
                write(client, url, options, job).result(120)
                assert jobs_in(url, options) == [job, job], (ending, fault, url)
            finally:
                done.set()
                thread.join()
            if "client" in ending:
                future.result(120)
            for each in WORKERS:  # its one slot is free only once the stopped run has ended
                client.submit(abs, 0, workers=[each], pure=False).result(120)
            assert jobs_in(url, options) == [job, job], (ending, fault, url)
    with suppress(TeardownError):  # a worker was killed
        client.unregister_worker_plugin("connection")
