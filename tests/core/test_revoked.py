"""Nothing that a revoked user has left behind keeps their rights."""

import pytest

from slackwater.core.scheduler.base import events
from slackwater.protocol import clients
from slackwater.protocol.base import TASK_TICKET, Rejected
from slackwater.protocol.coordination import Acquire, Coordinate, Item, Process, Read, Set
from tests.core.desk import Desk
from tests.core.test_rights import ANN, made, people


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("is_added_again", [False, True])
def test_a_dataset_keeps_no_token_of_her_tasks_alive(is_finished, is_added_again):
    (desk := Desk()).worker("w")
    operator, ann, _ = people(desk)
    key = made(desk, ann, 8) if is_finished else ann.submit()
    ann.change(clients.Publish, "table", [key], b"", False)
    hello = clients.ClientHello(5, "ann", process=Process("w", 7, 0))
    desk.handle(events.ClientSpoke("in a task", [hello], TASK_TICKET + ann.number))
    assert not desk.heard("in a task", Rejected)
    operator.ask("set_user", name="ann", ticket=0)
    desk.wait(2)
    assert desk.heard("in a task", Rejected) and key in desk.cluster.tasks
    if is_added_again:
        operator.ask("set_user", name="ann", ticket=ANN + 10)
        desk.wait(1)
    ticket = TASK_TICKET + ann.number
    assert not desk.restarted().machine.accepts(ticket)
    later = desk.client(6, ticket=ticket)
    assert bool(later.heard(Rejected)) == is_finished and not desk.machine.accepts(ticket)
    if not is_finished:
        desk.wait(2)
        later.say(
            Coordinate(50, Read("variable v")),
            Coordinate(51, Acquire(["lock l"], 1, 1, Process("w", 8, 0))),
        )
        desk.wait(1)
        assert "only take locks" in later.answer(50).error and not later.answer(51).error
        assert "only take locks" in later.ask("dataset", name="table").error
        assert "only take locks" in later.batch(later.spec())
        assert not later.heard(clients.ClientWelcome)[0].dashboard_key


def test_her_published_actor_ends_and_anothers_does_not():
    (desk := Desk()).worker("w", slots=2)
    operator, ann, bob = people(desk)
    keys = [each.submit(options=clients.Options(alone=True, once=True)) for each in (ann, bob)]
    ann.change(clients.Publish, "actor", keys[:1], b"", False)
    operator.ask("set_user", name="ann", ticket=0)
    desk.wait(2)
    hers, his = map(desk.cluster.result, keys)
    assert "revoked" in hers.error.text and not his.error


def test_a_prompt_new_token_spares_no_work_of_the_revoked_one():
    (desk := Desk()).worker("w", slots=4)
    operator, ann, _ = people(desk)
    in_variable, fired = ann.submit(), ann.submit()
    ann.say(Coordinate(1, Set("variable a", Item(b"", [in_variable]))))
    desk.wait(1)
    operator.ask("set_user", name="ann", ticket=0)
    operator.ask("set_user", name="ann", ticket=ANN + 10)
    ann.change(clients.Detach, [fired])
    later = desk.client(6, ticket=ANN + 10)
    later.say(Coordinate(1, Set("variable b", Item(b"", [new := later.submit()]))))
    later.say(clients.Goodbye())
    desk.wait(3)
    assert {each.key for each in desk.cluster.tasks.values() if each.active} == {new}
