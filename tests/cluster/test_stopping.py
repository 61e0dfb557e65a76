"""A run that is stopped finishes, or is killed with its programs. It is never unwound."""

import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import CancelledError

import dask
import pytest

from slackwater import (
    KilledWorker,
    Lock,
    Semaphore,
    Variable,
    WorkerPlugin,
    get_client,
    get_worker,
    wait,
)
from tests.cluster.rig import Rig, eventually
from tests.cluster.runs import has_ended, note_process

COMMITTER = """
import os, pathlib, signal, sys
folder = pathlib.Path(sys.argv[1])
signal.signal(signal.SIGTERM, lambda *_: (folder / "committed").touch())
(folder / "note").write_text(str(os.getpid()))
(folder / "note").rename(folder / "begun")
sys.stdin.read()
(folder / "committed").touch()
"""


@pytest.fixture(scope="module")
def rig():
    with Rig(1, slots=2, cap=512 << 20) as rig:
        yield rig


class Upload:
    """As a file in an object store, it commits what it has however it is let go."""

    def __init__(self, folder, catches_signals=True):
        self.folder, self.catches_signals = folder, catches_signals

    def __enter__(self):
        if self.catches_signals:
            signal.signal(signal.SIGTERM, self.__exit__)
        return self

    def __exit__(self, *_):
        (self.folder / "committed").touch()

    __del__ = __exit__


def await_go(folder):
    while not (folder / "go").exists():
        time.sleep(0.01)


def upload(folder, *_):
    with Upload(folder):
        note_process(folder / "begun")
        await_go(folder)


def write(folder, then=lambda: None):
    with open(folder / "output", "w", buffering=1) as output:
        print("first", file=output)
        note_process(folder / "begun")
        await_go(folder)
        then()
        print("last", file=output)


def process_of(folder):
    """Waits for the run to begin."""
    eventually((folder / "begun").exists)
    return folder / "begun"


def await_end(process):
    eventually(lambda: has_ended(process), seconds=30)


def test_a_task_that_is_no_longer_wanted_finishes(rig, tmp_path):
    future = rig.client.submit(upload, tmp_path)
    process_of(tmp_path)
    del future
    rig.client.submit(os.getpid, pure=False).result()
    (tmp_path / "go").touch()
    eventually((tmp_path / "committed").exists)


@pytest.mark.parametrize("end", ["cancel", "close", "restart"])
def test_a_stopped_run_commits_nothing(rig, tmp_path, end):
    client = rig.connect()
    future = client.submit(upload, tmp_path)
    process = process_of(tmp_path)
    getattr(future if end == "cancel" else client, end)()
    await_end(process)
    assert not (tmp_path / "committed").exists()


@pytest.mark.parametrize("has_plugin", [False, True])
def test_a_worker_that_exits_commits_nothing(tmp_path, has_plugin):
    class Plugin(WorkerPlugin):
        def teardown(self, worker):
            pass

    with Rig(1) as own:
        if has_plugin:
            own.client.register_plugin(Plugin())
        future = own.client.submit(upload, tmp_path)
        process = process_of(tmp_path)
        os.kill(own.pids["0"], signal.SIGINT)
        await_end(process)
        del future
    assert not (tmp_path / "committed").exists()


@pytest.mark.parametrize("has_own_session", [False, True])
def test_its_program_is_neither_asked_to_end_nor_sees_its_input_end(rig, tmp_path, has_own_session):
    def pipe():
        command = [sys.executable, "-c", COMMITTER, tmp_path]
        child = subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=has_own_session)
        child.wait()

    future = rig.client.submit(pipe)
    process = process_of(tmp_path)
    future.cancel()
    await_end(process)
    assert not (tmp_path / "committed").exists()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_to_every_process_does_not_pass_for_the_end_of_a_programs_output(
    rig, tmp_path, number
):
    def copy_output():
        if not (tmp_path / "begun").exists():
            with Upload(tmp_path, catches_signals=False):
                child = subprocess.Popen(["sleep", "600"], stdout=subprocess.PIPE)
                note_process(tmp_path / "begun")
                child.stdout.read()

    future = rig.client.submit(copy_output)
    os.killpg(os.getpgid(int(process_of(tmp_path).read_text())), number)
    future.result(60)
    assert not (tmp_path / "committed").exists()


def test_a_task_outlives_a_script_that_signals_its_own_group(rig):
    def run():
        return subprocess.run(["sh", "-c", "kill 0; sleep 600"]).returncode

    assert rig.client.submit(run).result(60) == -signal.SIGTERM


