"""A replay must not be told that it has made a marker which its first run left."""

import os
import socket
from functools import partial
from http.client import HTTPConnection

from task.second_runs import STOPPED, files_in, first_run, second_run, worker

from slackwater.protocol.base import Fence

__all__ = ["worker"]


def test_a_replay_that_links_its_marker_again_may_send_nothing(worker, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]

        def pay():
            (tmp_path / "draft").write_text("paid")
            os.link(tmp_path / "draft", tmp_path / "paid")
            HTTPConnection("127.0.0.1", port).request("POST", "/pay")

        assert first_run(worker, pay) == (None, Fence.REPLAY)
        assert second_run(pay, Fence.REPLAY, partial(files_in, tmp_path)) == STOPPED
