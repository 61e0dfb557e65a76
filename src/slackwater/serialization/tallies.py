"""Opens the classes in what version 0.4 stored, when tasks' changes travelled part by part."""

from __future__ import annotations

import enum
import sys
from typing import Any

from slackwater.serialization.class_parts import METHODS, Parts, is_global
from slackwater.serialization.class_versions import NEVER, Stamp, edit_of

_ROOT = slice(3, 4)  # of a part's version: dicts that have the same have only gained entries


def is_former(stamp: Stamp) -> bool:
    return len(stamp.get(METHODS, NEVER)) > len(NEVER)


def with_later_parts(kind: type, own: Stamp, stamp: Stamp, values: dict[str, Any]) -> Stamp:
    """Gives the class, whose stamp is `own`, the later of those `values`."""
    parts, whole = Parts(kind, dict(vars(kind))), dict(own)
    members = kind.__members__ if isinstance(kind, enum.EnumMeta) else ()  # no `values` has them
    for name in stamp.keys() - {METHODS, *members}:
        present, value = parts.values.get(name), values.get(name)
        if is_later := edit_of(stamp, name) > edit_of(own, name):
            whole[name] = stamp[name]
        has_grown = stamp[name] != own.get(name) and stamp[name][_ROOT] == own.get(name, ())[_ROOT]
        if has_grown and isinstance(present, dict) and isinstance(value, dict):
            for key, each in value.items():
                present.setdefault(key, each)
        elif is_later and name in values and is_global(name):
            parts.set_global(name, value)
        elif is_later and name in values:
            type.__setattr__(kind, name, value)
        elif is_later and name in vars(kind):
            type.__delattr__(kind, name)
    return whole


class Tally:
    """An attribute that tasks added to side by side. Stored values name this class."""

    name: str
    value: Any

    def __get__(self, instance: Any, kind: type) -> Any:
        """Libraries that list a class's attributes get the value."""
        code = sys._getframe(1).f_code
        if self.name not in (*code.co_names, *code.co_consts):
            return self.value
        raise RuntimeError(
            f"{kind.__name__}.{self.name} is incomplete: tasks have added to it side by side, each "
            "in its own copy of the class. To start afresh, assign it"
        )
