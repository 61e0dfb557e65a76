"""A machine crawls while a task holds records that it has taken from a feed."""

import os
import signal
import socket
import time

from tests.deploy.processes import descendants, signal_all


def test_a_task_that_has_only_received_stays_on_a_crawling_machine(fleet, tmp_path):
    def witness(first):
        while os.environ["PLACE"] == first:
            time.sleep(0.02)

    def drain(address, over):
        with socket.create_connection(address) as link:
            record = link.recv(1) if os.environ["PLACE"] == "w0" else b""
        while not over.exists():
            time.sleep(0.02)
        return record

    fleet.scheduler()
    workers = []
    for index in range(2):
        fleet.environment["PLACE"] = f"w{index}"
        workers.append(fleet.worker(f"w{index}", cap="1GiB", slots=2, machine=index))
    client = fleet.client()
    client.wait_for_workers(2, timeout=120)
    there = {"workers": ["w0"], "allow_other_workers": True}
    with socket.create_server(("127.0.0.1", 0)) as listener:
        moved = client.submit(witness, "w0", **there)
        drained = client.submit(drain, listener.getsockname(), tmp_path / "over", **there)
        with listener.accept()[0] as link:
            link.sendall(b"1")
        turns = 2  # after the harmless task has left
        while turns:
            turns -= moved.done()
            pids = [workers[0].pid, *descendants(workers[0].pid)]
            signal_all(pids, signal.SIGSTOP)
            time.sleep(1.2)
            signal_all(pids, signal.SIGCONT)
            time.sleep(0.1)
        (tmp_path / "over").touch()
        assert drained.result(120) == b"1"
