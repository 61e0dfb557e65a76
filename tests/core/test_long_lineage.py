"""A writer's end, behind a lineage that is longer than one turn's slice."""

import pytest
from core.graph_rig import Rig

from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.tasks.descent import is_known_too_late
from slackwater.protocol.base import basis_of
from slackwater.protocol.workers import Done


@pytest.fixture
def written(monkeypatch):
    """The rig and the lineage, one turn after the writer's report."""
    rig = Rig("a")
    rig.waits = False
    lineage = [rig.made()]
    for _ in range(30):
        lineage.append(rig.made(lineage[-1]))
    writer = rig.submit(lineage[-1], writes=True)
    monkeypatch.setattr(chores, "TASKS_AT_ONCE", 4)
    monkeypatch.setattr(chores, "INPUTS_AT_ONCE", 4)
    done = Done(writer.key, 1, 1, 1, basis_of([lineage[-1].checksum]), 0.1, b"x")
    rig.engine.worker_said(writer.task.worker, [done])
    rig.engine.advance()
    return rig, lineage


def test_a_writers_lineage_is_marked_a_slice_at_a_time(written):
    rig, lineage = written
    assert 0 < sum(each.task.is_built_on for each in lineage) < len(lineage)
    rig.settle()
    assert all(each.task.is_built_on for each in lineage)


def test_a_source_that_the_walk_has_yet_to_reach_can_not_be_replaced(written):
    rig, (source, *_) = written
    assert not source.task.is_built_on
    assert is_known_too_late(rig.cluster.built_on, source)


def test_the_walk_gets_past_a_result_that_is_saved_meanwhile(written):
    rig, lineage = written
    rig.engine.lifecycle.save(lineage[10], lineage[10].size)
    rig.settle()
    assert all(each.task.is_built_on for each in lineage)
