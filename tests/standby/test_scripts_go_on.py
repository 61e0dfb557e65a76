"""A submitted script goes on under the next leader."""

import signal

from slackwater import Client
from tests.cli.test_submit import GATED, User
from tests.standby.pair import TOKEN, Pair


def test_a_script_outlives_its_leader(etcd, tmp_path, capsysbinary, monkeypatch):
    pair = Pair(etcd, tmp_path)
    user = User(pair.address, tmp_path, capsysbinary, monkeypatch, TOKEN)
    with Client(pair.address, token=TOKEN, set_as_default=False, timeout=120) as client:
        client.wait_for_workers(2)
        job = user.submit(GATED, tmp_path / "go", flags=["--id=night"])
        user.await_output(job, b"run 1\n")
        pair.signal(pair.protected(client), signal.SIGKILL)
    (tmp_path / "go").touch()
    assert user.outcome(job)[:2] == (7, b"run 1\n100000\n")
    assert user.submit(GATED, tmp_path / "go", flags=["--id=night"]) == job
