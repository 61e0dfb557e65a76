"""The tasks of a cluster's last workers don't wait for `longest_outage` once those have ended."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest

from slackwater.core.scheduler.base.leases import is_rebooted
from slackwater.protocol.coordination import Process
from tests.cluster.fleet import given_up, host_of
from tests.cluster.test_truces import Beats
from tests.deploy.processes import descendants, eventually, signal_all

CONTAINED = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc"]


@pytest.fixture(autouse=True)
def needs_namespaces():
    if subprocess.run(" ".join([*CONTAINED, "true"]), shell=True, capture_output=True).returncode:
        pytest.skip("needs process namespaces")


def contained_worker(fleet, name, machine):
    """No other process can see that it has ended."""
    flags = [f"--name={name}", f"--host={host_of(machine)}", "--slots=1", "--drain-timeout=1"]
    with Path(fleet.folder, f"{name}.log").open("ab") as log:
        fleet.processes[name] = subprocess.Popen(
            [*CONTAINED, sys.executable, "-m", "slackwater", "worker", fleet.address, *flags],
            stderr=log,
            env=fleet.environment,
        )


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_task_moves_on_from_the_only_worker_as_that_exits(fleet, number):
    client = fleet.start(0)
    contained_worker(fleet, "w0", machine=0)
    beats = Beats(fleet.folder).start(client)
    signal_all(list(descendants(fleet.processes["w0"].pid))[:1], number)
    fleet.processes["w0"].wait(60)
    last = len(beats.read())
    fleet.worker("new", machine=1)
    eventually(lambda: len(beats.read()) > last)


def test_a_task_starts_again_once_the_only_workers_container_has(fleet):
    client = fleet.start(0)
    contained_worker(fleet, "w0", machine=0)
    beats = Beats(fleet.folder).start(client)
    fleet.kill("w0")
    given_up(client, "w0")
    last = len(beats.read())
    contained_worker(fleet, "w0", machine=0)
    eventually(lambda: len(beats.read()) > last + 1)


def test_only_another_boot_of_the_same_machine_is_a_reboot():
    old, *others = (Process(each, 1, 1) for each in ["a 1 x", "a 2 x", "a 1 y", "b 2 x"])
    assert [is_rebooted(old, each) for each in others] == [True, False, False]
