import contextlib

import pytest

from slackwater.cli.standbys import start_etcd
from slackwater.deploy.supervisor import Supervisor
from tests.deploy.processes import free_port


@pytest.fixture
def etcd():
    with contextlib.closing(Supervisor()) as supervisor:
        supervisor.urls = start_etcd(supervisor, supervisor.folder, [free_port() for _ in range(6)])
        yield supervisor
        for name, process in supervisor.processes().items():
            if name.startswith("etcd"):
                process.kill()  # its last member would wait for the others
