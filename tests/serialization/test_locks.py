"""xarray's locks, once task processes have made them the cluster's."""

import copy
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from slackwater.serialization import locks

ORDERS = """
import pickle, random
from xarray.backends import locks as module
from slackwater.serialization import locks

stored = pickle.dumps(module.CombinedLock([module.SerializableLock() for _ in range(20)]))
locks.share_with_cluster(module, in_task=lambda: True)
loaded = list(pickle.loads(stored).locks)
assert all(isinstance(each.lock, locks.ClusterLock) for each in loaded)
random.Random(0).shuffle(loaded)
tokens = [each.token for each in module.CombinedLock(loaded).locks]
assert tokens == sorted(tokens), "their order follows their addresses"
"""


def test_locks_of_the_cluster_are_combined_in_the_order_of_their_names():
    """Version 0.2 stored xarray's own locks as plain tokens, which makes them the cluster's."""
    subprocess.run([sys.executable, "-c", ORDERS], check=True, timeout=120)


@pytest.fixture
def kind():
    """Is made and pickled as in xarray 2026.12, which Python 3.11 can't install."""

    class Lock:
        def __init__(self, token=None, reentrant=False):
            self.token, self.reentrant, self.lock = token or object(), reentrant, threading.Lock()

        def __getstate__(self):
            return self.token, self.reentrant

        def __setstate__(self, state):
            self.__init__(*state)

    Lock._locks = {}
    locks.share_with_cluster(SimpleNamespace(SerializableLock=Lock), in_task=lambda: False)
    return Lock


@pytest.mark.parametrize("reentrant", [False, True])
def test_only_the_holder_of_a_reentrant_lock_may_take_it_again(kind, reentrant):
    lock = copy.copy(kind(reentrant=reentrant)).lock
    assert isinstance(lock, locks.ClusterLock)
    with lock, ThreadPoolExecutor(1) as other:
        assert lock.acquire(False) == reentrant
        if reentrant:
            lock.release()
        assert not other.submit(lock.acquire, False).result()
    assert not lock.locked()


@pytest.mark.parametrize("reentrant", [False, True])
def test_a_lock_of_one_process_arrives_as_reentrant_as_it_was(kind, reentrant):
    make, arguments = locks.reduce_lock(locks.for_one_process(kind, None, reentrant))
    arrived = make(*arguments)
    assert arrived.reentrant == reentrant and not isinstance(arrived.lock, locks.ClusterLock)
