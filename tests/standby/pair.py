"""Real schedulers and workers for tests of standbys."""

import os
import signal
import subprocess

from tests.cluster.rig import eventually
from tests.deploy.operating import SLACKWATER
from tests.deploy.processes import free_port

TOKEN = "a token for tests"


class Pair:
    """Two schedulers and two workers."""

    def __init__(self, etcd, folder, started=2):
        self.supervisor, self.folder = etcd, folder
        self.ports = [free_port(), free_port()]
        self.address = ",".join(f"tcp://127.0.0.1:{port}" for port in self.ports)
        known = ",".join(self.address.split(",")[:started])
        for index in range(started):
            self.start(index)
            self.run(f"worker {index}", "worker", known, "--memory-limit=256MiB")

    def run(self, name, *arguments):
        environment = {**os.environ, "SLACKWATER_TOKEN": TOKEN}
        self.supervisor.start(name, list(arguments), environment, restart=False)

    def start(self, index, *more):
        flags = f"--port={self.ports[index]}", f"--state-dir={self.folder / str(index)}"
        self.run(str(index), "scheduler", *flags, *more, f"--etcd={self.supervisor.urls}")

    def signal(self, name, number):
        self.supervisor.processes()[str(name)].send_signal(number)
        if number == signal.SIGKILL:
            eventually(lambda: str(name) not in self.supervisor.names())

    def protected(self, client):
        """Waits for a standby to be in step, and returns the leader's index."""
        eventually(lambda: self.supervisor.check() or client.ask("status")["standbys"]["in_step"])
        return self.ports.index(int(client.link.leader.rpartition(":")[2]))


def go_on(port, token=TOKEN):
    """As the operator for whom that scheduler waits."""
    words = [*SLACKWATER, "lead", f"127.0.0.1:{port}"]
    environment = os.environ | {"SLACKWATER_TOKEN": token}
    eventually(lambda: not subprocess.run(words, env=environment, capture_output=True).returncode)
