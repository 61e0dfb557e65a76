"""Whichever scheduler starts first, and whatever etcd has forgotten, acknowledged work is kept."""

import contextlib
import shutil
import sqlite3

import pytest

from slackwater import Queue, Variable
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins, run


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
    fleet.kill(lost)
    fleet.thaw("etcd")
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


def test_a_new_name_gives_up_on_a_lost_scheduler_which_can_follow_later(fleet, schedulers):
    fleet.freeze("b")
    fleet.kill("a"), fleet.kill("b")
    schedulers.start("a", "--cluster-name=second")
    change(fleet)
    assert schedulers.start("b").wait(60) == 2
    schedulers.start("b", "--cluster-name=second")
    check_changed(fleet)


@pytest.mark.parametrize("copy", ["in memory", "at the standby"])
def test_a_damaged_row_at_the_leader_is_repaired(fleet, schedulers, copy):
    leader, standby = "a", "b"
    client = fleet.client()
    if copy == "at the standby":
        client.publish_dataset("NEEDLE", name="first")
        fleet.stop("a")
        leader, standby = "b", "a"
    else:
        fleet.kill("b")
        client.publish_dataset("NEEDLE", name="first")
    assert client.get_dataset("first") == "NEEDLE"
    with contextlib.closing(sqlite3.connect(fleet.folder / leader / "journal.sqlite")) as database:
        garbled = "CAST(replace(blob, 'first', 'worst') AS BLOB)"
        with database:
            found = database.execute(f"UPDATE entries SET blob = {garbled} WHERE shelf = 4")
        assert found.rowcount == 1
    assert joins(schedulers.start(standby), client)
    assert "damaged row" in fleet.log(leader)
    client.publish_dataset(2, name="second")
    fleet.kill("a"), fleet.kill("b")
    schedulers.start(leader, "--cluster-name=second")
    assert [fleet.client().get_dataset(name) for name in ("first", "second")] == ["NEEDLE", 2]
