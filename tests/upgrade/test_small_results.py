"""Small results that an earlier release left only on a worker are saved after an upgrade."""

import pytest

from slackwater.core.state.facts import UNSTAMPED, Fact, Facts
from slackwater.former.effects import Effects
from slackwater.protocol import workers
from slackwater.protocol.base import basis_of
from slackwater.protocol.clients import TaskSpec
from slackwater.serialization import serialize
from tests.core.desk import Desk
from tests.core.test_keeping import say

pytestmark = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/upgrade-leaves-small-results-unsaved.md",
)


@pytest.mark.parametrize("tasks", [1, 2])
def test_it_is_saved_once_its_worker_is_back(tasks):
    (desk := Desk()).worker("a")
    client, keys = desk.client(1), []
    for _ in range(tasks):
        keys.append(key := client.submit(keys.copy()))
        done = workers.Done(key, key, 28, key, 0, 0.1)
        done.basis = basis_of(keys[:-1]) if keys[1:] else 0
        say(desk, "a", done)
        Facts(desk.cluster).record(desk.cluster.result(key), Fact.OWN_FILES, UNSTAMPED)
    desk.wait(3)
    (desk := desk.restarted()).client(1)
    desk.worker("a", inventory=[workers.Held(key, key, 28, key, 0, False) for key in keys])
    desk.wait(3)
    assert all(desk.cluster.result(key).ready for key in keys)
    assert (keys[-1], keys[-1]) in desk.to_save


def test_a_step_that_clears_is_not_kept_without_those_that_fill():
    effects, none = Effects(lambda _: b""), serialize(None).checksum()
    effects.mark(TaskSpec(1, "clear", 0, [], b""), "clear", 1, is_held=True)
    effects.mark(TaskSpec(2, "fill", 0, [1], b""), "fill", 1, is_held=True)
    told = effects.completed([(Fact.CHECKSUM, 1, none), (Fact.CHECKSUM, 2, 7)])
    assert [key for fact, key, _ in told if fact == Fact.KEPT] != [1]
