"""A worker that stops hands over what it holds."""

import os
import signal
import subprocess
import threading
import time

import pytest

from slackwater import Client, LocalCluster, wait
from tests.cluster.fleet import given_up, holders
from tests.deploy.operating import make_counted, runs
from tests.deploy.processes import eventually

MIB = 1 << 20


@pytest.mark.parametrize("busy_mib", [300])
def test_a_result_is_handed_to_the_worker_with_room(fleet, busy_mib):
    """A retiring worker's results must go to whichever worker has room for them."""
    client = fleet.start(3, cap="512MiB")
    started = fleet.folder / "started"

    def train():
        scratch = b"x" * (busy_mib * MIB)
        started.touch()
        time.sleep(120)
        return len(scratch)

    anywhere = {"allow_other_workers": True}
    model = client.submit(lambda: b"m" * (200 * MIB), workers=["w0"], **anywhere)
    other = client.submit(lambda: b"o" * (20 * MIB), workers=["w2"])
    wait([model, other])
    assert holders(client, model) == {"w0"}
    long = client.submit(train, workers=["w1"])
    eventually(started.exists)
    fleet.processes["w0"].terminate()
    eventually(lambda: holders(client, model) - {"w0"}, seconds=25)
    long.cancel()


@pytest.mark.parametrize("count", [300])
def test_a_result_is_handed_over_from_behind_unpicklable_ones(fleet, count):
    """Results that can't leave a retiring worker must not keep the others there."""
    client = fleet.start(1, cap="512MiB")
    handles = client.map(lambda number: (number, threading.Lock()), range(count))
    wait(handles)
    model = client.submit(os.urandom, 100_000)
    wait(model)
    fleet.worker("w1", machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.processes["w0"].terminate()
    eventually(lambda: "w1" in holders(client, model), seconds=15)


@pytest.mark.parametrize("has_effect", [False, True])
def test_an_original_that_waits_for_a_second_run_outlives_a_sigterm(fleet, has_effect):
    """A worker that is stopped hands over an original, although its task is being run again."""
    client = fleet.start(3, "--policies=none", "--saved-per-user=0", flags=["--drain-timeout=10"])
    runs, gate = fleet.folder / "runs.lock", fleet.folder / "gate"  # a lock file marks nothing

    def draw():
        if has_effect:
            runs.with_name("out").write_text("rows")
        with runs.open("a") as file:
            file.write("x")
        while runs.read_text() != "x" and not gate.exists():
            time.sleep(0.02)
        return os.urandom(1_000_000)

    drawn = client.submit(draw)
    start = drawn.result(60)[:16]
    (holder,) = holders(client, drawn)
    fleet.freeze(holder)
    eventually(lambda: runs.read_text() == "xx")
    fleet.thaw(holder)
    client.wait_for_workers(3, timeout=60)
    eventually(lambda: holder in holders(client, drawn))
    fleet.stop(holder)
    length = client.submit(len, drawn)
    gate.touch()
    assert length.result(60) == 1_000_000  # it wrote nothing that the original could disagree with
    assert client.submit(lambda value: value[:16], drawn).result(60) == start


@pytest.mark.parametrize("size", [10, 50_000, -1])
def test_a_task_that_ends_while_a_cluster_stops_does_not_run_again(fleet, size):
    client = fleet.start(1, flags=["--drain-timeout=10"])
    rows, gate = fleet.folder / "rows", fleet.folder / "gate"

    def add_row():
        with rows.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.02)
        return bytes(size)

    future = client.submit(add_row)
    eventually(rows.exists)
    fleet.stop("scheduler")
    gate.touch()
    assert fleet.stop("w0") == 0
    fleet.restart("scheduler"), fleet.restart("w0")
    assert isinstance(future.exception(60), ValueError) == (size < 0)
    fleet.kill("w0")
    fleet.worker("w0", flags=[f"--spill-dir={fleet.folder / 'empty'}"])
    assert size < 0 or client.submit(len, future).result(60) == size
    assert rows.read_text() == "x"


def test_a_task_outlasts_a_dismissal_that_reaches_every_process(fleet):
    client, begun, gate = fleet.start(1), fleet.folder / "begun", fleet.folder / "gate"

    def linger():
        begun.touch(exist_ok=False)
        while not gate.exists():
            time.sleep(0.02)

    future = client.submit(linger)
    eventually(begun.exists)
    fleet.signal("w0", signal.SIGUSR1)
    gate.touch()
    assert fleet.processes["w0"].wait(120) == 0
    fleet.restart("w0")
    assert future.exception(60) is None


