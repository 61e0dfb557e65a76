"""What a failed task keeps, and what its exception carries."""

import contextlib
import os

import pytest

from slackwater import as_completed, wait

# One of the futures that are ready together has failed.


def unless_three(number):
    if number == 3:
        raise ValueError("three")
    return number


def test_the_other_results_of_a_batch_are_still_given(client):
    assert results_of(client, lambda ended: ended.next_batch()) == {0, 1, 2, 4, 5}


def test_one_at_a_time_they_are_given(client):
    assert results_of(client, lambda ended: [next(ended)]) == {0, 1, 2, 4, 5}


def results_of(client, take):
    futures = client.map(unless_three, range(6), pure=False)
    wait(futures)
    ended, results = as_completed(futures, with_results=True), set()
    while not ended.is_empty():
        with contextlib.suppress(ValueError):
            results |= {result for future, result in take(ended) if future.status == "finished"}
    return results


@pytest.mark.parametrize("size", [1 << 20, 7 << 20])
def test_a_small_worker_passes_on_a_large_exception(fleet, size):
    """A task's own exception must arrive, though its worker has little room to pass it on."""
    task = fleet.start(1, cap="96MiB").submit(lambda: os.urandom(size).decode())
    assert isinstance(task.exception(60), UnicodeDecodeError)
