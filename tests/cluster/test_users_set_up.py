"""A user's set-up reaches only their own tasks, and an operator's reaches everyone's."""

import os
import socket
import sqlite3
import sys
import threading

import numpy as np
import pytest

from slackwater import WorkerPlugin, get_worker, wait
from slackwater.net.tokens import new_ticket, user_token
from tests.cluster.fleet import TOKEN
from tests.deploy.processes import eventually


class Setting(WorkerPlugin):
    def __init__(self, variable, value, log=None):
        self.variable, self.value, self.log = variable, value, log

    def setup(self, worker):
        os.environ[self.variable] = self.value
        setattr(sys, self.variable, self.value)


class Undone(Setting):
    def teardown(self, worker):
        os.environ.pop(self.variable)
        if self.log:
            self.log.touch()


def add_user(fleet, operator, name):
    operator.ask("set_user", name=name, ticket=(ticket := new_ticket()))
    return fleet.client(token=user_token(TOKEN, ticket))


def set_up(client, way, variable, value):
    if way == "run":
        client.run(Setting(variable, value).setup, None)
    else:
        client.register_plugin(way(variable, value), name=variable)


def seen(client, variable, *inputs):
    def look(*_):
        return os.getenv(variable), getattr(sys, variable, None)

    futures = [client.submit(look, *inputs, pure=False) for _ in range(4)]
    ((in_environment, in_module),) = set(client.gather(futures))
    assert in_environment == in_module
    return in_module


WAYS = pytest.mark.parametrize("way", [Setting, Undone, "run"])


@WAYS
def test_each_user_sees_their_own_set_up_over_an_operators(fleet, way):
    operator = fleet.start(1, cap="512MiB", slots=2)
    ann, bob, cat = (add_user(fleet, operator, name) for name in ("ann", "bob", "cat"))
    set_up(ann, way, "BUCKET", "anns")
    assert [seen(each, "BUCKET") for each in (ann, bob, operator)] == ["anns", None, None]
    operator.register_plugin(Setting("REGION", "north"))
    set_up(bob, way, "BUCKET", "bobs")
    set_up(bob, way, "REGION", "south")
    everyone = ann, bob, cat, operator
    assert [seen(each, "BUCKET") for each in everyone] == ["anns", "bobs", None, None]
    assert [seen(each, "REGION") for each in everyone] == ["north", "south", "north", "north"]


def test_an_operators_call_reaches_users_who_have_set_up_of_their_own(fleet):
    operator = fleet.start(1, cap="512MiB")
    ann, bob = add_user(fleet, operator, "ann"), add_user(fleet, operator, "bob")
    set_up(ann, Setting, "BUCKET", "anns")
    set_up(operator, "run", "REGION", "north")
    assert (seen(ann, "BUCKET"), seen(ann, "REGION")) == ("anns", "north")
    set_up(bob, "run", "BUCKET", "bobs")
    for region in "south", "west":
        set_up(operator, "run", "REGION", region)
        assert seen(bob, "REGION") == seen(ann, "REGION") == region
    assert seen(bob, "BUCKET") == "bobs"
    operator.run(lambda: os.environ.update(BUCKET="everyones"))
    assert seen(bob, "BUCKET") == "bobs"


def test_an_operators_call_reaches_a_user_whose_plugin_is_in_use(fleet):
    operator, begun, gate = fleet.start(1, slots=2), fleet.folder / "begun", fleet.folder / "gate"
    ann = add_user(fleet, operator, "ann")
    set_up(ann, Setting, "BUCKET", "anns")
    busy = ann.submit(lambda: begun.touch() or eventually(gate.exists))
    eventually(begun.exists)
    set_up(operator, "run", "REGION", "north")
    assert (seen(ann, "BUCKET"), seen(ann, "REGION")) == ("anns", "north")
    gate.touch()
    busy.result(60)


