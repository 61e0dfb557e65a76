"""Starts, signals and ends the scheduler and workers, through the public commands."""

from __future__ import annotations

import asyncio
import contextlib
import os
import secrets
import signal
import sys
from dataclasses import dataclass
from pathlib import Path

from faults.kernels import TRACE_VARIABLE
from faults.plan import CLIENTS, SCHEDULER, NodePlan
from faults.router import Router
from slackwater.bench.audit import process_tree

ROOT = Path(__file__).parent.parent


@dataclass(eq=False)
class Process:
    name: str
    child: asyncio.subprocess.Process
    address: str = ""  # of a scheduler
    may_exit: bool = False

    @property
    def alive(self) -> bool:
        return self.child.returncode is None

    def tree(self) -> list[int]:
        return process_tree(self.child.pid) if self.alive else []

    def send(self, number: signal.Signals) -> None:
        """To its whole tree, parents first, since task processes have groups of their own."""
        for pid in self.tree():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def freeze(self) -> None:
        self.send(signal.SIGSTOP)
        self.send(signal.SIGSTOP)  # for a child that was being started

    def thaw(self) -> None:
        self.send(signal.SIGCONT)

    async def kill(self) -> None:
        self.may_exit = True
        self.freeze()
        self.send(signal.SIGKILL)
        await self.child.wait()

    async def exit_status(self, seconds: float) -> int | None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.child.wait(), seconds)
        return self.child.returncode


class Launcher:
    def __init__(
        self,
        folder: Path,
        router: Router | None = None,
        slow_disks: bool = False,
        taps: bool = False,
        failing_disks: bool = False,
    ) -> None:
        """With `slow_disks`, a worker's disk has the rate in the file that `disk_of` names.
        With `taps`, the scheduler is run by `faults.tap`."""
        self._taps = taps
        self.folder = folder
        self._slow_disks, self._failing_disks = slow_disks, failing_disks
        self.router = router
        self.token = secrets.token_hex(16)
        self.started: list[Process] = []
        for name in ("logs", "trace", "effects"):
            (folder / name).mkdir(parents=True)

    def spill_dir(self, name: str) -> Path:
        return self.folder / "spill" / name

    def disk_of(self, node: NodePlan) -> Path:
        if not (path := self.folder / f"rate-of-{node.host}").exists():
            path.write_bytes(bytes(16))
        return path

    async def scheduler(self, state: Path, *flags: str) -> Process:
        """Returns once it listens, or has exited."""
        process = await self._scheduler(SCHEDULER, state, *flags)
        assert process.child.stdout
        line = await process.child.stdout.readline()
        process.address = line.decode().partition("tcp://")[2].strip()
        return process

    async def standby(self, name: str, state: Path, etcd: str, cluster: str) -> Process:
        return await self._scheduler(name, state, f"--etcd={etcd}", f"--cluster-name={cluster}")

    async def _scheduler(self, name: str, state: Path, *flags: str) -> Process:
        arguments = ["scheduler", *self._place(name, "127.0.0.1"), f"--state-dir={state}"]
        program = ("faults.tap", str(self.folder / "tap")) if self._taps else ("slackwater",)
        return await self.start(name, *program, *arguments, *flags)

    async def etcd(self, name: str, state: Path, url: str, peers: dict[str, str]) -> Process:
        members = ",".join(f"{member}={peer}" for member, peer in peers.items())
        return await self._execute(
            name,
            *("etcd", f"--name={name}", f"--data-dir={state}", f"--initial-cluster={members}"),
            *(f"--listen-client-urls={url}", f"--advertise-client-urls={url}"),
            *(f"--listen-peer-urls={peers[name]}", f"--initial-advertise-peer-urls={peers[name]}"),
            *("--pre-vote", "--logger=zap", "--log-level=error"),
        )

    async def worker(self, node: NodePlan, scheduler: str) -> Process:
        variables = {TRACE_VARIABLE: str(self.folder / "trace" / node.name)}
        if self._slow_disks:
            variables["FAULTS_DISK"] = str(self.disk_of(node))
        if self._slow_disks or self._failing_disks:
            variables["PYTHONPATH"] = _python_path(ROOT / "faults" / "slow_disk")
        return await self._execute(
            node.name,
            *(sys.executable, "-m", "slackwater", "worker", f"tcp://{scheduler}"),
            *self._place(node.name, node.host),
            *(f"--name={node.name}", f"--slots={node.slots}"),
            *(f"--memory-limit={node.memory_limit}", f"--spill-limit={node.spill_limit}"),
            f"--spill-dir={self.spill_dir(node.name)}",
            **variables,
        )

    def _place(self, name: str, host: str) -> tuple[str, str]:
        if self.router is None:
            return f"--host={host}", "--port=0"
        return f"--host={self.router.hosts[name]}", f"--port={self.router.ports[name]}"

    async def start(self, name: str, module: str, *arguments: str) -> Process:
        return await self._execute(name, sys.executable, "-m", module, *arguments)

    async def _execute(self, name: str, *command: str, **variables: str) -> Process:
        environment = {k: v for k, v in os.environ.items() if not k.startswith("SLACKWATER_")} | {
            "SLACKWATER_TOKEN": self.token,
            "PYTHONPATH": _python_path(),
            "OPENBLAS_NUM_THREADS": "1",
            **variables,
        }
        machine = name if self.router and name in self.router.hosts else CLIENTS[0]
        with open(self.folder / "logs" / name, "ab") as log:
            child = await asyncio.create_subprocess_exec(
                *(self.router.entry(machine) if self.router else ()),
                *command,
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=log,
                env=environment,
                start_new_session=True,
                limit=1 << 24,
            )
        self.started.append(process := Process(name, child))
        return process

    async def close(self) -> None:
        for process in self.started:
            process.freeze()
        for process in self.started:
            await process.kill()


def _python_path(*first: Path) -> str:
    return os.pathsep.join(filter(None, [*map(str, first), str(ROOT), os.getenv("PYTHONPATH")]))
