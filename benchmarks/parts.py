"""python -m benchmarks.parts: real array graphs in the simulator, with and without their parts.

The graphs go through the client's compiler, and their tasks take a time that follows their bytes.
journal/parts.md has the record.
"""

from __future__ import annotations

import argparse
from collections.abc import Callable
from functools import partial
from typing import Any
from unittest.mock import patch

import dask
import dask.array as da
import numpy as np
import xarray as xr
from dask.base import collections_to_expr
from dask.core import flatten

from benchmarks.placement import Scenario
from simulator.client import Client, Wait
from simulator.exchanges import exchange
from simulator.work import Habits, Task
from slackwater.config.limits import GIB, INLINE_BYTES, MIB
from slackwater.dask_compat.exchanges import declaring
from slackwater.graph import compile_graph, deals
from slackwater.graph.edges import Edges
from slackwater.graph.parts import estimate
from slackwater.protocol.clients import TaskSpec

SLOTS, MEMORY, KEPT, BLOCK = 4, 2 * GIB, 3 * GIB, 32 * MIB  # memory and data are a worker's
READ_RATE, COPY_RATE, LEAST_SECONDS = 130e6, 2e9, 0.002


def _field(total: int, times: int, seed: int = 0) -> Any:
    """Bands of 409 rows, each of `times` blocks."""
    shape = 10 * times, 409 * max(total // (times * BLOCK), 2), 1024
    return da.random.default_rng(seed).random(shape, chunks=(10, 409, -1))


def _series(x: Any) -> Any:
    return x.rechunk((-1, 4090 // len(x), -1))


def anomalies(total: int) -> Any:
    smooth = _field(total, 48).map_overlap(np.negative, depth={1: 1}, boundary={1: 0})
    months = {"month": ("day", np.arange(480) // 10 % 12)}
    data = xr.DataArray(smooth, dims=("day", "row", "column"), coords=months).groupby("month")
    series = _series((data - data.sum().chunk(month=-1)).data)
    model = dask.delayed(np.sum)(series[:4].sum(axis=(1, 2)))
    return da.map_blocks(np.add, series, model, dtype=float).sum(axis=(1, 2))


def kept_series(total: int) -> Any:
    series = _series(_field(total, 24))
    return (series - series.mean()).std(axis=0)


def two_fields(total: int) -> Any:
    return (_series(_field(total // 2, 24)) * _series(_field(total // 2, 24, 1))).sum(axis=0)


def squares(total: int) -> Any:
    side = 1024 * round((total / (32 * BLOCK)) ** 0.5)
    x = da.random.default_rng(0).random((128, side, side), chunks=(4, 1024, 1024))
    smooth = x.map_overlap(np.negative, depth={1: 2, 2: 2}, boundary="reflect")
    return smooth.rechunk((-1, 65, 1024)).max(axis=0)


def columns(total: int) -> Any:
    x = da.random.default_rng(0).random((32, total // 32 // 8), chunks=(1, BLOCK // 8))
    return (x - x.mean(axis=0)).std()


def split_files(total: int) -> Any:
    files = da.random.default_rng(0).random((total // 8192, 1024), chunks=(16384, -1))
    return np.sqrt(files.rechunk((256, -1))).sum()


JOBS = {job.__name__: job for job in (anomalies, kept_series, two_fields, squares, columns)}
JOBS["split_files"] = split_files


def _compiled(
    build: Callable[[], Any], workers: int, machines: int, in_parts: bool
) -> tuple[list[tuple[TaskSpec, str]], Any]:
    """The tasks with their groups, and the sizes of results by key."""
    with declaring():
        expr = collections_to_expr(build()).optimize()
    homes = deals.homes if in_parts else lambda *_: {}
    with patch.object(deals, "homes", side_effect=homes) as asked:
        keys, room = list(flatten(expr.__dask_keys__())), (workers * SLOTS, MEMORY // SLOTS)
        job = compile_graph(
            expr,
            keys,
            lambda _: 0,
            gather=True,
            survey=lambda: (workers, machines),
            room=lambda: room,
        )
    edges, _, known, *_ = asked.call_args.args
    chain = np.searchsorted(np.sort(job._last_nodes), job._last_nodes)
    place = np.argsort(chain).astype(np.int32)
    sizes, _ = estimate(Edges(edges.size, place[edges.owners], place[edges.needed]), known[chain])
    return [(task, b.groups[task.group]) for b in job.batches() for task in b.tasks], sizes


def _replay(specs: list[tuple[TaskSpec, str]], sizes: Any, client: Client) -> Wait[None]:
    sections = {
        dep: max(spec.sections) + 1 for spec, _ in specs if spec.sections for dep in spec.deps
    }
    made: dict[int, Task] = {}
    for spec, group in specs:
        inputs = [made[dep] for dep in spec.deps if dep in made]
        if spec.sections:
            made.update(enumerate(exchange(client, inputs, spec.sections).parts, spec.key))
            continue
        if spec.key not in range(len(sizes)) or spec.literal:
            continue
        size = max(int(sizes[spec.key]), (spec.key in sections) * (INLINE_BYTES + 1))
        read = sum(min(each.size, BLOCK) for each in inputs)
        seconds = LEAST_SECONDS + (read + size) / COPY_RATE + (0 if inputs else size / READ_RATE)
        habits = Habits(scratch=size, sections=sections.get(spec.key, 1))
        made[spec.key] = client.task(group, inputs, size, seconds, habits, spec.options)
    tasks = [made[spec.key] for spec, _ in specs if spec.key in made]
    used = {dep for task in tasks for dep in task.deps}
    wanted = [task for task in tasks if task not in used]
    client.submit(tasks, wanted)
    yield from client.wait(wanted)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.parts", description=__doc__)
    parser.add_argument("name", choices=JOBS)
    parser.add_argument("--machines", type=int, default=4, help="of two workers each")
    options = parser.parse_args()
    machines, workers = options.machines, 2 * options.machines
    for in_parts in (False, True):
        job = _compiled(partial(JOBS[options.name], workers * KEPT), workers, machines, in_parts)
        figures = Scenario(partial(_replay, *job), workers, SLOTS, MEMORY, machines).run(0)
        crossed, written = figures.crossed / 1024, figures.spilled / 1024
        label = f"{options.name}, {'in parts' if in_parts else 'whole'}"
        print(f"{label}: {figures.seconds:.1f} s, {crossed:.1f} GiB crossed, {written:.1f} written")


if __name__ == "__main__":
    main()
