"""Finds the calls that return nothing, and so are made for their effect."""

from __future__ import annotations

import dis
import inspect
from functools import lru_cache
from itertools import pairwise
from types import CodeType, FunctionType
from typing import Any

import numpy as np

from slackwater.graph.topology import Topology

_SUSPENDS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR


def procedures(topology: Topology) -> list[int]:
    """A chain ends at each. Its result is then kept, where a later step's might be made again."""
    found = {id(each) for each in topology.functions if _is_procedure(each)}
    if not found:
        return []
    is_call = topology.by_node(lambda node: id(getattr(node, "func", 0)) in found)
    return np.flatnonzero(is_call).tolist()


def _is_procedure(function: Any) -> bool:
    return type(function) is FunctionType and _returns_nothing(function.__code__)


@lru_cache(maxsize=1024)
def _returns_nothing(code: CodeType) -> bool:
    def returns_something(before: dis.Instruction, last: dis.Instruction) -> bool:
        if last.opname == "RETURN_CONST":
            return last.argval is not None
        is_none = before.opname == "LOAD_CONST" and before.argval is None
        return last.opname == "RETURN_VALUE" and (last.is_jump_target or not is_none)

    pairs = pairwise(dis.get_instructions(code))
    return not (code.co_flags & _SUSPENDS or any(returns_something(*pair) for pair in pairs))
