"""The simulator excuses a freed copy in an inventory only if it is unclaimed."""

import pytest

from simulator import Violation
from simulator.world import World
from slackwater.protocol import workers as link

OLD, RESTORED, KEY, CHECKSUM = 1, 2, 5, 7
MADE = link.Fetched(KEY, 1, CHECKSUM)
FREED = link.Free([(KEY, 1)])
TOLD, VOUCHED = link.WorkerWelcome(RESTORED, b"", [OLD]), link.WorkerWelcome(3, b"", [])
LISTED = link.Register(
    "a", "a:1", 1, 1, 1, {}, [], [link.Held(KEY, 1, 9, CHECKSUM, 0, False)], [], link.Health()
)


def play(*messages):
    (world := World(1)).add_worker("a")
    watch = world.workers["a"].watch
    for each in (link.WorkerWelcome(OLD, b"", []), *messages):
        watch.said([each]) if each in (MADE, LISTED) else watch.hears(each)


def test_a_strangers_copy_may_be_offered_again_and_again():
    play(MADE, TOLD, FREED, LISTED, TOLD, FREED, LISTED)


@pytest.mark.parametrize(
    "history",
    [
        (TOLD, MADE, FREED),
        (TOLD, MADE, LISTED, TOLD, FREED),
        (MADE, TOLD, FREED, link.DeleteUnclaimed()),
        (MADE, TOLD, link.DeleteUnclaimed(), FREED),
        (MADE, TOLD, FREED, LISTED, VOUCHED, FREED),
    ],
)
def test_any_other_has_leaked(history):
    play(*history)
    with pytest.raises(Violation, match="inventory is wrong"):
        play(*history, LISTED)
