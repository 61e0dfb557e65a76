"""A worker goes on if its base is killed before that has forked a template."""

from slackwater.core.worker.effects import End, Start
from slackwater.core.worker.events import Ended, SlotDied
from slackwater.protocol.tasks import Run
from tests.core.test_processes import ANN, Forking


def test_forks_of_the_dead_do_not_replace_each_other_for_ever():
    node = Forking(1)
    line = node.slots.setup.everyones
    base = node.start(sets_up=True)
    node.settle = lambda: None  # so that the template is ordered, but does not come up
    node.answer = lambda: node.says(0)
    node.end(base)
    doomed = [base.index]
    node.tell(Run(1, 0, b"", [], 1, 0, 0, False, 0, user=ANN, sets_up=True))
    for _ in range(20):
        for each in node.take(Start | End):
            if isinstance(each, End):
                node.tell(Ended(each.slot))
            elif each.parent is not None:  # which is dead, or never lived
                doomed.append(each.slot)
        if not doomed:
            break
        node.tell(SlotDied(doomed.pop(0), -9))
        node.says(0)
    assert not doomed and line.base.origin is None
