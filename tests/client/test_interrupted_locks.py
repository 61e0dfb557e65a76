"""Wherever Ctrl-C lands, the client goes on, and a lock is free or `release()` frees it."""

import contextlib
import itertools
import subprocess
import sys

import pytest

from slackwater import Client, Lock
from slackwater.system.collector import collector_paused


@contextlib.contextmanager
def interrupt_at(number, modules="slackwater.client"):
    """Python handles a signal as a function begins, and as a built-in one returns."""
    points = itertools.count()

    def watch(frame, event, _):
        caller = {"call": frame.f_back, "c_return": frame}.get(event)
        is_ours = caller and caller.f_globals["__name__"].startswith(modules)
        if is_ours and next(points) == number:
            raise KeyboardInterrupt

    sys.setprofile(watch)
    try:
        yield points
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("method", ["acquire", "release"])
def test_an_interrupt_strands_no_lease(cluster, method):
    with Client(cluster) as client:
        for number in itertools.count():
            lock = Lock(client=client)
            assert method == "acquire" or lock.acquire()
            with contextlib.suppress(KeyboardInterrupt), collector_paused(), interrupt_at(number):
                getattr(lock, method)()
                break
            with contextlib.suppress(RuntimeError):
                lock.release()
            assert lock.acquire(timeout=20), number
            lock.release()
    assert number > 10


INTERRUPTED = """
import contextlib, faulthandler, itertools, signal, sys
from slackwater import Client, as_completed
from slackwater.system.collector import collector_paused
from tests.client.test_interrupted_locks import interrupt_at

faulthandler.dump_traceback_later(100, exit=True)
client = Client(sys.argv[1])

def use():
    return next(as_completed([client.submit(bytes, 200_000)])).result()
"""

EVERYWHERE = """
use()
for number in itertools.count():
    interrupt = interrupt_at(number, ("slackwater.client", "concurrent", "threading"))
    with contextlib.suppress(KeyboardInterrupt), collector_paused(), interrupt as points:
        use()
    if next(points) <= number:
        break
assert number > 100 and use()
"""

SIGNALLED = """
signal.signal(signal.SIGALRM, signal.default_int_handler)
for _ in range(500):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.0001)
        while True:
            client.session.holds.keys()
    except KeyboardInterrupt:
        pass
assert use()
"""


@pytest.mark.parametrize("script", [EVERYWHERE, SIGNALLED], ids=["everywhere", "a real signal"])
def test_an_interrupt_does_not_stop_the_client(cluster, script, pytestconfig):
    command = [sys.executable, "-c", INTERRUPTED + script, cluster.scheduler_address]
    subprocess.run(command, cwd=pytestconfig.rootpath, check=True)
