"""To its process an actor's life is one task, and nothing that is optional ends it."""

import asyncio
import io
import os
import signal
import sqlite3
import sys
import threading

import cloudpickle
import dask
import pytest

from slackwater import (
    Client,
    DataLost,
    EnvironmentMismatch,
    LocalCluster,
    Lock,
    WorkerPlugin,
    get_client,
)
from slackwater.deploy.adaptive import LocalLauncher
from tests.cluster.rig import eventually

cloudpickle.register_pickle_by_value(sys.modules[__name__])


class Desk:
    """Runs whatever it is given."""

    def do(self, function, *args):
        return function(self, *args)

    @classmethod
    def count(cls, *_):
        cls.calls = getattr(cls, "calls", 0) + 1
        return cls.calls


@pytest.fixture
def desk(client):
    return client.submit(Desk, actor=True).result(60)


def in_a_task(client, desk):
    """Its caller has another session."""
    return client.submit(lambda each: each.count().result(), desk, pure=False).result(60)


def test_what_it_adds_to_its_class_lasts(desk):
    assert [desk.count(*args).result(60) for args in ((), (), (Desk(),), ())] == [1, 2, 3, 4]


def test_its_settings_last_whoever_calls_it(client):
    def change(self):
        os.chdir("/")
        signal.setitimer(signal.ITIMER_REAL, 3600)
        sys.stdout = self.printed = io.StringIO()

    def look(self):
        print("kept")
        has_timer = signal.getitimer(signal.ITIMER_REAL)[0] > 0
        return os.getcwd(), has_timer, self.printed.getvalue(), os.environ.get("SHOP")

    with client.job_environment({"SHOP": "north"}):
        desk = client.submit(Desk, actor=True).result(60)
    desk.do(change).result(60)
    assert in_a_task(client, desk) == 1
    assert desk.do(look).result(60) == ("/", True, "kept\n", "north")


def test_its_loop_runs_between_calls_and_its_methods_in_one_thread(desk):
    async def begin(self):
        async def store():
            self.row = await self.rows.get()
            self.stored.set()

        self.rows, self.stored = asyncio.Queue(), threading.Event()
        self.loop, self.database = asyncio.get_running_loop(), sqlite3.connect(":memory:")
        self.storing = asyncio.create_task(store())

    def feed(self):
        self.loop.call_soon_threadsafe(self.rows.put_nowait, 7)
        return self.stored.wait(30)

    async def finish(self):
        await self.storing
        return self.database.execute("select ?", [self.row]).fetchone()

    desk.do(begin).result(60)
    assert desk.do(feed).result(60)
    assert desk.do(finish).result(60) == (7,)


def test_its_lock_is_held_until_it_releases_it_or_ends(cluster, client):
    def take(self, name):
        self.lock = Lock(name)
        return self.lock.acquire()

    desk = client.submit(Desk, actor=True).result(60)
    first, second = Lock("desk-1", client), Lock("desk-2", client)
    assert desk.do(take, first.name).result(60) and not first.acquire(blocking=False)
    client.publish_dataset(desk=desk)
    with Client(cluster, set_as_default=False) as other:
        assert other.get_dataset("desk").do(lambda _: Lock("desk-2").locked()).result(60) is False
    client.unpublish_dataset("desk")
    assert not first.acquire(blocking=False)
    assert desk.do(lambda self: self.lock.release()).result(60)
    assert first.acquire(timeout=60) and first.release()

    assert desk.do(take, second.name).result(60)
    del desk
    assert second.acquire(timeout=60) and second.release()


def test_its_client_outlasts_anothers_call(cluster, client, desk):
    def keep(self):
        self.client = get_client()

    def persist(self):
        self.four = self.client.persist(dask.delayed(abs)(-4))

    desk.do(keep).result(60)
    client.publish_dataset(desk=desk)
    with Client(cluster, set_as_default=False) as other:
        assert other.get_dataset("desk").do(lambda _: bool(get_client())).result(60)
    client.unpublish_dataset("desk")
    desk.do(persist).result(60)
    assert desk.do(lambda self: (self.four + 1).compute()).result(60) == 5


