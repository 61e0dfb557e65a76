"""A request that no hook can read may be a change. A replay sends none past a guard."""

import ctypes
import socket
import struct
from functools import partial
from http.client import HTTPConnection

import pytest
from task.second_runs import STOPPED, files_in, first_run, second_run, worker

from slackwater.protocol.base import Fence

__all__ = ["worker"]


def connect_natively(port):
    libc, link = ctypes.CDLL(None), socket.socket().detach()
    address = struct.pack("=H", socket.AF_INET) + struct.pack("!H4B8x", port, 127, 0, 0, 1)
    assert libc.connect(link, address, len(address)) == 0
    return link


def send(link):
    ctypes.CDLL(None).send(link, b"PUT", 3, 0)


@pytest.fixture
def port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server.getsockname()[1]


def test_a_send_marks_each_task_that_uses_a_native_librarys_connection(worker, port):
    link, _ = first_run(worker, partial(connect_natively, port))
    assert not worker.end.had_effect
    for _ in range(2):
        first_run(worker, partial(send, link))
        assert worker.end.had_effect and worker.end.sent


def test_one_through_pythons_sockets_is_left_to_the_hooks(worker, port):
    def ask():
        with socket.create_connection(("127.0.0.1", port)) as link:
            link.sendall(b"GET")

    first_run(worker, ask)
    assert not worker.end.had_effect


MARKERS = {
    "file": lambda path: path.open("x").close(),
    "folder": lambda path: path.mkdir(),
    "link": lambda path: path.symlink_to("."),
    "hard link": lambda path: path.hardlink_to(path.with_name("receipt")),
}


@pytest.mark.parametrize("mark", MARKERS.values(), ids=MARKERS)
def test_a_replay_that_makes_its_marker_again_may_send_nothing(worker, tmp_path, port, mark):
    def pay():
        (tmp_path / "receipt").write_text("paid")
        mark(tmp_path / "paid")
        HTTPConnection("127.0.0.1", port).request("POST", "/pay")

    assert first_run(worker, pay) == (None, Fence.REPLAY)
    assert second_run(pay, Fence.REPLAY, partial(files_in, tmp_path)) == STOPPED
