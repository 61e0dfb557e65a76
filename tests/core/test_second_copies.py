"""Hot, costly and replicated results keep their copies, and get them at no needless cost."""

from slackwater.config.limits import GIB, MIB
from slackwater.core.replicas import manager, orders, policies
from slackwater.core.replicas.policies import DropOnDemand, Safeguard
from slackwater.protocol import clients, workers
from tests.core.desk import Desk
from tests.core.graph_rig import Rig, holders, sent


def rig_with(*names, size=8 * MIB, waits=False):
    rig = Rig(*names)
    rig.waits = waits
    rig.engine.manager.policies += [Safeguard(), DropOnDemand()]
    result = rig.submit(on=names[0])
    rig.finish(result, size=size)
    return rig, result


def give_copy(rig, result, worker):
    rig.say(worker, workers.Fetched(result.key, 1, result.checksum, result.size))


def answer_acquires(rig, result):
    for worker in list(rig.engine.arbiter.coming.get(result.key, ())):
        give_copy(rig, result, worker)


def test_a_hot_result_stays_on_two_machines_when_all_offer_it_at_once():
    rig, table = rig_with(*"abcdef")
    rig.cluster.mark_hot(table)
    everyone = list(rig.cluster.workers.values())
    for worker in everyone[1:]:
        give_copy(rig, table, worker)
    for worker in everyone:
        rig.say(worker, workers.Offer(table.key, 1))
    assert len(everyone) - len(rig.engine.arbiter.dropping[table.key]) == 2


def test_a_hot_result_gets_a_second_copy_though_every_worker_is_full():
    rig, table = rig_with("a", "b")
    rig.finish(rig.submit(on="b"), size=GIB - MIB)
    rig.cluster.mark_hot(table)
    rig.pass_time(1)
    answer_acquires(rig, table)
    assert holders(table) == {"a", "b"}


def test_a_costly_result_gets_a_second_copy_each_time_that_it_loses_one():
    rig, model = rig_with(*"abcd")
    model.group.seconds = 30.0
    for _ in range(3):
        rig.pass_time(1)
        answer_acquires(rig, model)
        rig.pass_time(1)
        assert len(holders(model)) == 2
        rig.kill(min(holders(model)))


def replicated(rig, result):
    order = rig.engine.orders.replicate([result], None, None, None)
    next(order)
    return order


def test_a_replicated_result_is_passed_on_from_worker_to_worker():
    rig, table = rig_with(*"abcdefgh", size=256 * MIB)
    replicated(rig, table)
    _, *others = rig.cluster.workers.values()
    for worker in others:
        rig.say(worker, workers.Locate(table.key, table.checksum, None))
    sources = [sent(worker, workers.Source)[-1].address for worker in others]
    assert sources.count("a:1") <= 2


def test_no_search_goes_on_for_a_copy_that_no_worker_could_take(monkeypatch):
    rig, table = rig_with(*"abc")
    order = replicated(rig, table)
    answer_acquires(rig, table)
    list(order)
    rig.kill("c")
    rig.pass_time(1)
    with monkeypatch.context() as patched:
        patched.delattr(orders, "Targets")
        rig.pass_time(1)
    rig.join("d")
    rig.pass_time(1)
    answer_acquires(rig, table)
    assert holders(table) == {"a", "b", "d"}


def test_a_small_result_that_a_user_holds_is_kept_on_two_machines():
    rig, model = rig_with(*"abcd", waits=True)
    for _ in range(3):
        rig.pass_time(1)
        answer_acquires(rig, model)
        rig.pass_time(1)
        assert len(holders(model)) == 2
        rig.kill(min(holders(model)))


def test_a_large_collection_is_not_doubled():
    rig, _ = rig_with("a", "b", waits=True)
    for _ in range(2):
        rig.finish(rig.submit(on="a"), size=8 * MIB)
    rig.pass_time(1)
    assert not rig.engine.arbiter.coming


