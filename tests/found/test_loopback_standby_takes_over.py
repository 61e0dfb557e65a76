"""A standby on a second machine, whose `--host` was forgotten. Machines are network namespaces."""

import json
import shutil
import subprocess

import pytest

from tests.deploy.processes import eventually
from tests.found.operating import SLACKWATER, run

ETCD = "http://10.9.0.1:12379"
NEW_MACHINE = "sh", "-c", "ip link set lo up && echo ready && exec sleep 600"


def enter(fleet, name):
    eventually(lambda: fleet.log(name))
    if "ready" not in fleet.log(name):
        pytest.skip("network namespaces can't be made here")
    return "nsenter", "-U", "-n", "--preserve-credentials", f"-t{fleet.processes[name].pid}"


@pytest.mark.skipif(not all(map(shutil.which, ["unshare", "nsenter", "ip"])), reason="needs ip")
def test_a_standby_on_another_machines_loopback_is_refused(fleet):
    run(fleet, "first", "unshare", "-rn", *NEW_MACHINE)
    first = enter(fleet, "first")
    other = run(fleet, "second", *first, "unshare", "-n", *NEW_MACHINE)
    second = enter(fleet, "second")
    for machine, change in [
        (first, f"link add end1 type veth peer name end2 netns {other.pid}"),
        (first, "address add 10.9.0.1/24 dev end1"),
        (second, "address add 10.9.0.2/24 dev end2"),
        (first, "link set end1 up"),
        (second, "link set end2 up"),
    ]:
        subprocess.run([*machine, "ip", *change.split()], check=True)
    urls = f"--listen-client-urls={ETCD}", f"--advertise-client-urls={ETCD}"
    run(fleet, "etcd", *first, "etcd", *urls, "--logger=zap", "--log-level=fatal")
    scheduler = *SLACKWATER, "scheduler", f"--etcd={ETCD}"
    run(fleet, "a", *first, *scheduler, "--state-dir=a", "--host=10.9.0.1")
    eventually(lambda: "Scheduler at" in fleet.log("a"))
    standby = run(fleet, "b", *second, *scheduler, "--state-dir=b")

    def in_step():
        status = *first, *SLACKWATER, "status", "tcp://10.9.0.1:8786", "--json", "--timeout=60"
        answer = subprocess.check_output(status, env=fleet.environment, timeout=120)
        return json.loads(answer)["standbys"]["in_step"]

    eventually(lambda: standby.poll() is not None or in_step())
    assert standby.poll() == 2
