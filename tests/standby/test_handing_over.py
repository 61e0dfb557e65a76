"""A leader and its standby, when one of them is in trouble."""

import json
import resource
import shlex
import shutil
import subprocess

import pytest

from slackwater import Client, Variable
from tests.cluster.fleet import TOKEN
from tests.deploy.operating import SLACKWATER, Schedulers, joins, run
from tests.deploy.processes import eventually


def test_a_deposed_leader_keeps_its_settings(fleet):
    """Settings may come through a pipe, which can be read only once."""
    schedulers = Schedulers(fleet)
    (fleet.folder / "settings.toml").write_text(f'[scheduler]\netcd = "{schedulers.etcd}"\n')
    command = shlex.join([*SLACKWATER, "scheduler", f"--port={fleet.port}", "--state-dir=a"])
    run(fleet, "a", "bash", "-c", f"exec {command} --config <(cat settings.toml)")
    client = fleet.client()
    assert joins(schedulers.start("b"), client)
    fleet.freeze("a")
    Variable("model", client=client).set(1, timeout=60)
    fleet.thaw("a")

    def times_served():
        return fleet.log("a").count("Scheduler at")

    eventually(lambda: times_served() > 1 or client.ask("status")["standbys"]["in_step"])
    assert times_served() == 1


def test_the_standby_follows_its_leader_after_etcd_is_emptied(fleet):
    """etcd's data is gone, and the schedulers are started again."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        Variable("model", client=client).set(1)
        assert joins(schedulers.start("b"), client)
    for name in ("b", "a", "etcd"):
        fleet.kill(name)
    shutil.rmtree(fleet.folder / "etcd")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    schedulers.start("a")
    standby = schedulers.start("b")
    client = fleet.client()
    assert Variable("model", client=client).get(timeout=60) == 1
    assert joins(standby, client) and fleet.processes["a"].poll() is None


def test_a_standby_that_has_restarted_takes_over_from_a_failing_disk(fleet):
    """A leader that hands over because its disk fails is succeeded."""
    schedulers = Schedulers(fleet)
    leader, client = schedulers.start("a"), fleet.client()
    assert joins(schedulers.start("b"), client)
    Variable("v", client).set("kept")
    resource.prlimit(leader.pid, resource.RLIMIT_FSIZE, (2_000, 2_000))  # room for its log only
    fleet.stop("b")
    schedulers.start("b")
    eventually(lambda: " leads" in fleet.log("b"))
    assert "handing over" in fleet.log("a")
    assert "this scheduler now leads" in fleet.log("b")
    assert Variable("v", fleet.client()).get(60) == "kept"


def test_an_unprotected_leader_restarts_while_its_standby_is_silent(fleet):
    """A leader that has gone on without a silent standby comes back without it."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        assert joins(schedulers.start("b"), client)
        fleet.freeze("b")
        Variable("v", client).set("first without it")
        Variable("v", client).set("new")
        eventually(lambda: not client.ask("status")["standbys"]["in_step"])
    fleet.stop("a")
    earlier = len(fleet.log("a"))
    schedulers.start("a")
    eventually(lambda: " leads" in fleet.log("a")[earlier:])
    assert "this scheduler now leads" in fleet.log("a")[earlier:]
    assert Variable("v", fleet.client()).get(60) == "new"


ETCD = "http://10.9.0.1:12379"
NEW_MACHINE = "sh", "-c", "ip link set lo up && echo ready && exec sleep 600"


def enter(fleet, name):
    eventually(lambda: fleet.log(name))
    if "ready" not in fleet.log(name):
        pytest.skip("network namespaces can't be made here")
    return "nsenter", "-U", "-n", "--preserve-credentials", f"-t{fleet.processes[name].pid}"


@pytest.mark.skipif(not all(map(shutil.which, ["unshare", "nsenter", "ip"])), reason="needs ip")
def test_a_standby_on_another_machines_loopback_is_refused(fleet):
    """A standby on a second machine, whose `--host` was forgotten. Machines are network
    namespaces."""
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


ANOTHER_PYTHON = "import platform\nplatform.python_version = lambda: '3.99.0'\n"


def test_a_standby_on_another_python_joins(fleet):
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(ANOTHER_PYTHON)
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    client = fleet.client()
    assert joins(schedulers.start("b", PYTHONPATH=str(site)), client)


def test_a_standby_takes_over_though_it_cannot_print(fleet):
    """A standby prints nothing until it leads, and by then its output's disk may be full."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client, open("/dev/full", "w") as full:
        Variable("model", client=client).set(1)
        assert joins(standby := schedulers.start("b", stdout=full), client)
    fleet.stop("a")

    def serves():
        assert standby.poll() is None
        try:
            with Client(fleet.address, token=TOKEN, timeout=1, set_as_default=False) as client:
                return Variable("model", client=client).get(timeout=30)
        except TimeoutError:
            return None

    assert eventually(serves) == 1
