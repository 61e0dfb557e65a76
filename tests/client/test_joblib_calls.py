"""Joblib's calls keep apart, and their memory maps keep what is written."""

import contextlib
import functools
import resource
import tempfile

import joblib
import numpy as np
import pytest

from slackwater.client import shared_maps
from tests.deploy.processes import eventually


@pytest.mark.parametrize("text", ["1", "no number"])
def test_an_error_in_one_call_spares_the_other(fleet, text):
    """Two `Parallel` calls in one `parallel_config` block share its backend."""
    client = fleet.start(workers=2)
    go_on = fleet.folder / "go on"

    def late():
        return eventually(go_on.exists)

    with joblib.parallel_config(backend="slackwater", client=client):
        results = joblib.Parallel(return_as="generator")([joblib.delayed(late)()])
        with contextlib.suppress(ValueError):
            joblib.Parallel()([joblib.delayed(int)(text)])
        go_on.touch()
        assert list(results) == [True]


# joblib's recipe for shared output: each call writes into a memory map.


def backend(fleet):
    import slackwater.joblib  # noqa: F401

    return joblib.parallel_config(backend="slackwater", client=fleet.start(workers=1, slots=2))


@pytest.mark.parametrize("by_name", [True, False])
def test_writes_to_a_memory_map_arrive(fleet, tmp_path, by_name):
    path = tmp_path / "output"
    output = np.memmap(path, float, "w+", shape=4)

    def write(target, n):
        (np.memmap(target, float, "r+") if by_name else target)[n] = n + 1

    with backend(fleet):
        joblib.Parallel(2)(joblib.delayed(write)(path if by_name else output, n) for n in range(4))
    assert output.tolist() == [1, 2, 3, 4]


def test_a_view_is_shared_on_its_machine_and_read_only_on_another(tmp_path, monkeypatch):
    whole = np.memmap(tmp_path / "output", float, "w+", offset=16, shape=(3, 4))
    shared = shared_maps.as_shared(whole[::-1, 1], np.zeros(3))
    shared.open()[:] = 1, 2, 3
    assert whole[:, 1].tolist() == [3, 2, 1] and whole.sum() == 6
    monkeypatch.setattr(shared_maps, "boot_id", lambda: "another")
    with pytest.raises(ValueError, match="read-only"):
        shared.open()[0] = 9


def test_a_worker_that_may_not_open_the_file_reads_the_copy(tmp_path, monkeypatch):
    def refuse(path):
        raise PermissionError(path)

    shared = shared_maps.as_shared(np.memmap(tmp_path / "output", float, "w+", shape=3), np.ones(3))
    monkeypatch.setattr(shared_maps, "_identity", refuse)
    assert shared.open().tolist() == [1, 1, 1] and not shared.open().flags.writeable


@pytest.mark.parametrize("length", [4, 300_000])
@pytest.mark.parametrize("way", ["argument", "dict", "closure", "partial", "method", "future"])
def test_writes_reach_the_callers_map(fleet, tmp_path, way, length):
    """joblib's own processes share a memory map wherever in a call it is."""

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


@pytest.mark.parametrize("count", [100, 1100])
def test_a_call_that_takes_a_maps_rows_can_open_files(fleet, count):
    """A joblib call may take any number of views of one memory map."""
    client = fleet.start(1)
    client.run(resource.setrlimit, resource.RLIMIT_NOFILE, (1024, 1024))
    table = np.memmap(fleet.folder / "table", float, "w+", shape=(count, 1))
    table[:] = 1

    def total(rows):
        with tempfile.TemporaryFile(), tempfile.TemporaryFile():
            return sum(float(row[0]) for row in rows)

    with joblib.parallel_config(backend="slackwater", client=client):
        assert joblib.Parallel(2)([joblib.delayed(total)(list(table))]) == [count]


def test_a_call_gets_an_arguments_new_contents_while_an_earlier_one_is_unfinished(fleet):
    weights, go_on, first = np.zeros(300_000), fleet.folder / "go on", []

    def score(weights, is_late):
        eventually(lambda: go_on.exists() or not is_late)
        return weights.mean()

    with backend(fleet):
        calls = [joblib.Parallel(return_as="generator", batch_size=1) for _ in range(2)]
        unfinished = []
        for call in calls:
            unfinished.append(call(joblib.delayed(score)(weights, late) for late in (False, True)))
            first.append(next(unfinished[-1]))
            weights += 1
        go_on.touch()
        assert (first, [list(each) for each in unfinished]) == ([0, 1], [[0], [1]])
