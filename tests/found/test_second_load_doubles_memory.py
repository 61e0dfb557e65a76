"""A value that is loaded again, for its class's sake, does not need twice its room."""

import operator

import pytest

from slackwater import TaskMemoryError

TWICE = pytest.mark.xfail(strict=True, raises=TaskMemoryError, reason="the first load is kept")
SIZE = 600 << 20


@pytest.mark.parametrize("sets_its_state", [False, pytest.param(True, marks=TWICE)])
def test_a_large_global_that_fits_once_is_loaded(fleet, sets_its_state):
    class Text:
        """Is small until it is loaded, which keeps the test quick."""

        def __reduce__(self):
            return operator.mul, (b"x", SIZE)

    class Index:
        @staticmethod
        def size():
            return len(index.text)

    if sets_its_state:
        Index.__setstate__ = lambda self, state: vars(self).update(state)
    index = Index()
    index.text = Text()
    assert fleet.start(1, cap="1GiB").submit(lambda: Index.size()).result(60) == SIZE
