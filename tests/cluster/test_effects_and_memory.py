"""Tasks that would fit their worker alone, but can't start again since they have written a line."""

import builtins
import os
import socket

import dask
import pytest

from slackwater import Event, worker_client
from tests.cluster.rig import MIB, Rig


@pytest.mark.filterwarnings("ignore:a task was stopped")
@pytest.mark.parametrize("repeatable", [True, False])
def test_a_task_that_logs_fits_whatever_earlier_tasks_have_left(tmp_path, repeatable):
    def fill_a_cache():
        builtins.cache = b"x" * (110 * MIB)

    def log_and_grow():
        (tmp_path / "log").write_text("begun")
        return len(b"x" * (140 * MIB))

    with Rig(1, slots=1) as rig, dask.annotate(repeatable=repeatable):
        rig.client.submit(fill_a_cache).result(120)
        assert rig.client.submit(log_and_grow).result(120) == 140 * MIB


def test_one_function_may_do_unlike_things_under_other_keys(tmp_path):
    def run(step):
        if step == "fill":
            builtins.cache = b"x" * (110 * MIB)
            return 0
        (tmp_path / "log").write_text("begun")
        return len(b"x" * (140 * MIB))

    with Rig(1, slots=1) as rig:
        rig.client.submit(run, "fill", key="fill").result(120)
        assert rig.client.submit(run, "grow", key="grow").result(120) == 140 * MIB


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/cache-is-filled-for-every-new-name.md"
)
def test_a_cache_serves_one_function_under_any_keys():
    def predict(_):
        builtins.model = getattr(builtins, "model", None) or b"x" * (110 * MIB)
        return os.getpid()

    cities = ["paris", "rome", "oslo", "riga", "lima"]
    with Rig(1, slots=1) as rig:
        assert len(set(rig.client.gather(rig.client.map(predict, cities, key=cities)))) == 1


def test_children_fit_beside_parents_that_have_logged(tmp_path):
    def parent(own, other):
        (tmp_path / own).write_text("begun")
        rows = b"x" * (40 * MIB)
        with worker_client() as client:
            Event(own).set()
            Event(other).wait()
            return client.submit(lambda size: len(b"x" * size), 3 * len(rows), pure=False).result()

    with Rig(1, slots=2) as rig:
        assert rig.client.gather(rig.client.map(parent, "ab", "ba")) == [120 * MIB] * 2


@pytest.mark.filterwarnings("ignore:a task was stopped")
def test_a_command_on_a_plain_socket_is_not_repeated_for_memory():
    def fill_a_cache():
        builtins.cache = b"x" * (50 * MIB)

    def command_and_grow(address):
        with socket.create_connection(address) as link:
            link.sendall(b"INCR")
        return len(b"x" * (170 * MIB))

    with Rig(1, slots=1) as rig, socket.create_server(("127.0.0.1", 0)) as server:
        rig.client.submit(fill_a_cache).result(120)
        assert rig.client.submit(command_and_grow, server.getsockname()).result(120) == 170 * MIB
        server.setblocking(False)
        server.accept()[0].close()
        with pytest.raises(BlockingIOError):
            server.accept()
