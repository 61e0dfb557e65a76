"""Tasks that ask for several slots, or for GPUs. There is no GPU here, only their variable."""

import os
import sys
import time

import cloudpickle
import pytest

from slackwater import Client, Event, LocalCluster
from slackwater.core.worker.processes.gpus import choose
from slackwater.protocol.tasks import Run
from slackwater.system.gpus import GPU_VARIABLE, named
from tests.deploy.processes import eventually

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture(scope="module")
def client():
    """Its worker is given the first two of five GPUs."""
    options = {"env": {GPU_VARIABLE: "a,b,c,d,e"}, "resources": {"GPU": 2}, "memory_limit": "1GiB"}
    with (
        LocalCluster(n_workers=1, threads_per_worker=3, **options) as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        yield client


def seen(*_):
    return os.environ[GPU_VARIABLE], os.getpid()


def meet(own, other):
    Event(own).set()
    assert Event(other).wait(120)
    return seen()


class Model:
    def device(self):
        return seen()[0]


def test_each_task_sees_its_own_gpus_and_no_process_sees_two_sets(client):
    def submit(function, *args, gpus):
        return client.submit(function, *args, resources={"GPU": gpus}, pure=False)

    found = client.gather([submit(meet, *names, gpus=1) for names in ("xy", "yx")])
    assert sorted(devices for devices, _ in found) == ["a", "b"]
    both, plain = submit(seen, gpus=2).result(), client.submit(seen).result()
    assert both[0] == plain[0] == "a,b"  # the worker's share
    found += [both, *client.gather([submit(seen, gpus=each) for each in (1, 0.5, 0.5, 1)])]
    assert len({pid for _, pid in found}) == len(set(found))
    assert plain[1] not in {pid for _, pid in found}


def test_actors_keep_their_gpus_and_are_spread(client):
    actors = [client.submit(Model, actor=True, resources={"GPU": 1}).result() for _ in range(2)]
    assert sorted(each.device().result() for each in actors) == ["a", "b"]


def threads():
    import numpy  # noqa: F401
    import threadpoolctl

    return os.environ["OMP_NUM_THREADS"], {
        e["num_threads"] for e in threadpoolctl.threadpool_info()
    }


def test_a_task_has_a_thread_for_each_of_its_slots(client):
    for slots in 1, 2, 1, 2:
        future = client.submit(threads, resources={"slots": slots}, pure=False)
        assert future.result() == (str(slots), {slots})


def test_nothing_starts_beside_a_task_that_has_all_the_slots(client, tmp_path):
    def hold():
        (tmp_path / "held").touch()
        while not (tmp_path / "queued").exists():  # an Event may give its slots up
            time.sleep(0.02)
        (tmp_path / "held").unlink()

    wide = client.submit(hold, resources={"slots": 3})
    eventually((tmp_path / "held").exists)
    # Plain tasks would not even be sent there.
    others = client.map(lambda _: (tmp_path / "held").exists(), range(4), resources={"GPU": 1})
    eventually(lambda: sum(map(len, client.processing().values())) > 1)
    (tmp_path / "queued").touch()
    assert client.gather([wide, *others]) == [None, *[False] * 4]


def test_parts_of_a_gpu_are_packed():
    runs = []
    for gpus in 0.5, 0.25, 1, 0.25, 2:
        runs.append(Run(0, 0, b"", [], 1, 0, 0, False, 0, gpus=gpus))
        runs[-1].devices = choose(runs[-1], 4, runs, [])
    assert [each.devices for each in runs] == [(0,), (0,), (1,), (0,), (2, 3)]


def test_numbers_past_the_visible_gpus_start_again():
    assert named([1, 2, 3], "GPU-7, GPU-9") == "GPU-9,GPU-7"
    assert named([0], "") == ""
