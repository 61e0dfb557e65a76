"""The environment that a task process starts in. The worker imports this, so it stays light."""

from __future__ import annotations

import os
from collections.abc import Mapping, MutableMapping
from functools import cache

from slackwater.config.limits import MIB
from slackwater.protocol.kits import KIT_VARIABLE
from slackwater.system.build import NATIVE, library
from slackwater.system.gate_page import GATE_VARIABLE

# Arrow's compute pool follows the first too.
THREAD_VARIABLES = [f"{each}_NUM_THREADS" for each in ("OMP", "OPENBLAS", "MKL", "NUMEXPR")]
_DEFAULTS = {
    **dict.fromkeys(THREAD_VARIABLES, "1"),
    "ARROW_IO_THREADS": "2",
    "ORT_DISABLE_TELEMETRY": "1",  # its open database would keep the process from being forked
}
_READ_AT_START = ("GLIBC_TUNABLES", "PYTHONHASHSEED", "PYTHONHOME", "PYTHONPATH", GATE_VARIABLE)
MODEST_HEAP = 8 * MIB, 32 * MIB, MIB // 8  # for a task's children; see `keep_heap`
LEAST_FOR_HUGE_PAGES = 384 * MIB  # for each slot; they add a few MiB to a process
_HUGE_PAGES = ":glibc.malloc.hugetlb=1"  # since glibc 2.35


def task_environment(base: Mapping[str, str], share: int) -> dict[str, str]:
    """`share` is the worker's cap, divided by its slots."""
    required = {
        "LD_PRELOAD": f"{_preloaded('gate')} {base.get('LD_PRELOAD', '')}".strip(),
        "PYTHONHASHSEED": "0",
        "ARROW_DEFAULT_MEMORY_POOL": "system",  # one heap for all, which can be trimmed
        "MALLOC_MMAP_THRESHOLD_": str(MODEST_HEAP[0]),
        "MALLOC_TRIM_THRESHOLD_": str(MODEST_HEAP[1]),
    }
    if share >= LEAST_FOR_HUGE_PAGES:
        required["GLIBC_TUNABLES"] = (base.get("GLIBC_TUNABLES", "") + _HUGE_PAGES).lstrip(":")
    environment = {**_DEFAULTS, **base, **required}
    environment.pop("SLACKWATER_TOKEN", None)
    environment.pop(GATE_VARIABLE, None)
    environment.pop(KIT_VARIABLE, None)
    return environment


def is_read_at_start(name: str) -> bool:
    """By Python, the C library or a shared import, so setting it for a job would do nothing."""
    return name in _READ_AT_START or name in _DEFAULTS or name.startswith(("LD_", "MALLOC_"))


def prepare_for_programs(environment: MutableMapping[str, str]) -> None:
    """Those that a task starts may be many and small, and may have a /proc of their own."""
    gate, *others = environment["LD_PRELOAD"].split(" ")
    if set(real := os.path.realpath(gate)).isdisjoint(" :"):  # which LD_PRELOAD can't hold
        environment["LD_PRELOAD"] = " ".join([real, *others])
    if rest := f":{environment.pop('GLIBC_TUNABLES', '')}".removesuffix(_HUGE_PAGES)[1:]:
        environment["GLIBC_TUNABLES"] = rest


@cache
def _preloaded(name: str) -> str:
    """A path with no space or colon, which stays good if the package is replaced meanwhile."""
    # In a checkout. Later, a compiler would pass the cap, or pass for an effect of some task's.
    for folder in {source.parent for source in NATIVE.glob("*/*.c")}:
        library(folder.name)
    return f"/proc/{os.getpid()}/fd/{os.open(library(name), os.O_RDONLY)}"
