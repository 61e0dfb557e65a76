"""A scheduler and workers as an operator runs them: separate programs, which can be harmed.

    def test_a_result_outlives_its_worker(fleet):
        client = fleet.start(workers=2)
        result = client.submit(abs, -1, workers=["w0"], allow_other_workers=True)
        wait(result)
        fleet.kill("w0")
        assert result.result(60) == 1

The scheduler is called "scheduler". Workers can import what tests define at a module's top level
if that module's name is importable, as `tests.cluster.chores` is; other functions go by value.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from slackwater import Client
from tests.cluster.wire import Wire
from tests.deploy.processes import descendants, eventually, free_port, signal_all

TOKEN = "the token of a fleet under test"
TESTS = Path(__file__).parents[1]


def host_of(machine):
    """Each test process has its own addresses, or another's worker could take a dead one's port."""
    high, low = divmod(os.getpid(), 250)
    return f"127.{1 + high % 250}.{low}.{machine + 1}"


class Fleet:
    def __init__(self, folder):
        self.folder, self.state = folder, folder / "state"
        self.port = free_port()
        self.address = f"tcp://127.0.0.1:{self.port}"
        paths = os.pathsep.join([str(TESTS), str(TESTS.parent)])
        self.environment = {**os.environ, "SLACKWATER_TOKEN": TOKEN, "PYTHONPATH": paths}
        self.processes, self.wires = {}, {}
        self._commands, self._clients, self._frozen = {}, [], {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.ExitStack() as stack:
            for name in self.processes:
                stack.callback(lambda name=name: print(f"-- {name}\n{self.log(name)[-4000:]}"))
                stack.callback(self.kill, name)
            for wire in self.wires.values():
                wire.mend()
                stack.callback(wire.close)
            for client in self._clients:
                stack.callback(client.close)
            for name in list(self._frozen):
                self.thaw(name)

    def start(self, workers, *scheduler_flags, **settings):
        """A scheduler, and workers w0, w1 and so on, each on its own machine. Returns a client."""
        self.scheduler(*scheduler_flags)
        for index in range(workers):
            self.worker(f"w{index}", machine=index, **settings)
        client = self.client()
        client.wait_for_workers(workers, timeout=120)
        return client

    def scheduler(self, *flags, state=None):
        flags = f"--port={self.port}", f"--state-dir={state or self.state}", *flags
        return self.spawn("scheduler", "scheduler", *flags)

    def worker(self, name, cap="256MiB", slots=1, machine=0, flags=(), wired=False):
        """If it is `wired`, `cut` can part it from the scheduler."""
        return self.spawn(
            name,
            "worker",
            self._wire(name) if wired else self.address,
            f"--name={name}",
            f"--host={host_of(machine)}",
            f"--slots={slots}",
            f"--memory-limit={cap}",
            f"--spill-dir={self.folder / f'spill-{name}'}",
            *flags,
        )

    def client(self, wired_as=None, token=TOKEN, **options):
        """With `wired_as`, `cut` of that name parts it from the scheduler."""
        address = self._wire(wired_as) if wired_as else self.address
        options = {"timeout": 60, "set_as_default": False, **options}
        self._clients.append(Client(address, token=token, **options))
        return self._clients[-1]

    def _wire(self, name):
        if name not in self.wires:
            self.wires[name] = Wire(self.port)
        return self.wires[name].address

    def spawn(self, name, *words):
        """Starts any of Slackwater's commands, and keeps its output for `log`."""
        self._commands[name] = words
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [sys.executable, "-m", "slackwater", *words],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.folder,
                env=self.environment,
                start_new_session=True,
            )
        return self.processes[name]

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def command(self, *words, token=TOKEN):
        """Runs a command such as `retire` to its end."""
        return subprocess.run(
            [sys.executable, "-m", "slackwater", *words, f"--address={self.address}"],
            env={**self.environment, "SLACKWATER_TOKEN": token},
            capture_output=True,
            text=True,
            timeout=120,
        )

    def status(self):
        return json.loads(self.command("status", "--json", "--timeout=60").stdout)

    def signal(self, name, number):
        """Signals the node's whole tree of processes, and returns their ids."""
        process = self.processes[name]
        tree = [process.pid, *descendants(process.pid)] if process.poll() is None else []
        signal_all(tree, number)
        return tree

    def kill(self, name):
        self._frozen.pop(name, None)
        self.signal(name, signal.SIGKILL)
        self.processes[name].wait()

    def stop(self, name):
        """Asks the program alone to stop, with no wait for a replacement. Returns its status."""
        is_worker = not {"worker", "nodes"}.isdisjoint(self.processes[name].args)
        self.processes[name].send_signal(signal.SIGUSR1 if is_worker else signal.SIGTERM)
        return self.processes[name].wait(120)

    def restart(self, name):
        """Kills it if it still runs, and starts it as it was last started."""
        self.kill(name)
        return self.spawn(name, *self._commands[name])

    def freeze(self, name):
        self._frozen[name] = self.signal(name, signal.SIGSTOP)

    def thaw(self, name):
        signal_all(self._frozen.pop(name, ()), signal.SIGCONT)

    def cut(self, name, *ways):
        self.wires[name].cut(*ways)

    def mend(self, name):
        self.wires[name].mend()


def worker_names(client):
    return {worker["name"] for worker in client.ask("workers")}


def given_up(client, name):
    """Waits until the scheduler has worked around a worker."""
    eventually(lambda: name not in worker_names(client))


def holders(client, future):
    names = {f"tcp://{worker['address']}": worker["name"] for worker in client.ask("workers")}
    return {names.get(address) for address in client.who_has([future])[future.key]}
