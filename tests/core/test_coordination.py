"""Leases and items at the scheduler, through restarts, repeats and silence."""

import copy
import random
from collections import Counter

import msgspec
import pytest

from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.naming.coordination import SILENT_SECONDS
from slackwater.core.scheduler.naming.names import FIRST_WITNESSES, RETELL_SECONDS
from slackwater.protocol import coordination as steps
from slackwater.protocol.base import TASK_TICKET, Ping
from slackwater.protocol.clients import (
    ClientHello,
    ClientWelcome,
    Goodbye,
    Rejected,
    Release,
    Settle,
)
from slackwater.protocol.coordination import Item, Outcome, Process, receipt_number
from slackwater.protocol.stamps import Stamps
from tests.core.desk import Desk, FollowedDesk


def process(client):
    return Process("host boot", client.number, 0, "w")


def acquire(client, request, names=("lock",), needed=1, limit=1, seconds=None):
    step = steps.Acquire(list(names), needed, limit, process(client))
    return do(client, request, step, seconds)


def do(client, request, step, seconds=None):
    client.say(steps.Coordinate(request, step, seconds))
    return outcome(client, request)


def outcome(client, request):
    answer = client.answer(request)
    return answer and (answer.error or msgspec.convert(answer.value, Outcome))


def settle(client, request, undo):
    client.change(Settle, receipt_number(client.number, request), undo)


def test_a_lock_passes_on_in_order_and_outlives_a_restart():
    desk = Desk()
    ann, bob, eve = (desk.client(n) for n in (1, 2, 3))
    assert acquire(ann, 1).done and not acquire(bob, 1, seconds=0).done
    desk = desk.restarted()
    ann, bob, eve = (desk.client(n) for n in (1, 2, 3))
    assert acquire(eve, 1) is acquire(bob, 2) is None
    assert acquire(ann, 1).done  # as if its answer had been lost
    settle(ann, 1, undo=True)
    assert outcome(eve, 1).done and outcome(bob, 2) is None
    eve.say(Goodbye())
    assert outcome(bob, 2).done


def test_nobody_hears_of_a_lease_that_is_not_on_disk():
    desk = Desk()
    ann = desk.client(1)
    desk.syncing = False
    assert acquire(ann, 1) is None


def test_a_silent_holder_keeps_its_lock_until_it_is_seen_to_have_ended():
    desk = Desk(client_grace=1.0)
    desk.worker("w")
    ann, bob = desk.client(1), desk.client(2, "bob")
    acquire(ann, 1), acquire(bob, 1)
    assert not desk.machine.suspects()
    desk.handle(events.Closed(ann.link))
    desk.wait(SILENT_SECONDS + 1)
    assert "ann's process 1 on host" in outcome(bob, 1).silent_holder
    assert desk.machine.suspects() == {process(ann): ["w:1"]}
    desk = desk.restarted()
    bob = desk.client(2, "bob")
    assert acquire(bob, 2) is None
    desk.handle(events.ProcessEnded(process(ann)))
    assert outcome(bob, 2).done


def test_a_semaphores_waiters_wait_on_while_one_holder_speaks():
    desk = Desk()
    ann, bob, eve = (desk.client(n) for n in (1, 2, 3))
    assert [bool(acquire(each, 1, limit=2)) for each in (ann, bob, eve)] == [True, True, False]
    for _ in range(4):
        bob.say(Ping())
        desk.wait(SILENT_SECONDS / 3)
    assert outcome(eve, 1) is None


def test_several_locks_are_taken_together_and_not_starved():
    desk = Desk()
    ann, bob, eve = (desk.client(n) for n in (1, 2, 3))
    assert acquire(ann, 1, "a") and acquire(bob, 1, "ab", needed=2) is acquire(eve, 1, "b") is None
    assert acquire(eve, 2, "abc").done
    settle(ann, 1, undo=True)
    assert outcome(bob, 1).done and outcome(eve, 1) is None


def test_an_answer_for_a_broken_link_does_not_reach_the_next():
    desk = Desk()
    ann = desk.client(1)
    desk.syncing = False
    do(ann, 1, steps.Take("queue", 1), seconds=0)
    desk.now += 1
    ann = desk.client(1)
    desk.syncing = True
    assert do(ann, 1, steps.Take("queue", 1)) is None