def test_a_small_held_result_is_kept_on_two_machines_though_every_worker_is_full():
    rig, model = rig_with("a", "b", waits=True)
    rig.finish(rig.submit(on="b", group="large"), size=GIB - MIB)
    rig.pass_time(1)
    answer_acquires(rig, model)
    assert holders(model) == {"a", "b"}
    rig.say(rig.cluster.workers["b"], workers.Offer(model.key, 1))
    assert not rig.engine.arbiter.dropping


def test_a_held_copy_that_cannot_be_spilled_moves_to_another_worker():
    rig, model = rig_with(*"abc", waits=True)
    a, b, _ = rig.cluster.workers.values()
    give_copy(rig, model, b)
    rig.pass_time(1)
    rig.say(b, workers.Offer(model.key, 1, disk_full=True))
    (vouch,) = sent(a, workers.Vouch)
    rig.say(a, workers.Vouched(vouch.round, [(model.key, model.holders[a])]))
    rig.pass_time(1)
    answer_acquires(rig, model)
    assert holders(model) == {"a", "c"}


def test_a_saved_result_that_a_user_holds_is_never_left_in_the_state_folder_alone():
    rig, model = rig_with(*"abc", waits=True)
    rig.engine.lifecycle.save(model, model.size)
    for _ in range(2):
        rig.kill(*holders(model))
        rig.pass_time(1)
        answer_acquires(rig, model)
        assert len(holders(model)) == 1


def test_a_published_literal_whose_holder_was_lost_during_a_restart_gets_another():
    ann = (desk := Desk()).client(1)
    key = ann.submit(literal=clients.Literal(MIB, 7))
    ann.change(clients.Publish, "model", [key], b"")
    ann.change(clients.Release, [key])
    desk.wait(1)
    (desk := desk.restarted()).worker("new")
    desk.wait(15)
    assert [each.key for each in desk.heard("new", workers.Acquire)] == [key]


def test_a_result_that_is_only_published_keeps_two_copies_after_a_restart():
    rig, model = rig_with(*"abc")  # which no client watches
    rig.engine.lifecycle.hold(model)
    rig.release(model)
    give_copy(rig, model, rig.cluster.workers["b"])
    rig.kill("a")
    rig.pass_time(1)
    answer_acquires(rig, model)
    assert holders(model) == {"b", "c"}


def held_results(count):
    rig = Rig(*"abc")
    results = [rig.submit(on="a") for _ in range(count)]
    for result in results:
        rig.finish(result, size=2_000)
    return rig, results


def copy_all(rig, results, seconds):
    for _ in range(4 * seconds):
        rig.pass_time(0.25)
        for result in results:
            answer_acquires(rig, result)
    return {len(holders(result)) for result in results}


def test_more_results_than_one_cycle_shows_get_their_second_copies_again(monkeypatch):
    monkeypatch.setattr(manager, "MOST_CHANGED", 10)
    rig, results = held_results(50)
    rig.engine.manager.policies.append(Safeguard())
    assert copy_all(rig, results, 3) == {2}
    rig.kill("a")
    assert copy_all(rig, results, 3) == {2}


def test_a_policy_that_was_interrupted_is_shown_what_it_missed():
    class Interrupted(Safeguard):
        def suggest(self, view):
            self.__class__ = Safeguard
            raise TimeoutError

    rig, results = held_results(5)
    rig.engine.manager.policies.append(Interrupted())
    assert copy_all(rig, results, 8) == {2}


def test_a_second_copy_does_not_wait_behind_another_clients(monkeypatch):
    monkeypatch.setattr(policies, "GUARDED_AT_ONCE", 4)
    rig, _ = held_results(60)
    rig.engine.manager.policies.append(Safeguard())
    rig.pass_time(0.25)
    model = rig.made(session=rig.client("bob"))
    assert copy_all(rig, [model], 1) == {2}
