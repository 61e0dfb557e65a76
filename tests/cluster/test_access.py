"""Connections, clients, tokens and the state folder, on a running cluster."""

import contextlib
import operator
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from slackwater import Client, wait
from slackwater.bench.audit import process_tree
from slackwater.net.links import parse_address
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig, eventually

GRACE_SECONDS = 2
USER = """
import sys
from slackwater import Client

client = Client(sys.argv[1])
kept = client.submit(bytes, 5_000_000, key="theirs")
kept.result()
print("ready", flush=True)
input()
print(client.submit(len, kept).result(60), flush=True)
"""


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("access")


@pytest.fixture(scope="module")
def rig(folder):
    with Rig(1, state_dir=str(folder / "state"), client_grace=GRACE_SECONDS) as rig:
        kept = rig.fill("0", 240, each=16)
        yield rig
        rig.check_intact(kept)
        assert rig.total("workers_lost") == rig.total("tasks_recomputed") == 0


def python(rig, *arguments, **options):
    environment = os.environ | {"SLACKWATER_TOKEN": rig.cluster.token}
    return subprocess.Popen([sys.executable, *arguments], env=environment, text=True, **options)


@contextlib.contextmanager
def another_user(rig):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with python(rig, "-c", USER, rig.cluster.scheduler_address, **pipes) as user:
        try:
            assert user.stdout.readline() == "ready\n"
            yield user
        finally:
            user.kill()


def is_held(rig, name):
    return any(name in keys for keys in rig.client.has_what().values())


def test_a_dead_clients_results_are_released(rig):
    with another_user(rig):
        assert is_held(rig, "theirs")
    eventually(lambda: not is_held(rig, "theirs"))


def test_a_frozen_client_loses_nothing(rig):
    with another_user(rig) as user:
        user.send_signal(signal.SIGSTOP)
        time.sleep(GRACE_SECONDS + 0.5)
        user.send_signal(signal.SIGCONT)
        assert user.communicate("\n", timeout=60)[0] == "5000000\n"


def test_a_client_whose_connection_breaks_loses_nothing(rig, tmp_path):
    with relay(rig.cluster.scheduler_address) as (address, cut):
        with Client(address, token=rig.cluster.token, set_as_default=False) as client:
            running = client.submit(chores.noted_after, str(tmp_path), tmp_path / "go")
            eventually((tmp_path / "1").exists)
            cut()
            (tmp_path / "go").touch()
            assert client.submit(chores.is_block, running, 1).result(60)
        assert (tmp_path / "1").read_text() == "x"


@contextlib.contextmanager
def relay(target):
    """Gives another address for a server, and a function that cuts the links made through it."""
    links = []

    def carry(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def accept(server):
        with contextlib.suppress(OSError):
            while True:
                pair = server.accept()[0], socket.create_connection(parse_address(target))
                links.extend(pair)
                for ends in (pair, pair[::-1]):
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    def cut():
        for link in list(links):
            with contextlib.suppress(OSError), link:
                link.shutdown(socket.SHUT_RDWR)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=accept, args=(server,), daemon=True).start()
        yield f"tcp://127.0.0.1:{server.getsockname()[1]}", cut
        server.shutdown(socket.SHUT_RDWR)
    cut()


def test_garbage_and_idle_connections_disturb_nothing(rig):
    generator = random.Random(0)
    garbage = [b"", b"\xff" * 4, b"GET / HTTP/1.1\r\n\r\n", generator.randbytes(MIB // 16)]
    servers = [rig.cluster.scheduler_address, rig.workers()["0"]["address"]]
    with contextlib.ExitStack() as stack:
        for server in servers:
            for data in garbage * 75:
                link = stack.enter_context(socket.create_connection(parse_address(server), 30))
                with contextlib.suppress(ConnectionError):
                    link.sendall(data)
        newcomer = rig.connect("newcomer")
        assert chores.is_block(newcomer.submit(chores.block, 3, 8 * MIB).result(60), 3)
    rig.check_cap()


def test_a_wrong_token_is_refused(rig):
    with pytest.raises(PermissionError, match="token"):
        Client(rig.cluster.scheduler_address, token="not-the-one", set_as_default=False)


def test_the_token_is_in_no_listing_log_task_or_readable_file(tmp_path, capfd):
    with Rig(1, local_directory=tmp_path, silence_logs="debug") as rig:
        token = rig.cluster.token
        seen = rig.on("0", chores.environment).result() + str(rig.status()) + str(rig.workers())
        for pid in process_tree(os.getpid()):
            with contextlib.suppress(OSError):
                seen += Path(f"/proc/{pid}/cmdline").read_text()
        for path in filter(Path.is_file, tmp_path.rglob("*")):
            if path.stat().st_mode & 0o077:  # the scheduler keeps it, for its user's eyes only
                seen += path.read_text(errors="replace")
    assert "slackwater.task" in seen
    assert token not in seen + "".join(capfd.readouterr())


def test_a_worker_joins_however_much_has_been_uploaded(tmp_path):
    with Rig(0) as rig:
        for number in range(18):
            (path := tmp_path / f"large_{number}.py").write_text("#" * 4_000_000)
            rig.client.upload_file(path)
        rig.cluster.scale(1)
        assert rig.client.submit(exec, "import large_17", {}).result(60) is None


def test_a_second_scheduler_on_the_same_state_is_refused(rig, folder):
    arguments = ["-m", "slackwater", "scheduler", "--port", "0", "--state-dir", folder / "state"]
    with python(rig, *arguments, stderr=subprocess.PIPE) as second:
        try:
            complaint = second.communicate(timeout=60)[1]
        finally:
            second.kill()
    assert second.returncode and "in use" in complaint and "Traceback" not in complaint
    assert rig.client.submit(operator.neg, 1).result() == -1


def test_the_state_folder_does_not_grow(rig, folder):
    def size():
        total = 0
        for path in (folder / "state").rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    generator = random.Random(0)
    for _ in range(8):
        arguments = [generator.randbytes(n) for n in [20_000] * 200 + [4 * MIB]]
        wait(rig.client.map(len, arguments))
    eventually(lambda: size() < 16 * MIB)


@pytest.mark.parametrize(
    ("graph", "complaint"),
    [
        ({"x": (abs, "y"), "y": (abs, "x")}, "(?i)cycle"),
        ({"y": 1}, "'x'"),
        ({"x": (len, [threading.Lock()])}, "pickle"),
        ({"x": (threading.Lock,)}, "pickle"),
        ({"x": (__import__, "not_installed_here")}, "not_installed_here"),
    ],
)
def test_a_bad_graph_is_explained_and_nothing_else_is_lost(rig, graph, complaint):
    with pytest.raises(Exception, match=complaint):
        rig.client.get(graph, "x")
    assert rig.client.get({"x": (abs, -1)}, "x") == 1


def test_a_module_that_workers_lack_is_named(rig, tmp_path, monkeypatch):
    (tmp_path / "only_here.py").write_text("def one(): return 1")
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(ModuleNotFoundError, match="only_here"):
        rig.client.submit(__import__("only_here").one).result()
