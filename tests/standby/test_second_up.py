import contextlib
import socket
import subprocess
import sys

import pytest

from slackwater import Client
from slackwater.cli.standbys import reserve_ports
from slackwater.deploy.supervisor import Supervisor
from slackwater.net.tokens import token_path
from tests.deploy.processes import eventually


def test_a_second_up_on_one_state_folder_is_refused_before_it_starts_anything(etcd, tmp_path):
    line = "-m slackwater up --standbys 1 --nodes 0 --port 0 --memory-limit 256MiB --state-dir"
    command = [sys.executable, *line.split(), tmp_path / "state"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as first:
        try:
            assert first.stdout.readline().startswith("Scheduler at")
            second = subprocess.run(command, capture_output=True, text=True, timeout=120)
        finally:
            first.terminate()
    assert second.returncode and "another `slackwater up` is using" in second.stderr


def test_its_token_files_follow_a_change(etcd, tmp_path, monkeypatch):
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    line = "-m slackwater up --standbys 1 --nodes 0 --port 0 --memory-limit 256MiB --state-dir"
    command = [sys.executable, *line.split(), tmp_path / "state"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            address = up.stdout.readline().split()[-1]
            files = [token_path(int(each.rpartition(":")[2])) for each in address.split(",")]

            def token(step):
                words = "-m", "slackwater", "token", step, "--timeout=60", f"--address={address}"
                return subprocess.run([sys.executable, *words], capture_output=True, text=True)

            new = token("change").stdout.strip()
            assert new
            kept = [*files, tmp_path / "state" / "token"]
            eventually(lambda: {each.read_text().strip() for each in kept} == {new})
            eventually(lambda: not token("finish").returncode)
            with Client(address, set_as_default=False) as client:
                assert client.ask("status")["workers"] == []
        finally:
            up.terminate()


def test_its_ports_are_given_to_no_one_else_while_its_servers_start():
    with contextlib.closing(Supervisor("")) as supervisor:
        for port in reserve_ports(supervisor, 0, 2):
            with socket.socket() as other, pytest.raises(OSError, match="in use"):
                other.bind(("127.0.0.1", port))
