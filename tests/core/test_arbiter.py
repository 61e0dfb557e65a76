"""The drop rule: a copy goes only when another holder has just vouched for its own."""

from types import SimpleNamespace

import pytest

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.transfers import Transfers
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Batch, Worker, make_task
from slackwater.protocol.views import GroupReport
from slackwater.protocol.workers import Acquire, Health, Keep, Vouch, Vouched

KEY = 1


class Bench:
    def __init__(self, holders="ab", others=""):
        self.cluster = cluster = Cluster(SchedulerSettings(), now=0.0)
        self.arbiter = Arbiter(cluster, Transfers(cluster))
        job = SimpleNamespace(spilled_bytes=0, in_memory=0, distinct=0, peak=0, session=None)
        group = SimpleNamespace(job=job, in_memory=0, spilled_bytes=0, report=GroupReport("table"))
        self.table = make_task(KEY, "table", group, Batch(KEY), (), b"", None).result
        self.table.ready, self.table.size, self.table.checksum = True, 8 * MIB, 7
        for name in holders + others:
            worker = Worker(name, f"{name}:1", name, 1, 1, GIB, {}, Health(room=GIB))
            cluster.workers[name] = worker
            setattr(self, name, worker)
        for name in holders:
            cluster.record(self.table, cluster.workers[name], 10)

    @property
    def holders(self):
        return "".join(sorted(worker.name for worker in self.table.holders))

    def propose(self, worker):
        """Returns the voucher, and its question."""
        assert self.arbiter.drop(self.table, worker, "a test")
        self.arbiter.advance()
        (voucher,) = (each for each in self.cluster.workers.values() if each.outbox)
        question = voucher.outbox.pop()
        assert isinstance(question, Vouch)
        return voucher, question

    def answer(self, voucher, question, copy=10):
        found, refused = ([(KEY, copy)], []) if copy else ([], [KEY])
        self.arbiter.vouched(voucher, Vouched(question.round, found, refused))


def test_a_drop_waits_for_the_voucher_and_then_commits():
    bench = Bench()
    asked = bench.propose(bench.a)
    assert bench.holders == "ab"
    bench.answer(*asked)
    assert bench.holders == "b" and bench.a.struck == [(KEY, 10)]


@pytest.mark.parametrize("copy", [None, 11], ids=["absent or damaged", "not the one on record"])
def test_a_copy_stays_unless_the_voucher_confirms_its_own(copy):
    bench = Bench()
    bench.answer(*bench.propose(bench.a), copy)
    assert bench.holders == "ab" and bench.a.outbox == [Keep(KEY)]


def test_spare_copies_are_counted_again_when_the_answer_comes():
    bench = Bench("abc")
    bench.cluster.requested_copies[KEY] = 2
    voucher, question = bench.propose(bench.a)
    bench.cluster.strike(bench.table, bench.c if voucher is bench.b else bench.b)  # it was lost
    bench.answer(voucher, question)
    assert bench.holders == "a" + voucher.name


def test_the_last_copy_is_never_proposed():
    bench = Bench("a")
    assert not bench.arbiter.drop(bench.table, bench.a, "a test")


def test_two_holders_cannot_vouch_for_each_other():
    bench = Bench()
    bench.propose(bench.a)
    assert not bench.arbiter.drop(bench.table, bench.b, "a test")


def test_a_voucher_that_lost_its_copy_is_replaced():
    bench = Bench("abc")
    voucher, question = bench.propose(bench.a)
    bench.cluster.strike(bench.table, voucher)
    bench.answer(voucher, question, copy=None)
    bench.arbiter.advance()
    other = bench.c if voucher is bench.b else bench.b
    bench.answer(other, other.outbox.pop())
    assert bench.holders == other.name


@pytest.mark.parametrize("flaw", ["retiring", "unreachable"])
def test_a_holder_that_may_not_serve_its_copy_does_not_vouch(flaw):
    bench = Bench()
    setattr(bench.b, flaw, True)
    assert not bench.arbiter.drop(bench.table, bench.a, "a test")


def test_a_holder_with_the_result_in_memory_is_asked_first():
    bench = Bench("abc")
    bench.cluster.spilled(bench.table, bench.b, True)
    assert bench.propose(bench.a)[0] is bench.c


def test_a_voucher_has_time_to_read_its_copy_but_a_late_answer_drops_nothing():
    bench = Bench()
    asked = bench.propose(bench.a)
    bench.cluster.now = 2.0
    bench.arbiter.tick()
    assert not bench.a.outbox
    bench.cluster.now = 60.0
    bench.arbiter.tick()
    bench.answer(*asked)
    assert bench.holders == "ab" and bench.a.outbox == [Keep(KEY)]


def test_a_drop_ends_when_its_voucher_leaves():
    bench = Bench()
    bench.propose(bench.a)
    bench.arbiter.left(bench.b)
    assert bench.a.outbox == [Keep(KEY)] and not bench.arbiter.dropping


def test_a_move_drops_the_old_copy_only_after_the_new_one_vouches():
    bench = Bench("a", others="b")
    assert bench.arbiter.add(bench.table, bench.b, "a test", instead_of=bench.a)
    assert isinstance(bench.b.outbox.pop(), Acquire)
    bench.cluster.record(bench.table, bench.b, 10)
    bench.arbiter.answered(bench.b, KEY)
    bench.arbiter.advance()
    assert bench.holders == "ab"
    bench.answer(bench.b, bench.b.outbox.pop())
    assert bench.holders == "b"
