"""Tasks whose lease lapses, and the locks that they hold."""

import asyncio
import contextlib
import fcntl
import os
import sqlite3
import sys
import time
from contextlib import closing

import pytest

from slackwater import Queue, get_worker, wait
from tests.cluster.fleet import given_up, host_of
from tests.deploy.processes import eventually, free_port

OUTAGE_SECONDS = 8  # the length of the fault: over twice a lease


def test_a_frozen_nodes_lock_fails_the_second_run_and_is_freed_by_the_thaw(fleet):
    """Nothing outside a node that is frozen whole can end the run that has the lock."""
    path, gate = fleet.folder / "lock", fleet.folder / "gate"

    def work():
        with open(path, "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            print("locked", file=file, flush=True)
            while not gate.exists():
                time.sleep(0.05)

    result = fleet.start(workers=1).submit(work)
    eventually(lambda: path.exists() and path.read_text())
    fleet.freeze("w0")
    gate.touch()
    fleet.worker("w1", machine=1)
    with pytest.raises(BlockingIOError):
        result.result(60)
    fleet.thaw("w0")
    with path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    result.retry()
    result.result(60)
    assert path.read_text() == "locked\n" * 2


# A scheduler that stalls costs time, and starts no task a second time.


def test_a_task_with_an_event_loop_or_a_client_outlasts_a_frozen_scheduler(fleet):
    client = fleet.start(1, slots=2, cap="512MiB")
    rows, gate = fleet.folder / "rows", fleet.folder / "gate"
    jobs = Queue("jobs", client=client)
    for job in "first", "second":
        jobs.put(job)

    def record(row):
        with rows.open("a") as file:
            print(row, file=file)
        while not gate.exists():
            time.sleep(0.02)

    async def in_a_loop():
        record("loop")

    futures = [
        client.submit(lambda: asyncio.run(in_a_loop())),
        client.submit(lambda: record(Queue("jobs").get())),
    ]
    eventually(lambda: rows.exists() and len(rows.read_text().split()) == 2)
    fleet.freeze("scheduler")
    time.sleep(18)  # by when the worker and the task's client have both hung up
    fleet.thaw("scheduler")
    gate.touch()
    wait(futures, timeout=60)
    assert sorted(rows.read_text().split()) == ["first", "loop"]


def test_a_task_with_a_file_lock_outlasts_a_frozen_scheduler(fleet):
    client = fleet.start(1)
    rows, gate = fleet.folder / "rows", fleet.folder / "gate"

    def record():
        with rows.open("a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print("row", file=file, flush=True)
            while not gate.exists():
                time.sleep(0.02)

    future = client.submit(record)
    eventually(lambda: rows.exists() and rows.read_text())
    fleet.freeze("scheduler")
    time.sleep(OUTAGE_SECONDS)
    fleet.thaw("scheduler")
    gate.touch()
    future.result(60)
    assert rows.read_text() == "row\n"


def test_a_transaction_that_has_only_read_does_not_fail_the_next_run(fleet):
    """A run on a worker that is cut off does not fail its successor by a shared lock."""
    fleet.scheduler()
    fleet.worker("w0", wired=True), fleet.worker("w1", machine=1)
    (client := fleet.client()).wait_for_workers(2, timeout=120)
    database, began, gate = (fleet.folder / name for name in ["database", "began", "gate"])
    with closing(sqlite3.connect(database)) as connection:
        connection.execute("create table prices (price)")

    def update():
        with closing(sqlite3.connect(database, timeout=1, isolation_level=None)) as connection:
            connection.execute("begin")
            connection.execute("select * from prices").fetchall()
            began.touch()
            while not gate.exists():
                time.sleep(0.02)
            connection.execute("insert into prices values (1)")
            connection.execute("commit")

    future = client.submit(update, workers=["w0"], allow_other_workers=True)
    eventually(began.exists)
    fleet.cut("w0")
    given_up(client, "w0")
    gate.touch()
    future.result(120)


# A healthy task notices nothing of the scheduler's absence.


def test_a_scheduler_restart_does_not_run_out_a_tasks_timeout(fleet):
    begun = fleet.folder / "begun"

    def convert():
        import subprocess

        work = f"touch {begun}; for _ in $(seq 50); do sleep 0.1; done"
        return subprocess.run(["sh", "-c", work], timeout=OUTAGE_SECONDS + 1).returncode

    result = fleet.start(workers=1).submit(convert)
    eventually(begun.exists)
    fleet.kill("scheduler")
    time.sleep(OUTAGE_SECONDS + 2)
    fleet.restart("scheduler")
    assert result.result(60) == 0


@pytest.mark.parametrize("in_child", [False, True])
def test_a_stalled_scheduler_does_not_interrupt_a_tasks_system_call(fleet, in_child):
    begun = fleet.folder / "begun"

    def native_wait():
        import ctypes
        import os

        poll = ctypes.CDLL(None).poll
        if in_child and (child := os.fork()):
            return os.waitpid(child, 0)[1]
        begun.touch()
        outcome = poll(None, 0, 1000 * (OUTAGE_SECONDS + 1))
        return os._exit(-outcome) if in_child else outcome

    result = fleet.start(workers=1).submit(native_wait)
    eventually(begun.exists)
    fleet.freeze("scheduler")
    time.sleep(OUTAGE_SECONDS)
    fleet.thaw("scheduler")
    assert result.result(60) == 0


def test_a_cut_off_run_does_not_keep_its_database_locked(fleet):
    begun, path = fleet.folder / "begun", fleet.folder / "database"

    def load():
        database = sqlite3.connect(path, timeout=10)
        with database:
            database.execute("create table if not exists rows (key primary key)")
            for key in range(50):
                database.execute("insert or replace into rows values (?)", (key,))
                begun.touch()
                time.sleep(0.1)
        database.close()
        return "loaded"

    fleet.scheduler()
    fleet.worker("w0", wired=True)
    result = fleet.client().submit(load)
    eventually(begun.exists)
    fleet.cut("w0")
    fleet.worker("w1", machine=1)
    assert result.result(60) == "loaded"


def test_a_stopped_worker_finishes_its_task_although_the_scheduler_stops_too(fleet):
    log = fleet.folder / "log"

    def write():
        log.write_text("begun")
        for _ in range(50):
            time.sleep(0.1)
        log.write_text("finished")

    result = fleet.start(workers=1, flags=["--drain-timeout=10"]).submit(write)
    eventually(log.exists)
    fleet.stop("scheduler")
    fleet.stop("w0")
    assert log.read_text() == "finished", result


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_long_absence_of_the_scheduler_repeats_no_task(fleet, fault):
    log, gate = fleet.folder / "log", fleet.folder / "gate"

    def work():
        with open(log, "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print("begun", file=file, flush=True)
            while not gate.exists():
                time.sleep(0.05)

    result = fleet.start(1, "--worker-timeout=2").submit(work)
    eventually(lambda: log.exists() and log.read_text())
    getattr(fleet, fault)("scheduler")
    time.sleep(OUTAGE_SECONDS)
    (fleet.restart if fault == "kill" else fleet.thaw)("scheduler")
    gate.touch()
    result.result(60)
    assert log.read_text() == "begun\n"


def test_a_task_that_may_be_running_out_of_reach_starts_nowhere_else(fleet):
    log, gate = fleet.folder / "log", fleet.folder / "gate"

    def work():
        with open(log, "a") as file:
            print("begun", file=file)
        while not gate.exists():
            time.sleep(0.05)

    fleet.scheduler("--recovery-wait=1")
    fleet.worker("w0", wired=True, flags=[f"--contact-address={host_of(0)}:{free_port()}"])
    result = fleet.client().submit(work)
    eventually(log.exists)
    fleet.stop("scheduler")
    fleet.cut("w0")
    fleet.restart("scheduler")
    fleet.worker("w1", machine=1)
    eventually(lambda: "retire --gone w0" in fleet.log("scheduler"))
    assert fleet.client().submit(abs, -1).result(60) == 1
    assert log.read_text() == "begun\n"
    fleet.kill("w0")
    gate.touch()
    result.result(60)  # as soon as the worker is seen to have ended


def test_a_connection_that_an_earlier_task_left_open_restarts_nothing(fleet):
    """A task that has taken no lock goes on after the scheduler has stalled."""
    client = fleet.start(1)
    rows, gate, database = (fleet.folder / name for name in ["rows", "gate", "database"])
    with closing(sqlite3.connect(database)) as connection:
        connection.executescript("pragma journal_mode=wal; create table prices (price)")

    def look_up():
        sys.kept_connection = sqlite3.connect(database)
        return sys.kept_connection.execute("select * from prices").fetchall()

    def append():
        with rows.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.02)

    assert client.submit(look_up).result(60) == []
    future = client.submit(append)
    eventually(rows.exists)
    fleet.freeze("scheduler")
    time.sleep(OUTAGE_SECONDS)
    fleet.thaw("scheduler")
    gate.touch()
    future.result(60)
    assert rows.read_text() == "x"


def test_two_runs_do_not_overlap_when_a_cut_off_worker_is_replaced(fleet):
    """A task must not start again while its first run goes on without a scheduler."""
    fleet.scheduler()
    fleet.worker("w0", wired=True)
    client, path = fleet.client(), fleet.folder / "beats"

    def beat():
        while True:
            with path.open("a") as file:
                print(os.getpid(), file=file)
            time.sleep(0.05)

    future = client.submit(beat)
    eventually(path.exists)
    fleet.stop("scheduler")
    fleet.cut("w0")
    fleet.restart("scheduler")
    fleet.spawn("spare", "worker", fleet.address, "--name=w0", "--slots=1", "--memory-limit=256MiB")
    with contextlib.suppress(TimeoutError):
        future.result(15)
    first, *rest = path.read_text().split()
    assert rest == sorted(rest, key=lambda pid: pid != first)


def test_a_lock_that_set_up_took_restarts_nothing(fleet):
    """A task goes on after a stall of the scheduler, though set-up holds an exclusive file
    lock."""
    client = fleet.start(1)
    rows, gate, lock = (fleet.folder / name for name in ["rows", "gate", "lock"])

    def claim():
        sys.kept_lock = lock.open("w")
        fcntl.flock(sys.kept_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def append():
        with rows.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.02)

    client.run(claim)
    future = client.submit(append)
    eventually(rows.exists)
    fleet.freeze("scheduler")
    time.sleep(OUTAGE_SECONDS)
    fleet.thaw("scheduler")
    gate.touch()
    future.result(60)
    assert rows.read_text() == "x"


@pytest.mark.parametrize("mode", ["w", "w+"])
def test_a_task_renews_and_releases_it(fleet, mode):
    """A `flock` that set-up took goes with its file object, for the tasks that use that."""
    client, path = fleet.start(1), fleet.folder / "lock"

    def take(dask_worker):
        dask_worker.held = path.open(mode)
        fcntl.flock(dask_worker.held, fcntl.LOCK_EX)

    client.run(take)
    for how in fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_UN:
        client.submit(lambda how: fcntl.flock(get_worker().held, how), how).result(60)
    with path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
