"""A job's files when its finished tasks are run again.

Runs show themselves in files named like locks, which even a replay writes to.
"""

import contextlib
import os
import shutil
import time

import dask
import pytest

from slackwater import DataLost, Event, wait
from tests.cluster.fleet import given_up, holders
from tests.deploy.processes import eventually

FILES = 20
LARGE = 300_000  # bytes; too many for the scheduler to keep, even of a task that writes
ONE_COPY = "--policies=none", "--saved-per-user=0"


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("padding", [0, LARGE])
def test_a_folder_is_never_cleared_again(fleet, fault, padding):
    """The clearing returns the time, so a second run would differ. One too large to keep fails."""
    client = fleet.start(1, *ONE_COPY)
    out = fleet.folder / "out"

    @dask.delayed
    def clear():
        shutil.rmtree(out, ignore_errors=True)
        out.mkdir()
        return time.time(), bytes(padding)

    @dask.delayed
    def write(_, number):
        (out / f"{number}.csv").write_text("row")
        return bytes(LARGE)

    began = clear()
    wait(parts := client.compute([write(began, number) for number in range(FILES)]), timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == FILES)
    fleet.worker("w1", machine=1)
    getattr(fleet, fault)("w0")
    given_up(client, "w0")
    if fault == "freeze":
        eventually(lambda: client.ask("status")["awaited"] or holders(client, parts[0]))
        fleet.thaw("w0")
    if fault == "kill" and padding:
        with pytest.raises(DataLost, match="before it changed an older file"):
            client.gather(parts)
    else:
        client.gather(parts)
    assert len(list(out.iterdir())) == FILES


