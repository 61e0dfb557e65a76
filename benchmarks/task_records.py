"""Compares three ways to keep the scheduler's tasks, on the work of one finished task each."""

from __future__ import annotations

import gc
import time
import tracemalloc
from array import array
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from msgspec import Struct

TASKS = 1_000_000


class Untracked(Struct, gc=False, eq=False):
    deps: tuple[Any, ...]
    state: int = 0
    refs: int = 2
    size: int = 0


@dataclass(slots=True, eq=False)
class Tracked:
    deps: tuple[Any, ...]
    state: int = 0
    refs: int = 2
    size: int = 0


def records(kind: Callable[..., Any]) -> Callable[[], None]:
    tasks = {0: kind(())}
    for key in range(1, TASKS):
        tasks[key] = kind((tasks[0], tasks[key - 1]))

    def finish_all() -> None:
        for key in range(TASKS):
            task = tasks[key]
            task.state, task.size = 4, 1024
            for dep in task.deps:
                if dep.state == 4:
                    dep.refs -= 1

    return finish_all


def arrays() -> Callable[[], None]:
    state, refs, size = (array("q", bytes(8 * TASKS)) for _ in range(3))
    edges = array("q", (dep for key in range(TASKS) for dep in (0, max(key - 1, 0))))
    starts = array("q", range(0, 2 * TASKS + 1, 2))

    def finish_all() -> None:
        for key in range(TASKS):
            state[key], size[key] = 4, 1024
            for dep in edges[starts[key] : starts[key + 1]]:
                if state[dep] == 4:
                    refs[dep] -= 1

    return finish_all


def timed(work: Callable[[], object]) -> float:
    began = time.process_time()
    work()
    return time.process_time() - began


if __name__ == "__main__":
    gc.disable()
    builders = {
        "arrays": arrays,
        "objects": lambda: records(Tracked),
        "untracked structs": lambda: records(Untracked),
    }
    for name, build in builders.items():
        tracemalloc.start()
        finish = build()
        held = tracemalloc.get_traced_memory()[0] // TASKS
        tracemalloc.stop()
        seconds = timed(finish)
        gc.collect()
        print(f"{name}: {seconds:.2f} us, {held} bytes, collection {timed(gc.collect):.3f} s")
        del finish
