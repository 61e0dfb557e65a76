"""A task process loses nothing that its tasks have left, and shares what set-up has made."""

import atexit
import collections
import ctypes
import decimal
import gzip
import itertools
import multiprocessing
import os
import shutil
import signal
import sqlite3
import sys
import tempfile
import threading
import weakref
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from slackwater import Client, get_worker
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig, eventually


@pytest.mark.parametrize("is_replaced", [False, True])
def test_an_idle_process_ends_as_python_does(tmp_path, is_replaced):
    def leave():
        def save():
            threading.main_thread().join()
            (tmp_path / "thread").write_text("row")

        sys.files = open(tmp_path / "plain", "w"), gzip.open(tmp_path / "zipped", "wt")  # noqa: SIM115
        for file in sys.files:
            file.write("row")
        atexit.register((tmp_path / "handler").write_text, "row")
        threading.Thread(target=save).start()
        return os.getpid()

    with Rig(1) as rig:
        pid = rig.client.submit(leave).result()
        if is_replaced:
            rig.client.run(int)
            eventually(lambda: not os.path.exists(f"/proc/{pid}"))
    assert [(tmp_path / name).read_text() for name in ("plain", "handler", "thread")] == ["row"] * 3
    assert gzip.decompress((tmp_path / "zipped").read_bytes()) == b"row"


def test_a_process_that_ends_leaves_what_set_up_made(tmp_path):
    def set_up():
        sys.folder = tempfile.TemporaryDirectory(dir=tmp_path)
        atexit.register(sys.folder.cleanup)

    with Rig(1) as rig:
        rig.client.run(set_up)
        pid = rig.client.submit(lambda: tempfile.TemporaryDirectory().cleanup() or os.getpid())
        pid = pid.result()
        rig.client.run(int)
        eventually(lambda: not os.path.exists(f"/proc/{pid}"))
        assert len(os.listdir(tmp_path)) == 1


def end_after(task, **settings):
    with Rig(1, **settings) as rig:
        outcome, pid = rig.client.submit(lambda: (task(), os.getpid())).result()
        rig.client.run(int)
        eventually(lambda: not os.path.exists(f"/proc/{pid}"))
    return outcome


REMOVERS = {
    "tempfile": lambda folder: None,
    "cleanup": lambda folder: atexit.register(folder.cleanup),
    "rmtree": lambda folder: atexit.register(shutil.rmtree, folder.name),
    "remove": lambda folder: atexit.register(os.remove, f"{folder.name}/part"),
    "finalize": lambda folder: weakref.finalize(folder, shutil.rmtree, folder.name),
    "own": lambda folder: atexit.register(lambda: Path(folder.name, "part").unlink()),
}


@pytest.mark.parametrize("remover", REMOVERS.values(), ids=REMOVERS)
def test_a_scratch_folder_outlasts_the_process_that_made_it(tmp_path, remover):
    def make():
        sys.folder = tempfile.TemporaryDirectory(dir=tmp_path)
        Path(sys.folder.name, "part").touch()
        Path(sys.folder.name, "empty").mkdir()
        remover(sys.folder)
        return sys.folder.name

    assert sorted(os.listdir(end_after(make))) == ["empty", "part"]


def test_an_exit_handler_removes_what_its_saving_replaces(tmp_path):
    def save():
        os.chdir(tmp_path)
        os.remove("scratch")
        shutil.rmtree("out")
        os.makedirs("out/day")
        shutil.copy("spool", "out/day/new")
        os.remove("spool")
        os.remove("log")
        with open("log", "a") as log:
            log.write("new")

    (tmp_path / "out").mkdir()
    for name in "scratch", "spool", "log", "out/old":
        (tmp_path / name).write_text(name)
    end_after(lambda: bool(atexit.register(save)))
    left = {each.name: each.read_text() for each in tmp_path.rglob("*") if each.is_file()}
    assert left == {"scratch": "scratch", "new": "spool", "log": "new"}


def test_a_native_writer_that_a_task_left_open_is_closed_with_its_process(tmp_path):
    def write():
        table = pa.table({"row": [1]})
        sys.writer = pq.ParquetWriter(tmp_path / "rows", table.schema)
        sys.writer.write_table(table)

    end_after(write, cap=512 * MIB)
    assert pq.read_table(tmp_path / "rows").num_rows == 1


@pytest.mark.parametrize("puts_back", [False, True])
def test_a_tasks_signal_handler_leaves_the_next_task_protected(puts_back):
    def native_handler():
        return ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))(
            15
        )

    def meddle():
        former = signal.signal(signal.SIGTERM, print)
        if puts_back:
            signal.signal(signal.SIGTERM, former)

    with Rig(1) as rig:
        before, _, after = (
            rig.on("0", f).result() for f in (native_handler, meddle, native_handler)
        )
    assert before == after


