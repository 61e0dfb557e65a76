import gc
import os
import random
import sys
from pathlib import Path

import pytest

# LocalCluster passes sys.path on, so workers can import what tests define.
TESTS = Path(__file__).parent
sys.path[:0] = [str(TESTS), str(TESTS.parent)]


def pytest_addoption(parser):
    parser.addoption("--shuffle", type=int, metavar="SEED", help="run the files in a random order")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """A file's tests stay together, as they may share a cluster."""
    if (seed := config.getoption("shuffle")) is not None:
        items.sort(key=lambda item: random.Random(f"{seed} {item.path.name}").random())


@pytest.fixture(scope="session")
def cluster():
    from slackwater import LocalCluster

    with LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="384MiB") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def client(cluster):
    from slackwater.client import Client

    with Client(cluster, set_as_default=False) as client:
        yield client


@pytest.fixture(autouse=True)
def no_futures_left_in_cycles(request):
    """A process that keeps one's result would let a later test's cancelled task run for 60 s."""
    yield
    if "client" in request.fixturenames:
        gc.collect()


@pytest.fixture(autouse=True)
def no_token_left_set():
    """Later tests' scripts would give it to the shared cluster, which has another."""
    before = os.environ.get("SLACKWATER_TOKEN")
    yield
    assert os.environ.get("SLACKWATER_TOKEN") == before


@pytest.fixture(autouse=True)
def no_payload_left_loaded():
    """One that a release stored changes how this process stores values, until it is unloaded."""
    yield
    if program := sys.modules.get("slackwater.program"):
        program.unload()


@pytest.fixture
def fleet(tmp_path):
    from tests.cluster.fleet import Fleet

    with Fleet(tmp_path) as fleet:
        yield fleet
