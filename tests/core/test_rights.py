"""What each role may do, and whose quota pays for it."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.core.state.facts import Begun, Fact
from slackwater.core.state.stored import Shelf
from slackwater.protocol import clients, questions, workers
from slackwater.protocol.base import TASK_TICKET, Rejected
from slackwater.protocol.clients import Literal
from slackwater.protocol.coordination import Append, Coordinate, Item, Set
from slackwater.protocol.plugins import PLUGIN_SUFFIX
from tests.core.desk import Desk, FollowedDesk

ANN, BOB = 11, 12


def people(desk, **limits):
    operator = desk.client(1, "root")
    operator.ask("set_user", name="ann", ticket=ANN, **limits)
    operator.ask("set_user", name="bob", ticket=BOB, **limits)
    return operator, desk.client(2, ticket=ANN), desk.client(3, ticket=BOB)


def made(desk, client, size):
    key = client.submit()
    worker = desk.cluster.tasks[key].worker.name
    desk.handle(events.WorkerSpoke(worker, [workers.Done(key, 1, size, 7, 0, 0.1)]))
    assert desk.cluster.result(key).ready
    return key


EVERYONE = {"operator", "ann", "ann's task", "bob", "operator's task"}
OWNERS, OPERATORS = {"operator", "ann", "ann's task"}, {"operator"}
# Each verb, with arguments that name ann's things, and who may use it so.
QUESTIONS = {
    **{
        verb: ({}, EVERYONE)
        for verb in ("status", "workers", "size", "has_what", "history", "processing", "users")
    },
    "writers_ended": ({}, EVERYONE),
    "expect": ({"modules": ["pandas", "no library"]}, EVERYONE),
    "datasets": ({}, EVERYONE),
    "dataset": ({"name": "table"}, EVERYONE),
    "stamped": ({"keys": []}, EVERYONE),
    "who_has": ({"keys": [2 << 32]}, EVERYONE),
    "explain": ({"name": "task"}, EVERYONE),
    "report": ({"job": "2-0"}, EVERYONE),
    "jobs": ({"seconds_ago": 1}, EVERYONE),
    "recipe": ({"key": 2 << 32, "origin": False}, EVERYONE),
    "probe": ({"what": "profile"}, EVERYONE),
    "replicate": ({"keys": []}, EVERYONE),
    "rebalance": ({}, EVERYONE),
    "cancel_job": ({"job": "2-0"}, OWNERS),
    "resume_job": ({"job": "2-0"}, OWNERS),
    "script": ({"step": {"type": "List"}}, EVERYONE),  # test_scripts.py has the other steps
    "recall": ({"step": {"type": "Clear", "user": "ann"}}, OWNERS),
    "retire": ({"workers": []}, OPERATORS),
    "give_up": ({"workers": []}, OPERATORS),
    "unclaimed": ({}, EVERYONE),
    "delete_unclaimed": ({}, OPERATORS),
    "set_user": ({"name": "ann", "weight": 9}, OPERATORS),
    "trust_tokens": ({}, OPERATORS),
    "user_token": ({"name": "ann"}, OPERATORS),
    "change_token": ({"token": "n" * 32}, OPERATORS),
    "finish_change": ({}, OPERATORS),
    "keep_environment": ({"name": "risk"}, OPERATORS),
}
CHANGES = {
    "publish over": (clients.Publish, "table", [], b"other", True),
    "unpublish": (clients.Unpublish, "table"),
    "withdraw a plugin": (clients.UploadFile, f"setup{PLUGIN_SUFFIX}", b""),
}


def at_anns_things(role):
    desk = Desk()
    operator, ann, bob = people(desk)
    key = ann.submit()
    assert ann.change(clients.Publish, "table", [key], b"", False) is None
    assert ann.change(clients.UploadFile, f"setup{PLUGIN_SUFFIX}", b"first") is None
    roles = {"operator": operator, "ann": ann, "bob": bob}
    roles["ann's task"] = desk.client(4, ticket=TASK_TICKET + ann.number)
    roles["operator's task"] = desk.client(5, ticket=TASK_TICKET + operator.number)
    return roles[role], desk.cluster.result(key)


def test_the_table_has_every_verb():
    assert QUESTIONS.keys() == questions.VERBS.keys()


@pytest.mark.parametrize("role", sorted(EVERYONE))
def test_each_request_is_for_the_roles_that_may_make_it(role):
    for verb, (arguments, allowed) in QUESTIONS.items():
        client, result = at_anns_things(role)
        if verb == "resume_job":
            client.desk.machine.engine.facts.record(result, Fact.BEGUN, Begun.AWAITS_USER)
        error = client.ask(verb, **arguments).error
        assert (not error) == (role in allowed), (verb, error)
        assert not error or "only an operator" in error or "is ann's" in error
    for what, change in CHANGES.items():
        assert (at_anns_things(role)[0].change(*change) is None) == (role in OWNERS), what
    for kind in (clients.Cancel, clients.Release):
        client, result = at_anns_things(role)
        client.change(kind, [result.key])
        assert bool(result.error) == (kind is clients.Cancel and role == "ann"), kind


@pytest.mark.parametrize("restarts", [False, True])
def test_revoking_stops_fired_work_and_its_clients(restarts):
    desk = Desk()
    _, ann, bob = people(desk)
    namesake = desk.client(4, "ann")  # an operator, whose work no token of hers is behind
    fired = {}
    for client in (ann, bob, namesake):
        fired[client] = client.submit()
        client.change(clients.Detach, [fired[client]])
        client.say(clients.Goodbye())
    desk.wait(1)
    desk = desk.restarted() if restarts else desk
    in_task = desk.client(5, ticket=TASK_TICKET + ann.number)
    desk.client(6, "root").ask("set_user", name="ann", ticket=0)
    in_task.change(clients.Detach, [in_task.submit()])
    assert desk.client(7, ticket=TASK_TICKET + ann.number).heard(Rejected)
    desk.wait(2)
    assert in_task.heard(Rejected)
    assert {*desk.cluster.tasks.keys()} == {fired[bob], fired[namesake]}
    assert not desk.client(8, ticket=TASK_TICKET + namesake.number).heard(Rejected)


@pytest.mark.parametrize("kind", ["task", "literal"])
def test_copies_past_a_quota_wait_and_are_refused(kind):
    desk = Desk(full_timeout=1.0)
    _, ann, _ = people(desk, kept_quota=25 * MIB)
    for name in "abc":
        desk.worker(name)
    key = made(desk, ann, 10 * MIB) if kind == "task" else ann.submit(literal=Literal(10 * MIB, 7))
    answer = ann.ask("replicate", keys=[key])
    assert answer.is_full and "its quota is 25 MiB" in answer.error
    assert not desk.cluster.requested_copies
    ann.pose("replicate", keys=[key], n=2)
    assert desk.cluster.requested_copies == {key: 2}
    assert ann.ask("replicate", keys=[ann.submit(literal=Literal(10 * MIB, 8))], n=1).is_full


def test_anothers_copies_are_his_and_are_kept_up_while_he_holds_the_result():
    desk = FollowedDesk()
    _, ann, bob = people(desk, kept_quota=25 * MIB)
    for name in "abc":
        desk.worker(name)
    key = made(desk, ann, 10 * MIB)
    bob.change(clients.Want, [key])
    bob.pose("replicate", keys=[key])
    for name, worker in desk.cluster.workers.items():
        if key not in worker.held:
            desk.handle(events.WorkerSpoke(name, [workers.Fetched(key, 1, 7)]))

    def kept():
        quota = desk.machine.engine.capacity.quota
        quota.forget_counted()
        quota.survey()
        return [quota.kept[desk.cluster.users[name]] // MIB for name in ("ann", "bob")]

    desk.wait(0.5)
    assert kept() == [10, 20] and desk.restarted().cluster.requested_copies == {key: 3}
    bob.change(clients.Release, [key])
    assert kept() == [10, 0]
    assert not desk.standby.cluster.requested_copies
    assert not desk.cluster.requested_copies and not desk.restarted().cluster.requested_copies


def test_reading_a_dataset_leaves_nothing_in_the_folder():
    desk = FollowedDesk()
    _, ann, bob = people(desk)
    keys = [ann.literal() for _ in range(3)]
    ann.change(clients.Publish, "table", keys, b"", False)
    ann.change(clients.Release, keys)

    def rows():
        desk.wait(2)
        return len(list(desk.journal.load()))

    def held():
        machines = desk.machine, desk.standby, desk.restarted().machine
        (agreed,) = {frozenset(each.cluster.sessions[bob.number].held) for each in machines}
        return agreed

    before = rows()
    for reader in (bob, ann, bob):
        reader.change(clients.Want, keys)
        reader.change(clients.Release, keys)
    assert rows() == before and not held()
    bob.change(clients.Want, keys)
    bob.change(clients.Release, keys[:1])
    assert held() == {*keys[1:]}
    spec = bob.spec()
    bob.change(clients.Submit, 0, "job", 0, ["group"], [spec], [spec.key, keys[1]])
    bob.change(clients.Release, keys[1:2])
    assert held() == {keys[2], spec.key}
    bob.say(clients.Goodbye())
    desk.wait(0.2)
    assert not any(shelf == Shelf.WANTS for shelf, *_ in desk.journal.load())


@pytest.mark.parametrize("restarts", [False, True])
def test_revoking_stops_the_work_that_only_that_users_variables_and_queues_hold(restarts):
    desk = Desk()
    desk.worker("w", slots=8)
    _, ann, bob = people(desk)
    finished = made(desk, ann, 8)
    keys = in_variable, in_queue, published, in_bobs = [ann.submit() for _ in range(4)]
    ann.say(
        Coordinate(1, Set("variable a", Item(b"", [finished, in_variable, published, in_bobs])))
    )
    ann.say(Coordinate(2, Append("queue a", Item(b"", [in_queue, in_variable]), 0)))
    bob.say(Coordinate(1, Set("variable b", Item(b"", [in_bobs]))))
    ann.change(clients.Publish, "table", [published], b"", False)
    desk.wait(2)
    if restarts:
        (desk := desk.restarted()).worker("w", slots=8)

    def going():
        desk.wait(3)
        return {key for key in keys if desk.cluster.tasks[key].active}

    assert going() == set(keys)
    (operator := desk.client(6, "root")).ask("set_user", name="ann", ticket=0)
    assert going() == {published, in_bobs}
    assert "revoked" in desk.cluster.result(in_variable).error.text
    assert not desk.cluster.result(finished).error
    operator.change(clients.Unpublish, "table")
    assert going() == {in_bobs}
    assert desk.restarted().cluster.tasks[in_variable].failure
