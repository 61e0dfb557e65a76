"""Commands are checked, applied once, and acknowledged only when they are on disk."""

import msgspec
import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.clients.reports import Reports
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Rejected
from slackwater.protocol.clients import Ack, Literal, Options, Publish, Release, Want
from slackwater.protocol.parts import Part, in_parts
from tests.core.desk import Desk


@pytest.fixture
def desk():
    return Desk()


def test_a_repeated_change_is_not_applied_again(desk):
    ann = desk.client(1)
    key = ann.literal()
    monday = Publish(ann.seq + 1, "prices", [key], b"monday")
    ann.say(monday)
    desk.client(2).change(Publish, "prices", [key], b"tuesday")
    ann.say(monday)
    assert ann.ask("dataset", name="prices").value[1] == b"tuesday"


def test_a_change_is_acknowledged_only_once_it_is_on_disk(desk):
    ann = desk.client(1)
    desk.syncing = False
    ann.submit()
    desk.wait(1)
    assert Ack(1) not in ann.heard(Ack)
    desk.syncing = True
    desk.wait(0.1)
    assert Ack(1) in ann.heard(Ack)


def test_replicate_is_answered_only_once_its_count_is_on_disk(desk):
    desk.worker("a")
    ann = desk.client(1)
    key = ann.submit()
    desk.handle(events.WorkerSpoke("a", [workers.Done(key, 1, MIB, 7, 0, 0.1)]))
    desk.syncing = False
    request = ann.pose("replicate", keys=[key], n=2)
    desk.wait(1)
    assert ann.answer(request) is None
    desk.syncing = True
    desk.wait(0.025)
    assert ann.answer(request) == clients.Answer(request)
    assert desk.restarted().cluster.requested_copies == {key: 2}


def test_a_scatter_does_not_wait_for_a_paused_worker(desk):
    ann = desk.client(1)
    key = ann.submit(literal=Literal(MIB, 7))
    desk.worker("a", inventory=[workers.Held(key, 1, MIB, 7, 0, False)])
    desk.worker("b", health=workers.Health(paused="memory is full"))
    began = desk.now
    assert not ann.ask("replicate", keys=[key], n=2).error and desk.now - began < 3
    desk.handle(events.WorkerSpoke("b", [workers.Health()]))
    desk.wait(0.1)
    assert [each.key for each in desk.heard("b", workers.Acquire)] == [key]


@pytest.mark.parametrize("peer", ["worker", "client"])
def test_a_scheduler_whose_successor_has_been_seen_lets_no_one_in(desk, peer):
    if peer == "worker":
        desk.worker("peer", superseded=[desk.instance])
    else:
        desk.handle(events.ClientSpoke("peer", [clients.ClientHello(1, "ann", [desk.instance])]))
    desk.worker("later")
    assert desk.replaced and desk.closed == ["peer", "later"]
    assert [type(each) for each in desk.mail["peer"] + desk.mail["later"]] == [Rejected] * 2


@pytest.mark.parametrize(
    ("verb", "arguments", "complaint"),
    [
        ("report", {"job": 1}, "Expected `str`, got `int` - at `$.job`"),
        ("replicate", {"keys": [1 << 32], "n": 1.0}, "got `float` - at `$.n`"),
        ("replicate", {"keys": [1 << 32], "n": 0}, ">= 1"),
        ("who_has", {"keys": "x"}, "Expected `array`"),
        ("status", {"verbose": True}, "unknown field `verbose`"),
        ("explain", {}, "missing required field `name`"),
        ("_scan", {}, "not a question"),
    ],
)
def test_a_mistyped_question_fails_alone(desk, verb, arguments, complaint):
    ann = desk.client(1)
    ann.submit()
    assert complaint in ann.ask(verb, **arguments).error
    assert desk.restarted().client(1).ask("status").value["tasks"] == 1


def test_a_fault_in_one_answer_fails_only_that_question(desk, monkeypatch):
    monkeypatch.setattr(Reports, "users", lambda _: 1 / 0)
    ann = desk.client(1)
    assert "ZeroDivisionError" in ann.ask("users").error
    assert ann.ask("datasets").value == []


@pytest.mark.parametrize(
    ("fields", "complaint"),
    [
        ({"options": Options(priority=1.5)}, "got `float`"),
        ({"options": Options(team=(3, 3))}, "team 3 of 3"),
        ({"key": 2 << 32}, "another client's"),
        ({"key": 1 << 32}, "the same key"),
        ({"group": 1}, "in no group"),
        ({"steps": -1}, ">= 0"),
        ({"deps": [1 << 32] * 2}, "twice"),
    ],
)
def test_a_bad_batch_is_refused_before_it_is_journalled(desk, fields, complaint):
    ann = desk.client(1)
    before = ann.submit()
    assert complaint in ann.batch(msgspec.structs.replace(ann.spec(), **fields))
    after = ann.submit()
    assert list(desk.restarted().cluster.tasks) == [before, after]


def test_a_refusal_is_repeated_on_every_connection_until_it_is_confirmed(desk):
    ann = desk.client(1)
    assert ann.change(Want, [404]) == "was released"
    desk = desk.restarted()
    ann = desk.client(1)
    assert [type(each) for each in desk.mail[ann.link][1:]] == [clients.Refused, Ack]
    ann.say(clients.Confirmed(1))
    desk.wait(0.2)
    assert not desk.restarted().client(1).heard(clients.Refused)


def test_an_inventory_comes_in_pages(desk):
    ann = desk.client(1)
    keys = [ann.submit() for _ in range(3)]
    first, second, last = ([workers.Held(key, 1, MIB, 7, 0, False)] for key in keys)
    desk.worker("a", [workers.Inventory(first), workers.Inventory(second)], inventory=last)
    assert ann.ask("who_has", keys=keys).value == [["a:1"]] * 3


def test_long_questions_and_answers_travel_in_parts(desk):
    ann = desk.client(1)
    specs = [msgspec.structs.replace(ann.spec(), name="x" * 1000) for _ in range(2000)]
    ann.batch(*specs)
    desk.worker("a", inventory=[workers.Held(spec.key, 1, 9, 7, 0, False) for spec in specs])
    assert len(ann.ask("has_what").value["a:1"]) == 2000
    assert max(len(msgspec.msgpack.encode(each)) for each in desk.mail[ann.link]) < 1.1 * MIB
    parts = list(in_parts(clients.Ask(99, "who_has", {"keys": [1 << 62] * 200_000})))
    assert [type(each) for each in parts] == [Part, Part]
    for part in parts:
        ann.say(part)
    assert ann.answer(99).value == [[]] * 200_000


def test_a_session_that_has_ended_cannot_be_resumed(desk):
    ann = desk.client(1)
    ann.change(Release, [])
    ann.say(clients.Goodbye())
    desk.wait(0.1)
    assert desk.client(1).seq == -1


def test_a_second_worker_of_one_name_is_let_in_only_if_the_first_is_silent(desk):
    desk.worker("a")
    hello = workers.Register("a", "b:1", 2, 1, 1 << 30, {}, [], [], [], workers.Health())
    desk.handle(events.WorkerSpoke("namesake", [hello]))
    desk.wait(1)
    assert desk.mail["namesake"] == [Rejected("another worker is named 'a'")]
    desk.handle(events.WorkerSpoke("heir", [hello]))
    for _ in range(200):
        desk.now += 0.025
        desk.handle(events.Tick())
    assert desk.heard("heir", workers.WorkerWelcome) and "a" in desk.closed
