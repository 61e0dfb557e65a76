"""A set-up's lock that can't be replaced fails nothing."""

import threading
from functools import partial

from slackwater import get_worker
from tests.cluster.fleet import Fleet


def test_set_up_may_give_a_lock_to_its_own_kind_of_partial(tmp_path):
    def set_up():
        class Step(partial):
            pass

        get_worker().stage = Step(lambda lock: lock.locked(), threading.Lock())

    with Fleet(tmp_path) as fleet, fleet.start(1, cap="1GiB", slots=2) as client:
        client.run(set_up)
        assert client.submit(lambda: get_worker().stage()).result() is False
