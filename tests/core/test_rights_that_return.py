"""Rights and limits that an operator has ended, and that come back."""

from copy import deepcopy

from slackwater.protocol import clients
from slackwater.protocol.base import TASK_TICKET
from tests.core.desk import Desk
from tests.core.test_access import NEW, OLD, operator, started
from tests.core.test_restored import memory, served
from tests.core.test_rights import ANN, made, people


def test_a_limit_that_was_set_after_the_backup_holds_or_its_user_waits():
    root = (desk := served(Desk(), 1)).client(1, "root")
    root.ask("set_user", name="ann", ticket=ANN)
    root.ask("set_user", name="bob", ticket=ANN + 1)
    backup = deepcopy(desk.journal)
    assert not root.ask("set_user", name="ann", max_slots=2).error
    desk.wait(1)
    remembered, desk.journal = memory(desk), backup
    desk = served(desk.restored(), 2, stamps=remembered)
    assert desk.cluster.users.named("ann").max_slots == 2 or not desk.machine.accepts(ANN)
    assert desk.machine.accepts(ANN + 1)
    desk = served(desk.restarted(), 2, stamps=remembered)
    assert not desk.machine.accepts(ANN)
    desk.client(3, "root").ask("trust_tokens")
    assert served(desk.restarted(), 2, stamps=remembered).machine.accepts(ANN)


def test_a_restore_suspends_the_tokens_of_a_users_tasks_too():
    (desk := Desk()).worker("w")
    root, ann, _ = people(desk)
    ann.change(clients.Publish, "table", [made(desk, ann, 8)], b"", False)
    backup = deepcopy(desk.journal)
    root.ask("set_user", name="ann", ticket=0)
    desk.journal = backup
    desk = served(desk.restored(), 2)
    assert not desk.machine.accepts(ANN)
    assert not desk.machine.accepts(TASK_TICKET + ann.number)


def test_her_actor_ends_though_she_gets_a_new_token_at_once():
    (desk := Desk()).worker("w")
    root, ann, _ = people(desk)
    key = ann.submit(options=clients.Options(alone=True, once=True))
    ann.change(clients.Publish, "actor", [key], b"", False)
    desk.wait(1)
    root.ask("set_user", name="ann", ticket=0)
    root.ask("set_user", name="ann", ticket=ANN + 10)
    desk.wait(3)
    assert desk.cluster.result(key).error


def test_the_token_that_a_restore_is_given_outlasts_a_restart():
    desk, _ = started()
    desk.wait(1)  # for its first write, before which a scheduler serves no backup
    backup = deepcopy(desk.journal)
    operator(desk, 1, OLD).ask("change_token", token=NEW)
    operator(desk, 2, NEW).ask("finish_change", force=True)
    desk.journal = backup
    desk = desk.restored()
    desk.machine.durable.keys.give(NEW)
    desk.machine.questions.access.lead("the users' key")
    desk.machine.questions.access.note_restore()  # again, now that it has its token
    desk.wait(1)
    assert desk.machine.durable.keys.tokens == [NEW]
    assert started(desk, OLD)[1].tokens == [NEW]
