import os
import signal

from slackwater import Client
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
