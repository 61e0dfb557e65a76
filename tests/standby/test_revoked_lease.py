"""See journal/bugs/frozen-etcd-member-deposes-leader.md."""

import contextlib

import pytest

from slackwater import Client, Variable
from slackwater.runtime.etcd import Etcd
from tests.standby.pair import TOKEN, Pair


@pytest.mark.xfail(strict=True, reason="a lease that etcd revokes early ends the term")
def test_a_leader_with_no_rival_outlasts_a_lease_that_is_revoked_early(etcd, tmp_path):
    pair = Pair(etcd, tmp_path, started=1)
    with (
        Client(pair.address, token=TOKEN, set_as_default=False) as client,
        contextlib.closing(Etcd(etcd.urls, "default")) as store,
    ):
        Variable("v", client).set("before")
        epoch = store.look().mark.epoch
        (leader,) = store._call("kv/range", key=store._leader)["kvs"]
        store.resign(int(leader["lease"]))
        Variable("v", client).set("after")
        assert store.look().mark.epoch == epoch
