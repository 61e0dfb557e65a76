"""One worker's spill disk is full, fails or hangs, and its tasks need it for more than results."""

import errno
import importlib
import os
import sys

import dask
import pytest

from slackwater import wait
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


def bug(name):
    return pytest.mark.xfail(strict=True, reason=f"journal/bugs/{name}.md")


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


def test_a_task_leaves_a_worker_whose_disk_refuses_an_upload(fleet):
    client = start(fleet, NO_ROOM)
    (upload := fleet.folder / "site" / "uploaded.txt").write_text("unused")
    client.upload_file(str(upload))
    assert prefer_bad(client, abs, -1).result(120) == 1


def test_a_task_that_needs_paging_leaves_a_worker_whose_disk_is_failing(fleet):
    client = start(fleet, FAILS)
    (fleet.folder / "site" / "fault").touch()
    held = client.submit(os.urandom, 1 << 20, workers=["bad"])  # whose spilling shows the fault
    wait(held, timeout=60)
    tasks = [prefer_bad(client, lambda: len(b"x" * (300 << 20))) for _ in range(8)]
    assert [each.result(120) for each in tasks] == [300 << 20] * 8


@bug("full-disk-fails-a-second-run")
def test_a_second_run_leaves_a_worker_that_has_no_room_for_its_private_copies(fleet):
    def export(path):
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
