"""Standbys follow a change of the token, whichever one they were started with."""

import signal

from slackwater import Client
from slackwater.net.tokens import new_token
from tests.cluster.rig import eventually
from tests.standby.pair import TOKEN, Pair


def test_a_standby_takes_over_with_the_new_token(etcd, tmp_path):
    pair, new = Pair(etcd, tmp_path), new_token()
    with Client(pair.address, token=TOKEN, set_as_default=False, timeout=120) as client:
        client.wait_for_workers(2)
        pair.protected(client)
        client.ask("change_token", token=new)
    with Client(pair.address, token=new, set_as_default=False, timeout=120) as client:
        eventually(lambda: client.ask("finish_change", force=True))
        pair.signal(former := pair.protected(client), signal.SIGKILL)
        assert client.submit(abs, -1).result(120) == 1
        pair.start(former)
        assert pair.protected(client) != former
