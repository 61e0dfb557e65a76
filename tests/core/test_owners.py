"""A user with a token of her own changes only what is hers."""

from slackwater.protocol.clients import UploadFile
from slackwater.protocol.plugins import PLUGIN_SUFFIX
from tests.core.desk import Desk

NAME = f"setup{PLUGIN_SUFFIX}"


def people():
    desk = Desk()
    operator = desk.client(1, "root")
    for ticket, user in enumerate(["ann", "bob"], 1):
        operator.ask("set_user", name=user, ticket=ticket)
    return desk, operator, desk.client(2, ticket=1), desk.client(3, ticket=2)


def stored(desk):
    files = desk.machine.durable.files
    newest = {name: files.versions[version].content for name, version in files.plugins().items()}
    return {name.removesuffix(PLUGIN_SUFFIX): each for name, each in newest.items() if each}


def test_each_user_has_their_own_plugin_of_a_name():
    desk, operator, ann, bob = people()
    for client, content in (operator, b"all"), (ann, b"first"), (bob, b"his"), (ann, b"next"):
        assert client.change(UploadFile, NAME, content) is None
    assert stored(desk) == {"setup": b"all", "ann/setup": b"next", "bob/setup": b"his"}
    assert bob.change(UploadFile, NAME, b"") is None
    assert stored(desk) == {"setup": b"all", "ann/setup": b"next"}


def test_only_its_owner_or_an_operator_replaces_or_withdraws_a_plugin():
    desk, operator, ann, bob = people()
    assert ann.change(UploadFile, NAME, b"hers") is None
    for name in NAME, f"ann/{NAME}":
        assert bob.change(UploadFile, name, b"") == "the plugin 'setup' is ann's, and you are bob"
    assert "not a file's name" in bob.change(UploadFile, f"ann/{NAME}", b"other")
    assert operator.change(UploadFile, NAME, b"all") is None
    assert "is an operator's" in bob.change(UploadFile, NAME, b"")
    assert stored(desk) == {"setup": b"all", "ann/setup": b"hers"}
    assert operator.change(UploadFile, NAME, b"") is operator.change(UploadFile, NAME, b"") is None
    assert stored(desk) == {}


def test_an_operator_names_the_owner_if_several_have_such_a_plugin():
    desk, operator, ann, bob = people()
    assert ann.change(UploadFile, NAME, b"hers") is bob.change(UploadFile, NAME, b"his") is None
    assert "ann, bob each have a plugin 'setup'" in operator.change(UploadFile, NAME, b"")
    assert operator.change(UploadFile, f"bob/{NAME}", b"") is None
    assert stored(desk) == {"ann/setup": b"hers"}


def test_revoking_a_user_withdraws_only_their_plugins():
    desk, operator, ann, bob = people()
    for client in operator, ann, bob:
        assert client.change(UploadFile, NAME, b"some") is None
    operator.ask("set_user", name="ann", ticket=0)
    assert stored(desk).keys() == {"setup", "bob/setup"}
