"""Tasks that their process can't begin, as the disk is full."""

from slackwater.core.worker import events
from slackwater.protocol.base import Cause, Failure, Output
from slackwater.protocol.slots import Raised
from slackwater.protocol.tasks import Erred, Recall, Returned
from tests.core.test_admission import Busy


def refused_twice():
    node = Busy(slots=1)
    for reports in 1, 0:
        node.run(1)
        node.says(0, Raised(Failure(Cause.NO_ROOM, "full"), is_refusal=True))
        assert len(node.take(Erred)) == reports and not node.take(Output)
    return node


def after_the_pause(node):
    node.now += 2
    node.tell(events.Signal.TICK)
    return node.take(Erred)


def test_other_tasks_run_while_a_second_refusal_waits():
    node = refused_twice()
    node.run(2)
    assert node.running == [2]
    assert [each.key for each in after_the_pause(node)] == [1]


def test_one_that_is_recalled_meanwhile_is_reported_once():
    node = refused_twice()
    node.tell(Recall([1], stop=True, at_once=True))
    assert not after_the_pause(node) and len(node.take(Returned)) == 1
