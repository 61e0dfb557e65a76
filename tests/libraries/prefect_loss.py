"""Runs a flow whose only worker is killed between two tasks, with a Prefect server of its own."""

import os
import signal
import sys
import threading
from pathlib import Path

from prefect import flow, task
from prefect.testing.utilities import prefect_test_harness
from prefect_dask import DaskTaskRunner

from tests.cluster.fleet import TOKEN, Fleet


@task
def numbers():
    return list(range(1_000))


@task
def add_up(given):
    return sum(given)


if __name__ == "__main__":
    with prefect_test_harness(server_startup_timeout=240), Fleet(Path(sys.argv[1])) as fleet:
        fleet.start(1, cap="1GiB")
        worker = fleet.processes["w0"]
        pid = worker.pid

        def replace_worker():
            if worker.wait() and not fleet.processes["scheduler"].poll():
                fleet.restart("w0")

        threading.Thread(target=replace_worker, daemon=True).start()

        @flow(task_runner=DaskTaskRunner(address=fleet.address, client_kwargs={"token": TOKEN}))
        def night():
            made = numbers.submit()
            first = add_up.submit(made).result()
            os.kill(pid, signal.SIGKILL)
            return first, add_up.submit(made).result()

        assert night() == (499_500, 499_500)
