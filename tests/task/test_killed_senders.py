"""A run that is killed sends nothing more, and any other loses nothing that it has sent."""

import os
import signal
import socket
import threading

import pytest
from task.fake_worker import Died


def through_arrow(port):
    from pyarrow.fs import S3FileSystem

    keys = {"access_key": "dummy", "secret_key": "dummy", "region": "us-east-1"}
    system = S3FileSystem(**keys, endpoint_override=f"http://127.0.0.1:{port}")
    system.open_output_stream("b/k").close()


def through_urllib(port):
    from urllib.request import urlopen

    urlopen(f"http://127.0.0.1:{port}", b"rows")


def rest_of(connection):
    with connection:
        return b"".join(iter(lambda: connection.recv(1 << 16), b""))


@pytest.mark.parametrize("write", [through_arrow, through_urllib])
def test_a_killed_runs_connection_is_reset(worker, write):
    """That drops whatever its kernel has yet to send."""

    def kill_at_its_request():
        accepted.append(server.accept()[0])
        accepted[0].recv(1)
        os.kill(pid, signal.SIGKILL)

    accepted, pid = [], worker.run(lambda: os.getpid())
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        (killing := threading.Thread(target=kill_at_its_request, daemon=True)).start()
        with pytest.raises(Died):
            worker.run(lambda: write(port))
        killing.join()
    with pytest.raises(ConnectionResetError):
        rest_of(accepted[0])


@pytest.mark.parametrize("closes", [True, False])
def test_what_a_finished_run_has_sent_arrives(worker, closes):
    def send():
        link = socket.create_connection(("127.0.0.1", port))
        link.setblocking(False)
        sent = link.send(bytes(1 << 24))  # more than its peer takes unread
        link.close() if closes else link.detach()
        return sent, os.getpid()

    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        sent, pid = worker.run(send)
        os.kill(pid, signal.SIGKILL)
        assert len(rest_of(server.accept()[0])) == sent
