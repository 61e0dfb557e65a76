"""A `flock` that set-up took goes with its file object, for the tasks that use that."""

import fcntl

import pytest

from slackwater import get_worker


@pytest.mark.parametrize("mode", ["w", "w+"])
def test_a_task_renews_and_releases_it(fleet, mode):
    client, path = fleet.start(1), fleet.folder / "lock"

    def take(dask_worker):
        dask_worker.held = path.open(mode)
        fcntl.flock(dask_worker.held, fcntl.LOCK_EX)

    client.run(take)
    for how in fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_UN:
        client.submit(lambda how: fcntl.flock(get_worker().held, how), how).result(60)
    with path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
