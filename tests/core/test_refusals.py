"""Tasks that their process can't begin, as the disk is full."""

from slackwater.core.worker import events
from slackwater.core.worker.effects import Install
from slackwater.core.worker.files import STORING_SECONDS
from slackwater.protocol.base import Cause, Failure, Output
from slackwater.protocol.plugins import plugin_file
from slackwater.protocol.slots import Prepare, Raised
from slackwater.protocol.tasks import Erred, File, Recall, Returned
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


def with_refused_plugin():
    node = Busy(slots=1)
    node.tell(File(plugin_file("table"), b"a pickle", 0, 1, 7, is_new=True))
    (install,) = node.take(Install)

    def refuse(seconds):
        node.now += seconds
        node.tell(events.Installed(install.folder, "it is full"), events.Signal.TICK)
        node.settle()
        return node.take(Erred)

    refuse(0)
    return node, install.folder, refuse


def test_no_set_up_begins_without_its_plugin_and_the_worker_says_why():
    node, folder, refuse = with_refused_plugin()
    refuse(STORING_SECONDS + 1)
    node.run(1)
    assert not node.running and not any(isinstance(e.message, Prepare) for e in node.orders)
    assert node.machine.health.paused == "the plugin table can't be stored: it is full"
    assert node.machine.health.out_of_room
    node.tell(events.Installed(folder))
    after_the_pause(node)
    node.settle()
    node.says(0)
    assert not node.machine.health.paused
    assert any(isinstance(each.message, Prepare) for each in node.orders)


def test_set_up_that_needs_a_refused_plugin_waits_a_while_and_then_names_the_disk():
    node, _, refuse = with_refused_plugin()
    node.run(1, sets_up=True)
    assert not refuse(1)
    (erred,) = refuse(STORING_SECONDS)
    assert erred.failure.cause is Cause.NO_ROOM and "it is full" in erred.failure.text
