"""Spill disks that are full, fail or hang."""

import contextlib
import os
import subprocess
import time
import zlib

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater import ResultDiverged, wait
from tests.cluster.fleet import TESTS, given_up
from tests.deploy.processes import eventually


@pytest.mark.parametrize("fault", ["unwritable"])
def test_a_stopping_worker_waits_for_its_disk(fleet, fault):
    """A stopping worker has `drain_timeout` to save its results, so one failed write can't end
    that."""
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    model = client.submit(os.urandom, 100_000)
    checksum = zlib.crc32(model.result(60))
    disk.write_text(fault)
    (worker := fleet.processes["w0"]).terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        worker.wait(10)
    disk.write_text("")
    fleet.stop("w0")
    fleet.restart("w0")
    client.submit(abs, -1).result(60)
    assert client.submit(zlib.crc32, model).result(60) == checksum


@pytest.mark.parametrize("pauses", [True])
def test_an_exchange_outlasts_the_pause_of_the_worker_with_most_room(fleet, pauses):
    """An exchange is too large only for the room that lasts, not for that of one moment."""
    fleet.start(1, flags=["--spill-limit=1MiB"])
    fleet.worker("roomy", machine=1)
    client = fleet.client(set_as_default=True)
    client.wait_for_workers(2, timeout=120)

    def slowly(block):
        time.sleep(0.03)
        return block + 1

    rows = da.ones((20_000, 5_000), chunks=(100, -1)).map_blocks(slowly)
    if pauses:
        fleet.freeze("roomy")
        given_up(client, "roomy")
    total = client.compute(rows.rechunk((-1, 50)).map_blocks(slowly).sum())
    with contextlib.suppress(TimeoutError):
        wait(total, timeout=6)
    if pauses:
        fleet.thaw("roomy")
    assert total.result(120) == 3 * 20_000 * 5_000


@pytest.mark.parametrize("fault", ["full"])
def test_a_skewed_merge_waits_for_a_worker_with_room_on_its_disk(fleet, fault):
    """A merge that needs files in the spill folder must go to a worker whose disk has room."""
    (disk := fleet.folder / "disk").write_text(fault)
    fleet.scheduler()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    fleet.worker("full", cap="512MiB")
    client = fleet.client(set_as_default=True)

    def sales(part):
        keys = np.concatenate([np.zeros(70_000, "i8"), np.arange(1, 100)])
        return pd.DataFrame({"k": keys, "x": np.random.default_rng(part).random(len(keys))})

    shops = dd.from_pandas(pd.DataFrame({"k": range(100), "name": "abc"}), 4)
    merged = dd.from_map(sales, range(40)).merge(shops, on="k", broadcast=False)
    rows = client.compute(merged.map_partitions(len).sum())
    eventually(lambda: rows.done() or disk.with_name("refused").exists())
    fleet.environment = healthy
    fleet.worker("healthy", cap="512MiB", machine=1)
    assert rows.result(120) == 40 * 70_099


@pytest.mark.parametrize("fault", ["unwritable"])
def test_a_worker_that_started_on_a_full_disk_keeps_its_results(fleet, fault):
    """What a worker spills once its disk has room again must outlast a clean restart."""
    (disk := fleet.folder / "disk").write_text(fault)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    disk.write_text("")
    model = client.submit(os.urandom, 100_000)
    checksum = zlib.crc32(model.result(60))
    assert fleet.stop("w0") == 0
    fleet.restart("w0")
    client.submit(abs, -1).result(60)
    assert client.submit(zlib.crc32, model).result(60) == checksum


# What lies on a disk that has stopped answering must be made again, where that is possible.


@pytest.mark.parametrize("fault", ["hang"])
def test_a_job_goes_on_without_a_hung_disk(fleet, fault):
    (disk := fleet.folder / "disk").touch()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1, cap="128MiB")
    parts = client.map(lambda number: bytes([number]) * (8 << 20), range(20))
    wait(parts)
    disk.write_text(fault)
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    client.wait_for_workers(2, timeout=120)
    sums = client.map(zlib.crc32, parts)
    wait(sums, timeout=35)
    assert client.gather(sums) == [zlib.crc32(bytes([n]) * (8 << 20)) for n in range(20)]


def test_tasks_leave_a_worker_whose_writes_hang(fleet):
    (disk := fleet.folder / "disk").touch()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    parts = client.map(lambda number: bytes([number]) * (16 << 20), range(8))
    wait(parts)
    disk.write_text("stuck")
    sizes = client.map(lambda part: len(part * 8), parts)
    eventually(lambda: any(client.processing().values()))
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    assert [each.result(120) for each in sizes] == [128 << 20] * 8


