"""The scheduler compares the modules that a job's tasks have imported from their own disks."""

import os
import time
from types import SimpleNamespace

import dask
import pytest

from slackwater import Event
from slackwater.core.scheduler.tasks.versions import mixture
from slackwater.protocol.kits import Imported, packed_imports
from slackwater.system import module_copies, writes

from .test_old_answers import idle, is_told  # noqa: F401


def job_of(steps):
    return SimpleNamespace(reports=set(), unread=[], imported={}, mixed="", declared=steps)


def rates(disk, digest, is_late=False):
    return disk, packed_imports([Imported("rates", "/code/rates.py", digest, is_late)])


@pytest.mark.parametrize(
    ("first", "second", "steps", "is_mixed"),
    [
        pytest.param(rates(1, 1), rates(2, 2, True), 0, True, id="deployed meanwhile"),
        pytest.param(rates(1, 2, True), rates(2, 1), 0, True, id="the edit is heard first"),
        pytest.param(rates(1, 1), rates(2, 1, True), 9, False, id="deployed unchanged"),
        pytest.param(rates(1, 1), rates(2, 2), 9, False, id="each machine's settings"),
        pytest.param(rates(1, 1), rates(1, 2), 9, True, id="one worker dates a graph late"),
        pytest.param(rates(1, 1), rates(1, 2), 0, False, id="edited between calls of submit"),
    ],
)
def test_two_versions_clash_only_if_an_edit_has_reached_their_job(first, second, steps, is_mixed):
    job = job_of(steps)
    assert mixture(job, first) is None
    assert (mixture(job, second) is not None) == (mixture(job, None) is not None) == is_mixed


def test_a_job_keeps_one_record_of_a_module_however_many_machines_have_it():
    job = job_of(9)
    assert not any(mixture(job, rates(disk, 1)) for disk in range(2_000))
    assert (len(job.reports), len(job.unread), job.imported) == (1, 1, {})
    assert not any(mixture(job, rates(disk, 1, True)) for disk in range(2_000))
    assert (len(job.reports), job.unread, len(job.imported["rates"])) == (2, [], 2)


@pytest.mark.parametrize("rate", [1, 22])
def test_a_worker_that_first_imports_a_module_after_a_deployment_mixes_no_job(idle, rate):  # noqa: F811
    def read(name, *_):
        return __import__(name).RATE

    def pause(_):
        Event("imported").set()
        Event("deployed").wait()

    (path := idle.modules / "old_rates.py").write_text("RATE = 1")
    idle.client = client = idle.fleet.start(2, cap="1GiB", slots=1)
    with dask.annotate(workers="w0"):
        first = dask.delayed(read)("old_rates")
        paused = dask.delayed(pause)(first)
    with dask.annotate(workers="w1"):
        second = dask.delayed(read)("old_rates", paused)
    job = client.compute(dask.delayed(list)([first, second]), optimize_graph=False)
    Event("imported", client).wait()
    path.write_text(f"RATE = {rate}")
    Event("deployed", client).set()
    if rate == 1:
        assert job.result() == [1, 1]
    else:
        assert is_told(job) and str(path) in str(job.exception())


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_worker_with_no_room_for_copies_mixes_no_job(idle, is_replaced):  # noqa: F811
    def read(*_):
        return __import__(name).RATE

    def pause(_):
        Event("imported").set()
        Event("edited").wait()

    def read_later():
        time.sleep(1.5)  # a worker dates a submission late, by as long as a task takes to reach it
        return read()

    name = "old_rates"  # which no edition has, as the function's code does not
    (path := idle.modules / f"{name}.py").write_text("RATE = 1")
    idle.start()
    (uploads,) = idle.client.submit(lambda: module_copies.uploads[:1]).result()
    os.makedirs(uploads, exist_ok=True)
    open(f"{uploads}/imported", "x").close()  # so no folder can be made there
    first = dask.delayed(read_later)()
    paused = dask.delayed(pause)(first)
    job = idle.client.compute([first, dask.delayed(read)(paused)], optimize_graph=False)
    Event("imported", idle.client).wait()
    path.write_text("RATE = 22")
    (idle.modules / "notes.txt").touch()
    if is_replaced:  # by a later job, which needs the new version
        later = idle.client.submit(read, 0, priority=100)
        idle.await_arrival(later)
    Event("edited", idle.client).set()
    assert job[0].result() == 1
    assert (is_replaced and is_told(job[1])) or job[1].result() == 1


def test_a_worker_can_see_that_a_copy_waits_for_its_disk(tmp_path, monkeypatch):
    page, seen = SimpleNamespace(disk_calls=0), []
    monkeypatch.setattr(writes, "page", page)
    monkeypatch.setattr(module_copies, "pid", os.getpid())
    monkeypatch.setattr(os, "utime", lambda *_, **__: seen.append(page.disk_calls))
    module_copies.Copies(str(tmp_path)).add("/code/rates.py", 1, b"RATE = 1", 2)
    assert (seen, page.disk_calls) == ([1], 2)
