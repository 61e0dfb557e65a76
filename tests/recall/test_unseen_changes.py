"""A restarted script's set-up, reads, connections and random names don't mix two of its runs."""

import os
import socket
import socketserver
import threading
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from .test_clearing import server  # noqa: F401
from .test_restarts import STARTS_OVER, UNCLEARED, night, shared_fleet  # noqa: F401

PLUGIN = "client.register_worker_callbacks(set_up); client.unregister_worker_plugin(name(client))"
SET_UPS = {
    "run": ("client.run(set_up)", "rows.write_text('head ')"),
    "ignored": ("client.run(set_up, on_error='ignore')", "rows.write_text('head ')"),
    "program": ("client.run(set_up)", "os.system(f'printf \"head \" > {rows}')"),
    "program's removal": ("client.run(set_up)", "os.system(f'rm -f {rows}'); append(rows, 'head')"),
    "plugin": (PLUGIN, "rows.unlink(missing_ok=True); append(rows, 'head')"),
}
WITH_SET_UP = """
rows, name = FOLDER / "rows", lambda client: min(client._registered)
def set_up():
    {1}

{0}
with dask.annotate(once=True):
    client.submit(append, rows, "row").result()
lose()
"""


@pytest.mark.parametrize("how", SET_UPS)
def test_set_up_that_would_clear_is_refused_in_time(night, tmp_path, how):  # noqa: F811
    night(WITH_SET_UP.format(*SET_UPS[how]), status=125, says=f"would change {tmp_path}/rows")
    assert (tmp_path / "rows").read_text() == "head row "


def test_set_up_that_writes_a_missing_header_and_its_own_file_resumes(night, tmp_path):  # noqa: F811
    set_up = "rows.exists() or rows.write_text('head '); (FOLDER / 'own').write_text('x')"
    night(WITH_SET_UP.format(PLUGIN, set_up))
    assert (tmp_path / "rows").read_text() == "head row "


def test_a_task_for_each_item_that_a_file_counts(night, tmp_path):  # noqa: F811
    (tmp_path / "left").write_text("4")
    night(
        """
        left = FOLDER / "left"
        for at in range(int(left.read_text())):
            take = lambda: left.write_text(str(int(left.read_text()) - 1))
            client.submit(take, pure=False).result()
            if at == 1:
                lose()
        """,
        status=125,
        says=f"it has read {tmp_path}/left",
    )
    assert (tmp_path / "left").read_text() == "2"


def test_a_script_may_read_what_its_finished_stages_wrote(night):  # noqa: F811
    runs = night(
        """
        for day in "ab":
            client.submit(lambda day: ran(day) or append(FOLDER / day, "row"), day).result()
            assert (FOLDER / day).read_text() == "row "
        lose()
        """
    )
    assert runs == ["a", "b"]


NAMED_AFTER_THE_TIME = """
import subprocess, time
(parts := FOLDER / "parts").mkdir(exist_ok=True)
(FOLDER / "total").write_text("")
{}
def write():
    (FOLDER / "total").write_text("1")
    for _ in range(2):
        (parts / f"{{time.time_ns()}}.csv").write_text("row")

client.submit(write).result()
lose()
"""


def test_files_that_it_does_not_clear_are_written_once(night, tmp_path):  # noqa: F811
    night(NAMED_AFTER_THE_TIME.format(""), status=125, says=UNCLEARED)
    assert len(os.listdir(tmp_path / "parts")) == 2


