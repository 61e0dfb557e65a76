"""Each slot of a task with several counts towards its user's share and most."""

import pytest

from benchmarks.shares import Contest, User, running
from simulator import World
from slackwater.protocol.clients import Options


@pytest.fixture(autouse=True)
def workers_offer_their_slots(monkeypatch):
    """As the command that starts a real one has them do."""
    add = World.add_worker

    def add_worker(world, *given, **settings):
        return add(world, *given, **settings | {"resources": f"slots={settings['slots']}"})

    monkeypatch.setattr(World, "add_worker", add_worker)


def wide(slots):
    return Options(resources={"slots": slots})


@pytest.mark.parametrize("width", [2, 4])
def test_a_user_with_wide_tasks_has_no_more_than_an_equal_one_with_plain_tasks(width):
    (tasks, plain), _ = Contest([User(8, 1, options=wide(width)), User(8, 1)], 4, 4).run()
    assert (width * tasks, plain) == pytest.approx((8, 8), rel=0.2)


@pytest.mark.parametrize(("width", "most"), [(4, 4), (2, 5), (3, 7)])
def test_wide_tasks_keep_to_a_most(width, most):
    world = Contest([User(4, 1, max_slots=most, options=wide(width))], 4, 4).start()
    counts = set()
    world.run_until(lambda: counts.add(running(world)[0]), 8)
    assert max(counts) == most // width