def in_two_slots(set_up, function, folder):
    def task(_):
        outcome = function()
        chores.meet(folder, 2, b"")
        return outcome

    with Rig(1, slots=2, cap=512 * MIB) as rig:
        rig.client.register_worker_callbacks(set_up)
        return rig.client.gather(rig.client.map(task, range(2)))


@pytest.mark.parametrize(
    ("owner", "kind"),
    [
        (get_worker, "Lock"),
        (get_worker, "RLock"),
        (lambda: chores, "Lock"),
        (lambda: get_worker().ledgers["day"][0], "Lock"),
    ],
)
def test_only_one_task_at_a_time_has_a_lock_that_set_up_made(tmp_path, owner, kind):
    class Ledger:
        __slots__ = ("lock",)

    def set_up():
        get_worker().ledgers = {"day": (Ledger(),)}
        owner().lock = getattr(threading, kind)()

    assert sum(in_two_slots(set_up, lambda: owner().lock.acquire(False), tmp_path)) == 1


@pytest.mark.parametrize("where", ["tuple", "named", "default"])
def test_a_lock_in_a_tuple_keeps_other_tasks_out(tmp_path, where):
    def set_up():
        lock, pair = threading.Lock(), collections.namedtuple("Pair", "name lock")
        holders = {"tuple": (0, (lock,)), "named": pair("", lock), "default": lambda it=lock: it}
        get_worker().holder = holders[where]

    def take():
        held = get_worker().holder
        lock = held() if where == "default" else held.lock if where == "named" else held[1][0]
        return lock.acquire(False)

    assert sum(in_two_slots(set_up, take, tmp_path)) == 1


def test_each_process_has_its_own_copy_of_a_librarys_lock(tmp_path):
    def set_up():
        sys.lock = threading.Lock()

    assert in_two_slots(set_up, lambda: sys.lock.acquire(False), tmp_path) == [True, True]


def test_processes_that_repeat_a_set_up_share_its_lock(tmp_path):
    def set_up():
        get_worker().locks, get_worker().maker = [threading.Lock()], os.getpid()
        threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()

    def take():
        return get_worker().locks[0].acquire(False), get_worker().maker == os.getpid()

    set_up.scope = "process"
    assert sorted(in_two_slots(set_up, take, tmp_path)) == [(False, True), (True, True)]


def test_tasks_that_run_at_once_have_different_thread_ids(tmp_path):
    assert len(set(in_two_slots(lambda: None, threading.get_ident, tmp_path))) == 2


def test_a_forks_thread_id_works_and_unbinds_nothing_of_set_ups(tmp_path, monkeypatch):
    (site := tmp_path / "site-packages").mkdir()
    (site / "bound.py").write_text("from _thread import get_ident\nask = lambda: get_ident()")
    monkeypatch.syspath_prepend(site)

    def set_up(dask_worker):
        dask_worker.bound = __import__("bound").ask(), sqlite3.connect(":memory:")

    def use_id():
        ident, heard = threading.get_ident(), []
        assert ident == threading.current_thread().ident == threading.main_thread().ident
        assert sys._current_frames()[ident].f_code.co_name == "use_id"
        signal.signal(signal.SIGHUP, lambda *_: heard.append(1))
        signal.pthread_kill(ident, signal.SIGHUP)
        assert heard

    def task():
        owner, database = get_worker().bound
        sys.addaudithook(lambda *_: threading.get_ident())
        child = multiprocessing.get_context("fork").Process(target=use_id)
        child.start(), child.join(), use_id(), database.execute("select 1")
        return child.exitcode, owner == __import__("bound").ask()

    with Rig(1) as rig:
        rig.client.run(set_up)
        assert rig.client.submit(task).result() == (0, True)


def test_tasks_draw_different_numbers_from_a_counter_that_set_up_made(tmp_path):
    def set_up():
        chores.numbers = itertools.count(10, 2)

    drawn = in_two_slots(set_up, lambda: [next(chores.numbers) for _ in range(50)], tmp_path)
    assert sorted(drawn[0] + drawn[1]) == list(range(10, 210, 2))


def test_each_process_starts_with_a_copy_of_any_other_counter(tmp_path):
    def set_up():
        sys.numbers = iter(range(9))

    assert in_two_slots(set_up, lambda: next(sys.numbers), tmp_path) == [0, 0]


def test_a_tasks_decimal_precision_does_not_reach_another_client():
    def add(_, precision=0):
        if precision:
            decimal.getcontext().prec = precision
        return decimal.Decimal(1234) + 1

    with Rig(1) as rig, Client(rig.client.scheduler.address, set_as_default=False) as other:
        exact = other.map(add, range(200))
        rounded = rig.client.map(add, range(200), precision=2)
        assert set(rig.client.gather(rounded)) == {1200}
        assert set(other.gather([*exact, other.submit(add, -1)])) == {1235}
