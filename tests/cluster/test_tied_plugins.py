"""A plugin with no scope has one set-up and one teardown, on the object that every task saw."""

import os
import sys
import threading
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import distributed
import numpy as np
import pytest

from slackwater import (
    ClusterError,
    Event,
    KilledWorker,
    LimitExceeded,
    TeardownError,
    WorkerPlugin,
    get_worker,
    wait,
    worker_client,
)
from tests.cli.test_submit import User
from tests.cluster.dask_plugins import KINDS, story
from tests.cluster.rig import MIB, Rig
from tests.cluster.test_fenced_runs import LARGE, UNSAVED
from tests.cluster.test_teardowns import Rows, add, noted
from tests.cluster.test_users_set_up import add_user
from tests.deploy.processes import eventually


@pytest.fixture(scope="module")
def peers():
    size = {"n_workers": 1, "threads_per_worker": 4, "dashboard_address": None}
    with (
        mock.patch.dict(os.environ),  # Dask changes these two, which later clusters would inherit
        mock.patch.object(sys, "path", [*sys.path]),
        distributed.LocalCluster(**size) as cluster,
        distributed.Client(cluster, set_as_default=False) as dask,
        Rig(1, slots=4, cap=1024 * MIB) as rig,
    ):
        yield (dask, distributed.get_worker), (rig.client, get_worker)


@pytest.mark.parametrize("kind", KINDS)
def test_it_does_what_it_does_on_dask(peers, tmp_path_factory, kind):
    dasks, ours = (story(*peer, kind(tmp_path_factory.mktemp("story"))) for peer in peers)
    assert ours == dasks


def meet(folder, count):
    (folder / f"here-{os.getpid()}").touch()
    eventually(lambda: len(list(folder.glob("here-*"))) == count)


def uses_every_slot(client, folder):
    return client.gather([client.submit(meet, folder, 2, pure=False) for _ in "ab"]) == [None] * 2


class Plain(WorkerPlugin):
    def setup(self, worker):
        worker.rates = {}


@pytest.mark.parametrize("scope", [None, "worker", "process"])
def test_a_plain_plugin_or_one_with_a_scope_keeps_every_slot(fleet, caplog, scope):
    client = fleet.start(1, slots=2)
    client.register_plugin(Rows(fleet.folder, scope=scope) if scope else Plain())
    assert uses_every_slot(client, fleet.folder) and "one task at a time" not in caplog.text


def test_its_owner_is_told_and_the_slots_come_back_after_it(fleet, caplog):
    client = fleet.start(1, slots=2)
    (reply,) = client.register_plugin(Rows(fleet.folder, scope=None)).values()
    assert reply == {"status": "OK"} and "rows has a teardown and no scope" in caplog.text
    assert len(set(client.gather(client.map(add, range(50))))) == 1
    lock = client.submit(threading.Lock)
    wait(lock)
    client.unregister_worker_plugin("rows")
    assert client.submit(lambda it: it.locked(), lock).result(60) is False
    assert uses_every_slot(client, fleet.folder)


def test_a_preload_is_tied_too(fleet):
    (script := fleet.folder / "audit.py").write_text(
        "def dask_setup(worker): worker.rows = []\n"
        f"def dask_teardown(worker): open('{fleet.folder}/rows', 'w').write(' '.join(worker.rows))"
    )
    client = fleet.start(1, slots=2, flags=[f"--preload={script}"])
    client.gather(client.map(lambda row: get_worker().rows.append(row), "abcdef"))
    fleet.stop("w0")
    assert noted(fleet.folder, "rows") == list("abcdef")


def test_a_crash_sets_it_up_afresh_and_its_owner_hears_of_the_lost_rows(fleet):
    def double(self, worker):
        worker.rate = 2 * getattr(worker, "rate", 1)

    client = fleet.start(1, slots=2)
    client.register_plugin(Rows(fleet.folder, double, scope=None))
    client.submit(add, "a").result(60)
    with pytest.warns(RuntimeWarning), pytest.raises(KilledWorker):
        client.submit(os._exit, 1).result(60)
    assert client.submit(lambda: (add("b"), get_worker().rate)).result(60)[1] == 2
    with pytest.raises(TeardownError, match="before its teardown"):
        client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == ["b"]


def test_the_owner_hears_of_a_lost_worker(fleet):
    client = fleet.start(1)
    client.register_plugin(Rows(fleet.folder, scope=None))
    client.submit(add, "a").result(60)
    fleet.kill("w0")
    eventually(lambda: client.ask("status")["plugins"][0]["lost_teardowns"])
    with pytest.raises(TeardownError, match="w0"):
        client.close()


def test_no_row_is_lost_to_a_cancel_or_to_a_task_that_keeps_its_input(fleet):
    def until_told():
        (folder / "begun").touch()
        eventually((folder / "told").exists)

    client, folder = fleet.start(1, cap="512MiB", slots=2), fleet.folder
    client.register_plugin(Rows(folder, scope=None))
    client.submit(add, "a").result(60)
    running = client.submit(until_told)
    eventually((folder / "begun").exists)
    running.cancel()
    (folder / "told").touch()
    array = client.submit(np.ones, 4 * MIB)
    client.submit(lambda it: setattr(get_worker(), "kept", it), array).result(60)
    assert client.submit(lambda: (add("b"), get_worker().kept.sum())).result(60)[1] == 4 * MIB
    client.unregister_worker_plugin("rows")
    assert noted(folder, "rows") == ["a", "b"] and len(noted(folder, "set-ups")) == 1