def test_it_keeps_the_packages_that_it_was_made_with(client, tmp_path):
    (module := tmp_path / "desks_shop.py").write_text("name = 'north'")
    with client.job_environment(packages=module):
        desk = client.submit(Desk, actor=True).result(60)
    assert desk.do(lambda _: __import__("desks_shop").name).result(60) == "north"
    module.write_text("name = 'south'")
    with client.job_environment(packages=module):
        assert desk.do(lambda _: __import__("desks_shop").name).result(60) == "south"
    assert desk.do(lambda _: __import__("desks_shop").name).result(60) == "north"


def test_scaling_and_retiring_spare_its_worker():
    cluster = LocalCluster(n_workers=3, threads_per_worker=1, memory_limit="256MiB")
    with cluster, Client(cluster, set_as_default=False) as client:
        first, second = (client.submit(Desk, actor=True, workers=[n]).result(60) for n in "12")
        assert LocalLauncher(list, print).shrink_to(0, client.ask("workers")) == ["0"]
        with pytest.raises(RuntimeError, match="end its actor"):
            cluster.scale(1)
        assert len(cluster.workers) == 3
        retiring = client.session.pose("retire", {"workers": ["1"]})
        assert first.count().result(60) == 1
        with pytest.raises(Exception, match="is an actor, so it can't leave 1"):
            retiring.result()
        del second
        cluster.scale(2)
        assert first.count().result(60) == 2


def test_a_task_takes_an_unpicklable_result_on_a_retiring_worker(fleet):
    client = fleet.start(workers=2)
    lock = client.submit(threading.Lock, workers=["w0"])
    assert client.submit(lambda each: each.locked(), lock).result(60) is False
    client.session.pose("retire", {"workers": ["w0"]})
    with dask.annotate(once=True):
        assert client.submit(lambda each: each.acquire(), lock).result(20)


def test_calls_that_can_never_run_fail(fleet):
    fleet.scheduler()
    fleet.worker("common")
    fleet.worker("gpu", flags=["--resources=GPU=1", "--environment=risk"])
    team, stranger = fleet.client(environment="risk"), fleet.client()
    placings = {"workers": ["gpu"]}, {"resources": {"GPU": 1}}, {}
    desks = [team.submit(Desk, actor=True, **each).result(120) for each in placings]
    team.publish_dataset(desk=desks[0])
    with pytest.raises(EnvironmentMismatch, match="stay on gpu"):
        stranger.get_dataset("desk").count().result(60)
    fleet.kill("gpu")
    for call in [each.count() for each in desks]:
        with pytest.raises(DataLost, match="never made again"):
            call.result(60)


class Tied(WorkerPlugin):
    def teardown(self, worker):
        pass


def test_it_is_refused_where_all_tasks_share_a_process(fleet):
    client = fleet.start(workers=1)
    client.register_plugin(Tied(), name="tied")
    with pytest.raises(RuntimeError, match="needs a process of its own"):
        client.submit(Desk, actor=True).result(60)


def test_it_is_paged_if_its_thread_outgrows_the_cap_between_calls(fleet):
    def grow(self, path):
        def fill():
            with open(path) as signs:
                signs.read()
            self.blocks = [b"x" * (1 << 20) for _ in range(200)]
            path.unlink()

        self.thread = threading.Thread(target=fill)
        self.thread.start()

    def size(self):
        self.thread.join()
        return len(self.blocks)

    client = fleet.start(workers=1, cap="192MiB", slots=2)
    os.mkfifo(path := fleet.folder / "go")
    desk = client.submit(Desk, actor=True).result(60)
    desk.do(grow, path).result(60)
    path.write_text("")
    eventually(lambda: not path.exists())
    assert client.submit(abs, -1).result(60) == 1
    assert desk.do(size).result(120) == 200
