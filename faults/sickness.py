"""Machines that go on working, but slowly. Each public method makes one so for a `with` block."""

from __future__ import annotations

import asyncio
import contextlib
import os
import struct
import subprocess
import sys
from collections.abc import Iterator

from faults.cluster import Cluster
from faults.plan import Fault

PIN_SECONDS = 0.1  # between searches for a starved machine's new workers
_SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


class Sicknesses:
    """A fault's victim is a worker, and all others on its machine suffer with it."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    @contextlib.contextmanager
    def slow_disk(self, fault: Fault) -> Iterator[None]:
        """Spill files move `rate` bytes a second, in all. See slow_disk/sitecustomize.py."""
        disk = self._cluster.launcher.disk_of(self._cluster.nodes[fault.victim])
        with open(disk, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("d", fault.rate), 0)
            try:
                yield
            finally:
                os.pwrite(file.fileno(), struct.pack("d", 0), 0)

    def slow_link(self, fault: Fault) -> contextlib.AbstractContextManager[None]:
        """The machine sends `rate` bytes a second, and receives as many."""
        if router := self._cluster.router:
            return router.throttling(fault.victim, fault.rate)
        return self._cluster.network.throttling(self._workers_beside(fault.victim), fault.rate)

    @contextlib.contextmanager
    def slow_cpu(self, fault: Fault) -> Iterator[None]:
        """All the machine's processes share one core, with `rate` programs that only spin."""
        cores, names = os.sched_getaffinity(0), self._workers_beside(fault.victim)
        core = {sorted(cores)[os.getpid() % len(cores)]}  # so that runs side by side differ

        async def keep_pinned() -> None:
            while True:
                self._pin(names, core)
                await asyncio.sleep(PIN_SECONDS)

        with contextlib.ExitStack() as stack:
            for _ in range(fault.rate):
                # In sessions of their own, as workers are, since the kernel may share by session.
                command = sys.executable, "-S", "-c", _SPIN
                spinner = stack.enter_context(subprocess.Popen(command, start_new_session=True))
                stack.callback(spinner.kill)
                os.sched_setaffinity(spinner.pid, core)
            for _ in range(2):  # the second time, for a child that was being started
                stack.callback(self._pin, names, cores)
            stack.callback(asyncio.create_task(keep_pinned()).cancel)
            yield

    def _workers_beside(self, victim: str) -> list[str]:
        nodes = self._cluster.nodes
        return [name for name, node in nodes.items() if node.host == nodes[victim].host]

    def _pin(self, names: list[str], cores: set[int]) -> None:
        for pid in (pid for name in names for pid in self._cluster.processes[name].tree()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread), cores)
