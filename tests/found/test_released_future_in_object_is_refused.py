"""An object still has a future that was released, and the task never looks at that future."""

from types import SimpleNamespace

import pytest

KNOWN_BUG = pytest.mark.xfail(strict=True, reason="it is taken for one of the task's inputs")


@pytest.mark.parametrize("releases", [False, pytest.param(True, marks=KNOWN_BUG)])
def test_an_argument_may_have_a_released_future_in_it(fleet, releases):
    client = fleet.start(workers=1)
    state = SimpleNamespace(earlier=client.submit(abs, -4), step=7)
    assert state.earlier.result(60) == 4
    if releases:
        state.earlier.release()
    assert client.submit(lambda state: state.step, state).result(60) == 7
