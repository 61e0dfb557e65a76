"""Workers that are told to give up on a scheduler."""

import os
import subprocess
import sys

import pytest

from slackwater import LocalCluster
from slackwater.cli import main
from tests.deploy.processes import eventually, free_port

GAVE_UP = "no scheduler was reached for 0.2 s"


@pytest.mark.parametrize("command", ["worker", "nodes"])
@pytest.mark.parametrize("by_file", [False, True])
def test_waiting_for_a_token_ends(capsys, monkeypatch, tmp_path, command, by_file):
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    where = f"--scheduler-file={tmp_path}/none" if by_file else f"127.0.0.1:{free_port()}"
    assert main([command, where, "--death-timeout=200ms", "--memory-limit=256MiB"]) == 1
    assert GAVE_UP in capsys.readouterr().err


def test_a_worker_that_has_a_token_gives_up_too():
    command = ["worker", f"127.0.0.1:{free_port()}", "--death-timeout=0.2", "--memory-limit=256MiB"]
    done = subprocess.run(
        [sys.executable, "-m", "slackwater", *command],
        env=os.environ | {"SLACKWATER_TOKEN": "any"},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 1 and GAVE_UP in done.stderr


def test_a_worker_whose_scheduler_has_gone_ends_for_good():
    with LocalCluster(n_workers=1, memory_limit="256MiB", death_timeout="3s") as cluster:
        (worker,) = cluster.workers.values()
        cluster._supervisor.drain(["scheduler"])
        eventually(lambda: not cluster._supervisor.names())
        assert worker.returncode == 0