def start_over(desk, number, former, unsettled):
    """As a client does that finds its session gone."""
    heir = desk.client(number)
    desk.handle(events.Closed(heir.link))
    hello = ClientHello(number, "ann", [], None, [former], unsettled)
    desk.handle(events.ClientSpoke(heir.link, [hello]))
    return heir


@pytest.mark.parametrize("restarts", [False, True])
def test_a_holder_that_wakes_without_its_session_keeps_its_lock_until_it_closes(restarts):
    desk = Desk(client_grace=1.0)
    ann = desk.client(1)
    acquire(ann, 1), acquire(ann, 2, ["released meanwhile"])
    desk.handle(events.Closed(ann.link))
    desk.wait(2)
    desk = desk.restarted() if restarts else desk
    desk.client(1)
    ann, bob = start_over(desk, 3, 1, [receipt_number(1, 1)]), desk.client(2)
    assert acquire(bob, 1) is None and acquire(bob, 2, ["released meanwhile"]).done
    for _ in range(4):
        ann.say(Ping()), bob.say(Ping())
        desk.wait(SILENT_SECONDS / 3)
    assert outcome(bob, 1) is None
    ann.say(Goodbye())
    assert outcome(bob, 1).done


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("keep_arrived", [False, True])
def test_a_silent_getters_item_is_its_own_or_the_queues_and_it_learns_which(keep_arrived, restarts):
    desk, keep = Desk(client_grace=1.0), steps.Keep(receipt_number(1, 1))
    ann = desk.client(1)
    do(ann, 1, steps.Take("queue", 1))
    do(desk.client(2), 1, steps.Append("queue", Item(b"payment"), 0))
    if keep_arrived:
        do(ann, 2, keep)
    desk.handle(events.Closed(ann.link))
    desk = Desk(desk.journal, desk.now + 1, client_grace=1.0) if restarts else desk
    desk.wait(3)
    desk = desk.restarted() if restarts else desk
    desk.client(1), desk.wait(2)
    ann = start_over(desk, 3, 1, [keep.receipt])
    assert do(ann, 1, keep).done == keep_arrived
    assert do(ann, 2, steps.Count("queue")).count == (not keep_arrived)
    ann.say(Goodbye())
    assert 1 not in desk.machine.durable.shared.receipts


def test_a_put_that_is_sent_again_after_its_session_has_ended_takes_effect_once():
    desk, put = Desk(client_grace=1.0), steps.Append("queue", Item(b"payment"), 0)
    ann = desk.client(1)
    assert do(ann, 1, put).done
    desk.handle(events.Closed(ann.link))
    desk.wait(2)
    desk = desk.restarted()
    ann = desk.client(1)
    desk.wait(1)
    assert do(ann, 1, put).done and do(ann, 2, steps.Count("queue")).count == 1


def test_an_item_keeps_its_futures_until_the_taker_has_them():
    desk = Desk()
    ann = desk.client(1)
    key = ann.literal()
    do(ann, 1, steps.Append("queue", Item(b"", [key]), 0))
    ann.change(Release, [key])
    ann.say(Goodbye())
    desk = desk.restarted()
    bob = desk.client(2)
    desk.wait(2)
    assert do(bob, 1, steps.Take("queue", 1)).items == [Item(b"", [key])]
    desk.wait(2)
    assert desk.cluster.result(key)
    settle(bob, 1, undo=False)
    desk.wait(1)
    assert not desk.cluster.result(key) and not desk.cluster.users["ann"].stored


def test_only_its_user_or_an_operator_replaces_a_variable_or_breaks_a_lock():
    desk = Desk()
    operator = desk.client(9, "root")
    operator.ask("set_user", name="bob", ticket=5)
    ann, bob = desk.client(1), desk.client(2, ticket=5)
    do(ann, 1, steps.Set("variable", Item(b"1"), owned=True)), acquire(ann, 2)
    assert "is ann's, and you are bob" in do(bob, 1, steps.Set("variable", Item(b"2")))
    assert "is ann's, and you are bob" in do(bob, 2, steps.Clear("lock"))
    assert do(operator, 50, steps.Clear("lock")).done and acquire(bob, 3).done


