"""Which folder leads when etcd is new, restored or renamed."""

import asyncio
import contextlib
import shutil
import time

import pytest

from slackwater import Client, Variable
from slackwater.core.scheduler.leadership.succession import FOUNDING_SECONDS
from slackwater.runtime.scheduler.state.journal import OWN_SHELF, Journal
from tests.cluster.fleet import TOKEN
from tests.deploy.operating import Schedulers, joins, run
from tests.deploy.processes import eventually, free_port
from tests.standby.pair import go_on


@pytest.mark.parametrize("has_worker", [True, False])
def test_an_old_standby_waits_for_one_that_joined_after_it_stopped(fleet, has_worker):
    """An old standby never leads without one that has later work, even if the two never met."""
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        if has_worker:
            fleet.worker("w0")
            client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("c"), client)
        Variable("v", client).set("old")
        fleet.freeze("etcd")
        shutil.copytree(fleet.folder / "etcd", fleet.folder / "backup")
        fleet.kill("c")
        fleet.thaw("etcd")
        eventually(lambda: not client.ask("status")["standbys"]["in_step"])
        assert joins(schedulers.start("b"), client)
        fleet.stop("a")
        shutil.rmtree(fleet.folder / "a")
        Variable("v", client).set("new")
        if has_worker:
            client.submit(abs, -1).result(60)
    fleet.kill("b"), fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "etcd")
    (fleet.folder / "backup").rename(fleet.folder / "etcd")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    schedulers.start("a")
    eventually(lambda: "no scheduler leads" in fleet.log("a"))
    schedulers.start("c")
    eventually(lambda: " leads" in fleet.log("c"))
    assert ("a worker names" if has_worker else "slackwater lead") in fleet.log("c")
    schedulers.start("b")
    assert Variable("v", fleet.client()).get(60) == "new"


def test_the_folder_with_data_founds_the_cluster(fleet):
    """A scheduler that ran alone is started first with `--etcd`, and etcd is the last to be
    ready."""
    fleet.scheduler(state=fleet.folder / "a")
    with fleet.client() as client:
        client.publish_dataset(5, name="five")
    fleet.stop("scheduler")
    schedulers = Schedulers(fleet)
    fleet.freeze("etcd")
    for name in "ab":
        schedulers.start(name)
        eventually(lambda name=name: "waiting for etcd" in fleet.log(name))
    time.sleep(FOUNDING_SECONDS)  # the outage is the fault
    fleet.thaw("etcd")
    assert list(fleet.client().list_datasets()) == ["five"]


# A scheduler that is started without its cluster's present name does not lead beside it.


RENAMED = "--cluster-name=second"


def serves(fleet, name):
    """Whether a scheduler that has just been started comes to serve, rather than exits."""
    earlier, process = len(fleet.log(name)), fleet.processes[name]
    eventually(lambda: process.poll() is not None or "Scheduler at" in fleet.log(name)[earlier:])
    return process.poll() is None


@pytest.fixture
def schedulers(fleet):
    """The cluster has been renamed. "a" leads, and has a write that the stopped "b" lacks."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        Variable("v", client).set("old")
    fleet.stop("a")
    schedulers.start("a", RENAMED)
    with fleet.client() as client:
        assert joins(schedulers.start("b", RENAMED), client)
        fleet.stop("b")
        Variable("v", client).set("new")
    return schedulers


def test_a_standby_that_comes_back_under_the_ended_name_is_refused(fleet, schedulers):
    schedulers.start("b")
    assert not serves(fleet, "b")


def test_a_standby_that_comes_back_without_its_settings_is_refused(fleet, schedulers):
    fleet.spawn("b", "scheduler", f"--port={schedulers.ports['b']}", "--state-dir=b")
    assert not serves(fleet, "b")


def test_a_standby_whose_name_is_left_out_waits_for_its_leader(fleet):
    schedulers = Schedulers(fleet)
    schedulers.start("a", RENAMED)
    with fleet.client() as client:
        assert joins(schedulers.start("b", RENAMED), client)
    fleet.stop("b")
    schedulers.start("b")
    eventually(lambda: " leads" in fleet.log("b") or "Scheduler at" in fleet.log("b"))
    assert "may have later work" in fleet.log("b")


@pytest.mark.parametrize("has_moved", [False, True])
def test_the_last_leader_and_an_empty_standby_go_on(fleet, has_moved):
    """A scheduler that comes back at another address is not taken for one that is absent."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("b"), client)
        Variable("v", client).set("kept")
        client.submit(abs, -1).result(60)
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("a")
    shutil.rmtree(fleet.folder / "b")
    if has_moved:
        schedulers.ports["a"] = free_port()
        fleet.address = f"tcp://127.0.0.1:{schedulers.ports['a']}"
    schedulers.start("a"), schedulers.start("b")
    eventually(lambda: (log := fleet.log("a")).count("Scheduler at") > 1 or "worker names" in log)
    assert "worker names" not in fleet.log("a")
    assert Variable("v", fleet.client()).get(60) == "kept"