@pytest.mark.parametrize("look", [lambda future: future.result(), wait], ids=["result", "wait"])
def test_a_run_is_not_unwound_by_a_future_that_is_cancelled_with_it(rig, tmp_path, look):
    name = tmp_path.name

    def copy():
        part = Variable(name).get()
        with Upload(tmp_path):
            write(tmp_path, then=lambda: look(part))

    (tmp_path / "go").touch()
    Variable(name, client=rig.client).set(part := rig.client.submit(time.sleep, 600, pure=False))
    future = rig.client.submit(copy)
    process = process_of(tmp_path)
    rig.client.cancel([future, part])
    eventually(lambda: has_ended(process) or (tmp_path / "committed").exists())
    assert not (tmp_path / "committed").exists()


def test_a_departed_clients_run_finishes_its_file_and_keeps_its_own_client(rig, tmp_path):
    writer, bystander = tmp_path / "writer", tmp_path / "bystander"
    writer.mkdir(), bystander.mkdir()

    def write_with_client():
        client = get_client()
        write(writer, then=lambda: client.submit(abs, -1).result())

    client = rig.connect()
    futures = client.submit(write_with_client), client.submit(upload, bystander)
    process_of(writer)
    process = process_of(bystander)
    client.close()
    await_end(process)  # so the worker has heard
    rig.client.submit(time.sleep, 1, pure=False).result()  # in which clients are looked over
    (writer / "go").touch()
    eventually(lambda: (writer / "output").read_text() == "first\nlast\n")
    del futures


def test_a_cancelled_run_that_never_closes_its_file_is_killed(rig, tmp_path):
    future = rig.client.submit(write, tmp_path)
    process = process_of(tmp_path)
    future.cancel()
    await_end(process)
    assert (tmp_path / "output").read_text() == "first\n"


@pytest.mark.parametrize("is_released", [False, True])
def test_a_run_is_left_to_finish_while_its_process_keeps_a_result(rig, tmp_path, is_released):
    kept = rig.client.submit(socket.socket, pure=False)
    future = rig.client.submit(upload, tmp_path, kept)
    process = process_of(tmp_path)
    future.cancel()
    rig.client.submit(abs, -1, pure=False).result()  # so the worker has heard
    if is_released:
        del kept, future
        await_end(process)
    else:
        (tmp_path / "go").touch()
        assert rig.client.submit(lambda _: os.getpid(), kept).result() == int(process.read_text())
    assert (tmp_path / "committed").exists() != is_released


def test_a_killed_runs_locks_and_children_are_released(rig, tmp_path):
    def parent():
        with Lock("door"), Semaphore(1, "seat"):
            get_client().submit(upload, tmp_path).result()

    future = rig.client.submit(parent)
    child = process_of(tmp_path)
    future.cancel()
    for shared in Lock("door", client=rig.client), Semaphore(1, "seat", client=rig.client):
        assert shared.acquire(timeout=60)
        shared.release()
    await_end(child)
    assert not (tmp_path / "committed").exists()


def test_a_task_that_may_run_once_is_not_started_again_after_a_crash(rig, tmp_path):
    def crash():
        with open(tmp_path / "ledger", "a") as ledger:
            ledger.write("x")
        os._exit(7)

    with dask.annotate(once=True):
        future = rig.client.submit(crash)
    with pytest.raises(KilledWorker, match=r"exit code 7.*only once.*Check what it had done"):
        future.result(60)
    assert (tmp_path / "ledger").read_text() == "x"


def test_a_superseded_run_is_killed_though_its_process_keeps_a_result(fleet):
    folder = fleet.folder

    def export(_):
        if get_worker().name == "w0":
            upload(folder)

    client = fleet.start(1, "--worker-timeout=2")
    future = client.compute(
        dask.delayed(export)(dask.delayed(socket.socket)()), optimize_graph=False
    )
    process = process_of(fleet.folder)
    fleet.worker("w1", machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.freeze("w0")
    future.result(60)
    fleet.thaw("w0")
    await_end(process)
    assert not (fleet.folder / "committed").exists()


def test_a_cancelled_run_is_left_to_finish_for_its_plugins_sake(tmp_path):
    class Rows(WorkerPlugin):
        scope = "process"

        def setup(self, worker):
            worker.rows = []

        def teardown(self, worker):
            with open(tmp_path / "rows", "a") as file:
                file.writelines(worker.rows)

    with Rig(1) as own:
        own.client.register_plugin(Rows())
        own.client.submit(lambda: get_worker().rows.append("row")).result()
        future = own.client.submit(upload, tmp_path)
        process_of(tmp_path)
        future.cancel()
        own.client.run(int)  # so the worker has heard
        (tmp_path / "go").touch()
        own.client.submit(abs, -1).result()
    assert (tmp_path / "rows").read_text() == "row"


def test_a_run_that_is_still_wanted_hears_of_a_cancellation(rig):
    def look():
        (child := get_client().submit(time.sleep, 600, pure=False)).cancel()
        with pytest.raises(CancelledError):
            child.result()
        with pytest.raises(CancelledError):
            wait(child)

    rig.client.submit(look).result(60)
