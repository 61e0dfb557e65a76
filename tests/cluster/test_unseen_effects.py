"""Finished tasks whose effects no file shows, when a lost result is made again."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import pytest

from slackwater import DataLost, ResultDiverged, wait
from slackwater.core.scheduler.tasks.descent import NOTHING
from slackwater.serialization import serialize_result
from tests.deploy.processes import eventually


def test_the_scheduler_knows_none_by_its_bytes():
    assert serialize_result(None).tobytes() == NOTHING


def test_a_task_that_returned_nothing_is_not_redone_from_another_sample(fleet):
    client = fleet.start(1)
    gate, began = fleet.folder / "gate", fleet.folder / "began"
    with socket.socket(type=socket.SOCK_DGRAM) as server, ThreadPoolExecutor() as threads:
        server.bind(("127.0.0.1", 0))
        address = server.getsockname()

        def insert(sample):
            with socket.socket(type=socket.SOCK_DGRAM) as connection:
                connection.sendto(sample[:8], address)

        def late(sample, *_):
            began.mkdir(exist_ok=True)
            while not gate.exists():
                time.sleep(0.02)
            return sample[:8]

        sample = dask.delayed(os.urandom)(5_000)
        last = dask.delayed(late)(sample, dask.delayed(insert)(sample))
        job = threads.submit(last.compute, scheduler=client)
        eventually(began.exists)
        fleet.restart("w0")
        gate.touch()
        with pytest.raises(ResultDiverged):
            job.result(60)
        assert len(server.recv(8)) == 8
        with pytest.raises(BlockingIOError):
            server.recv(8, socket.MSG_DONTWAIT)


@pytest.mark.parametrize("is_repeatable", [False, True])
def test_a_second_run_that_lacks_a_download_names_the_way_out(fleet, is_repeatable):
    client, path = fleet.start(1, "--saved-per-user=0"), fleet.folder / "download"

    def download():
        path.write_bytes(bytes(500_000))
        return path

    def load(path):
        return path.read_bytes(), path.unlink()

    with dask.annotate(repeatable=is_repeatable):
        downloaded = client.submit(download)
    wait(loaded := client.submit(load, downloaded), timeout=60)
    key = downloaded.key
    del downloaded
    eventually(lambda: key not in str(client.has_what()))  # or the scheduler still has its value
    fleet.restart("w0")
    size = client.submit(lambda loaded: len(loaded[0]), loaded)
    if is_repeatable:
        assert size.result(60) == 500_000
    else:
        with pytest.raises(DataLost, match=r"run again.*FileNotFoundError.*repeatable=True"):
            size.result(60)


@pytest.mark.parametrize("victims", [["w0"], ["scheduler", "w0"]], ids="-".join)
def test_a_writer_that_is_said_to_have_finished_does_not_run_again(fleet, victims):
    """Its result is too large for its report, so the scheduler has to fetch it."""
    client, rows = fleet.start(1, slots=2), fleet.folder / "rows"

    def append(number):
        with rows.open("a") as file:
            file.write(f"{number}\n")
        return bytes(5_000)

    wait(futures := client.map(append, range(300)), timeout=120)
    for end in fleet.kill, fleet.restart:
        for name in victims:
            end(name)
    client.gather(futures)
    assert sorted(map(int, rows.read_text().split())) == list(range(300))


def test_a_second_run_spares_later_rows_in_a_file_that_its_input_adds_to(fleet):
    client, path = fleet.start(1), fleet.folder / "rows"

    def add(row):
        with path.open("a") as file:
            file.write(row)
        return bytes(500_000)

    def clear(data):
        path.write_text("")
        return data

    with dask.annotate(repeatable=True):
        added = client.submit(add, "begun")
    wait(cleared := client.submit(clear, added), timeout=60)
    add("later work")
    fleet.restart("w0")
    wait(client.submit(len, cleared), timeout=60)
    assert "later work" in path.read_text()


def test_a_second_run_removes_its_download_though_a_writer_has_followed_it(fleet):
    client, path = fleet.start(1), fleet.folder / "download"
    with dask.annotate(repeatable=True):
        downloaded = client.submit(path.write_bytes, bytes(500_000))
    loaded = client.submit(lambda _: (path.read_bytes(), path.unlink())[0], downloaded)
    wait(client.submit((fleet.folder / "output").write_bytes, loaded), timeout=60)
    key = downloaded.key
    del downloaded
    eventually(lambda: key not in str(client.has_what()))  # or the scheduler still has its value
    fleet.restart("w0")
    assert client.submit(len, loaded).result(60) == 500_000
