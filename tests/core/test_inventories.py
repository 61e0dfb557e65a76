"""How soon a worker that reconnects is on record as a holder."""

import time

import pytest
from core.desk import Desk

from slackwater.core.scheduler import tuning
from slackwater.core.scheduler.events import Closed
from slackwater.protocol.workers import Held

MOST_HELD = 3_000_000  # a whole night's results, if they are small


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/large-inventory-takes-cycles.md")
def test_any_inventory_takes_at_most_one_policy_cycle():
    ann = (desk := Desk()).client(1)
    ann.batch(*(specs := [ann.spec() for _ in range(20_000)]))
    inventory = [Held(spec.key, 1, 2_000, 7, 0, False) for spec in specs]
    desk.worker("a", inventory=inventory.copy())
    desk.handle(Closed("a"))
    began = time.process_time()
    desk.worker("a", inventory=inventory)
    each = (time.process_time() - began) / len(desk.cluster.workers["a"].held)
    assert each * MOST_HELD < desk.cluster.settings.policy_interval


def test_copies_that_would_take_longer_stay_on_record_through_a_reset(monkeypatch):
    monkeypatch.setattr(tuning, "COPIES_A_CYCLE", 2)
    ann = (desk := Desk()).client(1)
    inventory = [Held(ann.submit(), 1, 2_000, 7, 0, False) for _ in range(3)]
    desk.worker("a", inventory=inventory.copy())
    desk.worker("b", process=2)
    results = desk.cluster.results([each.key for each in inventory])
    desk.handle(Closed("a"))
    desk.wait(1)
    assert all(each.ready for each in results)
    desk.worker("a", inventory=inventory.copy())
    assert [list(each.holders) for each in results] == [[desk.cluster.workers["a"]]] * 3
    desk.handle(Closed("a"))
    desk.wait(desk.cluster.settings.worker_timeout + 1)
    assert not any(each.ready for each in results)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/large-inventory-takes-cycles.md"
)
def test_the_tasks_of_a_killed_worker_with_many_copies_move_within_four_seconds(monkeypatch):
    monkeypatch.setattr(tuning, "COPIES_A_CYCLE", 2)
    ann = (desk := Desk()).client(1)
    desk.worker("a", inventory=[Held(ann.submit(), 1, 2_000, 7, 0, False) for _ in range(3)])
    key = ann.submit()
    desk.worker("b", process=2)
    desk.handle(Closed("a"))
    desk.wait(3.9)
    assert "a" not in desk.cluster.workers or key not in desk.cluster.workers["a"].assigned
