"""A worker must list no more of what it finds on disk than leaves it room to work."""

import os

from slackwater import wait


def test_a_worker_runs_tasks_after_a_restart_with_a_much_smaller_cap(fleet):
    client = fleet.start(1, cap="512MiB", flags=["--drain-timeout=2"])
    parts = client.map(lambda _: os.urandom(200), range(90_000))
    wait(parts, timeout=300)
    fleet.stop("w0")
    fleet.worker("w0", cap="96MiB")
    client.wait_for_workers(1, timeout=120)
    assert client.submit(len, parts[0]).result(20) == 200
    assert client.submit(abs, -1).result(20) == 1
