"""A chain is cut between steps whose tables may not fit together, and nowhere else."""

import dask
import dask.array as da
import pytest
from dask.task_spec import DataNode, Task, TaskRef

from slackwater.config.limits import MIB

CHAINS = 16


def step(total, *tables):
    return total + sum(map(len, tables))


def tasks_a_chain(machine, steps, table):
    graph = {name: table(name) for name in set("".join(steps))}
    for chain in range(CHAINS):
        last = chain
        for at, names in enumerate(steps):
            key = "step", chain, at
            graph[key], last = Task(key, step, last, *map(TaskRef, names)), TaskRef(key)
    keys = [("step", chain, len(steps) - 1) for chain in range(CHAINS)]
    assert [*machine.get(graph, keys)] == [chain + len("".join(steps)) for chain in range(CHAINS)]
    return sum(task.name.startswith("('step'") for task in machine.tasks) / CHAINS


def computed(name):
    return Task(name, str, name)


@pytest.mark.parametrize(
    ("steps", "tasks"),
    [("a,b,c", 3), ("a,,b,", 2), ("a,a,a", 1), ("ab,a", 1), ("ab,", 1), (",a,", 1), ("a,ab", 2)],
)
def test_tables_of_unknown_size_are_parted(machine, steps, tasks):
    assert tasks_a_chain(machine, steps.split(","), computed) == tasks


def test_so_are_futures(machine):
    assert tasks_a_chain(machine, "abc", lambda e: DataNode(e, machine.handle(e, e))) == 3


class Claiming(str):
    def __sizeof__(self):
        return 100 * MIB


@pytest.mark.parametrize(("kind", "tasks"), [(str, 1), (Claiming, 3)])
def test_a_values_size_counts(machine, kind, tasks):
    assert tasks_a_chain(machine, "abc", lambda name: DataNode(name, kind(name))) == tasks


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/arrays-steps-keep-their-tables-together.md",
)
def test_an_arrays_steps_are_parted_too(machine):
    blocks = da.ones(CHAINS, chunks=1)
    for name in "ab":
        blocks = blocks.map_blocks(step, dask.delayed(str)(name), dtype=float)
    blocks.compute(scheduler=machine.get)
    tables = {task.key for task in machine.tasks if task.name.startswith("str-")}
    assert max(len(tables.intersection(task.deps)) for task in machine.tasks) < 2
