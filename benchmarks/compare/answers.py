"""References that are worked out once, and kept in a file for each job and size."""

from __future__ import annotations

import inspect
from dataclasses import replace
from pathlib import Path

import msgspec

from benchmarks.compare.catalogue import workload_class
from benchmarks.compare.driver import Result
from benchmarks.compare.trial import Conditions, run_reference
from slackwater.bench import kernels
from slackwater.bench.workload import Size, Workload, digest


def expected_answer(name: str, size: Size, conditions: Conditions) -> Result:
    kept = _file(name, size)
    if kept.exists():
        return msgspec.json.decode(kept.read_bytes(), type=Result)
    result = run_reference(name, size, conditions)
    if not result.error:
        kept.parent.mkdir(parents=True, exist_ok=True)
        unfinished = kept.with_suffix(".unfinished")
        unfinished.write_bytes(msgspec.json.encode(result))
        unfinished.rename(kept)
    return result


def _file(name: str, size: Size) -> Path:
    """The name follows the workload's source too, so an edit is never held to an old answer."""
    kinds = [kind for kind in workload_class(name).__mro__ if issubclass(kind, Workload)]
    sources = [Path(each).read_bytes() for each in (*map(inspect.getfile, kinds), kernels.__file__)]
    key = digest(msgspec.json.encode(replace(size, data="", pace=0.0)), *sources)
    return Path(size.data, "answers", f"{name}-{key}.json")
