"""Linux drops a signal that a container's first process has no handler for."""

import subprocess
import sys

PROGRAM = """
import os, signal
from slackwater import cli

pid, os.getpid = os.getpid(), lambda: 1
signal.signal(signal.SIGTERM, signal.SIG_IGN)
cli.build_parser = lambda: os.kill(pid, signal.SIGTERM)
cli.main(["worker"])
"""


def test_sigterm_ends_it_while_it_is_still_starting():
    assert subprocess.run([sys.executable, "-c", PROGRAM], timeout=60).returncode == 143
