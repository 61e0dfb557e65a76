"""Storing a set does not take several times its room."""

import pytest

COPIED = pytest.mark.xfail(strict=True, reason="three more tables are made to store a set")


@pytest.mark.parametrize("count", [1000, pytest.param(3_000_000, marks=COPIED)])
def test_a_set_of_under_half_the_cap_is_stored(fleet, count):
    client = fleet.start(1, cap="512MiB")
    members = client.submit(lambda: set(range(count)))
    assert client.submit(len, members).result(120) == count
