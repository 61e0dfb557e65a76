import pytest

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
