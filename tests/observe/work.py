"""Tasks, in a module that workers can import."""

import importlib
import logging
import re
import time
from pathlib import Path

import numpy as np


def nap(value, seconds=0.1):
    time.sleep(seconds)
    return value


def invert(number):
    return 1 / number


def block(seed, mib):
    return np.full(mib << 17, float(seed))


def hog(seed, mib):
    """Fresh pages take from 0.03 to 1.5 s, so it waits for the rest of a fixed time."""
    end, filled = time.monotonic() + 1.5, block(seed, mib)
    return float(nap(filled, max(end - time.monotonic(), 0.4))[-1])


def grow(seed, mib):
    return len([nap(block(seed, mib // 10), 0.08) for _ in range(10)])


def hold(folder, name):
    """Runs until the file "go" appears."""
    Path(folder, str(name)).touch()
    while not Path(folder, "go").exists():
        time.sleep(0.01)
    return name


def meet(name, folder, count):
    """Returns once so many have begun, each in a process of its own."""
    Path(folder, str(name)).touch()
    while len(list(Path(folder).iterdir())) < count:
        time.sleep(0.01)


def hold_one(folder, number):
    """The call with 13 leaves its worker's name, and is held."""
    from slackwater import get_worker

    return len(hold(folder, get_worker().name)) if number == 13 else number


def parse(number):
    if number == 3:
        return {}[number]
    return invert(number - 5)


def keep_the_lock(folder):
    """The match would take years, and never lets another thread run."""
    Path(folder, "matching").touch()
    return re.match("(a+)+$", "a" * 60 + "b")


def spin(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        sum(range(1000))


def talk(word):
    logger = logging.getLogger("kitchen.oven")
    logger.debug("too quiet")
    logger.info("said %s", word, extra={"shelf": 2})
    logging.getLogger("distributed.worker").info("noted %s", word)
    return logging.getLogger("kitchen").level, len(logging.getLogger("kitchen").handlers)


def load(name):
    importlib.import_module(name)


def delegate(seconds):
    from slackwater import worker_client

    with worker_client() as client:
        return client.submit(nap, 1, seconds).result()
