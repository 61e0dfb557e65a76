"""Results that users hold, when an input can't be made again the same."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import pytest

from slackwater import ResultDiverged, wait
from tests.cluster.fleet import given_up, holders
from tests.deploy.processes import eventually

ONE_COPY = "--policies=none"


@pytest.mark.parametrize("is_repeatable", [False, True])
def test_a_held_result_that_differs_is_replaced_only_if_it_is_repeatable(fleet, is_repeatable):
    client = fleet.start(2, ONE_COPY)
    options = {"workers": ["w0"], "allow_other_workers": True}
    with dask.annotate(repeatable=is_repeatable):
        sample = client.submit(os.urandom, 5_000, **options)
        first = client.submit(lambda sample: sample[:8], sample, **options)
    wait([sample, first], timeout=60)
    fleet.kill("w0")
    given_up(client, "w0")
    if is_repeatable:
        assert sample.result(60)[:8] == first.result(60)
    else:
        with pytest.raises(ResultDiverged, match="is held"):
            sample.result(60)
        assert len(first.result(60)) == 8


def test_a_small_held_result_outlives_its_worker(fleet):
    client = fleet.start(2)
    sample = client.submit(os.urandom, 5_000, workers=["w0"], allow_other_workers=True)
    expected = sample.result(60)
    eventually(lambda: len(holders(client, sample)) == 2)
    fleet.kill("w0")
    assert client.submit(bytes, sample).result(60) == expected


def test_a_dropped_task_on_a_paused_worker_leaves_its_successors_file_alone(fleet):
    """A run that nobody wants must not damage a later one's file when its worker returns."""
    client = fleet.start(2, ONE_COPY)
    path, gate = fleet.folder / "output", fleet.folder / "gate"

    def write():
        path.write_text("half")
        while not gate.exists():
            time.sleep(0.02)
        path.write_text("old")

    future = client.submit(write, workers=["w0"])
    eventually(path.exists)
    fleet.freeze("w0")
    given_up(client, "w0")
    del future
    client.submit(path.write_text, "new", workers=["w1"]).result(60)
    # Its lease has run out once the scheduler no longer counts the run.
    eventually(lambda: all(job["state"] != "running" for job in fleet.status()["jobs"]))
    gate.touch()
    fleet.thaw("w0")
    assert client.submit(path.read_text, workers=["w0"]).result(60) == "new"


@pytest.mark.parametrize("has_user", [True, False])
def test_what_was_loaded_outlives_its_source_and_a_short_pause(fleet, has_user):
    """A finished result that a user holds is not swapped for another while its worker is only
    away."""
    client = fleet.start(2, ONE_COPY)
    (table := fleet.folder / "table").write_text("old row\n" * 1_000)
    loaded = client.submit(table.read_text)
    users = [client.submit(len, loaded)] if has_user else []
    wait([loaded, *users], timeout=60)
    table.write_text("")
    (holder,) = holders(client, loaded)
    fleet.freeze(holder)
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)  # a longer wait only makes the fault more certain
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    assert len(loaded.result(60).splitlines()) == 1_000


@pytest.mark.parametrize("is_seeded", [True, False])
def test_a_result_of_two_released_samples_outlives_a_short_pause(fleet, is_seeded):
    """A result that is only away is not given up for one input while another can't be made
    again."""
    client = fleet.start(2, ONE_COPY)
    read = client.submit(os.urandom, 5_000, pure=False)
    unread = client.submit(bytes if is_seeded else os.urandom, 5_000, pure=False)
    joined = client.submit(bytes.__add__, read, unread)
    seen = read.result(60)
    wait(joined, timeout=60)
    read.release(), unread.release()
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    (holder,) = holders(client, joined)
    fleet.freeze(holder)
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)  # a longer wait only makes the fault more certain
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    assert joined.result(60).startswith(seen)


# Finished results are not given up for a worker that is away for a few seconds.


@pytest.mark.parametrize("is_released", [False, True])
def test_results_outlive_a_short_pause(fleet, is_released):
    client = fleet.start(2, ONE_COPY)
    upload = fleet.folder / "upload"
    upload.write_bytes(b"rows" * 2_000)

    def draw():
        return os.urandom(5_000)

    def on(name):
        return {"workers": [name], "allow_other_workers": True}

    sample = client.submit(draw, **on("w0"))
    mirrored = client.submit(lambda sample: sample[::-1], sample, **on("w0"))
    joined = client.submit(lambda sample: sample + upload.read_bytes(), sample, **on("w1"))
    wait([mirrored, joined], timeout=60)
    upload.unlink()
    if is_released:
        sample.release()
        eventually(lambda: sum(map(len, client.has_what().values())) == 2)
    fleet.freeze("w0")
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)  # a longer wait only makes the fault more certain
    fleet.thaw("w0")
    assert joined.result(60) == mirrored.result(60)[::-1] + b"rows" * 2_000