@contextmanager
def serving(served):
    with served:
        threading.Thread(target=served.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield served.server_address
        finally:
            served.shutdown()


CLEARS_AND_FILLS = """
import asyncio, socket
address = {address!r}
{source}
send("clear")
client.submit(send, "fill").result()
lose()
"""
SOCKETS = {
    "unix": """
def send(command):
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(address), link.send(command.encode()), link.recv(9)
""",
    "unix datagrams": """
def send(command):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as link:
        link.bind(""), link.sendto(command.encode(), address), link.recv(9)
""",
    "uvloop": """
async def talk(command):
    reader, writer = await asyncio.open_connection(*address)
    writer.write(command.encode()), await reader.read(9), writer.close()
send = lambda command: __import__("uvloop").run(talk(command))
""",
}


@pytest.mark.parametrize("kind", SOCKETS)
def test_a_script_that_clears_over_a_socket_is_refused_in_time(night, kind):  # noqa: F811
    def answer(link, peer, _):
        if isinstance(link, socket.socket):
            commands.append(link.recv(9)), link.send(b"done")
        else:
            commands.append(link[0]), link[1].sendto(b"done", peer)

    commands, name = [], f"\0rows {os.getpid()}"
    make, where = {
        "unix": (socketserver.UnixStreamServer, name),
        "unix datagrams": (socketserver.UnixDatagramServer, name),
        "uvloop": (socketserver.TCPServer, ("127.0.0.1", 0)),
    }[kind]
    with serving(make(where, answer)) as address:
        source = CLEARS_AND_FILLS.format(address=address, source=SOCKETS[kind])
        night(source, status=125, says=UNCLEARED)
    assert commands == [b"clear", b"fill"]


REQUESTS = {
    "aiohttp": """
async def talk(command):
    async with __import__("aiohttp").ClientSession() as session:
        await session.post("http://%s:%d" % address, data=command)
send = lambda command: asyncio.run(talk(command))
""",
    "botocore": """
def send(command):
    import botocore.session
    botocore.session.Session().create_client(
        "dynamodb", "us-east-1", endpoint_url="http://%s:%d" % address,
        aws_access_key_id="dummy", aws_secret_access_key="dummy",
    ).delete_table(TableName=command)
""",
}


@pytest.mark.parametrize("kind", REQUESTS)
def test_so_is_one_that_clears_by_a_request(night, kind):  # noqa: F811
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    bodies = []
    with serving(ThreadingHTTPServer(("127.0.0.1", 0), Handler)) as address:
        source = CLEARS_AND_FILLS.format(address=address, source=REQUESTS[kind])
        night(source, status=125, says=UNCLEARED)
    assert [b"fill" in each for each in bodies] == [False, True]


def test_so_is_one_that_clears_through_a_driver_that_is_not_read(night, server):  # noqa: F811
    """psycopg 3 calls libpq so."""
    import psycopg2

    source = """
def send(command):
    import ctypes, psycopg2
    libpq = ctypes.CDLL(next(e.split()[-1] for e in open("/proc/self/maps") if "/libpq" in e))
    libpq.PQconnectdb.restype = ctypes.c_void_p
    link = ctypes.c_void_p(libpq.PQconnectdb(address.encode()))
    libpq.PQexec(link, b"truncate sales" if command == "clear" else b"insert into sales values (1)")
    libpq.PQfinish(link)
"""
    with closing(psycopg2.connect(server)) as link, link.cursor() as cursor:
        link.autocommit = True
        cursor.execute("create table sales (a int)")
        night(CLEARS_AND_FILLS.format(address=server, source=source), status=125, says=UNCLEARED)
        cursor.execute("select * from sales")
        assert cursor.fetchall() == [(1,)]


def test_what_it_clears_before_it_makes_a_client_is_seen(shared_fleet, tmp_path):  # noqa: F811
    def answer(link, *_):
        commands.append(link.recv(9)), link.send(b"done")

    commands = []
    with serving(socketserver.UnixStreamServer(f"\0early {os.getpid()}", answer)) as address:
        (script := tmp_path / "night.py").write_text(
            f"import os, socket, slackwater\naddress = {address!r}\n{SOCKETS['unix']}\n"
            "send('clear')\nslackwater.Client().submit(send, 'fill').result()\n"
            "if os.environ['SLACKWATER_JOB_RUN'] == '1':\n"
            "    os.kill(os.getppid(), 9), __import__('signal').pause()"
        )
        words = f"--address={shared_fleet.address}", "--restarts=1", "--follow"
        assert shared_fleet.command("submit", *words, str(script)).returncode == 125
    assert commands == [b"clear", b"fill"]


def test_set_up_that_begins_a_log_afresh_resumes(night, tmp_path):  # noqa: F811
    night(
        """
        def set_up():
            import logging
            logging.getLogger(str(FOLDER)).addHandler(logging.FileHandler(FOLDER / "log", "w"))

        def work():
            __import__("logging").getLogger(str(FOLDER)).error("line")
            append(FOLDER / "rows", "row")

        client.run(set_up)
        client.submit(work).result()
        lose()
        """
    )
    assert (tmp_path / "rows").read_text() == "row "
    assert (tmp_path / "log").read_text() == "line\n"
