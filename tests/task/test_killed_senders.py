"""A run that is killed sends nothing more, and any other loses nothing that it has sent."""

import asyncio
import os
import signal
import socket
import struct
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


def plainly(port):
    return socket.create_connection(("127.0.0.1", port))


def for_http(port):
    from http.client import HTTPConnection

    (connection := HTTPConnection("127.0.0.1", port)).connect()
    return connection.sock


@pytest.mark.parametrize("opened", [plainly, for_http])
@pytest.mark.parametrize("closes", [True, False])
def test_what_a_finished_run_has_sent_arrives(worker, opened, closes):
    def send():
        link = opened(port)
        link.setblocking(False)
        sent = link.send(bytes(1 << 24))  # more than its peer takes unread
        link.close() if closes else link.detach()
        return sent, os.getpid()

    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        sent, pid = worker.run(send)
        os.kill(pid, signal.SIGKILL)
        assert len(rest_of(server.accept()[0])) == sent


def through_uvloop(port):
    async def send():
        _, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"rows")
        writer.close()
        await writer.wait_closed()

    __import__("uvloop").run(send())


def then_closerange(port):
    os.write(link := plainly(port).detach(), b"rows")
    os.closerange(link, link + 1)


@pytest.mark.parametrize("send", [through_uvloop, then_closerange])
def test_a_connection_that_is_closed_unseen_ends_in_order(worker, send):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        worker.run(lambda: send(port))
        assert rest_of(server.accept()[0]) == b"rows"


def test_a_task_may_reset_its_own_connection(worker):
    def give_up():
        with plainly(port) as link:
            link.send(b"half")
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        worker.run(give_up)
        with pytest.raises(ConnectionResetError):
            rest_of(server.accept()[0])
