"""Set-up runs whole or says that it did not, holds up nobody else, and is torn down."""

import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from slackwater import Client, WorkerPlugin, get_worker, wait
from tests.cluster.rig import MIB, Rig, eventually
from tests.cluster.test_setup import in_both_slots, run
from tests.deploy.processes import descendants, proc, signal_all


@pytest.fixture
def rig():
    with Rig(1, slots=2, cap=1024 * MIB) as rig:
        yield rig


@pytest.fixture
def bob(rig):
    with Client(rig.cluster, name="bob", set_as_default=False) as client:
        yield client


def call(client, function, *arguments):
    return client.submit(function, *arguments, pure=False).result(120)


@pytest.mark.parametrize("mode", ["rb", "r+b"])
@pytest.mark.parametrize("method", ["run", "register_worker_callbacks"])
def test_each_process_has_its_own_position_in_a_file_of_set_up(rig, tmp_path, method, mode):
    (tmp_path / "records").write_bytes(b"0123456789")

    def set_up(dask_worker):
        dask_worker.records = open(tmp_path / "records", mode, buffering=0)  # noqa: SIM115
        dask_worker.records.read(3)

    def first_read():
        return sys.__dict__.setdefault("first_read", get_worker().records.read(1))

    getattr(rig.client, method)(set_up)
    assert in_both_slots(rig, first_read) == [b"3", b"3"]


