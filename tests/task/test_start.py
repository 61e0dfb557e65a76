"""A task process starts, whatever numbers its worker's descriptors have."""

import fcntl
import socket

from slackwater.task.uploads.code import _VIEW
from tests.task.fake_worker import FakeWorker


def test_its_link_may_have_the_number_that_it_reserves(tmp_path, monkeypatch):
    ours, theirs = socket.socketpair()
    with theirs:
        moved = socket.socket(fileno=fcntl.fcntl(theirs, fcntl.F_DUPFD_CLOEXEC, _VIEW))
    pairs, make_pair = [(ours, moved)], socket.socketpair
    monkeypatch.setattr(
        socket, "socketpair", lambda **how: pairs.pop() if pairs else make_pair(**how)
    )
    worker = FakeWorker(tmp_path)
    is_running = worker.process.poll() is None
    worker.close()
    assert is_running
