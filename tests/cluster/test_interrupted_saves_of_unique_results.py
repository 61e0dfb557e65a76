"""A result that a second run would not match is saved, even if the first try is cut short."""

import pytest

from slackwater import get_client


@pytest.mark.parametrize("first", ["scheduler", "w0"])
def test_it_outlasts_a_kill_during_its_save(fleet, first):
    def make():
        return get_client().map(abs, [-1, -2]), bytes(200 << 20)

    def use(value):
        return sum(get_client().gather(value[0]))

    client = fleet.start(1, cap="2GiB")
    assert (made := client.submit(make)).exception(60) is None
    for name in first, "w0":
        fleet.restart(name)
        assert client.submit(use, made, pure=False).result(120) == 3
