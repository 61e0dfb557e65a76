"""A writer's end, behind a lineage that is longer than one turn's slice."""

import pytest
from core.graph_rig import Rig

from slackwater.core.scheduler.base import chores
from slackwater.protocol.base import basis_of
from slackwater.protocol.workers import Done


@pytest.mark.xfail(strict=True, reason="journal/bugs/first-writer-marks-its-lineage-in-one-turn.md")
def test_a_writers_lineage_is_marked_a_slice_at_a_time(monkeypatch):
    rig = Rig("a")
    lineage = [rig.made()]
    for _ in range(30):
        lineage.append(rig.made(lineage[-1]))
    writer = rig.submit(lineage[-1], writes=True)
    monkeypatch.setattr(chores, "TASKS_AT_ONCE", 4)
    monkeypatch.setattr(chores, "INPUTS_AT_ONCE", 4)
    done = Done(writer.key, 1, 1, 1, basis_of([lineage[-1].checksum]), 0.1, b"x")
    rig.engine.worker_said(writer.task.worker, [done])
    assert 0 < sum(each.task.is_built_on for each in lineage) < len(lineage)