def test_a_task_with_a_large_input_leaves_a_hung_disk(fleet):
    """A task must leave a worker whose disk has hung, however large its input."""
    (disk := fleet.folder / "disk").touch()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    large = client.submit(lambda: b"x" * (130 << 20))
    wait(large)
    client.submit(lambda: len(b"y" * (180 << 20))).result(60)  # which spills it
    disk.write_text("hang")
    checksum = client.submit(zlib.crc32, large)
    eventually(disk.with_name("hung").exists)
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    assert checksum.result(35) == zlib.crc32(b"x" * (130 << 20))


def test_a_paged_task_leaves_a_hung_disk_that_nothing_else_uses(fleet):
    def grow():
        size = len(b"x" * (300 << 20))
        while "SICK_DISK" in os.environ:  # for a page fault, which the stand-in can't hold up
            disk.with_name("paged").mkdir(exist_ok=True)
            time.sleep(0.05)
        return size

    (disk := fleet.folder / "disk").touch()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    task = fleet.start(1, cap="256MiB").submit(grow)
    eventually(disk.with_name("paged").exists)
    disk.write_text("stuck")
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    try:
        assert task.result(35) == 300 << 20
    finally:
        disk.write_text("")
        task.cancel()


def test_spools_keep_to_the_spill_limit(fleet):
    def spool_batches():
        from slackwater.dask_compat.batches.spool import Spool

        spool = Spool()
        numbers = [spool.add(bytes(4 << 20)) for _ in range(32)]
        return sum(map(len, spool.read(numbers))) * spool.is_on_disk

    task = fleet.start(1, cap="512MiB", flags=["--spill-limit=32MiB"]).submit(spool_batches)
    assert "the spill limit is reached" in str(task.exception(60))


HUNG_DISK = """
import os, time

def pwritev(descriptor, *more, real=os.pwritev):
    while "/spill-" in os.readlink(f"/proc/self/fd/{descriptor}"):
        open(os.path.join(os.path.dirname(__file__), "hung"), "w").close()
        time.sleep(0.05)
    return real(descriptor, *more)

os.pwritev = pwritev
"""


def test_a_task_leaves_a_disk_that_hangs_as_it_writes_its_result(fleet):
    """A result that goes straight to a hung disk must not hold its task for ever."""
    (sick := fleet.folder / "sick").mkdir()
    (sick / "sitecustomize.py").write_text(HUNG_DISK)
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(sick)
    client = fleet.start(1)
    large = client.submit(lambda: b"x" * (140 << 20))
    eventually((sick / "hung").exists)
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    assert client.submit(len, large).result(35) == 140 << 20


# A read that fails says nothing of the bytes, so it must not cost a result its last copy.


@pytest.mark.parametrize("fault", ["fail"])
def test_spilled_results_outlast_a_moment_of_read_errors(fleet, fault):
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1, cap="128MiB")
    parts = [client.submit(os.urandom, 8 << 20, pure=False) for _ in range(20)]
    sums = client.gather(client.map(zlib.crc32, parts, pure=False))
    disk.write_text(fault)
    with contextlib.suppress(TimeoutError):
        wait(client.map(zlib.crc32, parts, pure=False), timeout=2)
    disk.write_text("")
    assert client.gather(client.map(zlib.crc32, parts, pure=False)) == sums


def test_a_long_spell_of_read_errors_holds_up_only_what_cannot_be_made_again(fleet):
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1, cap="128MiB")
    model = client.submit(os.urandom, 8 << 20, pure=False)
    checksum = zlib.crc32(model.result(60))
    plain = client.submit(bytes, 8 << 20)
    wait(plain)
    client.submit(lambda: len(b"x" * (76 << 20))).result(60)  # which spills both
    disk.write_text("fail")
    on_model, on_plain = client.submit(zlib.crc32, model), client.submit(len, plain)
    assert on_plain.result(120) == 8 << 20
    with pytest.raises(TimeoutError):
        on_model.result(2)
    disk.write_text("")
    assert on_model.result(120) == checksum


def test_the_wait_is_named_outlives_a_restart_and_can_be_ended(fleet):
    """The only copy of a result is waited for while its disk fails, until an operator says not
    to."""
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "cluster" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    drawn = client.submit(lambda: os.urandom(50 << 20))
    assert len(drawn.result(60)) == 50 << 20
    client.submit(lambda: len(b"y" * (180 << 20))).result(60)  # which spills it
    assert "it is connected" in fleet.command("retire", "--gone", "w0").stderr
    disk.write_text("fail")
    size = client.submit(len, drawn)

    def is_awaited():
        return [each["name"] for each in fleet.status()["awaited"]] == ["w0"]

    eventually(is_awaited)
    fleet.restart("scheduler")
    eventually(is_awaited)
    assert not size.done()
    assert fleet.command("retire", "--gone", "w0").returncode == 0
    with pytest.raises(ResultDiverged):
        size.result(60)
