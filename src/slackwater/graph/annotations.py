"""Turns `dask.annotate` into task options."""

from __future__ import annotations

import warnings
from collections.abc import Hashable, Iterable, Mapping
from difflib import get_close_matches
from numbers import Real
from typing import Any

import msgspec
import numpy as np

from slackwater.dask_compat import marks
from slackwater.dask_compat.lifetimes import lifetime_of
from slackwater.graph.batch import GraphError
from slackwater.graph.edges import Numbers
from slackwater.graph.topology import Topology
from slackwater.protocol.clients import Options

SUPPORTED = ("priority", "retries", "workers", "allow_other_workers", "resources", "cache")
MOST_OF_A_RESOURCE = 1e30


def assign_options(
    topology: Topology,
    base: Options | None,
    everywhere: Mapping[str, Any],
    by_key: Mapping[str, Mapping[Hashable, Any]],
) -> tuple[list[Options | None], Numbers | None]:
    """Returns the distinct options and, if there are several, each node's index among them."""
    warn_of_slips({*everywhere, *by_key})
    everywhere = {name: everywhere[name] for name in SUPPORTED if name in everywhere}
    by_key = {name: by_key[name] for name in SUPPORTED if name in by_key}
    given = {name: value for name, value in everywhere.items() if value is not None}
    if fixed := {name: _clean(name, v) for name, v in given.items() if not callable(v)}:
        base = msgspec.structs.replace(base or Options(), **fixed)
    varying = [
        (name, {key: value(key) for key in map(topology.key, range(len(topology.keys)))})
        for name, value in everywhere.items()
        if callable(value)
    ]
    changes: dict[int, dict[str, Any]] = {}
    for name, values in (*varying, *by_key.items()):
        for key, value in values.items():
            if value is not None and (number := topology.number(key)) >= 0:
                changes.setdefault(int(topology.target[number]), {})[name] = _clean(name, value)
    if not changes:
        return [base], None
    choices, seen = [base], {msgspec.msgpack.encode(base or Options()): 0}
    kinds = np.zeros(len(topology.keys), dtype=np.int32)
    for number, change in changes.items():
        options = msgspec.structs.replace(base or Options(), **change)
        kinds[number] = kind = seen.setdefault(msgspec.msgpack.encode(options), len(seen))
        if kind == len(choices):
            choices.append(options)
    return choices, kinds


def warn_of_slips(names: Iterable[str]) -> None:
    """Dask lets anyone annotate for their own purposes, so only a likely slip is pointed out."""
    for name in set(names).difference(SUPPORTED, marks.ANNOTATIONS):
        for meant in get_close_matches(str(name), SUPPORTED + marks.ANNOTATIONS, n=1, cutoff=0.75):
            warnings.warn(
                f"the annotation {name!r} has no effect; is {meant!r} meant?", stacklevel=3
            )


def resource_amounts(given: Any) -> dict[str, float]:
    if not isinstance(given, Mapping) or not all(
        isinstance(name, str)
        and isinstance(amount, Real)
        and 0 <= float(amount) <= MOST_OF_A_RESOURCE
        for name, amount in given.items()
    ):
        raise GraphError(f"resources must be amounts by name, like {{'GPU': 1}}, not {given!r}")
    return {name: float(amount) for name, amount in sorted(given.items())}


def _clean(name: str, value: Any) -> Any:
    if name == "resources":
        return resource_amounts(value)
    if name == "cache":
        return lifetime_of(value)
    if name == "allow_other_workers":
        return bool(value)
    if name == "workers":
        several = isinstance(value, list | tuple | set | frozenset)
        return sorted(str(worker).strip() for worker in (value if several else [value]))
    lowest = 0 if name == "retries" else -(1 << 31)
    if not isinstance(value, Real) or not lowest <= float(value) < 1 << 31 or value % 1:
        raise GraphError(
            f"the annotation {name!r} must be a whole number from {lowest} to {(1 << 31) - 1}, "
            f"not {value!r}"
        )
    return int(float(value))
