"""A client's work outlives a link that is reset, and a client that is busy or gone."""

import contextlib
import os
import pickle
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from concurrent.futures import wait as wait_for_threads

import dask.array as da
import numpy as np
import pytest

from slackwater import Client, ClusterError, Variable, get_client, get_worker, wait
from slackwater.core.scheduler.base.tuning import RETURN_SECONDS
from slackwater.net import scheduler_file
from tests.cluster.fleet import TOKEN, given_up, holders
from tests.deploy.processes import eventually, free_port

# A client's own code keeps the GIL, so that its link is silent past the grace period.


BUSY = """
import ctypes, sys
from slackwater import Client

client = Client(sys.argv[1])
kept = client.scatter(bytes(100_000), hash=False)
print(flush=True)
ctypes.PyDLL(None).sleep(42)  # which keeps the GIL
print(client.submit(len, kept).result(), flush=True)
input()
"""


def test_a_busy_client_keeps_its_futures_and_a_dead_one_does_not(fleet):
    operator = fleet.start(1, "--client-grace=2")
    command = [sys.executable, "-c", BUSY, fleet.address]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=fleet.environment, text=True, **pipes) as busy:
        try:
            busy.stdout.readline()
            assert busy.stdout.readline() == "100000\n"
            assert any(operator.has_what().values())
        finally:
            busy.kill()
    eventually(lambda: not any(operator.has_what().values()))


FORKS = """
import os, sys
from slackwater import Client

client = Client(sys.argv[1])
kept = client.scatter(bytes(100_000), hash=False)
if os.fork():
    print(client.submit(len, kept).result(), flush=True)
sys.stdin.read()
os._exit(0)
"""


def test_a_fork_does_not_keep_its_dead_parents_work(fleet):
    operator = fleet.start(1, "--client-grace=2")
    command = [sys.executable, "-c", FORKS, fleet.address]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=fleet.environment, text=True, **pipes) as parent:
        assert parent.stdout.readline() == "100000\n"
        assert any(operator.has_what().values())
        parent.kill()
        eventually(lambda: not any(operator.has_what().values()))


@pytest.mark.parametrize("pickles", [False, True])
def test_a_task_may_close_a_client_whose_future_it_has_pickled(fleet, pickles):
    """A task pickles a future of a client of its own, closes that client, and returns a number."""

    def work(address, token):
        with Client(address, token=token) as own:
            future = own.submit(abs, -3)
            if pickles:
                pickle.dumps(future)
            return future.result()

    client = fleet.start(workers=1, slots=2, cap="512MiB")
    assert client.submit(work, fleet.address, TOKEN).result(60) == 3


# A client's connections to the scheduler are reset once, as by a proxy that restarts.


@contextlib.contextmanager
def midway(fleet, is_reset):
    """Gives a function for the cluster, which waits at its first call until the reset is over."""
    began, go_on = fleet.folder / "began", fleet.folder / "go on"

    def wait_here():
        began.touch()
        eventually(go_on.exists)

    def interrupt():
        try:
            eventually(began.exists)
            if is_reset:
                fleet.wires["client"].reset()
        finally:
            go_on.touch()

    thread = threading.Thread(target=interrupt)
    thread.start()
    try:
        yield wait_here
    finally:
        began.touch()
        thread.join()


@pytest.mark.parametrize("is_reset", [False, True])
def test_xgboost_trains_through_a_reset(fleet, is_reset):
    xgboost = pytest.importorskip("xgboost")
    boosting = pytest.importorskip("xgboost.dask")
    fleet.start(workers=2, cap="1GiB")
    with fleet.client(wired_as="client", set_as_default=True) as client:
        x = da.from_array(np.random.default_rng(0).random((400, 3)), chunks=(100, 3)).persist()
        matrix = boosting.DaskDMatrix(client, x, x[:, 0])
        with midway(fleet, is_reset) as wait_here:

            class Waits(xgboost.callback.TrainingCallback):
                def after_iteration(self, *_):
                    wait_here()
                    return False

            trained = boosting.train(client, {}, matrix, 30, callbacks=[Waits()])
    assert trained["booster"].num_boosted_rounds() == 30


