"""Nothing that came in one task's payload lives on into the next."""

import functools

import pytest
from task.fake_worker import step

from slackwater.program import FOLD_AFTER


def with_a_closure():
    seen = []
    return lambda: seen.append(1) or len(seen)


def with_a_default():
    return lambda seen=[]: seen.append(1) or len(seen)


def with_a_global():
    scope = {"__name__": "__main__", "count": 0}
    exec("def f():\n global count\n count += 1\n return count", scope)
    return scope["f"]


def with_an_attribute():
    def f():
        f.count = getattr(f, "count", 0) + 1
        return f.count

    return f


def with_a_class():
    class Counter:
        seen = []  # noqa: RUF012

    def f():
        Counter.seen.append(1)
        Counter.added = getattr(Counter, "added", 0) + 1
        return len(Counter.seen) * Counter.added

    return f


def with_a_partial():
    bound = functools.partial(lambda seen: seen.append(1) or len(seen), [])
    return lambda: bound()


@pytest.mark.parametrize(
    "make",
    [
        with_a_closure,
        with_a_default,
        with_a_global,
        with_an_attribute,
        with_a_class,
        with_a_partial,
    ],
)
def test_every_task_starts_from_the_pickled_state(worker, make):
    same = step(make())
    assert {worker.run(same) for _ in range(FOLD_AFTER + 4)} == {1}