def test_each_process_has_its_own_helper_program(rig):
    def set_up(dask_worker):
        dask_worker.helper = subprocess.Popen(
            ["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )

    set_up.scope = "process"
    rig.client.register_worker_callbacks(set_up)
    assert len(set(in_both_slots(rig, lambda: get_worker().helper.pid))) == 2


def test_a_lock_that_a_thread_of_set_up_holds_is_free_in_tasks(rig):
    def set_up():
        sys.lock, sys.table, holds = threading.Lock(), [], threading.Event()

        def refresh():
            with sys.lock:
                sys.table.append("first half")
                holds.set()
                time.sleep(0.5)
                sys.table.append("second half")

        threading.Thread(target=refresh).start()
        holds.wait()

    run(rig, set_up)
    assert not call(rig.client, lambda: sys.lock.locked())
    assert call(rig.client, lambda: len(sys.table)) == 2


def test_set_up_may_ignore_its_childrens_ends(rig):
    run(rig, signal.signal, signal.SIGCHLD, signal.SIG_IGN)
    base = run(rig, os.getpid)
    assert call(rig.client, abs, -1) == 1 and run(rig, os.getpid) == base


@pytest.mark.parametrize("end", [sys.exit, os._exit])
def test_a_plugin_that_exits_is_reported_and_withdrawn(rig, bob, end):
    class Exiting(WorkerPlugin):
        def setup(self, worker):
            end(3)

    with pytest.raises(RuntimeError, match=r"SystemExit: 3|ended the process"):
        rig.client.register_plugin(Exiting(), name="exiting")
    assert call(bob, abs, -1) == call(rig.client, abs, -1) == 1
    with pytest.raises(ValueError, match="no worker plugin"):
        rig.client.unregister_worker_plugin("exiting")


def test_a_plugin_that_hangs_holds_up_no_task_and_can_be_withdrawn(rig, bob, tmp_path):
    class Hanging(WorkerPlugin):
        def setup(self, worker):
            (tmp_path / "began").touch()
            time.sleep(3600)

    run(rig, lambda: os.environ.update(STAGE="prod"))
    with ThreadPoolExecutor(1) as pool:
        registering = pool.submit(rig.client.register_plugin, Hanging(), "hanging")
        try:
            eventually((tmp_path / "began").exists)
            own = rig.client.map(abs, range(100))
            assert call(bob, abs, -1) == 1 and rig.client.gather(own) == list(range(100))
        finally:
            rig.client.unregister_worker_plugin("hanging")
        registering.result(120)
    assert call(rig.client, os.getenv, "STAGE") == "prod"


def test_a_plugin_that_has_crashed_works_once_its_fault_is_mended(rig, tmp_path):
    class Fragile(WorkerPlugin):
        def setup(self, worker):
            worker.is_ready = (tmp_path / "mended").exists() or os._exit(1)

    with pytest.raises(RuntimeError, match="ended the process"):
        rig.client.register_plugin(Fragile(), name="fragile")
    run(rig, (tmp_path / "mended").touch)
    rig.client.register_plugin(Fragile(), name="fragile")
    assert call(rig.client, lambda: get_worker().is_ready)


def test_a_plugin_that_fails_on_a_later_worker_fails_only_its_owners_tasks(tmp_path):
    class Rates(WorkerPlugin):
        def setup(self, worker):
            os.environ["RATE"] = (tmp_path / "rate").read_text()

    with Rig(0, slots=1) as rig, Client(rig.cluster, name="bob", set_as_default=False) as bob:
        rig.client.register_plugin(Rates(), name="rates")
        rig.cluster.scale(1)
        with pytest.raises(RuntimeError, match="the plugin rates failed: FileNotFoundError"):
            call(rig.client, os.getenv, "RATE")
        assert call(bob, abs, -1) == 1
        (tmp_path / "rate").write_text("1.25")
        assert call(rig.client, os.getenv, "RATE") == "1.25"


class Audit(WorkerPlugin):
    name = "audit"

    def __init__(self, path):
        self.path, self.rows = path, []

    def teardown(self, worker):
        with open(self.path, "a") as file:
            file.writelines(f"{row}\n" for row in self.rows)


@pytest.mark.parametrize("end", ["retire", "interrupt", "unregister"])
def test_every_row_that_a_plugin_buffers_is_written_once(fleet, tmp_path, end):
    def add(row):
        get_worker().plugins["audit"].rows.append(row)

    def rows():
        return sorted(map(int, (tmp_path / "rows").read_text().split()))

    client = fleet.start(workers=1, slots=2)
    (tmp_path / "rows").touch()
    client.register_plugin(Audit(tmp_path / "rows"))
    client.gather(client.map(add, range(50)))
    client.run(int)  # which replaces the task processes
    client.gather(client.map(add, range(50, 100)))
    if end == "unregister":
        client.unregister_worker_plugin("audit")
        eventually(lambda: len(rows()) >= 100)
    elif end == "retire":
        client.retire_workers(list(client.nthreads()))
        fleet.processes["w0"].wait(120)
    else:
        fleet.processes["w0"].send_signal(signal.SIGINT)
        fleet.processes["w0"].wait(120)
    assert rows() == list(range(100))


def test_replacing_a_task_process_does_not_tear_down_what_the_others_use(rig, tmp_path):
    class Scratch(WorkerPlugin):
        scope = "worker"

        def setup(self, worker):
            (tmp_path / "scratch").mkdir()

        def teardown(self, worker):
            shutil.rmtree(tmp_path / "scratch")

    rig.client.register_plugin(Scratch())
    pid = call(rig.client, os.getpid)
    run(rig, int)
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))
    assert (tmp_path / "scratch").exists()


def test_run_reaches_other_users_tasks_and_warns_of_those_that_it_cannot(rig, bob):
    def configure(name):
        os.environ["PRICES"] = sys.prices = name

    call(bob, int)
    run(rig, configure, "new")
    assert call(bob, lambda: getattr(sys, "prices", "old")) == "new"
    wait(connection := rig.client.submit(socket.socket))
    with pytest.warns(UserWarning, match="is not seen, but for its environment variables"):
        run(rig, configure, "newer")
    assert call(rig.client, lambda _: os.environ["PRICES"], connection) == "newer"


def test_tasks_do_not_run_without_a_call_that_was_lost(fleet):
    def configure():
        os.environ["RATE"] = "1.25"

    client = fleet.start(workers=1)
    client.run(configure)
    assert call(client, os.getenv, "RATE") == "1.25"
    worker = fleet.processes["w0"]
    worker.send_signal(signal.SIGSTOP)
    tree = descendants(worker.pid)
    signal_all([pid for pid in tree if "slackwater.task" in proc(pid, "cmdline")], signal.SIGKILL)
    worker.send_signal(signal.SIGCONT)
    with pytest.raises(RuntimeError, match=r"Call client\.run again"):
        call(client, os.getenv, "RATE")
    client.run(configure)
    assert call(client, os.getenv, "RATE") == "1.25"


