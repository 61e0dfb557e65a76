"""A task starts again only once the tasks that its earlier run submitted have ended."""

import pytest

from slackwater.core.worker import events
from slackwater.protocol.slots import NeedAccess
from slackwater.protocol.tasks import ChildActed, Recall, Restarting, Returned
from tests.core.graph_rig import Rig, sent, state
from tests.core.test_seceding import Nesting


def family(generations):
    """Each runs on a worker of its own. Returns the first, the rest, and the rest's session."""
    rig = Rig("a", "b", "c")
    rig.obedient, inner = False, rig.client("ann")
    line = [rig.submit(on="a", allow_other_workers=True)]
    for name in "bc"[:generations]:
        line.append(rig.submit(on=name, session=inner, parent=line[-1].key))
    return rig, line[0], line[1:], inner


@pytest.mark.parametrize("generations", [1, 2])
def test_a_parent_waits_for_a_child_that_was_deserted_and_forgotten(generations):
    rig, parent, children, inner = family(generations)
    *ended, (worker, key) = [(each.task.worker, each.key) for each in children]
    del rig.cluster.sessions[inner.number]
    rig.release(*children)
    for its_worker, its_key in ended:
        rig.say(its_worker, Returned([its_key]))
    rig.pass_time(1)
    assert key not in rig.cluster.tasks and sent(worker, Recall)[-1].deserted
    rig.kill("a")
    rig.pass_time(1)
    assert state(parent) == "waiting" and not sent(worker, Recall)[-1].deserted
    rig.say(worker, Returned([key]))
    rig.pass_time(1)
    assert state(parent) == "running" and not rig.cluster.offspring


def test_a_worker_is_told_to_restart_a_parent_once_its_child_has_ended():
    rig, parent, (child,), _ = family(1)
    rig.engine.second_runs.offspring.release = lambda _, each: rig.engine.lifecycle.let_go(each)
    home, away, key = parent.task.worker, child.task.worker, child.key
    rig.say(home, question := Restarting(parent.key, home.runs[parent.key].number))
    rig.pass_time(1)
    assert sent(away, Recall)[-1].stop and not sent(home, Restarting)
    rig.say(away, Returned([key]))
    rig.pass_time(1)
    assert sent(home, Restarting) == [question] and parent.task.worker is home


@pytest.mark.parametrize("is_for_memory", [False, True])
def test_only_a_fault_restarts_a_parent_whose_child_has_had_an_effect(is_for_memory):
    rig, parent, (child,), _ = family(1)
    rig.engine.second_runs.offspring.release = lambda _, each: rig.engine.lifecycle.let_go(each)
    home = parent.task.worker
    rig.finish(child, had_effect=True)
    assert sent(home, ChildActed) == [ChildActed(parent.key)]
    rig.say(home, Restarting(parent.key, home.runs[parent.key].number, is_for_memory))
    rig.pass_time(1)
    assert (parent.error is not None) == is_for_memory != bool(sent(home, Restarting))


def crashed_parent():
    node = Nesting(slots=1)
    node.says(slot := node.start(1), NeedAccess())
    node.tell(events.SlotDied(slot, -9))
    node.settle()
    assert not node.running
    return node


def test_a_worker_asks_before_it_restarts_a_task_that_had_a_client():
    node = crashed_parent()
    node.tell(*node.take(Restarting))
    node.settle()
    assert node.running == [1]


@pytest.mark.parametrize("event", [Recall([1], False), events.Signal.DISCONNECTED])
def test_a_parent_that_waits_for_that_answer_can_be_given_back(event):
    node = crashed_parent()
    node.tell(event, *node.take(Restarting))
    assert not node.machine.assigned and [each.crashes for each in node.take(Returned)] == [1]
