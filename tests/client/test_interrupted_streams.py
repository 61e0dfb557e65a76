"""A loop over `as_completed` that goes on after Ctrl-C still gets every result."""

import pytest

from slackwater import as_completed, wait

interrupts = []


def loaded(number):
    """Stands for a signal that arrives while a result is being fetched."""
    if interrupts:
        raise interrupts.pop()
    return number


class Result(int):
    def __reduce__(self):
        return loaded, (int(self),)


def test_a_result_whose_fetch_is_interrupted_is_still_to_come(client):
    wait(futures := [client.submit(Result, number) for number in range(3)])
    stream = as_completed(futures, with_results=True)
    interrupts.append(KeyboardInterrupt())
    try:
        with pytest.raises(KeyboardInterrupt):
            next(stream)
    finally:
        interrupts.clear()
    assert sorted(result for _, result in stream) == [0, 1, 2]
