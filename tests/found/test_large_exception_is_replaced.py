"""A task's own exception must arrive, though its worker has little room to pass it on."""

import os

import pytest


@pytest.mark.parametrize("size", [1 << 20, 7 << 20])
def test_a_small_worker_passes_on_a_large_exception(fleet, size):
    task = fleet.start(1, cap="96MiB").submit(lambda: os.urandom(size).decode())
    assert isinstance(task.exception(60), UnicodeDecodeError)
