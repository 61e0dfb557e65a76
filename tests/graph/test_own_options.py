"""A task between two exchanges keeps its options, and gives them to no other."""

import dask
import dask.array as da
import numpy as np
import pytest

from slackwater import program

OPTIONS = {
    "resources": {"GPU": 1},
    "workers": ["gpu"],
    "retries": 2,
    "priority": 5,
    "once": True,
    "repeatable": True,
}


@pytest.mark.parametrize("name", OPTIONS)
def test_a_step_between_two_rechunks(machine, name):
    with dask.config.set(scheduler=machine.get):
        first, second = (da.full((20, 20), n, chunks=(2, 20)).rechunk((20, 2)) for n in (1, 2))
        with dask.annotate(**{name: OPTIONS[name]}):
            mapped = first.map_blocks(np.negative)
        assert (mapped + second).sum().compute(optimize_graph=False) == 400
    having = [each for each in machine.tasks if getattr(each.options, name, None) == OPTIONS[name]]
    steps = [step.name for task in having for step in program.load(task.payload)]
    assert sorted(steps) == sorted(str((mapped.name, 0, at)) for at in range(10))
