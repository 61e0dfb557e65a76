import socket
from pathlib import Path

import pytest

from slackwater.net.addresses import contact_of
from slackwater.net.interfaces import listening_host, outward_host
from slackwater.net.links import format_address, parse_address


@pytest.mark.parametrize(
    ("text", "host"),
    [
        ("tcp://node-1.lab:8786", "node-1.lab"),
        ("192.0.2.1:8786", "192.0.2.1"),
        ("  TCP:// node : 8786/\n", "node"),
        ("tcp://[::1]:8786", "::1"),
    ],
)
def test_addresses_as_people_type_them(text, host):
    assert parse_address(text) == (host, 8786)
    assert parse_address(format_address(host, 8786)) == (host, 8786)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "no port"),
        ("tcp://node", "no port"),
        ("[::1]", "no port"),
        (":8786", "no host"),
        ("node:http", "number"),
        ("node:70000", "number"),
        ("http://node:8786", "scheme"),
        ("::1:8786", "brackets"),
        ("[node]:8786", "brackets"),
        ("my node:8786", "not a name"),
        ("a..b:8786", "not a name"),
    ],
)
def test_a_bad_address_names_its_fault(text, cause):
    with pytest.raises(ValueError, match=cause):
        parse_address(text)


@pytest.mark.parametrize(
    ("contact", "expected"),
    [
        ("", "bound:7"),
        (" public ", "public:7"),
        ("tcp://public:9/", "public:9"),
        ("tcp://public", "public:7"),
        ("fd00::2", "[fd00::2]:7"),
        ("[fd00::2]:9", "[fd00::2]:9"),
    ],
)
def test_a_contact_address_replaces_the_host_and_perhaps_the_port(contact, expected):
    assert contact_of(contact, "bound", 7) == expected


def test_a_machines_own_name_is_listened_on_from_outside(monkeypatch):
    monkeypatch.setattr(socket, "gethostname", lambda: "node7")
    monkeypatch.setattr(socket, "gethostbyname", lambda _: "127.0.1.1")
    hosts = ["Node7.example", "localhost", "127.0.1.1"]
    assert [*map(listening_host, hosts)] == ["0.0.0.0", "localhost", "127.0.1.1"]


def test_loopback_is_not_advertised_by_a_machine_with_a_route():
    has_route = len(Path("/proc/net/route").read_text().splitlines()) > 1
    assert outward_host("127.0.1.1").startswith("127.") != has_route
    assert outward_host("10.1.2.3") == "10.1.2.3"
