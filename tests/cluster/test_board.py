"""Processes go from task to task by themselves, and each task still has its own fate."""

import os
import time
from collections import Counter

import dask
import numpy as np
import pytest

from slackwater import KilledWorker, wait
from tests.cluster.rig import Rig, eventually


@pytest.fixture(scope="module")
def rig():
    with Rig(1, slots=3, cap=512 << 20) as rig:
        yield rig


def act(number, log, fate):
    with open(log, "a") as file:
        file.write(f"{number}\n")
    if fate == "sticks":
        time.sleep(600)
    elif fate == "dies":
        os._exit(3)
    elif fate == "raises":
        raise ValueError(number)
    elif fate == "returns twice" and (child := os.fork()):
        os.waitpid(child, 0)
    return np.full(1_000, number) if fate == "is large" else number


def test_what_goes_wrong_in_one_task_touches_no_other(rig, tmp_path):
    fates = {100: "sticks", 300: "dies", 301: "dies", 400: "raises", 500: "returns twice"}
    fates |= {600: "is large", 700: "dies"}
    log, numbers = tmp_path / "log", range(1_000)
    with dask.annotate(once=True):
        futures = rig.client.map(act, numbers, [log] * 1_000, list(map(fates.get, numbers)))
    wait(futures[:100] + futures[101:], timeout=120)
    futures[100].cancel()
    for number, future in enumerate(futures):
        if error := {"dies": KilledWorker, "raises": ValueError}.get(fates.get(number)):
            assert isinstance(future.exception(), error)
        elif number != 100:
            assert np.all(future.result() == number)
    assert Counter(log.read_text().split()) == Counter(map(str, numbers))


def test_cancelling_tasks_as_they_run_stops_none_of_their_neighbours(rig, tmp_path):
    log = tmp_path / "log"
    with dask.annotate(once=True):
        futures = rig.client.map(act, range(2_000), log=log, fate=None)
    eventually(log.exists)
    for start in range(0, 2_000, 40):
        rig.client.cancel(futures[start : start + 40 : 2])
    assert rig.client.gather(futures[1::2]) == list(range(1, 2_000, 2))
    assert max(Counter(log.read_text().split()).values()) == 1


@pytest.mark.parametrize("size", [15_000, 16_300, 50_000])
def test_an_order_or_an_outcome_may_be_larger_than_a_card(rig, size):
    def refuse(text):
        raise ValueError(text)

    texts = [os.urandom(size // 2 + more).hex() for more in range(0, 60, 3)]
    futures = rig.client.map(refuse, texts)
    assert [future.exception().args[0] for future in futures] == texts
