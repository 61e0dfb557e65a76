"""A scheduler that ran alone is started first with `--etcd`, and etcd is the last to be ready."""

import time

from slackwater.core.scheduler.succession import FOUNDING_SECONDS
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers


def test_the_folder_with_data_founds_the_cluster(fleet):
    fleet.scheduler(state=fleet.folder / "a")
    with fleet.client() as client:
        client.publish_dataset(5, name="five")
    fleet.stop("scheduler")
    schedulers = Schedulers(fleet)
    fleet.freeze("etcd")
    for name in "ab":
        schedulers.start(name)
        eventually(lambda name=name: "waiting for etcd" in fleet.log(name))
    time.sleep(FOUNDING_SECONDS)  # the outage is the fault
    fleet.thaw("etcd")
    assert list(fleet.client().list_datasets()) == ["five"]
