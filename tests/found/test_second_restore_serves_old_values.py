"""A worker that saw a change still tells of it when a second backup is tried."""

import pytest

from slackwater import ClusterError, Variable
from tests.found.backing_up import back_up, restore


def read(fleet):
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
        client.submit(abs, -1, pure=False).result(60)
        with pytest.raises(ClusterError, match="out of date"):
            Variable("v", client).get(timeout=60)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_newer_backup_is_still_known_to_be_old(fleet, restarts):
    with fleet.start(workers=1) as client:
        for day in ("monday", "tuesday", "wednesday"):
            Variable("v", client).set(day)
            client.submit(abs, -1, pure=False).result(60)
            back_up(fleet, day)
    restore(fleet, "monday")
    read(fleet)
    if restarts:
        fleet.restart("scheduler")
        read(fleet)
    for moved in fleet.folder.glob("state.before-*"):  # the next may be moved in the same second
        moved.rename(fleet.folder / "moved")
    restore(fleet, "tuesday")
    read(fleet)
