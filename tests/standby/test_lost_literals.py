"""A literal that the leader has given up, and that a standby has whole."""

import contextlib
import os
import signal

import pytest

from slackwater import Client, DataLost
from tests.cluster.rig import eventually
from tests.standby.pair import TOKEN, Pair


def test_it_is_back_when_the_standby_is(etcd, tmp_path):
    pair, value = Pair(etcd, tmp_path, started=1), os.urandom(2 << 20)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        client.wait_for_workers(1)
        pair.start(1), pair.protected(client)
        client.publish_dataset(table=(table := client.scatter(value)))
        names = [each["name"] for each in client.scheduler_info()["workers"].values()]
        pair.signal("worker 0", signal.SIGKILL), pair.signal(1, signal.SIGKILL)
        eventually(lambda: not client.scheduler_info()["workers"])
        client.ask("give_up", workers=names)
        (path,) = (tmp_path / "0" / "blobs").iterdir()
        path.write_bytes(b"rot")
        with pytest.raises(DataLost):
            table.result(timeout=90)
        pair.start(1), pair.protected(client)

        def is_back():
            with contextlib.suppress(DataLost):
                return table.result() == value

        eventually(is_back)
