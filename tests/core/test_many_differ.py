"""A worker is lost with many results that differ when remade, and that share what follows.

Work is counted in lines of the scheduler's code, so the machine's speed plays no part.
"""

import sys
from itertools import count, pairwise

import pytest
from core.graph_rig import Rig, sent, state

from slackwater.core.scheduler.base import chores
from slackwater.protocol.base import Cause
from slackwater.protocol.workers import Damaged, Done, Run


def chain(made, sources):
    last = made()
    for source in sources:
        last = made(last, source)
    return last


def wide(made, sources):
    return made(*sources)


def fan(made, sources):
    middle = made(*sources)
    return made(*(made(middle) for _ in sources))


def maps_and_a_long_tail(made, sources):
    last = made(*map(made, sources))
    for _ in sources:
        last = made(last)
    return last


def recover(rig, sources, top):
    """Each source gives new bytes each time. Checks that `top` ends up made from the last ones."""
    checksums, basis, worker = count(1 << 40), {}, rig.cluster.workers["b"]
    rig.kill("a")
    for turn in count():
        assert turn < 20 * len(sources)
        worker.outbox.clear()
        if task := next(iter(worker.assigned.values()), None):
            basis[task] = [dep.checksum for dep in task.deps]
            rig.finish(task.result, next(checksums))
        elif top.ready and all(each.ready or each.error for each in sources):
            break
        if not task or turn % 200 == 0:
            rig.pass_time(0.25)
    assert all(used == [dep.checksum for dep in task.deps] for task, used in basis.items())


def lines_to_recover(shape, size, is_delivered):
    rig, lines = Rig("a"), count()
    rig.waits = False
    validate, rig.engine.validate = rig.engine.validate, lambda: None
    sources = [rig.made() for _ in range(size)]
    rig.join("b")
    top = shape(lambda *inputs: rig.made(*inputs, on="b"), sources)
    first = top.checksum
    if is_delivered:
        rig.collect(top)

    def trace(frame, event, _):
        next(lines)
        return trace if "slackwater" in frame.f_globals.get("__name__", "") else None

    former = sys.gettrace()
    sys.settrace(trace)
    try:
        recover(rig, sources, top)
    finally:
        sys.settrace(former)
    validate()
    causes = {each.error and each.error.cause for each in sources}
    assert causes == {Cause.DIVERGED if is_delivered else None}
    assert (top.checksum == first) == is_delivered
    return next(lines)


@pytest.mark.parametrize(
    ("shape", "is_delivered"),
    [
        (chain, False),
        (chain, True),
        (wide, False),
        (fan, True),
        (maps_and_a_long_tail, False),
    ],
)
def test_the_work_grows_no_faster_than_the_graph(shape, is_delivered):
    small, large = (lines_to_recover(shape, size, is_delivered) for size in (500, 1500))
    assert large < 4 * small


def test_a_wide_task_does_not_start_again_for_each_input_that_is_replaced():
    rig = Rig("a")
    rig.waits = False
    sources = [rig.made() for _ in range(600)]
    holder, other = rig.cluster.workers["a"], rig.join("b")
    top = rig.made(*sources, on="b")
    other.outbox.clear()
    for source in sources[:20]:
        rig.say(holder, Damaged(source.key, source.holders[holder]))
        rig.finish(source, source.checksum + 1)
    rig.pass_time(1)
    assert state(top) == "running"
    assert [run.key for run in sent(other, Run)].count(top.key) == 1


def test_undoing_is_done_in_slices(monkeypatch):
    rig = Rig("a", "b")
    rig.waits = False
    source = rig.made(on="a", allow_other_workers=True)
    derived = [rig.made(source, on="b") for _ in range(40)]
    rig.submit(source, *derived, resources={"LATER": 1})
    rig.kill("a")
    rig.pass_time(10)
    monkeypatch.setattr(chores, "TASKS_AT_ONCE", 4)
    rig.engine.worker_said(source.task.worker, [Done(source.key, 9, source.size, 99, 0, 0.1)])
    assert sum(not each.ready for each in derived) <= 8
    undone = [0]
    while rig.engine.busy:
        assert source.checksum != 99 or not any(each.checksum for each in derived)
        rig.engine.advance()
        undone.append(sum(not each.ready for each in derived))
    assert max(after - before for before, after in pairwise(undone)) <= 8
    assert (source.checksum, undone[-1]) == (99, 40) and all(e.task.active for e in derived)
    rig.engine.validate()
