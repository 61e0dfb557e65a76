"""A task must not start again while its first run goes on under a last lease."""

import contextlib
import os
import time

from tests.deploy.processes import eventually


def test_two_runs_do_not_overlap_when_a_cut_off_worker_is_replaced(fleet):
    fleet.scheduler()
    fleet.worker("w0", wired=True)
    client, path = fleet.client(), fleet.folder / "beats"

    def beat():
        while True:
            with path.open("a") as file:
                print(os.getpid(), file=file)
            time.sleep(0.05)

    future = client.submit(beat)
    eventually(path.exists)
    fleet.stop("scheduler")
    fleet.cut("w0")
    fleet.restart("scheduler")
    fleet.spawn("spare", "worker", fleet.address, "--name=w0", "--slots=1", "--memory-limit=256MiB")
    with contextlib.suppress(TimeoutError):
        future.result(15)
    first, *rest = path.read_text().split()
    assert rest == sorted(rest, key=lambda pid: pid != first)
