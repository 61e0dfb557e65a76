"""A set-up's locks in places that are hard to find or to change."""

import threading
from functools import partial

import pytest

from slackwater import get_worker
from tests.cluster.fleet import Fleet
from tests.cluster.test_endings import in_two_slots


def test_set_up_may_give_a_lock_to_its_own_kind_of_partial(tmp_path):
    def set_up():
        class Step(partial):
            pass

        get_worker().stage = Step(lambda lock: lock.locked(), threading.Lock())

    with Fleet(tmp_path) as fleet, fleet.start(1, cap="1GiB", slots=2) as client:
        client.run(set_up)
        assert client.submit(lambda: get_worker().stage()).result() is False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lock-is-not-found.md")
def test_a_lock_under_a_name_that_the_worker_mentions_keeps_other_tasks_out(tmp_path):
    def set_up():
        get_worker().step = threading.Lock()

    assert sum(in_two_slots(set_up, lambda: get_worker().step.acquire(False), tmp_path)) == 1
