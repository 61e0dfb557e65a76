"""A client on another system, behind a firewall, asleep, or interrupted."""

import asyncio
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import dask
import pytest

from slackwater import Client
from slackwater.client.session import route
from slackwater.core.scheduler.base import events
from slackwater.protocol import clients
from tests.core.desk import Desk
from tests.deploy.processes import eventually

HERE = Path(__file__).parent


def test_a_client_that_lacks_linux_gets_one_machines_answers(fleet, tmp_path):
    fleet.start(workers=2, cap="1GiB")
    program = [HERE / "laptop.py", "Windows", HERE / "on_a_laptop.py", fleet.address, tmp_path]
    done = subprocess.run(
        [sys.executable, "-P", *program], env=fleet.environment, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("direct", [None, False])
def test_no_fetch_waits_for_a_worker_that_a_firewall_hides(direct, monkeypatch):
    async def main():
        tried = []

        async def dropped(_, *address):
            tried.append(address)
            await asyncio.Future()

        monkeypatch.setattr(asyncio.get_running_loop(), "create_connection", dropped)
        way = route.Route(direct)
        assert not any([await way.is_direct(f"w{n}:1", 4_000_000) for n in range(2000)])
        assert len(tried) == (direct is None)

    monkeypatch.setattr(route, "STALL_SECONDS", 3600)
    asyncio.run(main())


def test_workers_that_answer_are_fetched_from_directly():
    async def main():
        async with await asyncio.start_server(lambda _, link: link.close(), "127.0.0.1") as server:
            way, worker = route.Route(None), f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            assert await way.is_direct(worker, 1 << 40) and await way.is_direct("other:1", 0)
            way.failed("other:1")
            assert not await way.is_direct("other:1", 0) and await way.is_direct(worker, 1 << 40)

    asyncio.run(main())


def test_a_clients_own_grace_keeps_its_work_even_across_a_restart():
    desk = Desk(client_grace=1.0)
    for number, grace in (1, 0.0), (2, 90.0):
        desk.handle(events.ClientSpoke(number, [clients.ClientHello(number, "ann", grace=grace)]))
    desk.wait(1)
    desk = desk.restarted()
    desk.worker("w")
    desk.wait(75)
    assert desk.cluster.sessions.keys() == {2}
    desk.wait(25)
    assert not desk.cluster.sessions


@pytest.mark.parametrize("grace", ["soon", -1, "8d", float("inf")])
def test_a_wrong_grace_is_named(grace):
    with pytest.raises(ValueError, match="grace must be"):
        Client("tcp://127.0.0.1:1", grace=grace)


def test_ctrl_c_frees_the_slots_of_a_compute(fleet, tmp_path):
    client, began = fleet.start(workers=1), tmp_path / "began"

    def interrupt():
        eventually(began.exists)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    endless = dask.delayed(lambda: (began.touch(), time.sleep(3600)))()
    former = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        dask.delayed(len)([endless, dask.delayed(abs)(1)]).compute(scheduler=client)
    signal.signal(signal.SIGINT, former)
    assert client.submit(abs, -1).result(120) == 1
