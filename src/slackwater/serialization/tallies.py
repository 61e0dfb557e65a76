"""A class's count or list that tasks have added to side by side, and so is short in every copy.

It can still be added to, so a class that keeps one fails nothing. Reading it raises.
"""

from __future__ import annotations

import dis
import functools
import itertools
import operator
import sys
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType
from typing import Any

from slackwater.serialization import contents

_LOADS = "LOAD_ATTR", "LOAD_METHOD"
_JUMPS_IF_TRUE = "POP_JUMP_FORWARD_IF_TRUE", "POP_JUMP_IF_TRUE"
_ADDING = frozenset({"append", "appendleft", "extend", "insert", "add"})
_OPERATORS = frozenset({"+", "-", "*", "|"})


def _keeping(apply: Callable[[Any, Any], Any]) -> Callable[[Tally, Any], Tally]:
    return lambda self, other: Tally(self.name, apply(self.value, other))


class Tally:
    """Stands for the attribute, until that is assigned. Stored values name this class."""

    def __init__(self, name: str, value: Any) -> None:
        self.name, self.value = name, value

    def __get__(self, instance: Any, kind: type) -> Any:
        """Libraries that list a class's attributes get the value, as does code that adds to it."""
        frame = sys._getframe(1)
        code, additions = frame.f_code, _additions(frame.f_code)
        if self.name in additions:
            is_stored_again = instance is None and frame.f_lasti in additions[self.name]
            return self if is_stored_again else self.value
        if self.name not in (*code.co_names, *code.co_consts) or _updates(code, self.name):
            return self.value
        raise RuntimeError(
            f"{kind.__name__}.{self.name} is incomplete: tasks have added to it side by side, each "
            "in its own copy of the class. Have tasks return what is to be added up. If this "
            "code needs no total, read it in the method that adds to it, or keep it in the "
            "instance. To start afresh, assign it"
        )

    __add__, __iadd__ = _keeping(operator.add), _keeping(operator.iadd)
    __sub__, __isub__ = _keeping(operator.sub), _keeping(operator.isub)
    __mul__, __imul__ = _keeping(operator.mul), _keeping(operator.imul)
    __or__, __ior__ = _keeping(operator.or_), _keeping(operator.ior)


def is_short(kind: type, name: str, are_alike: bool) -> bool:
    """Whether an attribute that has been changed side by side lacks what one side added.

    What is only ever assigned is right as the last task left it. So is what both sides have made
    alike, if to add it again would change nothing: a set, or what is filled only while it is empty.
    """
    if isinstance(value := vars(kind)[name], Tally):
        return True
    if are_alike and type(value) is set:
        return False
    is_table = type(value) is dict  # whose `update` assigns
    return any(
        (name in _additions(code) or (not is_table and _updates(code, name)))
        and not (are_alike and _only_fills(code, name))
        for code in _codes([*kind.__mro__, *kind.__subclasses__(), *_in_script()])
    )


@functools.lru_cache(maxsize=4096)
def _only_fills(code: CodeType, name: str) -> bool:
    """Whether it adds to the attribute only under an `if not` of it."""
    steps = [e for e in dis.get_instructions(code) if e.opname not in ("TO_BOOL", "EXTENDED_ARG")]
    skipped = range(0)
    for step, after in itertools.pairwise(steps):
        if step.opname in _LOADS and step.argval == name and step.offset not in skipped:
            if after.opname in _JUMPS_IF_TRUE and after.argval > after.offset:
                skipped = range(after.offset, after.argval)
            elif after.opname != "RETURN_VALUE":
                return False
    return True


def _in_script() -> list[Any]:
    found = [e for e in list(vars(sys.modules["__main__"]).values()) if _is_code(e)]
    return [each for each in found if each.__module__ == "__main__"]


def _is_code(value: Any) -> bool:
    return issubclass(type(value), type | FunctionType)


def _codes(holders: Iterable[Any]) -> Iterator[CodeType]:
    stack, met = list(holders), set()
    while stack:
        if id(each := stack.pop()) in met:
            continue
        met.add(id(each))
        if type(each) is CodeType:
            yield each
            stack += [inner for inner in each.co_consts if type(inner) is CodeType]
        elif type(each) is FunctionType:
            stack += each.__code__, vars(each).get("__wrapped__")
        elif issubclass(type(each), type):
            stack += [f for one in list(vars(each).values()) for f in contents.functions_of(one)]


def _updates(code: CodeType, name: str) -> bool:
    return f"{name}.update" in _additions(code)


@functools.lru_cache(maxsize=4096)
def _additions(code: CodeType) -> dict[str, list[int]]:
    """The attributes that it adds to, with the offsets of the loads whose sums it stores in them.

    An expression begins where its first operand does, which ties an operation to its attribute.
    """
    found: dict[str, list[int]] = {}
    loads: dict[Any, list[dis.Instruction]] = {}
    steps = list(dis.get_instructions(code))
    for at, step in enumerate(steps):
        start = step.positions and (step.positions.lineno, step.positions.col_offset)
        if step.opname in _LOADS:
            chain = loads.setdefault(start, [])
            if chain and step.argval in _ADDING:
                found.update({each.argval: found.get(each.argval, []) for each in chain})
            elif chain and step.argval == "update":
                found[f"{chain[-1].argval}.update"] = []
            chain.append(step)
        elif step.opname == "BINARY_OP" and step.argrepr.removesuffix("=") in _OPERATORS:
            rest = list(_until_stored(itertools.islice(steps, at, None)))
            store, names = rest[-1], [each.argval for each in rest if "_ATTR" in each.opname]
            for load in loads.get(start, ()):
                if step.argrepr.endswith("=") or load.argval in names:
                    is_stored = (store.opname, store.argval) == ("STORE_ATTR", load.argval)
                    found.setdefault(load.argval, []).extend([load.offset] * is_stored)
    return found


def _until_stored(steps: Iterable[dis.Instruction]) -> Iterator[dis.Instruction]:
    for step in steps:
        yield step
        if step.opname.startswith(("STORE_", "POP_", "RETURN_")):
            return
