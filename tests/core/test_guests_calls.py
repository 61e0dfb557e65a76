"""A call as a guest would wait for its host's process with no limit, and the host for it."""

import pytest

from slackwater.core.scheduler.tasks.guests import send_to_elder
from tests.core.test_offspring import family


@pytest.mark.parametrize("is_call", [False, True])
def test_a_child_may_be_a_guest_unless_it_is_set_up(is_call):
    rig, parent, _, inner = family(0)
    child = rig.submit(on="a", session=inner, parent=parent.key, sets_up=is_call)
    assert send_to_elder(rig.cluster, child.task, is_last_resort=True) != is_call
