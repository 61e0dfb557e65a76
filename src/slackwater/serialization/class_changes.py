"""Keeps a task's changes to a class that goes by value out of what it sends."""

from __future__ import annotations

from collections.abc import Callable, Collection
from typing import TypeVar

from slackwater.serialization import class_data, tallies
from slackwater.serialization.class_versions import Ledger, ledgers
from slackwater.serialization.values import deserialize, serialize

T = TypeVar("T")


def begin_task(key: int) -> None:
    class_data.begin_task(key, _snapshot)


def _snapshot(kind: type) -> bytes:
    return serialize(kind).tobytes()


def changes_since(began: int) -> dict[type, Ledger]:
    """The classes that a task has edited, and sent since. Each must be task-local, or put back."""
    changed = _edited_since(began)
    for kind, ledger in changed.items():
        class_data.refuse_changes(kind, ledger)
    return changed


def _edited_since(began: int) -> dict[type, Ledger]:
    sent = [] if class_data.is_client() else list(class_data.sent_at.items())
    held = {kind: ledgers[kind] for kind, at in sent if at > began}
    return {k: e for k, e in held.items() if e.is_edited and not tallies.is_former(e.stamp)}


def without_changes(store: Callable[[], T], undone: tuple[type, ...] = ()) -> T:
    """Stores a task's result, with its classes as the task was given them."""
    began = class_data.sendings
    try:
        stored = store()
    except Exception:  # perhaps over what a task-local class has gained, such as a connection
        local = {k: e for k, e in _edited_since(began).items() if e.as_loaded and k not in undone}
        if not local:
            raise
        _undo(local.values())
    else:
        if class_data.sendings == began or not (changed := changes_since(began)):
            return stored
        del stored
        _undo(changed.values())
        return store()
    return without_changes(store, (*undone, *local))


def _undo(changed: Collection[Ledger]) -> None:
    for ledger in changed:
        if ledger.changed():
            ledger.is_outdated = True
        else:
            ledger.stamp, ledger.is_edited = ledger.stamp_as_loaded, False
    for ledger in changed:
        if ledger.is_outdated:
            deserialize(memoryview(ledger.as_loaded), copy=True)
