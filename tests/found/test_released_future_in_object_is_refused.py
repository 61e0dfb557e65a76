"""An object still has a future that was released, and the task never looks at that future."""

from types import SimpleNamespace

import pytest


@pytest.mark.parametrize("releases", [False, True])
def test_an_argument_may_have_a_released_future_in_it(fleet, releases):
    client = fleet.start(workers=1)
    state = SimpleNamespace(earlier=client.submit(abs, -4), step=7)
    assert state.earlier.result(60) == 4
    if releases:
        state.earlier.release()
    assert client.submit(lambda state: state.step, state).result(60) == 7
