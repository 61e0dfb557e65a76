"""Names GPUs as CUDA does."""

from __future__ import annotations

from collections.abc import Iterable
from pathlib import Path

GPU_VARIABLE = "CUDA_VISIBLE_DEVICES"


def named(numbers: Iterable[int], visible: str | None) -> str:
    """That variable for these among the `visible` ones. Numbers past the last start again."""
    if visible is None:
        names = [str(n) for n, _ in enumerate(Path("/dev").glob("nvidia[0-9]*"))]
    elif not (names := visible.replace(",", " ").split()):
        return ""
    return ",".join(dict.fromkeys(names[e % len(names)] if names else str(e) for e in numbers))
