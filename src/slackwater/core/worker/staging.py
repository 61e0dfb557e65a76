"""Brings a task's inputs into memory."""

from __future__ import annotations

from slackwater.config.limits import PAGE
from slackwater.core.worker.extents import footprint
from slackwater.core.worker.holdings import COPY_BOOKKEEPING
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.tasks import Input


def stage(store: Store, task: Task, inputs: list[Input], keep_free: int = 0) -> int | None:
    """Starts reading or fetching the absent inputs, all of them or none.

    Returns the bytes that are lacking for that (0 once they are on their way), or None if the
    store has another generation of one of them.
    """
    absent, awaited, size = [], [], 0
    for each in inputs:
        copy = store.copies.get(each.key)
        if copy is not None and copy.checksum != each.checksum:
            return None
        if copy is None or not copy.ready:
            awaited.append(each)
            if copy is None or copy.offset < 0:
                absent.append(each)
                size += footprint(each.size) + COPY_BOOKKEEPING
    if absent:
        task.lost_inputs |= task.losses_when_staged >= 0
        if (short := size + PAGE + keep_free - store.ledger.available) > 0:
            return short
        for each in absent:
            store.bring(each.key, each.size, each.checksum, each.hot)
    task.awaited, task.losses_when_staged = awaited, store.losses
    return 0


def have_arrived(store: Store, task: Task) -> bool:
    """Whether the inputs that were last staged are all in memory."""
    awaited, copies = task.awaited, store.copies
    while awaited and copies[awaited[-1].key].ready:
        awaited.pop()
    return not awaited
