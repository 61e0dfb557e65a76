"""Set-up runs once a worker, and reaches every task process."""

import os
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from slackwater import KilledWorker, WorkerPlugin, get_worker
from tests.cluster.rig import MIB, Rig, eventually


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    preload = tmp_path_factory.mktemp("preload") / "site_preload.py"
    preload.write_text("def dask_setup(worker):\n    worker.preloaded = worker.nthreads\n")
    with Rig(1, slots=2, cap=1024 * MIB, preload=str(preload)) as rig:
        yield rig


def in_both_slots(rig, function):
    def late(_):
        time.sleep(0.05)
        return os.getpid(), function()

    def both():
        found = dict(rig.client.gather(rig.client.map(late, range(4), pure=False)))
        return len(found) == 2 and list(found.values())

    return eventually(both)


def run(rig, function, *arguments):
    (result,) = rig.client.run(function, *arguments).values()
    return result


def crash_a_slot(rig):
    with pytest.raises(KilledWorker):
        rig.client.submit(os._exit, 1, pure=False).result()


def test_a_preload_reaches_every_process(rig):
    assert in_both_slots(rig, lambda: get_worker().preloaded) == [2, 2]


def test_run_happens_once_and_outlives_every_process(rig, tmp_path):
    def set_up():
        with open(tmp_path / "log", "a") as log:
            log.write("ran\n")
        os.environ["STAGE"] = "prod"
        sys.pool = ThreadPoolExecutor(1)
        return sys.pool.submit(os.getpid).result()

    def look():
        return sys.pool.submit(os.environ.get, "STAGE").result(10)

    base = run(rig, set_up)
    assert in_both_slots(rig, look) == ["prod"] * 2
    os.kill(base, signal.SIGKILL)
    crash_a_slot(rig)
    with pytest.raises(KilledWorker):
        rig.client.run(os._exit, 1)
    assert [*in_both_slots(rig, look), run(rig, look)] == ["prod"] * 3
    assert (tmp_path / "log").read_text() == "ran\n"


def test_run_answers_while_every_slot_is_busy(rig, tmp_path):
    def hold(index):
        (tmp_path / str(index)).touch()
        return eventually((tmp_path / "go").exists)

    futures = rig.client.map(hold, range(2))
    eventually(lambda: len(list(tmp_path.iterdir())) == 2)
    rig.client.run((tmp_path / "go").touch)
    assert rig.client.gather(futures) == [True, True]


def test_forks_draw_different_numbers_and_one_keeps_the_seed(rig):
    def first_draw():
        return sys.__dict__.setdefault("draw", np.random.random())

    run(rig, lambda: np.random.seed(5))
    draws = in_both_slots(rig, first_draw)
    assert draws.count(np.random.RandomState(5).random()) == 1


def test_a_call_that_leaves_a_native_pool_is_repeated(rig):
    pytest.importorskip("polars")

    def set_up():
        os.environ["POLARS_MAX_THREADS"] = "2"
        import polars

        sys.frame = polars.DataFrame({"x": [3, 1, 2]}).lazy().sort("x").collect()

    with pytest.warns(UserWarning, match="each task process repeats it"):
        run(rig, set_up)
    assert in_both_slots(rig, lambda: sys.frame.lazy().sum().collect().item()) == [6, 6]


class Connecting(WorkerPlugin):
    name, scope = "db/main", "process"

    def __init__(self, address):
        self.address = address

    def setup(self, worker):
        worker.connection = socket.create_connection(self.address)

    async def teardown(self, worker):
        worker.connection = None


def test_a_plugin_gives_each_process_a_connection_of_its_own(rig):
    with socket.create_server(("127.0.0.1", 0)) as server:
        rig.client.register_plugin(Connecting(server.getsockname()))
        ports = in_both_slots(rig, lambda: get_worker().connection.getsockname()[1])
        assert len(set(ports)) == 2
        rig.client.unregister_worker_plugin("db/main")
        assert in_both_slots(rig, lambda: get_worker().connection) == [None, None]


def test_a_plugin_reaches_a_worker_that_joins_later_once(tmp_path):
    class Noting(WorkerPlugin):
        def setup(self, worker):
            with open(tmp_path / "log", "a") as log:
                log.write(f"{worker.name}\n")
            worker.lock = threading.Lock()

    with Rig(0, slots=2) as rig:
        rig.client.register_plugin(Noting())
        rig.cluster.scale(1)
        assert in_both_slots(rig, lambda: get_worker().lock.locked()) == [False, False]
        assert (tmp_path / "log").read_text().split() == list(rig.workers())


def test_asking_whether_a_shared_lock_is_held_does_not_take_it(rig):
    class Locking(WorkerPlugin):
        name = "locking"

        def setup(self, worker):
            worker.asked = threading.Lock()

    def was_ever_held():
        return any(get_worker().asked.locked() for _ in range(50_000))

    def hold_and_ask():
        get_worker().asked.acquire(blocking=False)  # which only one process can
        return get_worker().asked.locked()

    rig.client.register_plugin(Locking())
    assert in_both_slots(rig, was_ever_held) == [False, False]
    assert in_both_slots(rig, hold_and_ask) == [True, True]
    rig.client.unregister_worker_plugin("locking")


def test_a_broken_plugin_is_reported_and_fails_no_task(rig):
    class Broken(WorkerPlugin):
        def setup(self, worker):
            raise KeyError("no such table")

    with pytest.raises(KeyError, match="no such table"):
        rig.client.register_plugin(Broken())
    assert in_both_slots(rig, lambda: 1) == [1, 1]
