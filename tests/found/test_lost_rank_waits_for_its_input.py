"""A gang ends when it loses a rank, even if that rank's input was lost with it."""

import time

import pytest

from slackwater import ClusterError, get_worker
from tests.deploy.processes import eventually


@pytest.mark.parametrize("has_input", [False, True])
def test_a_gang_ends_when_a_rank_is_lost(fleet, has_input):
    client, folder, names = fleet.start(2), fleet.folder, ["w0", "w1"]

    def rank(_):
        (folder / f"began {get_worker().name}").touch()
        while True:  # as one that waits for the other does
            time.sleep(0.05)

    def made_on(name):
        return client.submit(bytes, 2**20, workers=[name], allow_other_workers=True, pure=False)

    parts = [made_on(name) if has_input else name for name in names]
    ranks = client.map_together(rank, parts, workers=names)
    eventually(lambda: len(list(folder.glob("began *"))) == 2, 120)
    fleet.kill("w0")
    with pytest.raises(ClusterError):
        ranks[1].result(120)
