"""Wherever Ctrl-C lands in a lock's own code, the lock is free, or `release()` frees it."""

import contextlib
import itertools
import subprocess
import sys

import pytest

from slackwater import Client, Lock
from slackwater.client.replies import new_reply
from slackwater.system.collector import collector_paused

open_on_3_14 = pytest.mark.xfail(
    sys.version_info >= (3, 14), reason="ctrl-c-stops-a-client-on-3-14"
)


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
        yield
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize(
    "method",
    ["acquire", pytest.param("release", marks=open_on_3_14(run=False))],  # it would hang
)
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


@open_on_3_14(raises=AssertionError)
def test_an_interrupt_leaves_no_reply_locked():
    for number in itertools.count():
        (reply := new_reply()).set_result(1)
        interrupt = interrupt_at(number, ("concurrent", "threading"))
        with contextlib.suppress(KeyboardInterrupt), collector_paused(), interrupt:
            reply.result()
            break
        assert not reply._condition._is_owned(), number
    assert number


SIGNALLED = """
import signal
from slackwater.client.replies import new_reply

signal.signal(signal.SIGALRM, signal.default_int_handler)
(reply := new_reply()).set_result(1)
for _ in range(200):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.0001)
        while True:
            reply.result()
    except KeyboardInterrupt:
        pass
print(reply._condition._is_owned())
"""


@open_on_3_14(raises=AssertionError)
def test_a_real_signal_leaves_no_reply_locked():
    assert subprocess.check_output([sys.executable, "-c", SIGNALLED], timeout=120) == b"False\n"
