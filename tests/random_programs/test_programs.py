"""Random programs over files give what Dask's synchronous scheduler gives.

`python -m tests.random_programs --help` runs more seeds, at other sizes and caps.
"""

import numpy as np
import pandas as pd
import pytest

from slackwater import Client, LocalCluster
from tests.random_programs import programs, running
from tests.random_programs.comparing import difference

AS_THEY_ARE = [("frames", seed, "small") for seed in range(1, 4)]
LOWERED = [(kind, 1, "small") for kind in programs.KINDS]


def test_programs(tmp_path, monkeypatch):
    """All are in one test, since starting the processes costs as much as running them."""
    chosen = AS_THEY_ARE + LOWERED
    places = [programs.Place(f"{tmp_path}/{at}") for at in range(len(chosen))]
    cluster = LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="1GiB")
    with running.one_machine() as machine, cluster, Client(cluster) as client:
        written = machine.map(programs.write, *zip(*chosen, strict=True), places)
        seen = 0
        for at, (wanted, place) in enumerate(zip(written, places, strict=True)):
            if at == len(AS_THEY_ARE):
                running.change(running.LOWERED.split(), monkeypatch.setattr)
                client.run(running.change, running.LOWERED.split())
            for got, fault in running.faults(wanted, place):
                assert not fault, (chosen[at], got.line)
                seen += len(got.seen)
    assert seen > len(chosen)


def frame(values, dtype=None, **options):
    return pd.DataFrame({"x": pd.Series(values, dtype=dtype, **options)})


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (frame([0.0]), frame([-0.0])),
        (frame([0.0], "double[pyarrow]"), frame([-0.0], "double[pyarrow]")),
        (frame([1]), frame([1], "Int64")),
        (frame([1, 2]), frame([2, 1])),
        (frame([None], object), frame([np.nan], object)),
        (frame(["a"], "string[python]"), frame(["a"], "string[pyarrow]")),
        (frame(["a"], "string[pyarrow]"), frame(["b"], "string[pyarrow]")),
        (frame([1], pd.CategoricalDtype([1, 2])), frame([1], pd.CategoricalDtype([2, 1]))),
        (frame([1], "M8[s]"), frame([1], "datetime64[s, UTC]")),
        (frame([1]), frame([1], index=[0])),
        ({"file": b"a"}, {"file": b"b"}),
        ({"file": b"a"}, {"file": b"a", "more": b""}),
    ],
)
def test_near_answers_are_told_apart(one, other):
    assert difference(one, other)
    assert difference(other, one)
    assert not difference(one, one.copy())