@pytest.mark.parametrize("way", ["file", "sqlite", "server", "datagram", "table"])
def test_an_operators_call_with_an_effect_or_a_table_is_made_only_once(fleet, way):
    def call():
        os.environ["REGION"] = sys.REGION = "south"
        if way == "file":
            (fleet_folder / "row").write_text("row")
        elif way == "sqlite":
            with sqlite3.connect(fleet_folder / "rows.db") as sys.database:  # which stays open
                sys.database.execute("create table if not exists rows (row)")
        elif way == "datagram":
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.sendto(b"row", address)
        elif way == "server":
            socket.create_connection(address).close()
        else:
            sys.table = np.ones(120 << 17)

    operator, fleet_folder = fleet.start(1, cap="512MiB"), fleet.folder
    bob = add_user(fleet, operator, "bob")
    set_up(bob, "run", "BUCKET", "bobs")
    with socket.socket(type=socket.SOCK_STREAM if way == "server" else socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        address = server.getsockname()
        if way == "server":
            server.listen()
        with pytest.warns(UserWarning, match="not made again for users.*A WorkerPlugin"):
            operator.run(call)
        look = bob.submit(lambda: (os.getenv("REGION"), hasattr(sys, "REGION")))
        assert look.result(60) == ("south", False)


def test_a_users_set_up_is_listed_and_ends_when_they_are_revoked(fleet):
    operator, log = fleet.start(1, cap="512MiB"), fleet.folder / "torn-down"
    ann = add_user(fleet, operator, "ann")
    ann.register_plugin(Undone("BUCKET", "anns", log), name="settings")
    set_up(ann, "run", "KEY", "secret")
    operator.register_plugin(Setting("REGION", "north"), name="settings")
    listed = {(it["name"], it["owner"], it["is_for_everyone"]) for it in fleet.status()["plugins"]}
    assert listed == {("settings", "ann", False), ("settings", operator.name, True)}
    lines = [each.split()[:4] for each in fleet.command("status").stdout.splitlines()]
    assert ["settings", "ann", "its", "owner"] in lines
    ann.close()
    operator.ask("set_user", name="ann", ticket=0)
    eventually(log.exists)
    assert [each["owner"] for each in fleet.status()["plugins"]] == [operator.name]
    ann = add_user(fleet, operator, "ann")
    assert [seen(ann, each) for each in ("BUCKET", "KEY", "REGION")] == [None, None, "north"]


def test_a_revoked_users_published_task_does_not_run_without_their_plugin(fleet):
    operator = fleet.start(0)
    ann = add_user(fleet, operator, "ann")
    set_up(ann, Setting, "BUCKET", "anns")
    ann.publish_dataset(bucket=ann.submit(os.getenv, "BUCKET"))
    ann.close()
    operator.ask("set_user", name="ann", ticket=0)
    fleet.worker("w0")
    with pytest.raises(RuntimeError, match="the plugin BUCKET, whose user has been revoked"):
        operator.get_dataset("bucket").result(60)


def test_a_users_plugin_outlives_the_scheduler_and_reaches_later_workers(fleet):
    operator = fleet.start(0)
    ann = add_user(fleet, operator, "ann")
    set_up(ann, Setting, "BUCKET", "anns")
    fleet.kill("scheduler")
    fleet.restart("scheduler")
    fleet.worker("w0")
    assert (seen(ann, "BUCKET"), seen(operator, "BUCKET")) == ("anns", None)


def test_a_process_that_keeps_a_result_passes_no_set_up_on(fleet):
    operator = fleet.start(1)
    ann = add_user(fleet, operator, "ann")
    wait(lock := ann.submit(threading.Lock))
    set_up(ann, Setting, "BUCKET", "anns")
    assert seen(ann, "BUCKET", lock) == "anns"
    ann.publish_dataset(lock=lock)
    with pytest.raises(RuntimeError, match="would reach another's"):
        seen(operator, "BUCKET", operator.get_dataset("lock"))
    ann.unpublish_dataset("lock")
    del lock
    assert seen(operator, "BUCKET") is None


def test_users_tables_that_do_not_fit_together_take_turns(fleet):
    class Table(WorkerPlugin):
        def __init__(self, number):
            self.number = number

        def setup(self, worker):
            worker.table = np.full(200 << 17, self.number)

    operator = fleet.start(1, cap="400MiB")
    users = [add_user(fleet, operator, f"user{number}") for number in range(3)]
    for number, user in enumerate(users):
        user.register_plugin(Table(number))
    assert [it.submit(lambda: get_worker().table[-1]).result(120) for it in users] == [0, 1, 2]
    assert operator.submit(lambda: np.ones(250 << 17).size).result(120) == 250 << 17
    assert fleet.status()["workers"][0]["peak"] <= 400 << 20


def test_a_worker_keeps_few_users_set_up(fleet):
    operator = fleet.start(1, cap="1GiB")
    users = [add_user(fleet, operator, f"user{number}") for number in range(12)]
    bases = []
    for user in users:
        user.register_worker_callbacks(lambda: setattr(sys, "base", os.getpid()))
        bases.append(user.submit(lambda: sys.base).result(60))
    eventually(lambda: sum(os.path.exists(f"/proc/{pid}") for pid in bases) == 8)
    assert users[0].submit(lambda: sys.base, pure=False).result(60) not in bases
