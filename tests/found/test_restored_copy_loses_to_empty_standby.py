"""A backup that is restored beside its live cluster, as in a drill, is what its standbys follow."""

import shutil

from slackwater import Variable
from tests.deploy.processes import eventually, free_port
from tests.found.operating import Schedulers


def test_a_restored_folder_that_starts_first_leads(fleet):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        Variable("v", client).set("kept")
    fleet.stop("a")
    shutil.copytree(fleet.folder / "a", fleet.folder / "restored")
    schedulers.start("a")
    assert Variable("v", fleet.client()).get(60) == "kept"
    schedulers.ports |= {"restored": free_port(), "empty": free_port()}
    (lock := fleet.folder / "restored" / "lock").unlink()
    restored = schedulers.start("restored", "--cluster-name=drill")
    eventually(lock.exists)
    schedulers.start("empty", "--cluster-name=drill")
    eventually(lambda: restored.poll() is not None or "Scheduler at" in fleet.log("restored"))
    assert restored.poll() is None
    fleet.address = f"tcp://127.0.0.1:{schedulers.ports['restored']}"
    assert Variable("v", fleet.client()).get(60) == "kept"
