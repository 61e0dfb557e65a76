"""A client that takes a group's results one after another sets the pace at which they are made."""

import pytest
from scenarios.stage import Stage

from slackwater.config.limits import MIB

COUNT, PACE = 240, 0.05


def looped(order, stops_after=COUNT):
    """The seconds taken and the bytes spilled. Results are 1.9 GiB, and memory under 1."""

    def program(client):
        tasks = [client.task("image", [], 8 * MIB, 0.01) for _ in range(COUNT)]
        client.submit(tasks, tasks)
        for task in (tasks := order(tasks))[:stops_after]:
            assert (yield from client.collect([task])) is None
            client.release([task])
            yield from client.sleep(PACE)
        yield from client.wait(tasks[stops_after:])
        client.release(tasks[stops_after:])

    stage = Stage(2, cap=512 * MIB)
    stage.run_for(1)
    started = stage.clock.now
    stage.add_client(program)
    stage.run()
    return stage.clock.now - started, stage.totals.bytes_spilled


def test_only_the_first_windows_are_spilled_and_the_loop_does_not_wait():
    seconds, spilled = looped(list)
    assert spilled <= 14 * 8 * MIB and seconds < 1.3 * COUNT * PACE


@pytest.mark.parametrize("stops_after", [5, COUNT])
def test_a_client_that_stops_or_skips_ahead_gets_the_rest(stops_after):
    seconds, spilled = looped(lambda tasks: tasks[:5] + tasks[:4:-1], stops_after)
    assert spilled > 0 and seconds < 2 * COUNT * PACE
