"""Threads take and release leases through one object, and Python switches between them often."""

import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import Semaphore

THREADS, ROUNDS = 4, 500


@pytest.mark.parametrize("is_shared", [False, True])
def test_no_lease_is_left(fleet, is_shared):
    client = fleet.start(workers=0)
    shared = Semaphore(THREADS * ROUNDS, "many", client)

    def take_turns(_):
        semaphore = shared if is_shared else Semaphore(shared.max_leases, shared.name, client)
        for _ in range(ROUNDS):
            with semaphore:
                pass

    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(take_turns, range(THREADS)))
    finally:
        sys.setswitchinterval(interval)
    assert shared.get_value() == 0