def test_a_task_with_a_program_can_use_sigusr1_for_itself(fleet):
    def start_server():
        heard = []
        signal.signal(signal.SIGUSR1, lambda *_: heard.append("ready"))
        words = ["sh", "-c", "kill -USR1 $PPID; cat"]
        with subprocess.Popen(words, stdin=subprocess.PIPE, start_new_session=True):
            while not heard:
                time.sleep(0.02)
        return heard

    assert fleet.start(1).submit(start_server).result(60) == ["ready"]


@pytest.mark.parametrize("has_worked", [True])
def test_a_result_is_handed_to_a_worker_whose_idle_process_has_grown(fleet, has_worked):
    """An idle worker must make room for a retiring one's result, as it would for a task's
    input."""
    client = fleet.start(2)

    def use_libraries():
        import dask.dataframe  # noqa: F401
        import scipy.stats  # noqa: F401

    if has_worked:
        client.submit(use_libraries, workers=["w1"]).result(120)
    model = client.submit(os.urandom, 150 << 20, workers=["w0"], allow_other_workers=True)
    wait(model)
    assert holders(client, model) == {"w0"}
    fleet.processes["w0"].terminate()
    eventually(lambda: "w1" in holders(client, model), seconds=20)


def test_a_retirement_that_cannot_finish_gives_the_worker_back(fleet):
    """The only worker is retired while its task waits for a child, which has nowhere to run."""
    begun, go = fleet.folder / "begun", fleet.folder / "go"

    def parent():
        import time

        from slackwater import worker_client

        begun.touch()
        while not go.exists():
            time.sleep(0.02)
        with worker_client() as client:
            return client.submit(abs, -1).result()

    client = fleet.start(workers=1)
    result = client.submit(parent)
    eventually(begun.exists)
    retire = fleet.spawn("retire", "retire", "w0", f"--address={fleet.address}", "--timeout=60")
    eventually(lambda: retire.poll() is not None or "retiring" in str(client.ask("workers")))
    go.touch()
    assert result.result(20) == 1


@pytest.mark.parametrize(("least", "then"), [(1, 2), (0, 1), (0, 3)])
def test_the_next_workers_offer_them(least, then):
    """Workers that `scale` stops with no one to hand over to write their results to disk."""
    with LocalCluster(n_workers=2, memory_limit="256MiB") as cluster, Client(cluster) as client:
        values = client.gather(parts := client.map(os.urandom, [1 << 20] * 4, pure=False))
        cluster.scale(least)
        cluster.scale(then)
        assert client.submit(b"".join, parts).result(120) == b"".join(values)


def test_what_is_not_handed_over_in_time_is_written(fleet):
    """`drain_timeout` bounds the hand-over, and what is left then goes to the spill folder."""
    client = fleet.start(workers=1, flags=["--drain-timeout=0"])
    parts = client.map(make_counted(fleet.folder), range(8))
    wait(parts, timeout=60)
    assert fleet.stop("w0") == 0
    fleet.restart("w0")
    assert client.submit(len, parts).result(60) == 8
    assert runs(fleet.folder) == 8


@pytest.mark.parametrize("restarts", [False, True])
def test_a_result_goes_to_a_peer_that_was_frozen(fleet, restarts):
    """A worker that is told to stop waits for a peer that may come back to take its results."""
    client = fleet.start(1, flags=["--drain-timeout=200"])
    only = client.submit(os.urandom, 1 << 20)
    wait(only)
    head = client.submit(lambda value: value[:16], only, pure=False).result()
    fleet.worker("w1", machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.freeze("w1")
    given_up(client, "w1")
    if restarts:
        fleet.restart("scheduler")
        eventually(lambda: holders(client, only) == {"w0"})
    leaving = fleet.processes["w0"]
    leaving.terminate()

    def is_on_disk():
        return any(each["on_disk"] for each in client.ask("workers"))

    eventually(lambda: leaving.poll() is not None or is_on_disk())
    fleet.thaw("w1")
    leaving.wait(120)
    assert only.result(timeout=60)[:16] == head
