"""Commands ask a scheduler that has refused them whether it waits for an operator."""

import pytest
import uvloop

from slackwater.cli.vacancy import ask
from tests.cluster.fleet import TOKEN


def test_a_leader_does_not_take_the_question_for_garbage(fleet):
    fleet.start(0)
    with pytest.raises(OSError):
        uvloop.run(ask(fleet.address.removeprefix("tcp://"), TOKEN, False, 60))
    fleet.stop("scheduler")
    assert "can't be decoded" not in fleet.log("scheduler")