@pytest.mark.parametrize("is_reset", [False, True])
def test_the_process_beside_the_scheduler_outlasts_a_reset(fleet, is_reset):
    fleet.start(workers=0)
    client = fleet.client(wired_as="client")
    first = client.run_on_scheduler(os.getpid)
    if is_reset:
        fleet.wires["client"].reset()

    def again():
        with contextlib.suppress(ClusterError):
            return client.run_on_scheduler(os.getpid)

    assert eventually(again) == first


def test_a_call_runs_once_through_a_reset(fleet):
    fleet.start(workers=0)
    client, calls = fleet.client(wired_as="client"), fleet.folder / "calls"
    with midway(fleet, True) as wait_here:

        def note():
            with calls.open("a") as file:
                file.write("called")
            wait_here()
            return 7

        assert client.run_on_scheduler(note) == 7
    assert calls.read_text() == "called"


@pytest.mark.parametrize("is_reset", [False, True])
def test_a_gang_outlives_a_reconnection(fleet, is_reset):
    """A gang goes on if a worker's link to the scheduler is broken and made again at once."""
    folder, names = fleet.folder, ["w0", "w1"]
    fleet.scheduler()
    fleet.worker("w0", wired=True), fleet.worker("w1", machine=1)
    (client := fleet.client()).wait_for_workers(2, timeout=120)

    def rank(_):
        (folder / f"began {get_worker().name}").touch()
        while not (folder / "gate").exists():
            time.sleep(0.05)
        return get_worker().name

    def made_on(name):
        return client.submit(bytes, 2**20, workers=[name], allow_other_workers=True, pure=False)

    wait(parts := [made_on(name) for name in names], timeout=60)
    ranks = client.map_together(rank, parts, workers=names)
    eventually(lambda: len(list(folder.glob("began *"))) == 2, 120)
    if is_reset:
        fleet.wires["w0"].reset()
        time.sleep(1)  # a longer wait only makes the fault more certain
    client.wait_for_workers(2, timeout=60)
    (folder / "gate").touch()
    assert [each.result(60) for each in ranks] == names


@pytest.mark.parametrize("has_child", [False, True])
def test_a_task_outlives_a_reconnection(fleet, has_child):
    """A task that waits for its children goes on if its worker's link is broken and made again."""
    runs, gate = fleet.folder / "runs", fleet.folder / "gate"
    fleet.scheduler("--worker-timeout=60")  # so that no lease runs out
    fleet.worker("w0", wired=True), fleet.worker("w1", machine=1, slots=2)
    (client := fleet.client()).wait_for_workers(2, timeout=120)

    def work():
        with runs.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.05)

    def parent():
        return get_client().submit(work, workers=["w1"]).result()

    future = client.submit(parent if has_child else work, workers=["w0"], allow_other_workers=True)
    eventually(lambda: runs.exists() and runs.read_text())
    fleet.wires["w0"].reset()
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    client.wait_for_workers(2, timeout=60)
    gate.touch()
    future.result(60)
    assert runs.read_text() == "x"


@pytest.mark.parametrize("is_reset", [False, True])
def test_retried_futures_give_their_results(fleet, is_reset):
    """The scheduler takes a `retry`, and the client's connection is reset before it hears so."""
    fleet.start(workers=1)
    client = fleet.client(wired_as="client")
    source, was_read = fleet.folder / "source", fleet.folder / "was read"

    def read():
        text = source.read_text()
        was_read.touch()
        return text

    text = client.submit(read)
    length = client.submit(len, text)
    wait([text, length])
    source.write_text("abc")
    with ThreadPoolExecutor(1) as pool:
        fleet.cut("client", "down")
        retrying = pool.submit(text.retry)
        eventually(was_read.exists)
        if is_reset:
            fleet.wires["client"].reset()
        fleet.mend("client")
        retrying.result()
    assert client.submit(abs, length).result(60) == 3  # so the scheduler has both results
    assert client.gather([text, length]) == ["abc", 3]


def test_scatter_does_not_wait_for_ever_for_a_larger_worker_that_was_killed(fleet):
    """A value that only a dead worker could have held is refused in the end."""
    client = fleet.start(1, cap="128MiB")
    fleet.worker("large", cap="512MiB", machine=1)
    client.wait_for_workers(2, timeout=60)
    fleet.kill("large")
    given_up(client, "large")
    with ThreadPoolExecutor(1) as pool, client:
        scattering = pool.submit(client.scatter, bytes(150 << 20))
        with pytest.raises(ClusterError, match="does not fit"):
            scattering.result(RETURN_SECONDS + 90)


