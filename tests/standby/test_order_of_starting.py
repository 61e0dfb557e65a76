"""Whichever scheduler starts first, and whatever etcd has forgotten, acknowledged work is kept."""

import contextlib
import shutil
import sqlite3

import pytest

from slackwater import Queue, Variable
from slackwater.core.state.stored import Shelf
from tests.cluster.fleet import TOKEN
from tests.deploy.operating import Schedulers, joins, run
from tests.deploy.processes import eventually
from tests.standby.pair import go_on


@pytest.fixture
def schedulers(fleet):
    """The leader is "a". Both have a variable and a queued value."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        assert joins(schedulers.start("b"), client)
        Variable("v", client).set("old"), Queue("q", client).put("payment")
    return schedulers


def change(fleet):
    with fleet.client() as client:
        Variable("v", client).set("new"), Queue("q", client).get()


def check_changed(fleet):
    with fleet.client() as client:
        assert (Variable("v", client).get(60), Queue("q", client).qsize()) == ("new", 0)
        eventually(lambda: client.ask("status")["standbys"]["in_step"])


def restart_etcd(fleet):
    run(fleet, "etcd", *fleet.processes["etcd"].args)


def waits(fleet, name):
    eventually(lambda: "may have later work" in fleet.log(name))


@pytest.mark.parametrize("lost", ["b", "a"])
def test_an_old_folder_waits_for_the_last_leader_after_etcd_is_restored(fleet, schedulers, lost):
    token = fleet.command("user", "add", "ann").stdout.split()[-1]
    fleet.freeze("etcd")
    shutil.copytree(fleet.folder / "etcd", fleet.folder / "backup")
    fleet.thaw("etcd")
    with fleet.client() as client:
        assert joins(fleet.processes["b"], client)
    fleet.kill(lost)
    change(fleet)
    assert fleet.command("user", "revoke", "ann").returncode == 0
    last = "a" if lost == "b" else "b"
    fleet.kill(last), fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "etcd")
    (fleet.folder / "backup").rename(fleet.folder / "etcd")
    restart_etcd(fleet)
    schedulers.start(lost)
    eventually(lambda: "no scheduler leads" in fleet.log(lost))
    assert str(schedulers.ports[last]) in fleet.log(lost) and "--cluster-name" in fleet.log(lost)
    schedulers.start(last)
    check_changed(fleet)
    with pytest.raises(PermissionError):
        fleet.client(token=token)


def test_one_of_several_folders_runs_alone_only_when_told_to_and_its_work_is_kept(
    fleet, schedulers
):
    fleet.freeze("etcd")
    for name in ("a", "b", "etcd"):
        fleet.kill(name)
    assert fleet.scheduler(state="a").wait(60) == 2
    assert "--cluster-name" in fleet.log("scheduler")
    fleet.scheduler("--cluster-name=alone", state="a")
    change(fleet)
    fleet.kill("scheduler")
    restart_etcd(fleet)
    schedulers.start("b")
    waits(fleet, "b")
    schedulers.start("a")
    check_changed(fleet)


def test_a_leader_that_has_left_its_standby_behind_restarts_without_it(fleet, schedulers):
    fleet.kill("b")
    with fleet.client() as client:
        eventually(lambda: "has left" in fleet.log("a"))
        Variable("v", client).set("new")
    fleet.kill("a")
    schedulers.start("a")
    assert Variable("v", fleet.client()).get(60) == "new"


def test_a_standby_that_was_silent_is_a_rival_again_before_it_can_take_over(fleet, schedulers):
    fleet.freeze("b")
    with fleet.client() as client:
        Variable("v", client).set("first without it"), Variable("v", client).set("second")
        fleet.freeze("etcd")
        shutil.copytree(fleet.folder / "etcd", fleet.folder / "backup")
        fleet.thaw("etcd"), fleet.thaw("b")
        assert joins(fleet.processes["b"], client)
    fleet.stop("a")
    change(fleet)
    fleet.kill("b"), fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "etcd")
    (fleet.folder / "backup").rename(fleet.folder / "etcd")
    restart_etcd(fleet)
    schedulers.start("a")
    waits(fleet, "a")
    schedulers.start("b")
    check_changed(fleet)


def test_a_new_name_gives_up_on_a_lost_scheduler_which_can_follow_later(fleet, schedulers):
    fleet.freeze("b")
    fleet.kill("a"), fleet.kill("b")
    schedulers.start("a", "--cluster-name=second")
    go_on(schedulers.ports["a"], TOKEN)  # as no worker has kept running
    change(fleet)
    assert schedulers.start("b").wait(60) == 2
    schedulers.start("b", "--cluster-name=second")
    check_changed(fleet)


@pytest.mark.parametrize(
    ("shelf", "copy"),
    [
        (Shelf.BATCH, "among the latest writes"),
        (Shelf.BATCH, "at the standby"),
        (Shelf.DATASET, "only in the state"),
        (Shelf.BATCH, "only in the state"),
    ],
)
def test_a_damaged_row_at_the_leader_is_repaired(fleet, schedulers, shelf, copy):
    leader, standby = "a", "b"
    client = fleet.client()
    client.publish_dataset(client.submit(abs, -1, key="first"), name="first")
    if copy == "among the latest writes":
        fleet.kill("b")
    else:
        fleet.stop("a")
        leader, standby = "b", "a"
    if copy != "at the standby":
        shutil.rmtree(fleet.folder / standby)
    assert list(client.list_datasets()) == ["first"]
    with contextlib.closing(sqlite3.connect(fleet.folder / leader / "journal.sqlite")) as database:
        filed = f"SELECT 1 FROM entries WHERE shelf = {shelf}"
        eventually(lambda: database.execute(filed).fetchall())
        garbled = "CAST(blob || 'x' AS BLOB)"
        with database:
            found = database.execute(f"UPDATE entries SET blob = {garbled} WHERE shelf = {shelf}")
        assert found.rowcount == 1
    joining = schedulers.start(standby)
    eventually(lambda: "damaged" in fleet.log(leader))
    assert "has been repaired" in fleet.log(leader)
    assert joins(joining, client)
    client.publish_dataset(2, name="second")
    fleet.kill("a"), fleet.kill("b")
    schedulers.start(leader, "--cluster-name=second")
    go_on(schedulers.ports[leader], TOKEN)
    fleet.worker("w0")
    client = fleet.client()
    assert (client.get_dataset("first").result(60), client.get_dataset("second")) == (1, 2)