@pytest.mark.parametrize("order", ["cb", "bc"])
def test_the_rest_are_started_under_a_new_name_in_any_order(fleet, order):
    """Giving up one scheduler of three keeps the work of a standby that the stale one doesn't
    list."""
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("b"), client)
        Variable("v", client).set("old")
        fleet.kill("b")
        eventually(lambda: not client.ask("status")["standbys"]["in_step"])
        assert joins(schedulers.start("c"), client)
        Variable("v", client).set("new")
        client.submit(abs, -1).result(60)
    fleet.freeze("c"), fleet.kill("a"), fleet.kill("c")
    schedulers.start(order[0], "--cluster-name=second")
    eventually(
        lambda: "Scheduler at" in (log := fleet.log(order[0])) or "no scheduler leads" in log
    )
    schedulers.start(order[1], "--cluster-name=second")
    assert Variable("v", fleet.client()).get(60) == "new"


# Giving up one scheduler of three must not give up what another of the rest has.


@pytest.mark.parametrize("order", ["cb", "bc"])
def test_the_rest_are_started_under_a_new_name(fleet, order):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("old")
        fleet.kill("b")
        Variable("v", client).set("new")
    fleet.freeze("c"), fleet.kill("a"), fleet.kill("c")
    schedulers.start(order[0], "--cluster-name=second")
    eventually(
        lambda: "Scheduler at" in (log := fleet.log(order[0])) or "no scheduler leads" in log
    )
    schedulers.start(order[1], "--cluster-name=second")
    assert Variable("v", fleet.client()).get(60) == "new"


def test_two_are_given_up_only_when_that_is_asked_for(fleet):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("kept")
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("c"), fleet.kill("a")
    schedulers.start("a", "--cluster-name=second")
    eventually(lambda: "--give-up 2" in fleet.log("a"))
    fleet.kill("a")
    schedulers.start("a", "--cluster-name=second", "--give-up=2")
    go_on(schedulers.ports["a"], TOKEN)  # as no worker has kept running
    assert Variable("v", fleet.client()).get(60) == "kept"


def test_an_old_standby_waits_for_the_other_though_their_leader_lost_its_disk(fleet):
    """Of three schedulers, an old one never leads without the one that has later work."""
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("old")
        fleet.freeze("etcd")
        shutil.copytree(fleet.folder / "etcd", fleet.folder / "backup")
        fleet.thaw("etcd")
        Variable("v", client).set("old")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        fleet.freeze("c"), fleet.kill("a"), fleet.kill("c")
        shutil.rmtree(fleet.folder / "a")
        Variable("v", client).set("new")
    fleet.kill("b"), fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "etcd")
    (fleet.folder / "backup").rename(fleet.folder / "etcd")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    schedulers.start("a")
    eventually(lambda: "no scheduler leads" in fleet.log("a"))
    schedulers.start("c")
    eventually(lambda: " leads" in fleet.log("c"))
    schedulers.start("b")
    assert Variable("v", fleet.client()).get(60) == "new"


def test_a_restored_folder_that_starts_first_leads(fleet):
    """A backup that is restored beside its live cluster, as in a drill, is what its standbys
    follow."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        Variable("v", client).set("kept")
    fleet.stop("a")
    shutil.copytree(fleet.folder / "a", fleet.folder / "restored")
    schedulers.start("a")
    assert Variable("v", fleet.client()).get(60) == "kept"
    schedulers.ports |= {"restored": free_port(), "empty": free_port()}
    (lock := fleet.folder / "restored" / "lock").unlink()
    restored = schedulers.start("restored", "--cluster-name=drill")
    eventually(lock.exists)
    schedulers.start("empty", "--cluster-name=drill")
    eventually(lambda: restored.poll() is not None or "Scheduler at" in fleet.log("restored"))
    assert restored.poll() is None
    fleet.address = f"tcp://127.0.0.1:{schedulers.ports['restored']}"
    assert Variable("v", fleet.client()).get(60) == "kept"


# A restored folder that starts first leads, whether or not every worker answers.


def kept_value(fleet):
    client = fleet.client()
    assert "variable" in fleet.command("shared", "--timeout=60").stdout
    return Variable("v", client).get(60)


@pytest.mark.parametrize("is_silent", [False, True])
def test_three_schedulers_are_restored_as_documented(fleet, is_silent):
    schedulers, folder = Schedulers(fleet), fleet.folder
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c"), fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("kept")
    fleet.freeze("a")
    shutil.copytree(folder / "a", folder / "backup")
    for name in "bca":
        fleet.kill(name)
        shutil.rmtree(folder / name)
    (folder / "backup").rename(folder / "a")
    (folder / "a" / "restored").touch()
    if is_silent:
        fleet.freeze("w0")
    schedulers.start("a", "--cluster-name=second")
    eventually(lambda: fleet.log("a").count("Scheduler at") > 1 or "leads: wait" in fleet.log("a"))
    schedulers.start("b", "--cluster-name=second"), schedulers.start("c", "--cluster-name=second")
    assert kept_value(fleet) == "kept"


@pytest.mark.parametrize("is_silent", [False, True])
def test_etcd_is_emptied_and_the_scheduler_without_a_folder_starts_last(fleet, is_silent):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("b"), client)
        Variable("v", client).set("kept")
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("a"), fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "b"), shutil.rmtree(fleet.folder / "etcd")
    if is_silent:
        fleet.freeze("w0")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    schedulers.start("a")
    eventually(lambda: "no scheduler leads" in fleet.log("a"))
    schedulers.start("b")
    if is_silent:  # so nobody can say who has joined "b", until it speaks
        eventually(lambda: "slackwater lead" in fleet.log("a"))
        fleet.thaw("w0")
    assert kept_value(fleet) == "kept"


def test_a_folder_with_only_a_history_is_not_overwritten(fleet):
    """Between its nights, a cluster's folder may hold nothing but its history of jobs."""
    fleet.scheduler(state=fleet.folder / "b")
    fleet.worker("w0")
    with fleet.client() as client:
        assert client.submit(abs, -1).result(60) == 1
    with fleet.client() as client:
        eventually(lambda: not any(each["stored"] for each in client.ask("users")))
    fleet.stop("scheduler")
    fleet.kill("w0")
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    client = fleet.client()
    assert not joins(schedulers.start("b"), client)


