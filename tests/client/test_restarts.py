"""A client's work across the death of a real scheduler."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from operator import add, neg

import numpy as np
import pytest

from slackwater import Client, LocalCluster, SessionLost
from slackwater.runtime.scheduler.state.disk import Disk
from slackwater.runtime.scheduler.state.literals import Literals


def when_there(path):
    (path.parent / "started").touch()
    while not path.exists():
        time.sleep(0.005)
    return 1


def test_work_survives_a_restart_and_fails_clearly_without_its_state(tmp_path):
    state = tmp_path / "state"
    with (
        ThreadPoolExecutor(1) as pool,
        LocalCluster(
            n_workers=1, threads_per_worker=1, memory_limit="256MiB", state_dir=str(state)
        ) as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        scattered = client.scatter(np.arange(100_000))
        noise = client.submit(os.urandom, 100_000)
        seen = noise.result()
        graph = {"gate": (when_there, tmp_path / "go"), "sum": (add, "gate", scattered)}
        getting = pool.submit(client.get, graph, "sum")
        while not (tmp_path / "started").exists():
            time.sleep(0.01)

        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        meanwhile = client.map(neg, range(100))
        (tmp_path / "go").touch()
        assert np.array_equal(getting.result(), np.arange(1, 100_001))
        assert client.gather(meanwhile) == list(range(0, -100, -1))
        assert noise.result() == seen

        pid = cluster.scheduler_process.pid
        os.kill(pid, signal.SIGSTOP)
        for path in state.iterdir():
            if path.name != "token":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        os.kill(pid, signal.SIGKILL)
        with pytest.raises(SessionLost, match="submit the work anew"):
            noise.result()
        assert client.submit(neg, 7).result() == -7


def test_a_scattered_list_is_on_disk_and_on_two_workers_on_return(tmp_path):
    random = np.random.default_rng(0)
    values = [random.bytes(size) for size in random.choice([50, 70_000, 900_000, 2_500_000], 40)]
    with (
        LocalCluster(
            n_workers=2, threads_per_worker=1, memory_limit="256MiB", state_dir=str(tmp_path)
        ) as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        futures = client.scatter([*values, values[0]])
        assert futures[0].id == futures[-1].id
        assert [len(holders) for holders in client.who_has(futures).values()] == [2] * len(values)
        stored = Literals(tmp_path / "blobs", Disk(tmp_path)).stored()
        assert len(stored) == sum(len(value) > 50 for value in values)
        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        assert client.gather(futures) == [*values, values[0]]


def write_once(path):
    with path.open("a") as file:
        file.write("x")
    return bytes(2_000)


def fail_after(path):
    while not path.exists() or len(path.read_text()) < 2:
        time.sleep(0.005)
    raise KeyError("bad input")


def test_a_restart_does_not_run_the_other_inputs_of_a_failed_task_again(tmp_path):
    log = tmp_path / "runs"
    with (
        LocalCluster(n_workers=1, threads_per_worker=3, memory_limit="256MiB") as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        near, far = (client.submit(write_once, log, pure=False) for _ in range(2))
        failed = client.submit(max, client.submit(max, near, client.submit(fail_after, log)), far)
        assert isinstance(failed.exception(), KeyError)
        del near, far
        client.scatter(1)  # returns once all before it is on the scheduler's disk
        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        client.gather([client.submit(time.sleep, 0.3, pure=False) for _ in range(6)])
        assert isinstance(failed.exception(), KeyError)
    assert log.read_text() == "xx"
