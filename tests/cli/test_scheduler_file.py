"""Processes that know only a file's path find each other."""

import contextlib
import os
from operator import neg

from slackwater import Client
from slackwater.deploy.supervisor import Supervisor
from slackwater.net import scheduler_file
from tests.cluster.rig import eventually


def test_a_worker_finds_the_scheduler_by_its_file_and_advertises_another_address(tmp_path):
    file = tmp_path / "shared" / "scheduler.json"
    with contextlib.closing(Supervisor()) as supervisor:
        flags = ["--contact-address=localhost", f"--scheduler-file={file}"]
        supervisor.start("worker", ["worker", "--memory-limit=256MiB", *flags], os.environ)
        flags += ["--port=0", f"--state-dir={tmp_path}"]
        supervisor.start("scheduler", ["scheduler", *flags], os.environ)
        address, token = scheduler_file.read(file, 60)
        assert address.startswith("tcp://localhost:") and file.stat().st_mode & 0o077 == 0
        with Client(address, token=token, set_as_default=False) as client:
            assert client.submit(neg, 1).result() == -1
            assert client.ask("workers")[0]["address"].startswith("localhost:")
        supervisor.drain(["scheduler"])
        eventually(lambda: not file.exists())