def test_a_leader_that_was_given_up_does_not_serve_again(fleet):
    """A standby goes on under a new name without a lost leader's work, and that leader comes
    back."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    fleet.worker("w0")
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
        Variable("model", client=client).set("first")
        assert joins(schedulers.start("b"), client)
        fleet.kill("b")
        Variable("model", client=client).set("given up")
    fleet.kill("a")
    schedulers.start("b", "--cluster-name=second")
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
        Variable("model", client=client).set("present")
    said = fleet.log("a")
    old = schedulers.start("a")
    eventually(lambda: old.poll() is not None or fleet.log("a") != said)
    try:
        address = f"tcp://127.0.0.1:{schedulers.ports['a']}"
        with Client(address, token=TOKEN, timeout=5, set_as_default=False) as client:
            assert Variable("model", client=client).get(timeout=30) == "present"
    except TimeoutError:
        pass  # it does not serve


async def forget_rivals(folder):
    """As 0.3 leaves it."""
    with contextlib.closing(Journal(str(folder))) as journal:
        await journal.flush([(OWN_SHELF, 0, None)])


def test_the_standby_waits_for_the_last_leader(fleet):
    """Folders from 0.3 don't name each other, and a new etcd can't say which has the latest
    work."""
    (schedulers := Schedulers(fleet)).start("a")
    with fleet.client() as client:
        client.publish_dataset("monday", name="prices")
        assert joins(schedulers.start("b"), client)
        fleet.stop("b")
        client.publish_dataset("tuesday", name="prices", override=True)
    fleet.stop("a")
    fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "etcd")
    for name in "ab":
        asyncio.run(forget_rivals(fleet.folder / name))
    ports, schedulers = schedulers.ports, Schedulers(fleet)
    fleet.address = ",".join(f"tcp://127.0.0.1:{port}" for port in ports.values())
    schedulers.ports = ports

    def says(text):
        eventually(lambda: text in fleet.log("b") or "Scheduler at" in fleet.log("b"))
        return text in fleet.log("b")

    schedulers.start("b")
    assert says("--former-schedulers N")
    fleet.stop("b")
    schedulers.start("b", "--former-schedulers=2")
    assert says("waiting for 1 more")
    schedulers.start("a", "--former-schedulers=2")
    client = fleet.client()
    assert client.get_dataset("prices") == "tuesday"
    assert joins(fleet.processes["b"], client)


def test_the_standby_waits_for_the_last_leader_on_a_restored_etcd(fleet):
    """Folders from 0.3 don't name each other, and a restored etcd vouches for one that is
    behind."""
    (schedulers := Schedulers(fleet)).start("a")
    etcd, backup = fleet.folder / "etcd", fleet.folder / "etcd-backup"
    with fleet.client() as client:
        client.publish_dataset("monday", name="prices")
        assert joins(schedulers.start("b"), client)
        fleet.freeze("etcd")
        shutil.copytree(etcd, backup)
        fleet.thaw("etcd")
        fleet.stop("b")
        client.publish_dataset("tuesday", name="prices", override=True)
    fleet.stop("a")
    fleet.kill("etcd")
    shutil.rmtree(etcd)
    backup.rename(etcd)
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    for name in "ab":
        asyncio.run(forget_rivals(fleet.folder / name))
    (fleet.folder / "b.log").unlink()
    schedulers.start("b", "--former-schedulers=2")
    eventually(lambda: "no scheduler leads" in fleet.log("b") or "Scheduler at" in fleet.log("b"))
    schedulers.start("a", "--former-schedulers=2")
    assert fleet.client().get_dataset("prices") == "tuesday"
