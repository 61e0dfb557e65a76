"""joblib's recipe for shared output: each call writes into a memory map."""

import numpy as np
import pytest

joblib = pytest.importorskip("joblib")


def backend(fleet):
    import slackwater.joblib  # noqa: F401

    return joblib.parallel_config(backend="slackwater", client=fleet.start(workers=1, slots=2))


@pytest.mark.parametrize(
    "by_name",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, reason="the map is sent by value")
        ),
    ],
)
def test_writes_to_a_memory_map_arrive_or_are_refused(fleet, tmp_path, by_name):
    path = tmp_path / "output"
    output = np.memmap(path, float, "w+", shape=4)

    def write(target, n):
        (np.memmap(target, float, "r+") if by_name else target)[n] = n + 1

    with backend(fleet):
        try:
            joblib.Parallel(2)(
                joblib.delayed(write)(path if by_name else output, n) for n in range(4)
            )
        except (TypeError, ValueError):
            assert not by_name
            return
    assert output.tolist() == [1, 2, 3, 4]
