"""One worker's spill disk is full, fails or hangs, and its tasks need it for more than results."""

import errno
import importlib
import os
import shutil
import sys

import dask
import pytest

from slackwater import KilledWorker, get_worker, wait
from slackwater.protocol.pauses import HUNG_DISK
from slackwater.protocol.slots import stand_ins_of
from tests.deploy.processes import eventually

# These stand in for the disk in every process of a worker.
NO_ROOM = """
import errno, os, re

def mkdir(path, *more, real=os.mkdir, **options):
    if re.search("-files/(imported/)?[0-9a-f]{16,}", str(path)):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    real(path, *more, **options)

os.mkdir = mkdir
"""
HANGS = """
import os, re, time

def mkdir(path, *more, real=os.mkdir, **options):
    while re.search("-files/(imported/)?[0-9a-f]{16,}", str(path)):
        time.sleep(0.05)
    real(path, *more, **options)

os.mkdir = mkdir
"""
FAILS = """
import errno, os

def failing(real):
    def call(descriptor, *more):
        if "/spill-" in os.readlink(f"/proc/self/fd/{descriptor}") and os.path.exists(FAULT):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return real(descriptor, *more)
    return call

FAULT = os.path.join(os.path.dirname(__file__), "fault")
for name in "pwrite", "pwritev", "posix_fallocate":
    setattr(os, name, failing(getattr(os, name)))
"""
# Every change in the spill folder blocks, as on a frozen file system. Only the wait is shortened.
FROZEN = """
import os, sys, time

def block(event, arguments):
    is_change = event in ("os.mkdir", "os.rename", "os.remove", "os.rmdir")
    if is_change or (event == "open" and arguments[2] & os.O_ACCMODE):
        while "/spill-bad" in str(arguments[0]) and os.path.exists(FAULT):
            time.sleep(0.05)

FAULT = os.path.join(os.path.dirname(__file__), "fault")
if "--name=bad" in sys.argv:
    from slackwater.core.worker import rereading
    rereading.UNREADABLE_SECONDS = 3.0
    sys.addaudithook(block)
"""
NO_LINKS = """
import errno, os

def link(*_, **__):
    raise OSError(errno.EROFS, os.strerror(errno.EROFS))

os.link = link
"""


def start(fleet, disk, healthy=1):
    """Adds the worker "bad" to some healthy ones."""
    client = fleet.start(healthy)
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(disk)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    fleet.worker("bad", machine=healthy)
    client.wait_for_workers(healthy + 1, timeout=120)
    return client


def prefer_bad(client, *call):
    return client.submit(*call, workers=["bad"], allow_other_workers=True, pure=False)


@pytest.mark.parametrize("disk", ["", NO_ROOM], ids=bool)
def test_an_edit_reaches_no_job_that_had_imported_the_module_on_that_worker(fleet, disk):
    def rate(_, gate=None):
        found = __import__("workers_rates").RATE
        if gate:
            gate.with_name("waits").mkdir(exist_ok=True)
            eventually(gate.exists)
        return found

    (module := fleet.folder / "workers_rates.py").write_text("RATE = 1")
    client, gate = start(fleet, disk, healthy=0), fleet.folder / "gate"
    first = dask.delayed(rate)(0, gate)
    first, last = client.compute([first, dask.delayed(rate)([first])])
    eventually(gate.with_name("waits").exists)
    module.write_text("RATE = 22")
    gate.touch()
    assert first.result(60) == 1
    assert "workers_rates.py" in str(last.exception(60)) or last.result() == 1


def test_a_task_that_imports_its_users_module_outlasts_a_hung_disk(fleet, monkeypatch):
    (fleet.folder / "clients_rates.py").write_text("def rate(): return 1")
    monkeypatch.syspath_prepend(fleet.folder)
    rate = importlib.import_module("clients_rates").rate
    try:
        assert prefer_bad(start(fleet, HANGS), rate).result(35) == 1  # the limit is 20 s
    finally:
        del sys.modules["clients_rates"]


@pytest.mark.parametrize("disk", [NO_ROOM, NO_LINKS], ids=["full", "read-only"])
def test_a_task_leaves_a_worker_whose_disk_refuses_an_upload(fleet, disk):
    client = start(fleet, disk)
    (upload := fleet.folder / "site" / "uploaded.txt").write_text("unused")
    client.upload_file(str(upload))
    assert prefer_bad(client, abs, -1).result(120) == 1


@pytest.mark.parametrize("is_folder", [False, True])
def test_a_worker_whose_disk_hangs_at_an_upload_says_so_and_can_be_stopped(fleet, is_folder):
    client = start(fleet, FROZEN)
    (upload := fleet.folder / "site" / "uploaded").mkdir()
    (upload / "rates.txt").write_text("unused")
    (fleet.folder / "site" / "fault").touch()
    client.upload_file(str(upload if is_folder else upload / "rates.txt"))
    pinned = client.submit(abs, -2, workers=["bad"])  # as a folder is fetched only for a task
    assert prefer_bad(client, abs, -1).result(60) == 1
    eventually(lambda: HUNG_DISK in str(fleet.status()))
    assert not pinned.done()
    fleet.processes["bad"].terminate()
    assert fleet.processes["bad"].wait(60) == 0


def test_the_folders_of_a_process_that_crashed_are_removed(fleet):
    def crash():
        os.mkdir(f"{os.path.dirname(get_worker().local_directory)}/{stand_ins_of(os.getpid())}")
        os._exit(1)

    assert isinstance(fleet.start(1).submit(crash).exception(60), KilledWorker)
    pattern = stand_ins_of(0).replace("0", "*")
    eventually(lambda: not list(fleet.folder.glob(f"spill-w0/*-files/{pattern}")))


def test_a_task_that_needs_paging_leaves_a_worker_whose_disk_is_failing(fleet):
    client = start(fleet, FAILS)
    (fleet.folder / "site" / "fault").touch()
    held = client.submit(os.urandom, 1 << 20, workers=["bad"])  # whose spilling shows the fault
    wait(held, timeout=60)
    tasks = [prefer_bad(client, lambda: len(b"x" * (300 << 20))) for _ in range(8)]
    assert [each.result(120) for each in tasks] == [300 << 20] * 8


@pytest.mark.parametrize("refused", ["write", "folder"])
def test_a_second_run_leaves_a_worker_that_has_no_room_for_its_private_copies(fleet, refused):
    def export(path):
        if refused == "folder" and get_worker().name == "bad":
            os.write(2, b"refused\n")
            shutil.rmtree(os.path.dirname(get_worker().local_directory))  # so it can't be made
        with open(path, "w") as file:
            if "/spill-bad/" in os.readlink(f"/proc/self/fd/{file.fileno()}"):
                os.write(2, b"refused\n")
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            file.write("rows")
        return bytes(1 << 20)

    client = fleet.start(1, "--saved-per-user=0")
    wait(result := client.submit(export, fleet.folder / "rows"), timeout=60)
    fleet.kill("w0")
    fleet.worker("bad", machine=1)
    size = client.submit(len, result)
    eventually(lambda: size.done() or "refused" in fleet.log("bad"))
    fleet.worker("w1", machine=2)
    assert size.result(60) == 1 << 20