# A client is cut off for longer than its `timeout`, and for far less than it keeps trying.


SECONDS = 5


@pytest.mark.parametrize("method", ["submit", "scatter"])
def test_a_call_waits_until_the_link_is_back(fleet, method):
    fleet.start(workers=1)
    client = fleet.client(wired_as="client")
    client.timeout = SECONDS  # as the argument would, without hurrying the first connection
    send = client.scatter if method == "scatter" else lambda value: client.submit(int, value)
    with ThreadPoolExecutor(1) as pool:
        fleet.cut("client")
        call = pool.submit(lambda: send(1).result())
        wait_for_threads([call], SECONDS + 2)
        fleet.mend("client")
        assert call.result() == 1


def test_scatter_gives_up_on_a_cluster_without_workers(fleet):
    client = fleet.start(workers=0)
    client.timeout = 0.2
    with pytest.raises(TimeoutError, match="only 0 of 1 workers"):
        client.scatter(1)


@pytest.mark.parametrize("hangs", [False, True])
def test_a_worker_comes_back_while_the_scheduler_file_hangs(fleet, hangs):
    """A worker knows its scheduler's address, so it needs no shared disk to call that again."""
    flag = f"--scheduler-file={(file := fleet.folder / 'scheduler.json')}"
    client = fleet.start(1, flag)
    fleet.spawn("w1", "worker", flag, "--name=w1", "--memory-limit=256MiB", "--spill-dir=spill")
    client.wait_for_workers(2, timeout=60)
    if hangs:
        file.unlink()
        os.mkfifo(file)  # a read of it hangs, as on a network disk whose server is away
    fleet.freeze("w1")
    given_up(client, "w1")
    fleet.thaw("w1")
    client.wait_for_workers(2, timeout=60)


# A killed scheduler's file names an address at which the next one does not listen.


def test_a_worker_follows_a_rewritten_scheduler_file(fleet):
    file = fleet.folder / "scheduler.json"
    flag = f"--scheduler-file={file}"
    fleet.scheduler(flag)
    eventually(file.exists)
    fleet.spawn("w0", "worker", flag, "--memory-limit=256MiB", "--spill-dir=spill")
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
    fleet.kill("scheduler")
    stale = file.read_text()
    fleet.scheduler(flag, f"--port={free_port()}")
    eventually(lambda: file.read_text() != stale)
    with Client(scheduler_file=file, timeout=60, set_as_default=False) as client:
        client.wait_for_workers(1, timeout=20)


def test_a_client_follows_it_too_and_gets_past_a_stale_token(fleet):
    file = fleet.folder / "scheduler.json"
    flag = f"--scheduler-file={file}"
    scheduler_file.write(file, f"tcp://127.0.0.1:{free_port()}", "an earlier token")
    fleet.scheduler(flag)
    with Client(scheduler_file=file, timeout=60, set_as_default=False) as client:
        Variable("model", client=client).set(1)
        fleet.kill("scheduler")
        fleet.scheduler(flag, f"--port={free_port()}")
        assert Variable("model", client=client).get(timeout=30) == 1


def test_copies_are_kept_up_for_the_guest_who_stays(fleet):
    """Two users ask for copies of a third user's dataset, and one of them leaves."""
    operator = fleet.start(workers=4)
    ann, bob, cy = (
        fleet.client(token=fleet.command("user", "add", name).stdout.strip())
        for name in ("ann", "bob", "cy")
    )
    ann.publish_dataset(table=ann.submit(os.urandom, 800_000))
    table = bob.get_dataset("table")
    value = table.result(60)
    bob.replicate([table], 2)
    theirs = cy.get_dataset("table")
    cy.replicate([theirs], 3)
    cy.close()
    for _ in range(2):
        fleet.kill(lost := min(holders(bob, table)))
        given_up(operator, lost)
        eventually(lambda: len(holders(bob, table)) >= 2, seconds=15)
    assert operator.get_dataset("table").result(60) == value
