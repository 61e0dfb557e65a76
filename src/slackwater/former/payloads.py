"""Payloads that say themselves that their task must store its result as its release did.

Its checksum is on record, so it has to come out with the same bytes. Each is a pickle that calls a
function here as it is loaded. That arranges the process until the task ends, and gives the steps.
"""

from __future__ import annotations

import pickle
import sys
from functools import partial
from importlib import import_module
from types import ModuleType
from typing import Any

from slackwater import program
from slackwater.former import meanings
from slackwater.program import CALL, CARRIED, CONSTANT, INPUT
from slackwater.serialization import canonical, in_former_way
from slackwater.serialization.storing import former_meaning, in_first_way

Steps = list[tuple[Any, ...]]

_EXCHANGE_MODULES = ("arrays", "bags", "frames", "steps")


def of_task(payload: bytes) -> bytes:
    return pickle.dumps(canonical.Call(_steps, (payload,)), 5)


def of_02_exchange(payload: bytes) -> bytes:
    return pickle.dumps(canonical.Call(_exchanging_steps, (payload,)), 5)


def of_member(steps: Steps, places: list[int]) -> bytes:
    """Its steps number their inputs among a whole tile's, and it takes those at these `places`."""
    return pickle.dumps(canonical.Call(_member_steps, (steps, places)), 5)


def of_04_task(payload: bytes) -> bytes:
    return pickle.dumps(canonical.Call(_04_steps, (payload,)), 5)


def of_01_task(payload: bytes) -> bytes:
    return pickle.dumps(canonical.Call(_01_steps, (payload,)), 5)


def _01_steps(payload: bytes) -> Steps:
    program.until_unloaded.append(partial(in_first_way.set, False))
    in_first_way.set(True)
    return _steps(payload)


def _04_steps(payload: bytes) -> Steps:
    _store_as_04()
    steps: Steps = pickle.loads(payload)
    return steps


def _store_as_04() -> None:
    program.until_unloaded.append(partial(former_meaning.set, None))
    former_meaning.set(meanings.meaning_of)


def _store_as_formerly() -> None:
    _store_as_04()
    program.until_unloaded.append(partial(in_former_way.set, False))
    in_former_way.set(True)


def _steps(payload: bytes) -> Steps:
    _store_as_formerly()
    steps: Steps = pickle.loads(payload)
    return steps


def _member_steps(steps: Steps, places: list[int]) -> Steps:
    _store_as_formerly()
    positions = {place: position for position, place in enumerate(places)}
    plain: Steps = []
    for name, taken, expression, *flags in steps:
        inputs = [positions[place] for place in taken]
        run = partial(_evaluate_in_tile, expression, taken)
        call = CALL, (), (CONSTANT, run), (CARRIED,), *((INPUT, at) for at in inputs)
        plain.append((name, inputs, call, *flags))
    return plain


def _evaluate_in_tile(expression: Any, places: list[int], carried: Any, *values: Any) -> Any:
    return program.evaluate(expression, carried, dict(zip(places, values, strict=True)))


class _StandIn(ModuleType):
    """Imports 0.2's module only when it is used, as that may bring pandas."""

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return getattr(import_module(self.__name__.replace(".", ".former.", 1)), name)


def _exchanging_steps(payload: bytes) -> Steps:
    """Pickles find their functions through `sys.modules`, so those are 0.2's for this task."""
    names = [f"slackwater.exchange.{each}" for each in _EXCHANGE_MODULES]
    program.until_unloaded.append(partial(_put_back, {n: sys.modules.get(n) for n in names}))
    program.forget_functions()
    sys.modules.update({name: _StandIn(name) for name in names})
    return _steps(payload)


def _put_back(modules: dict[str, ModuleType | None]) -> None:
    program.forget_functions()
    for name, module in modules.items():
        if module is None:
            del sys.modules[name]
        else:
            sys.modules[name] = module
