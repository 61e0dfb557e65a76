"""Changing the cluster's token, and keeping an environment for some users."""

from slackwater.core.scheduler.base import events
from slackwater.core.state.keys import Keys
from slackwater.core.state.stored import StoredKeys
from slackwater.protocol import clients
from slackwater.protocol.base import TASK_TICKET
from slackwater.protocol.tasks import File
from slackwater.protocol.tokens import WORKER_TICKET, Tokens, task_token, user_token, workers_token
from tests.core.desk import Desk

OLD, NEW = "o" * 32, "n" * 32


def started(desk=None, token=OLD):
    desk = desk.restarted() if desk else Desk()
    desk.machine.durable.keys.give(token)
    desk.machine.questions.access.lead("the users' key")
    return desk, desk.machine.durable.keys


def operator(desk, number, token, name="root"):
    client = desk.client(number, name)
    desk.machine.questions.access.proofs[desk.cluster.sessions[number]].token = token
    return client


def echo(desk, name):
    desk.handle(events.WorkerSpoke(name, desk.heard(name, Tokens)[-1:]))


def test_the_workers_token_makes_no_operator_and_no_users_token():
    keys = Keys(OLD)
    keys.apply(StoredKeys("the users' key"))
    workers = workers_token(OLD)
    assert keys.accepted(0) == {OLD: 0, workers: WORKER_TICKET}
    assert user_token(workers, 5) not in keys.accepted(5)
    assert keys.passes(5) == [user_token(workers, 5)]
    assert task_token(workers, 5) in keys.accepted(TASK_TICKET + 5)


def test_a_change_ends_only_once_nothing_depends_on_the_former_token():
    desk, keys = started()
    desk.worker("w")
    first = operator(desk, 1, OLD, "olga")
    assert not first.ask("change_token", token=NEW).error
    assert {OLD, NEW} <= keys.accepted(0).keys()
    assert first.heard(Tokens) == desk.heard("w", Tokens) == [Tokens(keys.workers.tokens)]
    second = operator(desk, 2, NEW)
    assert "the new token" in first.ask("finish_change").error
    assert "clients of olga" in second.ask("finish_change").error
    first.say(clients.Goodbye())
    assert "the workers w" in second.ask("finish_change").error
    echo(desk, "w")
    assert second.ask("finish_change").value is True
    assert keys.accepted(0).keys() == {NEW, workers_token(NEW)}
    assert desk.heard("w", Tokens)[-1] == Tokens([workers_token(NEW)])
    assert second.ask("finish_change").value is False


def test_a_forced_end_turns_out_those_with_the_former_token():
    desk, _ = started()
    first = operator(desk, 1, OLD)
    first.ask("change_token", token=NEW)
    assert operator(desk, 2, NEW).ask("finish_change", force=True).value
    desk.wait(2)
    assert first.link in desk.closed and 1 not in desk.cluster.sessions


def test_what_was_made_from_the_former_token_lasts_only_for_its_holders():
    desk = Desk()
    desk.client(1).ask("set_user", name="ann", ticket=5)  # as version 0.5 did
    desk, keys = started(desk)
    root = operator(desk, 2, OLD)
    root.ask("set_user", name="bob", ticket=6)
    bobs = root.ask("user_token", name="bob").value
    root.ask("change_token", token=NEW)
    operator(desk, 3, NEW).ask("finish_change", force=True)
    _, keys = started(desk)  # with the former token, which does not bring it back
    assert keys.tokens == [NEW]
    assert user_token(OLD, 5) in keys.accepted(5)
    assert bobs in keys.accepted(6) and user_token(OLD, 6) not in keys.accepted(6)
    assert task_token(workers_token(OLD), 3) in keys.accepted(TASK_TICKET + 3)
    assert task_token(workers_token(OLD), 4) not in keys.accepted(TASK_TICKET + 4)
    _, keys = started(desk, "a third, given at the start")
    assert keys.tokens == ["a third, given at the start"]
    assert user_token(OLD, 5) in keys.accepted(5) and bobs in keys.accepted(6)


def test_a_kept_environment_takes_no_tasks_and_no_code_from_others():
    desk, _ = started()
    desk.worker("w", versions={"name": "risk", "python": "3.12.1"})
    root = desk.client(1, "root")
    root.ask("keep_environment", name="risk", users=["ann"])
    ann, bob = (
        desk.client(2 + i, n, environment="name=risk") for i, n in enumerate(("ann", "bob"))
    )
    assert ann.batch(ann.spec()) is None
    assert "kept for other users, and you are bob" in bob.batch(bob.spec())
    assert ann.change(clients.UploadFile, "hers.py", b"1") is None
    assert bob.change(clients.UploadFile, "his.py", b"1") is None
    assert [each.name for each in desk.heard("w", File)] == ["hers.py"]
    assert desk.restarted().machine.durable.files.closed_to("bob") == ["risk"]
    root.ask("keep_environment", name="risk")
    assert bob.batch(bob.spec()) is None
    assert [each.name for each in desk.heard("w", File)] == ["hers.py", "his.py"]
