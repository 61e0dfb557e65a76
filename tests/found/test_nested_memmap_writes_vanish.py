"""joblib's own processes share a memory map wherever in a call it is."""

import functools

import numpy as np
import pytest

joblib = pytest.importorskip("joblib")


@pytest.mark.parametrize("length", [4, 300_000])
@pytest.mark.parametrize("way", ["argument", "dict", "closure", "partial", "method", "future"])
def test_writes_reach_the_callers_map(fleet, tmp_path, way, length):
    def fill(array, at):
        array[at] = at + 1

    class Filler:
        def __init__(self, array):
            self.array = array

        def fill(self, at):
            fill(self.array, at)

    def run(client):
        out = np.memmap(tmp_path / "out", float, "w+", shape=length)
        ones, one = np.ones(length, int), client.submit(int, 1)
        function, *arguments = {
            "argument": (fill, out),
            "dict": (lambda outputs, at: fill(outputs["a"], at), {"a": out}),
            "closure": (lambda at: fill(out, at * ones[0]),),
            "partial": (functools.partial(fill, out),),
            "method": (Filler(np.asarray(out)).fill,),
            "future": (lambda both, at: fill(both[0], at * both[1]), [out, one]),
        }[way]
        with joblib.parallel_config(backend="slackwater"):
            joblib.Parallel(2)(joblib.delayed(function)(*arguments, at) for at in range(4))
        return out[:4].tolist()

    fleet.start(workers=1, cap="512MiB")
    with fleet.client(set_as_default=True) as client:
        assert run(client) == [1, 2, 3, 4]
