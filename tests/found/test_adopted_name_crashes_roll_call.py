"""An earlier version's folder has only its workers' names, which need not be addresses."""

import tarfile
from pathlib import Path

import pytest

from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins

ARCHIVE = Path(__file__).parents[1] / "upgrade" / "absent-3.tar.xz"


@pytest.mark.parametrize("is_back", [True, False])
def test_a_standby_is_given_up_after_an_upgrade(fleet, is_back):
    with tarfile.open(ARCHIVE) as files:
        files.extractall(fleet.folder, filter="data")
    fleet.state.rename(fleet.folder / "a")
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        if is_back:
            fleet.worker("late")
        client.wait_for_workers(1 + is_back, timeout=60)
        assert joins(schedulers.start("b"), client)
        client.publish_dataset(kept=1)
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("a")
    leader = schedulers.start("a", "--cluster-name=second")
    eventually(lambda: leader.poll() is not None or fleet.log("a").count("Scheduler at") > 1)
    assert leader.poll() is None
    assert fleet.client().get_dataset("kept") == 1
