"""joblib's own processes share a memory map wherever in a call it is."""

import functools

import numpy as np
import pytest

joblib = pytest.importorskip("joblib")
OPEN = pytest.mark.xfail(strict=True, reason="only a map that is itself an argument is shared")


@pytest.mark.parametrize(
    "way", ["argument", *(pytest.param(w, marks=OPEN) for w in ("dict", "closure", "partial"))]
)
def test_writes_reach_the_callers_map(fleet, tmp_path, way):
    def fill(array, at):
        array[at] = at + 1

    def run():
        out = np.memmap(tmp_path / "out", float, "w+", shape=4)
        function, *arguments = {
            "argument": (fill, out),
            "dict": (lambda outputs, at: fill(outputs["a"], at), {"a": out}),
            "closure": (lambda at: fill(out, at),),
            "partial": (functools.partial(fill, out),),
        }[way]
        with joblib.parallel_config(backend="slackwater"):
            joblib.Parallel(2)(joblib.delayed(function)(*arguments, at) for at in range(4))
        return out.tolist()

    fleet.start(workers=1, cap="512MiB")
    with fleet.client(set_as_default=True):
        assert run() == [1, 2, 3, 4]