def test_a_tasks_client_is_ended_once_its_process_is_seen_to_be_gone():
    desk, its = Desk(), Process("host boot", 7, 0)
    desk.client(1)
    desk.handle(events.ClientSpoke("link", [ClientHello(2, "", [], its)], TASK_TICKET + 1))
    desk.handle(events.Closed("link"))
    assert list(desk.machine.suspects()) == [its] and 2 in desk.cluster.sessions
    desk.handle(events.ProcessEnded(its))
    assert 2 not in desk.cluster.sessions


def test_a_tasks_client_acts_as_its_user_for_as_long_as_its_parent_lasts():
    desk = Desk()
    ann = desk.client(1)
    child = desk.client(2, "root", ticket=TASK_TICKET + 1)
    assert child.heard(ClientWelcome)[0].user == "ann"
    assert "only an operator" in child.ask("retire", workers=[]).error
    ann.say(Goodbye())
    desk.wait(1)
    assert child.heard(Rejected) and desk.client(3, ticket=TASK_TICKET + 1).heard(Rejected)


def remembered(desk, worker):
    stamps = Stamps()
    for news in desk.heard(worker, Stamps):
        stamps.merge(news)
    return stamps


def test_an_old_folder_gives_an_error_for_what_has_changed_until_it_is_replaced():
    desk, names = Desk(), ["set", "cleared", "taken", "appended", "half taken"]
    desk.worker("w")
    ann, requests = desk.client(1), iter(range(1, 100))
    for name in [*names, "same"]:
        do(ann, next(requests), steps.Append(name, Item(b"old"), 0))
    do(ann, 101, steps.Take("half taken", 1))
    backup = copy.deepcopy(desk.journal)
    do(ann, 102, steps.Take("taken", 1))
    for step in (
        steps.Set("set", Item(b"new")),
        steps.Clear("cleared"),
        steps.Append("appended", Item(b"new"), 0),
        *(steps.Keep(receipt_number(1, request)) for request in (101, 102)),
    ):
        assert do(ann, next(requests), step).done

    old = desk.restarted(backup)
    bob = old.client(2)
    assert do(bob, 200, steps.Read("set"), seconds=0) is None  # no worker has called yet
    old.worker("w", stamps=remembered(desk, "w"))
    old.wait(2)
    assert "older copy" in outcome(bob, 200)
    old = old.restarted()
    old.handle(events.Closed(old.client(1).link))
    bob = old.client(2)
    old.wait(2)
    for name in names:
        for step in (steps.Read(name), steps.Take(name, 1), steps.Count(name)):
            assert "older copy" in do(bob, next(requests), step)
    assert do(bob, next(requests), steps.Take("same", 0)).items == [Item(b"old")]
    do(bob, next(requests), steps.Set("set", Item(b"newer")))
    assert do(bob, next(requests), steps.Read("set")).items == [Item(b"newer")]

    current = desk.restarted()
    current.worker("w", stamps=remembered(desk, "w"))
    bob = current.client(2)
    current.wait(2)
    assert do(bob, 1, steps.Read("set")).items == [Item(b"new")]


def held_locks(desk, worker):
    held = steps.HeldLocks()
    for news in desk.heard(worker, steps.HeldLocks):
        held.merge(news)
    return held


def rejoined(desk, journal, stamps, held=None, **settings):
    later = Desk(journal, desk.now + 1, **settings)
    later.worker("w", stamps=stamps, held_locks=held)
    later.wait(2)
    return later


def hear(stamps, desk):
    for news in desk.heard("w", Stamps):
        stamps.merge(news)
    return copy.deepcopy(stamps)


def set_many(client, count):
    for number in range(count):
        assert do(client, number + 1, steps.Set(f"other {number}", Item(b""))).done


@pytest.mark.parametrize("mistake", ["empty", "old"])
def test_what_was_done_on_a_wrong_folder_is_not_held_against_the_right_one(mistake):
    desk, stamps = Desk(), Stamps()
    desk.worker("w")
    ann = desk.client(1)
    backup = copy.deepcopy(desk.journal) if mistake == "old" else None
    do(ann, 1, steps.Append("payments", Item(b"one"), 0))
    wrong = rejoined(desk, backup, hear(stamps, desk))
    set_many(wrong.client(2), 600)
    right = rejoined(wrong, desk.journal, hear(stamps, wrong))
    assert do(right.client(3), 1, steps.Take("payments", 0)).items == [Item(b"one")]