@pytest.mark.parametrize("is_seeded", [True, False])
def test_a_paused_workers_own_result_is_used_again(fleet, is_seeded):
    client = fleet.start(2, ONE_COPY)
    (upload := fleet.folder / "upload").write_bytes(b"rows" * 2_000)
    sample = client.submit(bytes if is_seeded else os.urandom, 5_000)
    joined = client.submit(lambda sample: sample + upload.read_bytes(), sample)
    sample.release()
    wait(joined, timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    upload.unlink()
    (holder,) = holders(client, joined)
    fleet.freeze(holder)
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    assert len(joined.result(60)) == 13_000


PATIENCE = 4  # seconds for which a faulty scheduler is given the chance to redo the result


@pytest.mark.parametrize("other_input", ["unseeded and read", "a file that is gone"])
def test_a_pause_does_not_undo_a_result_whose_other_input_is_gone(fleet, other_input):
    """A worker's pause must not cost a finished result that lies on another worker."""
    client = fleet.start(2, ONE_COPY)
    path = fleet.folder / "input"
    path.write_bytes(b"x" * 5_000)
    load = path.read_bytes if "file" in other_input else lambda: os.urandom(5_000)
    table = client.submit(load, pure=False, workers=["w1"])
    expected = table.result(60)
    on_w0 = {"workers": ["w0"], "allow_other_workers": True}
    sample = client.submit(os.urandom, 5_000, pure=False, **on_w0)
    model = client.submit(lambda table, sample: table + sample, table, sample, **on_w0)
    wait(model, timeout=60)
    client.replicate([model], 2)
    assert holders(client, sample) == {"w0"} and "w1" in holders(client, model)
    del table
    client.has_what()  # so that the release has arrived
    path.unlink()

    fleet.freeze("w0")
    given_up(client, "w0")
    with contextlib.suppress(TimeoutError):
        wait(client.submit(len, sample), timeout=PATIENCE)
    fleet.thaw("w0")
    client.wait_for_workers(2, timeout=60)
    assert model.result(90) == expected + sample.result(60)


def test_an_original_that_waits_for_a_second_run_still_matches_its_input(fleet):
    client = fleet.start(3, ONE_COPY)
    began, gate = fleet.folder / "began", fleet.folder / "gate"

    def shorten(value):
        began.mkdir(exist_ok=True)
        while not gate.exists():
            time.sleep(0.02)
        return value[:150_000]

    gate.touch()
    at_first = {"workers": ["w2"], "allow_other_workers": True}
    drawn = client.submit(os.urandom, 1_000_000, **at_first)
    wait(short := client.submit(shorten, drawn, workers=["w0", "w1"]))
    gate.unlink()
    began.rmdir()
    (holder,) = holders(client, short)
    fleet.freeze(holder)
    eventually(began.exists)
    fleet.thaw(holder)
    eventually(lambda: holder in holders(client, short))
    gate.touch()
    assert client.submit(bytes.startswith, drawn, short).result(60)


def test_an_unseeded_graph_is_redone_whole_if_its_user_has_none_of_it(fleet):
    client = fleet.start(1, ONE_COPY)
    gate, began = fleet.folder / "gate", fleet.folder / "began"

    def late(sample, _):
        began.mkdir(exist_ok=True)
        while not gate.exists():
            time.sleep(0.02)
        return sample[:8]

    sample = dask.delayed(os.urandom)(5_000)
    early = sample[:8]
    with ThreadPoolExecutor() as threads:
        job = threads.submit(
            dask.compute, early, dask.delayed(late)(sample, early), scheduler=client
        )
        eventually(began.exists)
        fleet.restart("w0")
        gate.touch()
        first, second = job.result(60)
    assert first == second


@pytest.mark.parametrize("is_only_published", [False, True])
def test_a_second_copy_that_is_lost_with_the_scheduler_is_made_again(fleet, is_only_published):
    fleet.scheduler()
    for index in range(3):
        fleet.worker(f"w{index}", machine=index)
    (client := fleet.client()).wait_for_workers(3, timeout=120)
    wait(part := client.submit(os.urandom, 100_000))
    client.publish_dataset(part=part)
    eventually(lambda: len(holders(client, part)) == 2)
    lost = min(holders(client, part))
    if is_only_published:
        client.close()
        client = fleet.client()
    fleet.kill("scheduler")
    fleet.kill(lost)
    fleet.restart("scheduler")
    eventually(lambda: sum(map(len, client.has_what().values())) == 2, 20)
