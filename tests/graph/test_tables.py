"""Only a dataframe's chain is cut between tables, as nothing shows what other steps pass on."""

import dask
import dask.array as da
import pytest
from dask.task_spec import DataNode, Task, TaskRef

CHAINS = 16

not_parted = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/arrays-steps-keep-their-tables-together.md",
)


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


@pytest.mark.parametrize("steps", ["a,a,a", "ab,a", "ab,", ",a,"])
def test_steps_that_bring_no_new_table_share_a_task(machine, steps):
    assert tasks_a_chain(machine, steps.split(","), computed) == 1


def test_so_do_steps_with_small_tables(machine):
    assert tasks_a_chain(machine, "abc", lambda name: DataNode(name, name)) == 1


@not_parted
def test_tables_of_unknown_size_are_parted(machine):
    assert tasks_a_chain(machine, "abc", computed) == 3


@not_parted
def test_an_arrays_steps_are_parted_too(machine):
    blocks = da.ones(CHAINS, chunks=1)
    for name in "ab":
        blocks = blocks.map_blocks(step, dask.delayed(str)(name), dtype=float)
    blocks.compute(scheduler=machine.get)
    tables = {task.key for task in machine.tasks if task.name.startswith("str-")}
    assert max(len(tables.intersection(task.deps)) for task in machine.tasks) < 2
