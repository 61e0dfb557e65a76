"""Tasks that would fit their worker alone, but can't start again since they have written a line."""

import builtins

import dask
import pytest

from slackwater import TaskMemoryError
from tests.cluster.rig import MIB, Rig

OPEN = pytest.mark.xfail(
    strict=True,
    raises=TaskMemoryError,
    reason="journal/bugs/task-that-has-written-fails-though-it-fits.md",
)


@pytest.mark.filterwarnings("ignore:a task was stopped")
@pytest.mark.parametrize("repeatable", [True, pytest.param(False, marks=OPEN)])
def test_a_task_that_logs_fits_whatever_earlier_tasks_have_left(tmp_path, repeatable):
    def fill_a_cache():
        builtins.cache = b"x" * (110 * MIB)

    def log_and_grow():
        (tmp_path / "log").write_text("begun")
        return len(b"x" * (140 * MIB))

    with Rig(1, slots=1) as rig, dask.annotate(repeatable=repeatable):
        rig.client.submit(fill_a_cache).result(120)
        assert rig.client.submit(log_and_grow).result(120) == 140 * MIB
