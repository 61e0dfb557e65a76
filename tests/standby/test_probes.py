"""A standby answers probes, and is ready only once it could take over."""

from tests.deploy.processes import eventually, free_port
from tests.deploy.test_health import probe
from tests.standby.pair import Pair


def test_a_standby_is_ready_once_it_has_caught_up(etcd, tmp_path):
    pair, ports = Pair(etcd, tmp_path, started=0), [free_port(), free_port()]
    for index, port in enumerate(ports):
        pair.start(index, f"--health-port={port}")
        eventually(lambda port=port: probe("127.0.0.1", port, "/health") == (200, "ok"))
    for port in ports:
        eventually(lambda port=port: probe("127.0.0.1", port, "/ready") == (200, "ok"))


def test_a_standby_is_alive_but_not_ready_while_etcd_is_away(fleet):
    fleet.scheduler(
        f"--etcd=http://127.0.0.1:{free_port()}", f"--health-port={(port := free_port())}"
    )
    waiting = 503, "catching up, or waiting for a leader"
    eventually(lambda: probe("127.0.0.1", port, "/ready") == waiting)
    assert probe("127.0.0.1", port, "/health") == (200, "ok")
