"""Small tools for tests that start real processes."""

import contextlib
import os
import random
import socket
import time
from pathlib import Path


def eventually(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.02)
    return value


_claims = []


def free_port():
    """Below the range that the kernel hands out, so that no connection takes it meanwhile.

    An abstract socket claims it while this process lives, so that no test is given it again.
    """
    for port in random.SystemRandom().sample(range(10_000, 16_000), 100):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            _claims.append(socket.create_server(f"\0test port {port}", family=socket.AF_UNIX))
            return port
    raise OSError("no port is free")


def descendants(pid):
    found = []
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in map(int, children.read_text().split()):
                found += [child, *descendants(child)]
    return found


def signal_all(pids, number):
    """Any of them may have ended since it was listed."""
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def proc(pid, name):
    """One of a process's files in /proc, or nothing if it has gone."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except OSError:
        return ""


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False
