"""What workers and schedulers answer to an orchestrator's probes."""

import contextlib
import socket
from http.client import HTTPConnection

from slackwater.runtime.health import MOST_CALLERS
from tests.cluster.fleet import host_of
from tests.deploy.processes import eventually, free_port


def probe(host, port, path):
    """None if there is no answer."""
    with contextlib.closing(HTTPConnection(host, port, 60)) as link, contextlib.suppress(OSError):
        link.request("GET", path)
        return (answer := link.getresponse()).status, answer.read().decode().strip()
    return None


def test_a_worker_is_alive_without_a_scheduler_and_ready_only_with_one(fleet):
    worker, scheduler = (host_of(0), free_port()), ("127.0.0.1", free_port())
    fleet.worker("w0", flags=[f"--health-port={worker[1]}"])
    eventually(lambda: probe(*worker, "/health") == (200, "ok"))
    assert probe(*worker, "/ready") == (503, "waiting for the scheduler")
    fleet.scheduler(f"--health-port={scheduler[1]}")
    for each in scheduler, worker:
        eventually(lambda each=each: probe(*each, "/ready") == (200, "ok"))
    with contextlib.ExitStack() as idle:
        for _ in range(2 * MOST_CALLERS):
            idle.enter_context(socket.create_connection(worker))
        eventually(lambda: probe(*worker, "/") == (404, "ask for /health or /ready"))
    fleet.kill("scheduler")
    eventually(lambda: probe(*worker, "/ready") == (503, "waiting for the scheduler"))
