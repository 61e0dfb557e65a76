"""Second copies stay apart, and no scan stops short for good."""

import pytest
from msgspec.structs import replace

from slackwater.config.limits import GIB, MIB
from slackwater.core.replicas import manager
from slackwater.core.replicas.policies import Safeguard
from slackwater.core.scheduler import storing
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol import workers
from slackwater.protocol.store import Deposit
from tests.core.desk import Desk
from tests.core.graph_rig import Rig, holders
from tests.core.test_second_copies import answer_acquires, copy_all, give_copy, held_results


def join(rig, name, host, zone=""):
    hello = workers.Register(
        name, f"{host}:{hash(name) % 999}", hash(name), 1, 2 * GIB, {}, [], [], [], rig.health
    )
    hello.zone = zone
    worker, joining = rig.engine.worker_joins(hello)
    rig.engine.lifecycle.chores.start(joining)
    rig.settle()
    return worker


@pytest.mark.parametrize("by_zone", [False, True])
def test_a_rebalance_moves_no_copy_to_where_the_other_is(by_zone):
    rig = Rig()
    a1, b1 = (join(rig, n, n if by_zone else n[0], n[0] * by_zone) for n in ("a1", "b1"))
    results = [rig.made(on="a1") for _ in range(8)]
    for result in results:
        give_copy(rig, result, b1)
    join(rig, "a2", "a2" if by_zone else "a", "a" * by_zone)
    for _ in range(4):
        rig.made(on="b1")
    next(rig.engine.orders.rebalance(results, None))
    relieved = {source for each in rig.engine.arbiter.coming.values() for source in each.values()}
    assert relieved == {a1}


def test_two_moves_do_not_bring_both_copies_together():
    rig = Rig(*"ab")
    (a, b), arbiter = rig.cluster.workers.values(), rig.engine.arbiter
    give_copy(rig, result := rig.made(on="a"), b)
    for source, name in (a, "c1"), (b, "c2"):
        arbiter.add(result, join(rig, name, "c"), "a move", instead_of=source)
    answer_acquires(rig, result)
    assert arbiter.dropping[result.key] == {a}


def test_a_zone_that_returns_gets_second_copies():
    rig = Rig()
    rig.engine.manager.policies.append(Safeguard())
    for name in ("a1", "a2"):
        join(rig, name, name, "a")
    model = rig.made(on="a1")
    assert copy_all(rig, [model], 2) == {2}
    for name in ("b1", "b2"):
        join(rig, name, name, "b")
    copy_all(rig, [model], 1)
    assert {name[0] for name in holders(model)} == {"a", "b"}


def test_a_result_gets_a_second_copy_once_its_collection_has_become_small():
    rig = Rig(*"ab")
    rig.engine.manager.policies.append(Safeguard())
    kept, other = (rig.submit(on="a") for _ in range(2))
    rig.finish(kept, size=10 * MIB), rig.finish(other, size=10 * MIB)
    assert copy_all(rig, [kept], 1) == {1}
    rig.release(other)
    assert copy_all(rig, [kept], 6) == {2}


def test_a_policy_that_overruns_is_shown_fewer_results(monkeypatch):
    class Slow(Safeguard):
        def suggest(self, view):
            if len(list(view.changed())) > 10:
                raise TimeoutError
            return super().suggest(view)

    monkeypatch.setattr(manager, "MOST_CHANGED", 20)
    monkeypatch.setattr(manager, "LEAST_SHARE", 0.001)
    rig, results = held_results(30)
    rig.engine.manager.policies.append(Slow())
    assert copy_all(rig, results, 8) == {2}


@pytest.mark.parametrize("is_leaving", [False, True])
def test_old_results_that_may_not_move_do_not_hide_those_that_the_store_could_take(
    monkeypatch, is_leaving
):
    monkeypatch.setattr(storing, "SLICE", 2)
    (desk := Desk(store="s3://night")).worker("a")
    ann, worker = desk.client(1), desk.cluster.workers["a"]
    keys = [ann.submit() for _ in range(20)]
    for number, key in enumerate(keys, 1):
        stays = key != keys[-1]
        done = replace(workers.Done(key, number, MIB, 7, 0, 0.1), stays=stays)
        desk.handle(WorkerSpoke("a", [done]))
    if is_leaving:
        assert all(desk.machine.engine.storing.takes_from(worker) for _ in range(30))
    else:
        health = workers.Health(room=10 * MIB, disk_room=MIB)
        desk.handle(WorkerSpoke("a", [health]))
        desk.wait(2)
        assert [each.object.key for each in desk.heard("a", Deposit)] == keys[-1:]
