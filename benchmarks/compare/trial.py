"""One run of one workload. Unless it is given a cluster, it has its own, which is then ended."""

from __future__ import annotations

import contextlib
import json
import math
import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.compare import driver
from benchmarks.compare.catalogue import workload_class
from benchmarks.compare.driver import Order, Result
from benchmarks.compare.floors import Bounded
from benchmarks.compare.systems import CONNECT_SECONDS, HOST, SYSTEMS, python_module
from slackwater.bench.kernels import NODE_VARIABLE
from slackwater.bench.workload import Size
from slackwater.deploy import janitor, machine
from slackwater.deploy.scratch import scratch_folder
from slackwater.net.tokens import new_token

ONE_THREAD = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")
LOG_TAIL_LINES = 5
PORTS = range(10_000, 30_000)  # below those that the kernel hands out, which a worker might get
CHECKOUT = Path(__file__).parents[2]


@dataclass(frozen=True)
class Conditions:
    timeout: float = 900.0
    spill_dir: str = ""
    log: Path | None = None  # keeps the processes' output
    address: str = ""  # of a cluster that is running already, on any number of machines
    cores: int = 0  # of that cluster's workers in all, if they have fewer than slots


def run_reference(workload: str, size: Size, conditions: Conditions) -> Result:
    with _processes(conditions) as processes:
        return processes.drive(Order(workload, size), math.inf)


def run_floor(workload: str, size: Size, conditions: Conditions) -> Result:
    if not issubclass(workload_class(workload), Bounded):
        return Result()
    cores = size.nodes * workload_class(workload)(size).slots
    cores = conditions.cores or (cores if conditions.address else machine.cores())
    with _processes(conditions) as processes:
        return processes.drive(Order(workload, size, cores=cores), math.inf)


def run_trial(workload: str, size: Size, system_name: str, conditions: Conditions) -> Result:
    if conditions.address:
        with _processes(conditions) as processes:
            order = Order(workload, size, system_name, conditions.address)
            return processes.drive(order, conditions.timeout)
    system, job, port = SYSTEMS[system_name], workload_class(workload)(size), _free_port()
    order = Order(workload, size, system_name, f"tcp://{HOST}:{port}")
    with _processes(conditions) as processes:
        folder = processes.folder
        processes.environment |= system.environment(folder) | {"SLACKWATER_TOKEN": new_token()}
        processes.start("the scheduler", system.scheduler(port, folder / "scheduler"))
        if not system.waits_for_scheduler:
            _wait_for_port(port)
        for name in (f"node-{index}" for index in range(size.nodes)):
            command = system.worker(order.address, name, job.slots, job.memory_limit, folder / name)
            order.nodes[name] = processes.start(name, command, {NODE_VARIABLE: name}).pid
        return processes.drive(order, conditions.timeout)


class _Processes:
    def __init__(self, folder: Path, log: Path, guard: subprocess.Popen[str]) -> None:
        self.folder, self.log, self.guard = folder, log, guard
        path = os.pathsep.join(filter(None, [str(CHECKOUT), os.getenv("PYTHONPATH")]))
        self.environment = {**os.environ, **ONE_THREAD, "PYTHONPATH": path}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        print(json.dumps([str(folder), None]), file=guard.stdin, flush=True)

    def start(
        self, name: str, command: list[str], extra: Mapping[str, str] = {}
    ) -> subprocess.Popen[bytes]:
        with self.log.open("ab") as log:
            process = self.running[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**self.environment, **extra},
                start_new_session=True,
            )
        print(f"+{process.pid}", file=self.guard.stdin, flush=True)
        return process

    def drive(self, order: Order, timeout: float) -> Result:
        """Waits for the driver's result, but not after any process has died."""
        order_file, result_file = self.folder / "order.json", self.folder / "result.json"
        order_file.write_bytes(msgspec.json.encode(order))
        command = python_module(driver.__name__, str(order_file), str(result_file))
        client, deadline = self.start("the client", command), time.monotonic() + timeout
        while time.monotonic() < deadline:
            for name, process in self.running.items():
                if (status := process.poll()) == 0 and process is client:
                    return msgspec.json.decode(result_file.read_bytes(), type=Result)
                if status is not None:
                    tail = self.log.read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:]
                    return Result(error="\n".join([f"{name} exited with status {status}", *tail]))
            time.sleep(0.1)
        return Result(error=f"no answer in {timeout:g} s")

    def end(self) -> None:
        by_pid = {process.pid: process for process in self.running.values()}
        for process in by_pid.values():
            process.kill()
        for process in by_pid.values():
            process.wait()
        # Their children get a moment to notice: one of Dask's removes its semaphores.
        janitor.end_groups(by_pid, lambda group: not janitor.signal_group(group, 0))
        for pid in by_pid:
            print(f"-{pid}", file=self.guard.stdin, flush=True)


@contextlib.contextmanager
def _processes(conditions: Conditions) -> Iterator[_Processes]:
    """The janitor cleans up even if this process is killed, or interrupted twice."""
    command = [sys.executable, "-I", "-S", janitor.__file__, str(os.getpid())]
    with (
        subprocess.Popen(
            command, stdin=subprocess.PIPE, text=True, start_new_session=True
        ) as guard,
        scratch_folder(conditions.spill_dir) as folder,
    ):
        processes = _Processes(folder, conditions.log or folder / "log", guard)
        try:
            yield processes
        finally:
            processes.end()


def _wait_for_port(port: int) -> None:
    deadline = time.monotonic() + CONNECT_SECONDS
    while time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex((HOST, port)) == 0:
                return
        time.sleep(0.1)


def _free_port() -> int:
    for port in random.sample(PORTS, len(PORTS)):
        with contextlib.suppress(OSError), socket.create_server((HOST, port)):
            return port
    raise OSError(f"no port from {PORTS.start} to {PORTS[-1]} is free")
