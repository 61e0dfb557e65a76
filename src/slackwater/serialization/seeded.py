"""Finds the global random generators whose state a class's methods never read.

Each method that names one seeds it first, so it is of no account where a task has left it.
"""

from __future__ import annotations

import dis
import functools
import random
import sys
from itertools import pairwise
from types import BuiltinMethodType, CodeType, MethodType
from typing import Any

from slackwater.serialization import contents
from slackwater.serialization.class_parts import METHODS, Parts, is_global

_JUMPS = frozenset(dis.hasjrel)


def parts_in(parts: Parts) -> set[str]:
    """The globals that are such generators, or their methods, as after `from random import`."""
    groups: dict[int, dict[str, Any]] = {}
    for part, value in parts.values.items():
        if (generator := _generator_of(value)) is not None:
            groups.setdefault(id(generator), {})[part] = value
    found: set[str] = set()
    for group in groups.values():
        methods = [(p.rpartition(" ")[2], getattr(v, "__name__", "")) for p, v in group.items()]
        codes = (each for each in parts.values[METHODS] if type(each) is CodeType)
        if all(map(is_global, group)) and all(_seeds_first(e, tuple(methods)) for e in codes):
            found.update(group)
    return found


def _generator_of(value: Any) -> Any:
    if type(value) in (MethodType, BuiltinMethodType):
        value = value.__self__
    legacy = getattr(sys.modules.get("numpy.random"), "RandomState", None)
    return value if type(value) in (random.Random, legacy) else None


@functools.lru_cache(maxsize=1024)
def _seeds_first(code: CodeType, methods: tuple[tuple[str, str], ...]) -> bool:
    """Or never uses it. `methods` has each global's name, and its method's, or "" if none."""
    named = dict(methods)
    if not _uses(code, named):
        return True
    uses = []
    for step, following in pairwise(dis.get_instructions(code)):
        if step.opname == "LOAD_GLOBAL" and step.argval in named:
            is_method = following.opname in ("LOAD_ATTR", "LOAD_METHOD")
            uses.append(named[step.argval] or (is_method and following.argval))
        elif step.opname == "POP_TOP" and uses:  # which ends a statement
            return uses == ["seed"]
        elif (step.opcode in _JUMPS and not uses) or _uses(step.argval, named):
            break
    return False


def _uses(code: Any, named: dict[str, str]) -> bool:
    return type(code) is CodeType and not named.keys().isdisjoint(contents.globals_in(code))
