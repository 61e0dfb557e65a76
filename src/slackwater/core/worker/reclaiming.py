"""Frees memory for whoever is first in line, by the gentlest means that will do.

It never ends a task. The means, in order:

1. While tasks keep filling their processes' heaps, let go of results that are on disk already.
2. Take back what processes were granted and don't use, and enough of the heap that they have freed.
   Replace idle ones that leak.
3. Spill or drop results that no task here wants.
4. Give up gathers that wait for lost blocks.
5. Have idle processes give up their free heap and caches.
6. Spill the inputs of queued tasks.
7. End idle processes that have grown or are spare, and then holders that no task is using.
"""

from __future__ import annotations

from collections.abc import Iterable
from enum import Enum

from slackwater.config.limits import MIB
from slackwater.core.worker.processes.process import Process, State
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.memory import LEAST_FREE_HEAP

# Waiting this long for running tasks costs about as much as a new process's imports.
PATIENCE_SECONDS = 0.5
MORE_HEAP = 32 * MIB  # than is lacking is taken back, so that a growing task seldom waits for that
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
    if spare_heaps(store, slots, short):
        return When.NOW
    short = target - ledger.available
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


def spare_heaps(store: Store, slots: Slots, short: int) -> bool:
    """The first of the means. True if it has freed that much.

    A result that is on disk is read back once, but a heap would be made anew for each task.
    """
    is_reused = any(each.reused_heap(store.now) >= LEAST_FREE_HEAP for each in slots.all)
    return is_reused and store.drop_written(short)


def take_back(slots: Slots, short: int, own: Process | None) -> bool:
    """The second of the means alone. True while memory may still come from it."""
    everyone, least = slots.everyone, min(short, slots.share // 8)
    wanted = short + MORE_HEAP
    urgent = own is not None and own.task is not None
    idle = [slot for slot in everyone if slot.is_idle and slot is not own]
    if resting := [slot for slot in idle if slot.free_heap >= LEAST_FREE_HEAP]:
        fullest = max(resting, key=lambda slot: slot.free_heap)
        slots.recount(fullest, keep=max(fullest.allowance - wanted, 0))
        return True
    for slot in sorted(everyone, key=lambda slot: -slot.free_heap):
        if slot.task is None:
            if slot.is_idle and slot.allowance - slot.held - slot.free_heap >= LEAST_FREE_HEAP:
                slots.recount(slot)  # granted to a parent, or to a thread left behind
        elif slot.waiting_since is not None:
            free_heap = slot.request.free_heap if slot.request else slot.free_heap
            if free_heap >= LEAST_FREE_HEAP:
                slots.recount(slot, keep=max(slot.allowance - wanted, 0))
        else:  # what it could do without: for now if that is urgent, or else for good
            needed = min(slot.held + slot.free_heap, slot.expected) if urgent else slot.expected
            if slot.allowance - needed >= least:
                slots.recount(slot, max(slot.expected, slot.allowance - wanted), RECOUNT_SECONDS)
        if slot.recounting and slot.free_heap >= short:  # so the others' heaps may stay
            break
    return any(slot.recounting for slot in everyone)


def _is_about_to_rest(slot: Process) -> bool:
    return slot.state not in (State.IDLE, State.RUNNING) and not _waits_for_memory(slot)


def _waits_for_memory(slot: Process) -> bool:
    """Itself, or because the process that is to fork it does."""
    origin = None if slot.was_up else slot.origin
    return slot.request is not None or (origin is not None and _waits_for_memory(origin))