def test_an_old_folder_is_noticed_after_a_wrong_one_and_spares_what_has_not_changed():
    desk, stamps = Desk(), Stamps()
    desk.worker("w")
    ann, names = desk.client(1), [f"name {number}" for number in range(50)]
    for number, name in enumerate(names, 1_000):
        do(ann, number, steps.Set(name, Item(b"old")))
    backup = copy.deepcopy(desk.journal)
    set_many(ann, 100)
    do(ann, 999, steps.Set(names[0], Item(b"new")))
    wrong = rejoined(desk, None, hear(stamps, desk))
    bob = rejoined(wrong, backup, hear(stamps, wrong)).client(2)
    changed, *rest = (do(bob, number, steps.Read(name)) for number, name in enumerate(names, 1))
    assert "older copy" in changed
    assert rest == [Outcome(items=[Item(b"old")])] * 49


def test_an_idle_old_folder_waits_for_a_late_worker_before_it_gives_a_value():
    desk = Desk()
    desk.worker("w")
    ann = desk.client(1)
    do(ann, 1, steps.Set("v", Item(b"old")))
    ann.say(Goodbye())
    desk.wait(2)
    backup = copy.deepcopy(desk.journal)
    do(desk.client(2), 1, steps.Set("v", Item(b"new")))
    old = Desk(backup, desk.now + 1, recovery_wait=10.0)
    bob = old.client(3)
    do(bob, 1, steps.Read("v"))
    old.wait(3)
    old.worker("w", stamps=remembered(desk, "w"))
    old.wait(0.1)
    assert "older copy" in outcome(bob, 1)


@pytest.mark.parametrize("was_cleared", [False, True])
def test_a_holder_puts_its_lease_back_only_into_a_folder_that_lacks_it(was_cleared):
    desk = Desk()
    desk.worker("w")
    ann = desk.client(1)
    desk.wait(1)
    backup = copy.deepcopy(desk.journal)
    given = acquire(ann, 1)
    lease = steps.HeldLease(given.leased, 1, process(ann), desk.instance, given.stamp)
    if was_cleared:
        do(ann, 2, steps.Clear("lock"))
    journal, number = desk.journal if was_cleared else backup, receipt_number(1, 1)
    later = rejoined(desk, journal, remembered(desk, "w"), recovery_wait=10.0)
    bob = later.client(2)
    acquire(bob, 1)
    hello = ClientHello(1, "ann", unsettled=[number], leases={number: lease})
    later.handle(events.ClientSpoke("holder", [hello]))
    later.wait(11)
    assert bool(outcome(bob, 1)) is was_cleared
    later.handle(events.ClientSpoke("holder", [Settle(1, number, True)]))
    later.wait(0.5)
    assert outcome(bob, 1).done


def test_an_old_folder_keeps_the_lock_of_a_holder_that_stays_away():
    desk = Desk()
    desk.worker("w")
    ann = desk.client(1)
    desk.wait(1)
    backup = copy.deepcopy(desk.journal)
    assert acquire(ann, 1).done
    old = rejoined(desk, backup, remembered(desk, "w"), held_locks(desk, "w"), recovery_wait=10.0)
    bob = old.client(2)
    acquire(bob, 1)
    old.wait(20)
    assert not getattr(outcome(bob, 1), "done", False)
    assert acquire(bob, 2, names=["other"]).done
    old.wait(SILENT_SECONDS)
    assert "ann's process 1" in outcome(bob, 1).silent_holder
    assert held_locks(old, "w").leases.keys() == {receipt_number(1, 1), receipt_number(2, 2)}


@pytest.mark.parametrize("first", ["stale", "current", "holder"])
@pytest.mark.parametrize("then", ["stale", "current", "holder"])
def test_a_lease_that_a_lost_worker_remembers_gives_way_to_later_word(first, then):
    desk = Desk()
    desk.worker("w")
    ann = desk.client(1)
    acquire(ann, 1)
    memories = {"stale": held_locks(desk, "w")}
    settle(ann, 1, undo=False)
    memories["current"] = held_locks(desk, "w")
    empty = Desk()
    for number, who in enumerate([first, then]):
        if who == "holder":
            empty.client(1)
        else:
            empty.worker(f"w{number}", held_locks=memories[who])
    empty.wait(1)
    assert acquire(empty.client(2), 1, seconds=0).done is not (first == then == "stale")


