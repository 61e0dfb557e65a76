"""A user with a token of her own changes only what is hers."""

from slackwater.protocol.clients import UploadFile
from slackwater.protocol.slots import PLUGIN_SUFFIX
from tests.core.desk import Desk


def test_only_its_owner_or_an_operator_replaces_or_withdraws_a_plugin():
    desk, name = Desk(), f"setup{PLUGIN_SUFFIX}"
    operator = desk.client(1, "root")
    for ticket, user in enumerate(["ann", "bob"], 1):
        operator.ask("set_user", name=user, ticket=ticket)
    ann, bob = desk.client(2, ticket=1), desk.client(3, ticket=2)
    assert ann.change(UploadFile, name, b"first") is ann.change(UploadFile, name, b"next") is None
    for content in (b"other", b""):
        assert (
            bob.change(UploadFile, name, content) == "the plugin 'setup' is ann's, and you are bob"
        )
    assert operator.change(UploadFile, name, b"") is None
    assert bob.change(UploadFile, name, b"his own") is None
