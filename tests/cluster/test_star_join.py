"""A chain of steps, each with a table of its own, does not load them all for every partition."""

import json
import random

import dask
import pytest

from slackwater.config.limits import MIB

TABLES, SIZE = 6, 40 * MIB


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/arrays-steps-keep-their-tables-together.md",
)
def test_tables_that_do_not_fit_together_are_not_read_back_for_every_partition(fleet):
    def table(seed):
        return random.Random(seed).randbytes(SIZE)

    def join(total, rows):
        return total + len(rows)

    tables, parts = [dask.delayed(table)(seed) for seed in range(TABLES)], range(24)
    for each in tables:
        parts = [dask.delayed(join)(part, each) for part in parts]
    client = fleet.start(workers=1, slots=1, cap="256MiB")
    assert client.compute(dask.delayed(sum)(parts)).result(300) == 276 + 24 * TABLES * SIZE
    totals = json.loads(fleet.command("status", "--json").stdout)["totals"]
    assert totals["bytes_read_back"] < 3 * TABLES * SIZE
