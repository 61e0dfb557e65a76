import os
import signal
import subprocess
import sys

import pytest

from slackwater import Client
from slackwater.runtime import StartError
from tests.cluster.rig import eventually
from tests.cluster.stores import Place
from tests.standby.pair import TOKEN, Pair


def test_a_dataset_outlasts_the_leader_and_every_worker(etcd, tmp_path, monkeypatch):
    monkeypatch.setenv("SLACKWATER_STORE", url := str(tmp_path / "store"))
    monkeypatch.setenv("SLACKWATER_RECOVERY_WAIT", "0")
    pair = Pair(etcd, tmp_path)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        leader = pair.protected(client)
        client.publish_dataset(noise=client.submit(os.urandom, 100_000))
        seen = client.get_dataset("noise").result()
        eventually(lambda: client.ask("status")["store"]["results"])
        for name in (leader, "worker 0", "worker 1"):
            pair.signal(name, signal.SIGKILL)
        assert client.get_dataset("noise").result() == seen
        client.unpublish_dataset("noise")
        eventually(lambda: not Place(url).parts())


@pytest.mark.parametrize("store", ["", "elsewhere"])
def test_a_standby_without_the_store_is_refused_while_the_leader_lives(etcd, tmp_path, store):
    pair = Pair(etcd, tmp_path, started=0)
    pair.start(0, f"--store={tmp_path / 'store'}")
    pair.run("worker", "worker", pair.address, "--memory-limit=256MiB")
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        client.publish_dataset(noise=client.submit(os.urandom, 100_000))
        eventually(lambda: client.ask("status")["store"]["results"])
        pair.start(1, f"--store={store and tmp_path / store}")
        with pytest.raises(StartError, match="start with that store"):
            eventually(etcd.check)
        eventually(lambda: not client.ask("status")["standbys"]["in_step"])


def test_the_objects_of_temporary_state_folders_go_with_them(etcd, tmp_path, monkeypatch):
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    place = Place(str(tmp_path / "store"))
    line = "-m slackwater up --standbys 1 --nodes 1 --port 0 --memory-limit 256MiB --store"
    command = [sys.executable, *line.split(), place.root]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            with Client(up.stdout.readline().split()[-1], set_as_default=False) as client:
                client.publish_dataset(noise=client.submit(os.urandom, 100_000))
                eventually(lambda: client.ask("status")["store"]["results"])
                assert place.parts()
        finally:
            up.terminate()
    assert up.returncode == 0 and not place.parts()
