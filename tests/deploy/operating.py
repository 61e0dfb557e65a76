"""What tests of the operator's tools add to a fleet: other programs, etcd and a standby."""

import subprocess
import sys

from tests.deploy.processes import eventually, free_port

SLACKWATER = sys.executable, "-m", "slackwater"


def run(fleet, name, *words, stdout=None, **environment):
    """Starts any program, which ends with the fleet."""
    with open(fleet.folder / f"{name}.log", "ab") as log:
        fleet.processes[name] = subprocess.Popen(
            words,
            stdin=subprocess.DEVNULL,
            stdout=stdout or log,
            stderr=log,
            cwd=fleet.folder,
            env=fleet.environment | environment,
            start_new_session=True,
        )
    return fleet.processes[name]


class Schedulers:
    """One etcd, and the schedulers "a" and "b", which the fleet's workers and clients look for."""

    def __init__(self, fleet):
        self._fleet, self.ports = fleet, {"a": fleet.port, "b": free_port()}
        self.etcd, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
        run(
            *(fleet, "etcd", "etcd", "--name=e", "--data-dir=etcd", f"--initial-cluster=e={peer}"),
            *(f"--listen-client-urls={self.etcd}", f"--advertise-client-urls={self.etcd}"),
            *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"),
            *("--logger=zap", "--log-level=fatal"),
        )
        fleet.address = ",".join(f"tcp://127.0.0.1:{port}" for port in self.ports.values())

    def start(self, name, *more, **options):
        flags = f"--port={self.ports[name]}", f"--state-dir={name}", f"--etcd={self.etcd}"
        return run(self._fleet, name, *SLACKWATER, "scheduler", *flags, *more, **options)


def joins(standby, client):
    """Whether a standby comes into step, rather than exits."""
    eventually(lambda: standby.poll() is not None or client.ask("status")["standbys"]["in_step"])
    return standby.poll() is None


def make_counted(folder):
    """A task that gives other bytes at each run, and leaves a file for each."""

    def make(_):
        import os
        import tempfile

        os.close(tempfile.mkstemp(prefix="ran-", dir=folder)[0])
        return os.urandom(1 << 20)

    return make


def runs(folder):
    return len(list(folder.glob("ran-*")))
