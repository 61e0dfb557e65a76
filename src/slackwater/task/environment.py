"""The environment that a task process starts in. The worker imports this, so it stays light."""

from __future__ import annotations

import os
from collections.abc import Mapping
from functools import cache

from slackwater.config.limits import MIB
from slackwater.system.build import library
from slackwater.system.gate_page import GATE_VARIABLE

_THREADS = {
    "OMP_NUM_THREADS": "1",  # Arrow's compute pool follows this too
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "NUMEXPR_NUM_THREADS": "1",
    "ARROW_IO_THREADS": "2",
}


def task_environment(base: Mapping[str, str], memory_limit: int) -> dict[str, str]:
    # Blocks below the threshold come from heap that stays warm; glibc allows at most 32 MiB.
    mmap_threshold = min(max(memory_limit // 28, 4 * MIB), 32 * MIB)
    required = {
        "LD_PRELOAD": f"{_preloaded('gate')} {base.get('LD_PRELOAD', '')}".strip(),
        "PYTHONHASHSEED": "0",
        "ARROW_DEFAULT_MEMORY_POOL": "system",  # one heap for all, which can be trimmed
        "MALLOC_ARENA_MAX": "1",
        "MALLOC_MMAP_THRESHOLD_": str(mmap_threshold),
        "MALLOC_TRIM_THRESHOLD_": str(4 * mmap_threshold),
    }
    environment = {**_THREADS, **base, **required}
    environment.pop("SLACKWATER_TOKEN", None)
    environment.pop(GATE_VARIABLE, None)
    return environment


@cache
def _preloaded(name: str) -> str:
    """A path with no space or colon, which stays good if the package is replaced meanwhile."""
    return f"/proc/{os.getpid()}/fd/{os.open(library(name), os.O_RDONLY)}"
