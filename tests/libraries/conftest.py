import pytest

from slackwater import Client, LocalCluster


@pytest.fixture(scope="package")
def roomy_cluster():
    env = {"OMP_WAIT_POLICY": "passive"}  # ranks have more threads than a small machine has cores
    with LocalCluster(n_workers=2, threads_per_worker=2, memory_limit="2GiB", env=env) as cluster:
        yield cluster


@pytest.fixture
def default(roomy_cluster):
    with Client(roomy_cluster) as client:
        yield client
