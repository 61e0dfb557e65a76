"""A plugin that can be set up only once fails no task, even in a process that is older than it."""

import socket
import threading

import pytest

from slackwater import WorkerPlugin, wait

FAILS = pytest.mark.xfail(strict=True, reason="the older process takes its repeat for a first try")


@pytest.mark.parametrize("result_is_older", [False, pytest.param(True, marks=FAILS)])
def test_a_task_takes_a_result_that_cannot_be_pickled(fleet, result_is_older):
    client, name = fleet.start(1), str(fleet.folder)

    class Server(WorkerPlugin):
        def setup(self, worker):
            self.listener = socket.socket(socket.AF_UNIX)
            self.listener.bind("\0" + name[-90:])
            self.listener.listen()

    if not result_is_older:
        client.register_plugin(Server())
    wait(lock := client.submit(threading.Lock))
    if result_is_older:
        client.register_plugin(Server())
    assert client.submit(lambda it: it.locked(), lock).result(60) is False
