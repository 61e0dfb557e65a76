"""Storing a set does not take several times its room."""

import pytest


@pytest.mark.parametrize("count", [1000, 3_000_000])
def test_a_set_of_under_half_the_cap_is_stored(fleet, count):
    client = fleet.start(1, cap="512MiB")
    members = client.submit(lambda: set(range(count)))
    assert client.submit(len, members).result(120) == count
