"""A task's own exception must arrive, though its worker has little room to pass it on."""

import os

import pytest

REPLACED = pytest.mark.xfail(strict=True, reason="a refused reserve gives TaskMemoryError")


@pytest.mark.parametrize("size", [1 << 20, pytest.param(7 << 20, marks=REPLACED)])
def test_a_small_worker_passes_on_a_large_exception(fleet, size):
    task = fleet.start(1, cap="96MiB").submit(lambda: os.urandom(size).decode())
    assert isinstance(task.exception(60), UnicodeDecodeError)
