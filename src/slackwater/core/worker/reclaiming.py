"""Frees memory for whoever is first in line, by the gentlest means that will do.

It never ends a task. The means, in order:

1. Take back what processes were granted and don't use, and the heap that they have freed.
   Replace idle ones that leak.
2. Spill or drop results that no task here wants.
3. Give up gathers that wait for lost blocks.
4. Have idle processes give up their free heap and caches.
5. Spill the inputs of queued tasks.
6. End idle processes that have grown or are spare, and then holders that no task is using.
"""

from __future__ import annotations

from collections.abc import Iterable
from enum import Enum

from slackwater.core.worker.processes.process import Process, State
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.memory import LEAST_FREE_HEAP

# Waiting this long for running tasks costs about as much as a new process's imports.
PATIENCE_SECONDS = 0.5
RECOUNT_SECONDS = 0.1  # between looks at what a running task has freed, while another waits


class When(Enum):
    """When the memory that was asked for will be there."""

    NOW = "now"  # or something else has changed, so that the line must be looked at again
    SOON = "soon"  # the disk, a peer or an idle process is freeing it
    AFTER_TASKS = "after tasks"  # only a running task's end can free it
    NEVER = "never"  # unless a task that is itself waiting is ended


def reclaim(
    store: Store, slots: Slots, short: int, own: Process | None, inputs: Iterable[int], since: float
) -> When:
    """Frees `short` more bytes for the task that has waited for `own` from time `since`.

    That task's `inputs` stay in memory.
    """
    ledger = store.ledger
    target = ledger.available + short
    working = [s for s in slots.everyone if s.task and s.waiting_since is None and s is not own]
    if take_back(slots, short, own) or slots.stop_leaks(room=0):
        return When.SOON
    enough = store.evict(short)
    if not enough and store.give_up_stalled():
        return When.NOW
    if not enough:
        counting = [slots.recount(slot, 0, RECOUNT_SECONDS) for slot in working]
        slots.shrink_idle()
        if any(counting) or any(map(_is_about_to_rest, slots.everyone + slots.tree.ending)):
            return When.SOON
        patient = bool(working) and store.now - since < PATIENCE_SECONDS
        if (own and own.task) or not patient:
            kept = {*inputs, *(each.key for slot in working for each in slot.next_inputs)}
            enough = store.evict(target - ledger.available, kept)
    if ledger.available >= target:
        return When.NOW
    if enough or store.leaving:
        return When.SOON
    if not (patient or store.in_flight) and slots.evict(own, not working):
        return When.SOON
    if working:
        return When.AFTER_TASKS
    return When.SOON if store.in_flight else When.NEVER


def take_back(slots: Slots, short: int, own: Process | None) -> bool:
    """The first of the means alone. True while memory may still come from it."""
    everyone, least = slots.everyone, min(short, slots.share // 8)
    urgent = own is not None and own.task is not None
    idle = [slot for slot in everyone if slot.is_idle and slot is not own]
    if resting := [slot for slot in idle if slot.free_heap >= LEAST_FREE_HEAP]:
        slots.recount(max(resting, key=lambda slot: slot.free_heap), keep=0)
        return True
    for slot in everyone:
        if slot.task is None:
            if slot.is_idle and slot.allowance - slot.held - slot.free_heap >= LEAST_FREE_HEAP:
                slots.recount(slot)  # granted to a parent, or to a thread left behind
        elif slot.waiting_since is not None:
            free_heap = slot.request.free_heap if slot.request else slot.free_heap
            if free_heap >= LEAST_FREE_HEAP:
                slots.recount(slot, keep=0)
        else:  # what it could do without: for now if that is urgent, or else for good
            needed = min(slot.held + slot.free_heap, slot.expected) if urgent else slot.expected
            if slot.allowance - needed >= least:
                slots.recount(slot, slot.expected, RECOUNT_SECONDS)
    return any(slot.recounting for slot in everyone)


def _is_about_to_rest(slot: Process) -> bool:
    return slot.state not in (State.IDLE, State.RUNNING) and not _waits_for_memory(slot)


def _waits_for_memory(slot: Process) -> bool:
    """Itself, or because the process that is to fork it does."""
    origin = None if slot.was_up else slot.origin
    return slot.request is not None or (origin is not None and _waits_for_memory(origin))
