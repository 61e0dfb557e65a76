"""`nodes` ends after SIGTERM, even if one of its workers can't."""

import os
import signal

import pytest


@pytest.mark.parametrize("is_frozen", [False, True])
def test_nodes_exits_after_sigterm(fleet, is_frozen):
    fleet.scheduler()
    flags = "--nodes=1", "--memory-limit=256MiB", "--drain-timeout=0"
    nodes = fleet.spawn("nodes", "nodes", fleet.address, *flags)
    fleet.client().wait_for_workers(1, timeout=60)
    if is_frozen:
        fleet.freeze("nodes")
        os.kill(nodes.pid, signal.SIGCONT)
    nodes.terminate()
    nodes.wait(120)
