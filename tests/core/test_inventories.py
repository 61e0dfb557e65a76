"""How soon a worker that reconnects is on record as a holder."""

import time

import pytest
from core.desk import Desk

from slackwater.core.scheduler.base.events import Closed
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
