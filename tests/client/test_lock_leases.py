"""Who holds a lock or semaphore, through faults and shared objects."""

import contextlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import Event, Lock, Semaphore, get_client, get_worker, wait
from slackwater.core.scheduler.naming.coordination import SILENT_SECONDS, SUSPECT_SECONDS
from tests.cluster.fleet import given_up


@pytest.mark.parametrize("first_raises", [False, True])
def test_a_release_frees_the_lock(fleet, first_raises):
    """A lock object outlasts its task, as a module's global does."""
    client = fleet.start(workers=1)

    def use(raises):
        lock = vars(get_worker()).setdefault("lock", Lock("table"))
        lock.acquire()
        if raises:
            raise ValueError("before the release")
        lock.release()
        return lock.locked()

    wait(client.submit(use, first_raises, pure=False))
    assert client.submit(use, False, pure=False).result(60) is False


def test_a_scheduler_that_was_cut_off_gives_a_holder_time_to_return(fleet):
    """No client's silence counts while the scheduler hears from no one, nor does a lock
    holder's."""
    fleet.scheduler()
    holder, waiter = fleet.client("holder"), fleet.client("waiter")
    held = Lock("table", holder)
    held.acquire()
    fleet.cut("holder")
    fleet.cut("waiter")
    time.sleep(SILENT_SECONDS + 2)
    fleet.mend("waiter")
    with ThreadPoolExecutor(1) as thread:
        acquired = thread.submit(Lock("table", waiter).acquire)
        with contextlib.suppress(TimeoutError):
            acquired.result(4)
        fleet.mend("holder")
        held.release()
        assert acquired.result(60)


THREADS, ROUNDS = 4, 500


@pytest.mark.parametrize("is_shared", [False, True])
def test_no_lease_is_left(fleet, is_shared):
    """Threads take and release leases through one object, and Python switches between them
    often."""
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


def test_a_thread_that_outlives_its_task_keeps_its_locks_while_its_worker_is_frozen(fleet):
    """No lease stops such a thread. It has one lock when its task ends, and waits for the other."""
    client = fleet.start(workers=2)

    def start():
        early, late = Lock("early", get_client()), Lock("late", get_client())
        got = threading.Semaphore(0)

        def hold():
            for lock in early, late:
                lock.acquire()
                got.release()
            Event("both", late.client).set()
            threading.Event().wait()

        threading.Thread(target=hold, daemon=True).start()
        got.acquire()
        early.locked()
        return get_worker().name

    with Lock("late", client):
        name = client.submit(start).result(60)
    assert Event("both", client).wait(60)
    fleet.freeze(name)
    given_up(client, name)
    assert not Lock("early", client).acquire(timeout=SUSPECT_SECONDS)
    assert Lock("late", client).locked()
