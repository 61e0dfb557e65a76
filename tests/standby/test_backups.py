import os
import signal
import subprocess

from slackwater import Client, Variable
from tests.deploy.operating import SLACKWATER
from tests.standby.pair import TOKEN, Pair


def test_a_leader_is_backed_up_in_place_and_restored_without_its_standby(etcd, tmp_path):
    pair = Pair(etcd, tmp_path)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        leader = pair.protected(client)
        Variable("v", client).set("saved")
        command = [*SLACKWATER, "backup", tmp_path / "backup", f"--address={pair.address}"]
        subprocess.run(command, env=os.environ | {"SLACKWATER_TOKEN": TOKEN}, check=True)
        assert pair.protected(client) == leader
    for name in (0, 1, "worker 0", "worker 1"):
        pair.signal(name, signal.SIGKILL)
    (tmp_path / str(leader)).rename(tmp_path / "before")
    (tmp_path / "backup").rename(tmp_path / str(leader))
    pair.start(leader, "--cluster-name=restored", "--give-up=1", "--recovery-wait=0")
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        assert Variable("v", client).get(timeout=30) == "saved"
