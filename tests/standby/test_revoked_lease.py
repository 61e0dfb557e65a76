"""See journal/bugs/frozen-etcd-member-deposes-leader.md."""

import contextlib
import threading

import pytest
from msgspec.structs import replace

from slackwater import Client, Variable
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.succession import UNRENEWED_SECONDS, Seen, Term
from slackwater.core.state.stored import Head
from slackwater.runtime.scheduler.failover.etcd import Etcd
from tests.standby.pair import TOKEN, Pair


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


def test_a_term_resumes_only_if_nothing_can_have_happened_meanwhile():
    term = Term(Ancestry(), 5, 7, 0.0)
    term.stored(2)
    mark = term.next_mark()
    term.marked()
    assert term.may_resume(Seen("", mark), 1.0)
    assert not term.may_resume(Seen("", mark), UNRENEWED_SECONDS + 1)
    assert not term.may_resume(Seen("another", mark), 1.0)
    for other in None, term.head(1), replace(mark, epoch=mark.epoch + 1):
        assert not term.may_resume(Seen("", other), 1.0)


def test_a_mark_does_not_wait_again_for_a_silent_member(monkeypatch):
    store, has_leader, thawed = Etcd("a,b,c", "default"), threading.Event(), threading.Event()

    def request(member, method, body):
        if has_leader.is_set() and member.host == "b":
            return {"succeeded": True, "header": {"revision": 9}}
        assert not has_leader.is_set() or thawed.wait(120)
        raise ConnectionError

    monkeypatch.setattr(store, "_request", request)
    with pytest.raises(ConnectionError):
        store.mark(1, Head(1, 1, 1))
    has_leader.set()
    assert store.mark(1, Head(1, 1, 1)) == 9
    thawed.set()
