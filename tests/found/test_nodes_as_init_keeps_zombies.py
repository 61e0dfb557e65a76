"""As a container's first process, `nodes` is given every orphan."""

from slackwater import wait
from tests.deploy.processes import descendants, eventually, is_running
from tests.found.operating import SLACKWATER, run

ADOPTING = """
import ctypes, os, sys
ctypes.CDLL(None).prctl(36, 1)  # PR_SET_CHILD_SUBREAPER, which outlasts exec
os.execv(sys.argv[1], sys.argv[1:])
"""


def test_nodes_reaps_the_orphans_that_it_is_given(fleet):
    def crash():
        import os
        import subprocess

        subprocess.Popen(["sleep", "0.1"])
        os._exit(1)

    client = fleet.start(workers=0)
    command = *SLACKWATER, "nodes", fleet.address, "--nodes=1", "--memory-limit=256MiB"
    nodes = run(fleet, "nodes", SLACKWATER[0], "-c", ADOPTING, *command, "--spill-dir=spill")
    wait(client.submit(crash), timeout=60)
    eventually(lambda: all(map(is_running, descendants(nodes.pid))), seconds=15)
