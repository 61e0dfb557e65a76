"""A client's own code keeps the GIL, so that its link is silent past the grace period."""

import subprocess
import sys

from tests.deploy.processes import eventually

BUSY = """
import ctypes, sys
from slackwater import Client

client = Client(sys.argv[1])
kept = client.scatter(bytes(100_000), hash=False)
print(flush=True)
ctypes.PyDLL(None).sleep(42)  # which keeps the GIL
print(client.submit(len, kept).result(), flush=True)
input()
"""


def test_a_busy_client_keeps_its_futures_and_a_dead_one_does_not(fleet):
    operator = fleet.start(1, "--client-grace=2")
    command = [sys.executable, "-c", BUSY, fleet.address]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=fleet.environment, text=True, **pipes) as busy:
        try:
            busy.stdout.readline()
            assert busy.stdout.readline() == "100000\n"
            assert any(operator.has_what().values())
        finally:
            busy.kill()
    eventually(lambda: not any(operator.has_what().values()))


FORKS = """
import os, sys
from slackwater import Client

client = Client(sys.argv[1])
kept = client.scatter(bytes(100_000), hash=False)
if os.fork():
    print(client.submit(len, kept).result(), flush=True)
sys.stdin.read()
os._exit(0)
"""


def test_a_fork_does_not_keep_its_dead_parents_work(fleet):
    operator = fleet.start(1, "--client-grace=2")
    command = [sys.executable, "-c", FORKS, fleet.address]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=fleet.environment, text=True, **pipes) as parent:
        assert parent.stdout.readline() == "100000\n"
        assert any(operator.has_what().values())
        parent.kill()
        eventually(lambda: not any(operator.has_what().values()))
