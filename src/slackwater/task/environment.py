"""The environment that a task process starts in. The worker imports this, so it stays light."""

from __future__ import annotations

from collections.abc import Mapping

from slackwater.config.limits import MIB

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
        "PYTHONHASHSEED": "0",
        "ARROW_DEFAULT_MEMORY_POOL": "system",  # the default pool escapes the memory limit
        "MALLOC_ARENA_MAX": "1",
        "MALLOC_MMAP_THRESHOLD_": str(mmap_threshold),
        "MALLOC_TRIM_THRESHOLD_": str(4 * mmap_threshold),
    }
    environment = {**_THREADS, **base, **required}
    environment.pop("SLACKWATER_TOKEN", None)
    return environment