def parent():
    with worker_client() as client:
        return client.submit(add, "child").result()


def test_the_child_of_a_waiting_task_runs_on_another_worker(fleet):
    client = fleet.start(2, slots=2)
    client.register_plugin(Rows(fleet.folder, scope=None))
    client.submit(parent).result(60)
    client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == ["child"]


def test_a_child_runs_though_every_worker_has_a_waiting_parent(fleet):
    client = fleet.start(1, "--full-timeout=1", slots=2)
    client.register_plugin(Rows(fleet.folder, scope=None))
    client.submit(parent).result(60)
    client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == ["child"]


def test_a_task_that_is_no_child_of_the_waiting_one_fails(fleet):
    fleet.scheduler("--full-timeout=1")
    fleet.worker("w0", slots=2)
    client = fleet.client()
    client.register_plugin(Rows(fleet.folder, scope=None))
    waiting = client.submit(lambda: (Event("begun").set(), Event("go").wait()))
    Event("begun", client).wait(60)
    with pytest.raises(ClusterError, match=r"plugin rows.*scope"):
        client.submit(int).result(60)
    Event("go", client).set()
    waiting.result(60)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/tied-plugin-holds-up-a-call.md"
)
def test_a_call_is_answered_while_a_task_runs(fleet):
    def slow():
        (folder / "begun").touch()
        eventually((folder / "told").exists)

    client, folder = fleet.start(1, slots=2), fleet.folder
    client.register_plugin(Rows(folder, scope=None))
    running = client.submit(slow)
    eventually((folder / "begun").exists)
    with ThreadPoolExecutor() as pool:
        answered = futures.wait([pool.submit(client.run, int)], timeout=2).done
        (folder / "told").touch()
    running.result(60)
    assert answered


def test_a_call_that_a_task_keeps_waiting_fails_and_names_the_plugin(fleet):
    client = fleet.start(1, slots=2)
    client.register_plugin(Rows(fleet.folder, scope=None))
    os.mkfifo(pipe := fleet.folder / "pipe")
    running = client.submit(lambda: (pipe.read_text(), add("a")))
    with pipe.open("w"), pytest.raises(LimitExceeded, match=r"plugin rows.*waiting.*scope"):
        client.run(int)
    running.result(60)
    client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == ["a"]


def test_a_replay_adds_no_row(fleet):
    def export():
        (folder / "export").write_text("done")
        return add("a") and bytes(LARGE)

    client, folder = fleet.start(1, UNSAVED, slots=2), fleet.folder
    client.register_plugin(Rows(folder, scope=None))
    wait(exported := client.submit(export), timeout=60)
    fleet.restart("w0")
    assert exported.result(60) == bytes(LARGE)
    client.submit(add, "b").result(60)
    with pytest.raises(TeardownError, match="the worker was lost"):  # with the first run's row
        client.unregister_worker_plugin("rows")
    assert noted(folder, "rows") == ["b"]


def test_a_script_runs_beside_its_tasks(fleet, capsysbinary, monkeypatch):
    client = fleet.start(1, cap="512MiB", slots=2)
    client.register_plugin(Rows(fleet.folder, scope=None))
    user = User(fleet.address, fleet.folder, capsysbinary, monkeypatch)
    job = user.submit(
        "from slackwater import Client, get_worker\n"
        "Client().submit(lambda: get_worker().plugins['rows'].rows.append('a')).result()"
    )
    assert user.outcome(job)[0] == 0
    client.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == ["a"]


def test_a_users_plugin_ties_only_that_users_tasks(fleet):
    operator = fleet.start(1, slots=2)
    ann = add_user(fleet, operator, "ann")
    ann.register_plugin(Rows(fleet.folder, scope=None))
    ann.gather(ann.map(add, "abc"))
    operator.register_plugin(Plain())
    assert uses_every_slot(operator, fleet.folder)
    assert ann.submit(lambda: (add("d"), get_worker().rates)).result(60)[1] == {}
    ann.unregister_worker_plugin("rows")
    assert noted(fleet.folder, "rows") == list("abcd") and len(noted(fleet.folder, "set-ups")) == 1


def test_an_operators_cannot_be_reached_from_a_users_own_set_up(fleet):
    operator = fleet.start(1, slots=2)
    operator.register_plugin(Rows(fleet.folder, scope=None))
    ann = add_user(fleet, operator, "ann")
    ann.submit(add, "a").result(60)
    ann.register_plugin(Plain())
    with pytest.raises(RuntimeError, match="an operator's rows has no scope"):
        ann.submit(add, "b").result(60)
    operator.unregister_worker_plugin("rows")
    assert ann.submit(lambda: get_worker().rates).result(60) == {}
    assert noted(fleet.folder, "rows") == ["a"]


def test_tasks_that_overwrite_its_table_stay_under_the_cap():
    class Table(WorkerPlugin):
        def setup(self, worker):
            worker.table = np.ones(300 << 17)

        def teardown(self, worker):
            del worker.table

    with Rig(1, slots=2, cap=1024 * MIB) as rig:
        rig.client.register_plugin(Table())
        rig.client.submit(lambda: get_worker().table.fill(2)).result(60)
        assert rig.client.submit(lambda: np.ones(200 << 17).size).result(60) == 200 << 17
        assert rig.client.submit(lambda: get_worker().table[-1]).result(60) == 2
