"""Locks that xarray takes together are taken in one order by every task process."""

import subprocess
import sys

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
