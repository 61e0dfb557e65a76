"""etcd's data is gone, and the schedulers are started again."""

import shutil

from slackwater import Variable
from tests.found.operating import Schedulers, joins, run


def test_the_standby_follows_its_leader_after_etcd_is_emptied(fleet):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        Variable("model", client=client).set(1)
        assert joins(schedulers.start("b"), client)
    for name in ("b", "a", "etcd"):
        fleet.kill(name)
    shutil.rmtree(fleet.folder / "etcd")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    schedulers.start("a")
    standby = schedulers.start("b")
    client = fleet.client()
    assert Variable("model", client=client).get(timeout=60) == 1
    assert joins(standby, client) and fleet.processes["a"].poll() is None