PARTS, ROWS = 2, 100
PATIENCE = 5  # seconds for which a faulty scheduler is given the chance to answer early


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_reader_of_a_jobs_files_finds_every_row(fleet, is_frozen):
    """The files that a job's inner tasks wrote must be whole when its result is used."""
    client = fleet.start(2, *ONE_COPY, slots=PARTS + 1)
    folder, gate = fleet.folder, fleet.folder / "gate"

    def write(number):
        with (path := folder / f"part-{number}.csv").open("w") as file:
            file.write("row\n" * (ROWS // 2))
            file.flush()
            while not gate.exists():
                (folder / "waiting.lock").touch()
                time.sleep(0.02)
            file.write("row\n" * (ROWS // 2))
        return path, bytes(LARGE)

    def describe(parts):
        return {"paths": [path for path, _ in parts], "notes": bytes(5_000)}

    def count(manifest):
        return sum(len(path.read_text().splitlines()) for path in manifest["paths"])

    gate.touch()
    parts = [dask.delayed(write)(number) for number in range(PARTS)]
    wait(manifest := client.compute(dask.delayed(describe)(parts)), timeout=60)
    gate.unlink()
    if is_frozen:
        (holder,) = holders(client, manifest)
        fleet.freeze(holder)
        eventually((folder / "waiting.lock").exists)
        fleet.thaw(holder)
        client.wait_for_workers(2, timeout=60)
    rows = client.submit(count, manifest)
    with contextlib.suppress(TimeoutError):
        rows.result(PATIENCE)
    gate.touch()
    assert rows.result(60) == PARTS * ROWS


# A job's file and its result must come from the same run of an unseeded step.


@pytest.mark.parametrize(
    ("size", "returns"), [(5_000, "after"), (LARGE, "during"), (LARGE, "after")]
)
def test_a_saved_model_is_the_one_that_is_returned(fleet, size, returns):
    """Its worker is frozen, and returns during the second run or after it. A small model is kept,
    so there is no such run. A large one's second run leaves the file alone."""
    client = fleet.start(2, *ONE_COPY)
    path, gate, runs = (fleet.folder / each for each in ("model", "gate", "runs.lock"))

    def save(model):
        path.write_bytes(model)
        with runs.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.02)
        return model

    gate.touch()
    future = client.compute(dask.delayed(save)(dask.delayed(os.urandom)(size)))
    wait(future, timeout=60)
    (holder,) = holders(client, future)
    if returns == "during":
        gate.unlink()
    else:
        assert future.result(60) == path.read_bytes()
    fleet.freeze(holder)
    given_up(client, holder)
    if size == LARGE:
        eventually(lambda: runs.read_text() == "xx")
    if returns == "after":
        client.submit(abs, -1).result(60)  # it gets the only slot once that run has ended
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    gate.touch()
    assert future.result(60) == path.read_bytes()
    assert runs.read_text() == ("xx" if size == LARGE else "x")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_closing_a_client_leaves_a_slow_tasks_file_whole(fleet, is_restarted):
    client, path = fleet.start(1, "--saved-per-user=0"), fleet.folder / "output"
    waiting, gate = fleet.folder / "waiting.lock", fleet.folder / "gate"

    def save():
        with path.open("w") as file:
            file.write("first half, ")
            file.flush()
            while not gate.exists():
                waiting.touch(), time.sleep(0.02)
            file.write("second half")
        return bytes(LARGE)

    gate.touch()
    future = client.submit(save)
    future.result(120)
    if is_restarted:
        fleet.restart("scheduler")
    client.submit(len, future).result(120)
    gate.unlink()
    fleet.kill("w0")
    fleet.worker("w1")
    eventually(waiting.exists)
    client.close()
    assert path.read_text() == "first half, second half"
    gate.touch()
    fleet.client().submit(abs, -1).result(120)  # it gets the only slot once that run has ended
    assert path.read_text() == "first half, second half"


PATIENCE_AFTER_RESTART = (
    10  # seconds for which a faulty scheduler is given the chance to answer early
)


def test_a_reader_finds_every_row_after_a_restart(fleet):
    """The files that a job's inner tasks wrote must be whole after a scheduler's restart too."""
    client = fleet.start(2, *ONE_COPY, slots=PARTS + 1)
    folder, gate = fleet.folder, fleet.folder / "gate"

    def write(number):
        with (path := folder / f"part-{number}.csv").open("w") as file:
            file.write("row\n" * (ROWS // 2))
            file.flush()
            while not gate.exists():
                (folder / "waiting.lock").touch()
                time.sleep(0.02)
            file.write("row\n" * (ROWS // 2))
        return path, bytes(LARGE)

    def describe(parts):
        return {"paths": [path for path, _ in parts], "notes": bytes(5_000)}

    def count(manifest):
        return sum(len(path.read_text().splitlines()) for path in manifest["paths"])

    gate.touch()
    parts = [dask.delayed(write)(number) for number in range(PARTS)]
    wait(manifest := client.compute(dask.delayed(describe)(parts)), timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    gate.unlink()
    (holder,) = holders(client, manifest)
    fleet.freeze(holder)
    eventually((folder / "waiting.lock").exists)
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    fleet.restart("scheduler")
    rows = client.submit(count, manifest)
    with contextlib.suppress(TimeoutError):
        rows.result(PATIENCE_AFTER_RESTART)
    gate.touch()
    assert rows.result(60) == PARTS * ROWS


# A result whose worker is back after a short pause is used, and is not made again.


MANY_PARTS = 60


def pause_until(fleet, client, name, condition):
    fleet.freeze(name)
    eventually(condition)
    fleet.thaw(name)
    client.wait_for_workers(2, timeout=60)


def test_inputs_that_had_not_begun_again_are_left_alone(fleet):
    client = fleet.start(2, *ONE_COPY)
    runs, gate = fleet.folder / "runs.lock", fleet.folder / "gate"

    def part(number):
        with runs.open("a") as file:
            file.write(f"{number}\n")
        runs.with_name(f"part-{number}").write_text("row")
        while not gate.exists():
            time.sleep(0.02)
        time.sleep(0.1)
        return bytes([number]) * LARGE

    gate.touch()
    whole = client.compute(dask.delayed(b"".join)(list(map(dask.delayed(part), range(MANY_PARTS)))))
    wait(whole, timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    gate.unlink()
    runs.unlink()
    (holder,) = holders(client, whole)
    pause_until(fleet, client, holder, runs.exists)
    gate.touch()
    assert len(whole.result(60)) == MANY_PARTS * LARGE
    assert len(runs.read_text().split()) < MANY_PARTS // 2


def test_an_original_outlasts_a_second_run_of_an_input_that_differs(fleet):
    client = fleet.start(2, *ONE_COPY, slots=2)
    source = fleet.folder / "source"

    def on(name):
        return {"workers": [name], "allow_other_workers": True}

    source.write_bytes(b"rows" * 2_000)
    rows = client.submit(source.read_bytes, **on("w1"))
    cleaned = client.submit(bytes.upper, rows, **on("w1"))
    model = client.submit(bytes.lower, cleaned, **on("w1"))
    report = client.submit(bytes.__add__, rows, model, **on("w0"))
    wait([cleaned, report], timeout=60)
    rows.release()
    model.release()
    eventually(lambda: sum(map(len, client.has_what().values())) == 2)
    source.write_bytes(b"")
    pause_until(fleet, client, "w0", lambda: client.ask("status")["awaited"])
    assert (len(report.result(60)), len(cleaned.result(60))) == (16_000, 8_000)


@pytest.mark.parametrize("ending", ["close", "restart"])
def test_a_clients_end_frees_the_slot_of_a_second_run(fleet, ending):
    """A second run that can never end must not keep its slot once its client has gone."""
    client = fleet.start(2, *ONE_COPY)
    runs = fleet.folder / "runs.lock"
    (go := Event("go", client=client)).set()

    def take():
        with runs.open("a") as file:
            file.write("x")
        return bytes(1_000_000 * Event("go").wait())

    wait(taken := client.submit(take))
    go.clear()
    (holder,) = holders(client, taken)
    fleet.kill(holder)
    eventually(lambda: runs.read_text() == "xx")
    getattr(client, ending)()
    assert fleet.client().submit(abs, -1).result(20) == 1


# A file that a task has finished must be whole when its result is delivered, and stay whole.


WHOLE = "first half, second half"


def saved(fleet, client):
    """A finished task, its worker, its file, and a gate that holds a second run in mid-write."""
    path, gate = fleet.folder / "output", fleet.folder / "gate"

    def save():
        with path.open("w") as file:
            file.write("first half, ")
            file.flush()
            while not gate.exists():
                path.with_name("waiting.lock").touch(), time.sleep(0.02)
            file.write("second half")
        return bytes(LARGE)

    gate.touch()
    future = client.submit(save)
    wait(future, timeout=60)
    gate.unlink()
    assert path.read_text() == WHOLE
    (holder,) = holders(client, future)
    return future, holder, path, gate


def test_a_file_is_whole_while_its_task_runs_again_and_its_original_returns(fleet):
    client = fleet.start(2, *ONE_COPY)
    future, holder, path, gate = saved(fleet, client)
    fleet.freeze(holder)
    eventually((fleet.folder / "waiting.lock").exists)
    assert path.read_text() == WHOLE
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    with contextlib.suppress(TimeoutError):
        future.result(PATIENCE)
        assert path.read_text() == WHOLE
    gate.touch()
    future.result(60)
    assert path.read_text() == WHOLE


def test_closing_a_client_leaves_its_finished_files_whole(fleet):
    client = fleet.start(2, *ONE_COPY)
    future, holder, path, gate = saved(fleet, client)
    future.result(60)
    fleet.kill(holder)
    eventually((fleet.folder / "waiting.lock").exists)
    assert path.read_text() == WHOLE
    client.close()
    later = fleet.client().submit(abs, -1)  # it gets the only slot once that run has ended
    with contextlib.suppress(TimeoutError):
        later.result(PATIENCE)
    gate.touch()
    later.result(60)
    assert path.read_text() == WHOLE


def test_a_child_of_a_superseded_run_does_not_touch_a_finished_file(fleet):
    """What a job has written must stay as it is, though an earlier run of its task has
    children."""
    client = fleet.start(2, *ONE_COPY, slots=2)
    folder = fleet.folder
    path, loading, loaded = folder / "output", folder / "loading", folder / "loaded"

    def export():
        if is_first := not loading.exists():
            loading.touch()
            while not loaded.exists():  # its input is slow to come
                time.sleep(0.02)
        with path.open("w") as file:
            file.write("first half, ")
            file.flush()
            time.sleep(20 * is_first)
            file.write("second half")

    def parent():
        from slackwater import get_client

        get_client().submit(export, workers=["w1"]).result()

    job = client.submit(parent, workers=["w0"], allow_other_workers=True)
    eventually(loading.exists)
    fleet.freeze("w0")
    with contextlib.suppress(TimeoutError):
        job.result(20)  # a scheduler may as well wait for that child
        assert path.read_text() == WHOLE
    loaded.touch()
    time.sleep(2)  # for a child that is still running to open the file
    fleet.thaw("w0")
    job.result(60)
    assert path.read_text() == WHOLE