@pytest.mark.parametrize("preload", ["raets.py", "raets", "exits.py", "crashes.py"])
def test_a_worker_whose_preload_fails_is_refused_and_runs_no_task(fleet, preload):
    (fleet.folder / "exits.py").write_text("raise SystemExit('no configuration')")
    (fleet.folder / "crashes.py").write_text("import os; os._exit(1)")
    fleet.scheduler()
    task = fleet.client().submit(abs, -1)
    assert fleet.worker("w0", flags=[f"--preload={preload}"]).wait(120) == 2
    assert f"slackwater: the preload {preload} failed" in fleet.log("w0") and not task.done()


def test_a_preload_script_runs_whatever_its_name(tmp_path):
    paths = [tmp_path / name for name in ("a/preload.py", "b/preload.py", "b/secrets.py")]
    for at, path in enumerate(paths):
        path.parent.mkdir(exist_ok=True)
        path.write_text(f"def dask_setup(worker):\n    worker.ran_{at} = True\n")

    def look():
        import secrets

        return [hasattr(get_worker(), f"ran_{at}") for at in range(3)], hasattr(secrets, "choice")

    with Rig(1, preload=",".join(map(str, paths))) as rig:
        assert call(rig.client, look) == ([True] * 3, True)


def test_the_local_directory_is_shared_and_shows_each_user_their_own_upload(rig, bob, tmp_path):
    def read(name):
        return Path(get_worker().local_directory, name).read_text()

    call(bob, lambda: tempfile.mkdtemp(dir=get_worker().local_directory))
    run(rig, lambda dask_worker: Path(dask_worker.local_directory, "note").write_text("hello"))
    for client, text in (rig.client, "1.1"), (bob, "2.2"):
        (tmp_path / "rates.csv").write_text(text)
        client.upload_file(str(tmp_path / "rates.csv"))
    assert [call(client, read, "rates.csv") for client in (rig.client, bob)] == ["1.1", "2.2"]
    assert call(bob, read, "note") == "hello"


def test_a_task_waits_for_an_upload_that_the_disk_refuses(fleet, tmp_path):
    client = fleet.start(workers=1)
    call(client, int)
    pid, unlimited = fleet.processes["w0"].pid, resource.RLIM_INFINITY
    (source := tmp_path / "up" / "rates.py").parent.mkdir()
    source.write_text("TOTAL = 0\n" + ("TOTAL += 1".ljust(1023) + "\n") * 200)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (10 + 100 * 1024, unlimited))
    client.upload_file(str(source))
    total = client.submit(lambda: __import__("rates").TOTAL)
    eventually(lambda: "can't store the uploaded file" in fleet.log("w0"))
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    assert total.result(120) == 200


def test_a_worker_outlasts_a_time_when_it_cannot_make_a_gate(fleet):
    client = fleet.start(workers=1)
    worker, unlimited = fleet.processes["w0"], resource.RLIM_INFINITY
    pid = call(client, os.getpid)
    resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (100 * 1024, unlimited))

    os.kill(pid, signal.SIGKILL)
    task = client.submit(abs, -1)
    eventually(lambda: "can't start a task process" in fleet.log("w0"))
    resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    assert task.result(120) == 1 and worker.poll() is None


def test_a_worker_outlasts_a_time_when_no_process_can_be_started(fleet, monkeypatch):
    fleet.scheduler()
    (link := fleet.folder / "environment").symlink_to(sys.prefix)
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", str(link / "bin" / "python"))
        worker = fleet.worker("w0")
    client = fleet.client()
    wait(earlier := client.submit(os.urandom, MIB), timeout=120)
    pid = call(client, os.getpid)
    link.unlink()
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: "can't start a task process" in fleet.log("w0"))
    link.symlink_to(sys.prefix)
    assert call(client, len, earlier) == MIB and worker.poll() is None
