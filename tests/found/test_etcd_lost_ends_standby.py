"""etcd's data is gone, and the last leader is started first."""

import shutil

import pytest

from slackwater import Variable
from tests.found.operating import Schedulers, joins, run


@pytest.mark.xfail(strict=True, reason="the leader founds another cluster, foreign to its standby")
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
    client = fleet.client()
    assert Variable("model", client=client).get(timeout=60) == 1
    assert joins(schedulers.start("b"), client)
