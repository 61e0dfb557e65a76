"""Has each load of an Enum that comes by value undo changes to its members' values.

cloudpickle keeps one class for all the pickles of it. A load sets its attributes again, but not
those of its members, which are then looked up by value.
"""

from __future__ import annotations

import contextlib
import enum
from typing import Any


def restore_on_load(cloudpickle: Any) -> None:
    look_up = cloudpickle._lookup_class_or_track

    def look_up_and_restore(tracker: str | None, loaded: type) -> Any:
        known = look_up(tracker, loaded)
        if known is not loaded and isinstance(loaded, enum.EnumMeta):
            members: dict[str, Any] = dict(loaded.__members__)
            for name, member in members.items():
                with contextlib.suppress(Exception):  # such as an array, which has no plain truth
                    value = member._value_
                    if type(value) in (list, dict, set) and known[name]._value_ != value:
                        known[name]._value_ = value
        return known

    cloudpickle._lookup_class_or_track = look_up_and_restore
