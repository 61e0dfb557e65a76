"""What tasks with several slots, or with GPUs, share with others."""

import contextlib
import os
import re
import sys
import time

import cloudpickle
import pytest

from slackwater import Client, LocalCluster
from slackwater.system.gpus import GPU_VARIABLE
from tests.deploy.processes import eventually

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture(scope="module")
def client():
    options = {"resources": {"GPU": 2, "db": 2}, "memory_limit": "1GiB"}
    with (
        LocalCluster(n_workers=1, threads_per_worker=4, **options) as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        yield client


def hold(path):
    path.touch()
    while path.exists():
        time.sleep(0.02)
    return os.environ.get(GPU_VARIABLE)


def devices_and_running(folder):
    return os.environ[GPU_VARIABLE], {each.name for each in folder.iterdir()}


def test_a_task_that_asks_for_a_whole_gpu_has_it_alone(client, tmp_path):
    halves = {}
    for name in "abc":  # the first two share a device
        halves[name] = client.submit(hold, tmp_path / name, resources={"GPU": 0.5})
        eventually((tmp_path / name).exists)
    (tmp_path / "a").unlink()
    halves["a"].result(120)
    whole = client.submit(devices_and_running, tmp_path, resources={"GPU": 1})
    with contextlib.suppress(TimeoutError):  # it waits for a device, as it should
        whole.result(15)
    for name in "bc":
        (tmp_path / name).unlink()
    device, running = whole.result(120)
    assert device not in {halves[name].result(120) for name in running}


class Model:
    def __init__(self):
        self.words, self.calls = {i: str(i) for i in range(500_000)}, 0

    def __setstate__(self, state):
        self.__dict__.update(state, loaded_in=os.urandom(8))


def predict(model, _):
    model.calls += 1
    return model.loaded_in


@pytest.mark.parametrize("resources", [{"db": 0.5}, {"GPU": 0.5}, {"slots": 2}])
def test_a_hot_value_is_loaded_once_whatever_its_tasks_ask_for(client, resources):
    model = client.submit(Model, pure=False)
    futures = [client.submit(predict, model, i, resources=resources) for i in range(50)]
    assert len(set(client.gather(futures))) <= 8


def equipment(model, _):
    model.calls += 1
    return os.environ.get(GPU_VARIABLE), os.environ.get("OMP_NUM_THREADS")


def test_tasks_that_share_a_hot_value_each_have_their_own_equipment(client):
    model = client.submit(Model, pure=False)
    kinds = [{"GPU": 2}, {"GPU": 1}, {"slots": 2}, {}]
    rows = [
        [client.submit(equipment, model, i, resources=it, pure=False) for i in range(8)]
        for it in kinds
    ]
    both, one, wide, plain = (set(client.gather(row)) for row in rows)
    ((devices, threads),) = plain
    assert both == {("0,1", threads)} and one <= {("0", threads), ("1", threads)}
    assert wide == {(devices, "2")} and threads == "1"


def span():
    began = time.monotonic()
    time.sleep(1)
    return began, time.monotonic()


def test_max_slots_counts_each_slot_of_a_task(fleet):
    fleet.start(workers=2, slots=2, cap="384MiB")
    token = re.search(r"user-\S+", fleet.command("user", "add", "ann").stdout)[0]
    fleet.command("user", "set", "ann", "--max-slots=2").check_returncode()
    ann = fleet.client(token=token)
    spans = ann.gather([ann.submit(span, resources={"slots": 2}, pure=False) for _ in range(4)])
    assert max(sum(began <= at < ended for began, ended in spans) for at, _ in spans) == 1
