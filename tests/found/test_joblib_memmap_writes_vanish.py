"""joblib's recipe for shared output: each call writes into a memory map."""

import numpy as np
import pytest

from slackwater.client import shared_maps

joblib = pytest.importorskip("joblib")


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
