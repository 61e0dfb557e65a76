"""Loads a task's reused inputs before it starts, and offers the large ones to the worker."""

from __future__ import annotations

import gc
import time
from collections.abc import Collection

from slackwater import program
from slackwater.protocol.live import LARGE_VALUE, Hold, Loaded
from slackwater.protocol.slots import Placed
from slackwater.system.collector import collector_paused
from slackwater.task import forking
from slackwater.task.allowance import Allowance
from slackwater.task.link import Link
from slackwater.task.live import heap
from slackwater.task.live.kept import Kept


def load_reused(
    kept: Kept, link: Link, allowance: Allowance, inputs: Collection[Placed], first: program.Step
) -> bool:
    """False if the task is left to another process: this one is stale, or is now a parent."""
    kept.make_way(inputs)
    if not (reused := [each for each in inputs if each.keep]):
        return True
    is_offering = any(each.offer for each in reused)
    if is_offering:
        kept.check(everything=True)
    lacking = [each for each in reused if not kept.has(each)]
    if kept.must_end:
        return False
    started, waited = time.perf_counter(), link.seconds_waited
    with collector_paused():
        new = [
            each for each in lacking if not each.is_absent and (kept.has(each) or kept.load(each))
        ]
        fresh = any(each.size >= LARGE_VALUE for each in new)
        if fresh or is_offering:
            costly = [each.key for each in reused if each.size >= LARGE_VALUE and kept.owns(each)]
            if costly and is_offering:
                first.import_code()  # or else each fork would
                kept.prime()
            allowance.rest(task_has_ended=False)
            offer = Loaded(costly, fresh, bool(costly) and forking.can_fork_after_tasks())
            if isinstance(link.exchange(offer), Hold):
                kept.bequeath(inputs)
                gc.freeze()
                heap.share_numbers()
                return False
    link.seconds_waited = waited + time.perf_counter() - started  # similar tasks won't take it
    return True
