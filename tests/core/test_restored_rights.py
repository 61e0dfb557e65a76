"""After a restore, what can't be shown to be current is closed or cleared."""

from copy import deepcopy
from functools import partial

import pytest
from msgspec.msgpack import encode

from slackwater.protocol import clients, recall
from slackwater.protocol.base import Rejected
from slackwater.protocol.kits import Kit
from slackwater.protocol.stamps import REMEMBERED_NAMES
from tests.core.desk import Desk
from tests.core.test_access import NEW, OLD, operator, started
from tests.core.test_restored import memory, served


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize("was_kept_since", [False, True])
def test_users_wait_for_an_operator_if_an_environment_was_kept_since(has_marker, was_kept_since):
    root = (desk := served(Desk(), 1)).client(1, "root")
    root.ask("set_user", name="bob", ticket=5)
    root.ask("keep_environment", name="gpu", users=["bob"])
    backup = deepcopy(desk.journal)
    if was_kept_since:
        root.ask("keep_environment", name="risk", users=["ann"])
    desk.wait(1)
    remembered, desk.journal = memory(desk), backup
    desk = served(desk.restored() if has_marker else desk.restarted(), 2, stamps=remembered)
    desk = served(desk.restarted(), 2, stamps=remembered)
    assert bool(desk.client(2, ticket=5).heard(Rejected)) == was_kept_since
    desk.client(3, "root").ask("trust_tokens")
    assert served(desk.restarted(), 2, stamps=remembered).machine.accepts(5)


def test_a_change_of_the_token_that_was_under_way_is_finished():
    desk, _ = started()
    operator(desk, 1, OLD).ask("change_token", token=NEW)
    assert desk.restarted().machine.durable.keys.tokens == [NEW, OLD]
    assert desk.restored().machine.durable.keys.tokens == [NEW]


def restored_with(desk, token, is_chosen=True):
    desk = Desk(desk.journal, desk.now + 1, is_restored=True, given=(token, is_chosen))
    desk.wait(1)
    return desk


def tokens_at_a_start(desk, token):
    (desk := Desk(desk.journal, desk.now + 1, given=(token, True))).wait(1)
    return desk.machine.durable.keys.tokens


@pytest.mark.parametrize("first", [(NEW, True), (OLD, True), ("made by the scheduler", False)])
@pytest.mark.parametrize("was_changed", [False, True])
def test_the_present_token_ends_the_backups_at_whichever_start_it_is_given(first, was_changed):
    desk, _ = started(token="earliest" if was_changed else OLD)
    if was_changed:
        operator(desk, 1, "earliest").ask("change_token", token=OLD)
    desk.wait(1)
    desk = restored_with(desk, *first)
    assert tokens_at_a_start(desk, OLD) == [NEW if first[0] == NEW else OLD]
    for token in NEW, OLD, *["earliest"] * was_changed:
        assert tokens_at_a_start(desk, token) == [NEW]


def test_a_token_that_the_backup_once_had_ends_no_other():
    desk = Desk()
    for token in OLD, NEW:
        assert tokens_at_a_start(desk, token) == [token]
    assert tokens_at_a_start(restored_with(desk, OLD), NEW) == [NEW]


def test_every_cache_is_cleared():
    desk = Desk()
    desk.client(1).ask("recall", step=recall.Clear())
    before = desk.machine.durable.named.caches["ann"].cleared
    assert desk.restarted().machine.durable.named.caches["ann"].cleared == before
    assert desk.restored().machine.durable.named.caches["ann"].cleared > before


def test_a_kit_outlives_a_restore_after_more_changes_than_workers_remember():
    client = (desk := served(Desk(), 1)).client(1)
    submit = partial(clients.Submit, kit=encode(kit := Kit(edition=b"sources")))
    assert (
        client.change(submit, 0, "job", 0, ["group"], [spec := client.spec()], [spec.key]) is None
    )
    desk.wait(1)
    backup = deepcopy(desk.journal)
    for number in range(REMEMBERED_NAMES + 2):
        client.change(clients.UploadFile, f"{number}.py", b"")
    desk.wait(1)
    remembered, desk.journal = memory(desk), backup
    desk = served(desk.restored(), 2, stamps=remembered)
    assert list(desk.machine.durable.files.kits.values()) == [kit]
