"""Which results the simulator lets fail after a task with side effects has differed."""

import pytest

from simulator.work import Habits
from simulator.world import World
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Options


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("is_writer", [False, True])
def test_a_held_result_may_fail_only_if_it_is_unread_and_came_from_a_writer(is_writer, is_read):
    (world := World(0)).add_worker("w")
    verdicts = []

    def user(client):
        source = client.task("a", habits=Habits(marked=True), options=Options(writes=is_writer))
        client.submit([source, held := client.task("b", [source], size=1 << 20)], [held])
        yield from client.wait([held])
        if is_read:
            yield from client.collect([held])
        world.rewrites.note(source)
        verdicts.extend(world.may_fail([each], Cause.DIVERGED) for each in (source, held))

    world.add_client(user)
    assert world.run_until(lambda: verdicts, 30)
    assert verdicts == [True, is_writer and not is_read]