def test_the_right_folder_takes_no_lease_from_a_worker():
    desk = Desk()
    desk.worker("w")
    acquire(ann := desk.client(1), 1)
    held = held_locks(desk, "w")
    settle(ann, 1, undo=False)
    later = rejoined(desk, desk.journal, remembered(desk, "w"), held)
    assert acquire(later.client(2), 1).done


def test_a_few_workers_hear_of_each_change_at_once_and_all_soon_after():
    desk, names = Desk(), [f"w{number}" for number in range(10)]
    desk.client(2).ask("set_user", name="bob", ticket=5)  # all hear of a folder's first change
    for number, name in enumerate(names):
        desk.worker(name, process=number)
    do(desk.client(1), 1, steps.Set("variable", Item(b"")))
    assert sum(bool(remembered(desk, name).items) for name in names) == FIRST_WITNESSES
    desk.wait(RETELL_SECONDS + 1)
    assert all(remembered(desk, name).items for name in names)


def state(machine):
    shared = machine.durable.shared
    return shared.items, shared.lists, shared.receipts, shared.leases


@pytest.mark.parametrize("seed", range(20))
def test_each_item_is_got_once_and_a_lock_is_held_once_whenever_the_scheduler_dies(seed):
    chance, desk = random.Random(seed), FollowedDesk()
    clients = {number: desk.client(number) for number in (1, 2, 3)}
    asking, settling, holders, put, got = {}, {}, set(), [], []
    for request in range(1, 300):
        number = chance.choice(list(clients))
        client = clients[number]
        desk.syncing = chance.random() < 0.6
        if held := next((each for each in holders if each[0] == number), None):
            holders.remove(held)
            settling[held] = True
            settle(client, held[1], undo=True)
        elif number not in asking:
            append = steps.Append("queue", Item(b"%d" % request), 3)
            lock = steps.Acquire(["lock"], 1, 1, process(client))
            step = chance.choice([append, steps.Take("queue", 1), lock])
            asking[number] = steps.Coordinate(request, step, 0.2)
            client.say(asking[number])
        desk.wait(0.025)
        for number, message in list(asking.items()):
            if (heard := outcome(clients[number], message.request)) is None:
                continue
            del asking[number]
            if heard.done and isinstance(message.step, steps.Acquire):
                holders.add((number, message.request))
            elif heard.done:
                put += [message.step.item.data] if isinstance(message.step, steps.Append) else []
                got += [item.data for item in heard.items]
                settling[number, message.request] = False
                settle(clients[number], message.request, undo=False)
        assert len(holders) <= 1
        if desk.syncing and not desk.machine.cluster.history.pending:
            assert state(desk.standby) == state(desk.machine)
        if chance.random() < 0.1:
            desk = FollowedDesk(desk.journal, desk.now + 1)
            desk.worker("w")
            clients = {number: desk.client(number) for number in clients}
            for (number, settled), undo in settling.items():
                settle(clients[number], settled, undo)
            settling.clear()
            for number, message in asking.items():
                clients[number].say(message)
    desk.syncing = True
    desk.wait(1)
    for number, message in asking.items():
        heard = outcome(clients[number], message.request)
        put += [message.step.item.data] * heard.done if hasattr(message.step, "item") else []
        got += [item.data for item in heard.items]
    got += [item.data for item in do(clients[1], 1000, steps.Take("queue", 0)).items]
    assert put and Counter(got) == Counter(put)


def test_a_put_goes_through_once_a_get_has_made_room_in_its_quota():
    desk = Desk()
    desk.client(9, "root").ask("set_user", name="ann", state_quota=1_500)
    ann, put = desk.client(1), steps.Append("queue", Item(bytes(1_000)), 0)
    assert do(ann, 1, put).done
    assert do(ann, 2, put) is None
    desk.wait(5)
    do(ann, 3, steps.Clear("queue"))
    desk.wait(0.1)
    assert outcome(ann, 2).done
