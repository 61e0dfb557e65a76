"""Several clients, each running jobs until told to stop, and checking their answers.

As a program it takes a Load as JSON, prints each Outcome as it begins, ends and is checked, and
stops when its input closes.
"""

from __future__ import annotations

import faulthandler
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count, cycle
from random import Random
from typing import Any

import msgspec
from msgspec.structs import replace

from faults import jobs, mixes, saved, tables
from faults.jobs import Answer, Job, Kind
from faults.record import SECOND_START, Load, Original, Outcome
from slackwater import Client, Future
from slackwater.bench.kernels import noise, scramble
from slackwater.bench.workload import digest
from slackwater.config.limits import MIB
from slackwater.net.links import parse_address
from slackwater.protocol.base import Output

RESTORE_SECONDS = 30.0


class TooFewCopies(Exception):
    pass


class Loader:
    def __init__(self, load: Load, tell: Callable[[Outcome], None]) -> None:
        self.stopping = threading.Event()
        self._load = load
        self._tell = tell
        self._unchecked: list[tuple[Outcome, Callable[[], str]]] = []
        self._kept: list[Future[Any]] = []
        self._originals: list[Original] = []

    def run(self) -> None:
        load = self._load
        if load.two_hops:
            tables.take_two_hops()
        clients = [self._connect(index) for index in range(len(load.addresses))]
        clients[0].wait_for_workers(load.nodes, 120)
        self._attempt(self.keep, self._job(clients[-1], "keep", load.seed))
        if load.work == "oversized":
            self._attempt(jobs.oversized, self._job(clients[0], "oversized", load.seed))
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(self._work, count(), clients))
        self._attempt(self.kept, self._job(clients[-1], "kept", load.seed))
        for client in clients:
            client.close()
        with self._connect(0) as client:
            self._read_what_was_left(client)

    def check_answers(self) -> None:
        """Call it after the load, since the references would compete with clients for the GIL."""
        for outcome, reference in self._unchecked[:]:
            self._tell(replace(outcome, expected=reference()))

    def keep(self, job: Job) -> Answer:
        """Leaves originals, a scattered value and a replicated result there for the whole run."""
        if not self._load.doomed:
            self._originals = saved.save(job, self._load.spilling)
        sent = job.client.scatter(noise(MIB, job.seed))
        _require_two_machines(job.client, sent, 0)
        self._kept = [sent, job.submit(scramble, sent)]
        job.client.replicate(self._kept[1:], n=2)
        _require_two_machines(job.client, self._kept[1], 0)
        return "", str

    def kept(self, job: Job) -> Answer:
        for future in self._kept:
            future.exception()  # a lost session is reported as such, not as missing copies
            if future.status == "finished":
                _require_two_machines(job.client, future, RESTORE_SECONDS)
        value = noise(MIB, job.seed)
        found = digest(*(future.result().tobytes() for future in self._kept))
        return found, lambda: digest(value.tobytes(), scramble(value).tobytes())

    def _connect(self, index: int) -> Client:
        address = self._load.addresses[index]
        client = Client(address, set_as_default=index == 0, name=f"user{index}", timeout=120)
        if self._load.warnings:
            printer = client.link.printer
            printer.show = partial(self._note_warning, printer.show)  # type: ignore[method-assign]
        return client

    def _note_warning(self, show: Callable[[Output], None], output: Output) -> None:
        if output.stream == "warning" and SECOND_START in output.text:
            with open(self._load.warnings, "a") as file:
                print(output.key, file=file)
        show(output)

    def _job(self, client: Client, name: str, seed: int) -> Job:
        load = self._load
        sizes = load.nodes, len(load.addresses)
        return Job(client, name, seed, *sizes, load.folder, self._originals, load.addresses[0])

    def _work(self, index: int, client: Client) -> None:
        load = self._load
        random, mix = Random(f"{load.seed}-{index}"), mixes.MIXES[load.work]
        kinds = [
            kind
            for kind in mix[min(index, len(mix) - 1)]
            if kind.__name__ not in load.skipped and (load.folder or kind not in mixes.NEED_FOLDER)
        ]
        random.shuffle(kinds)
        for number, kind in enumerate(cycle(kinds)):
            job = self._job(client, f"c{index}j{number}", random.getrandbits(31))
            self._attempt(kind, job)
            if self.stopping.is_set():
                return

    def _read_what_was_left(self, client: Client) -> None:
        """With every fault over, a new client reads each name and each copy of each original."""
        self._attempt(saved.read_published, self._job(client, "names", 0))
        for original in self._originals if "original" not in self._load.skipped else ():
            job = self._job(client, original.name, 0)
            self._attempt(partial(saved.read_every_copy, original=original), job, original.copies)
        mine = (saved.NAMES, "original-", "parts-")
        client.unpublish_dataset([name for name in client.list_datasets() if name.startswith(mine)])

    def _attempt(self, kind: Kind, job: Job, copies: int = 0) -> None:
        name = "original" if copies else kind.__name__
        outcome = Outcome(
            job.name, name, job.seed, time.monotonic(), calls=job.calls, copies=copies
        )
        self._tell(outcome)
        try:
            got, reference = kind(job)
        except Exception as error:
            name, text = type(error).__name__, traceback.format_exc()
            outcome = replace(outcome, copies=copies or job.copies, place=job.place)
            self._tell(replace(outcome, ended=time.monotonic(), error=name, text=text))
        else:
            outcome = replace(outcome, ended=time.monotonic(), got=got, expected=None)
            self._tell(outcome)
            self._unchecked.append((outcome, reference))


def _require_two_machines(client: Client, future: Future[Any], patience: float) -> None:
    deadline = time.monotonic() + patience
    while True:
        machines = {worker["host"] for worker in client.scheduler_info()["workers"].values()}
        holders = client.who_has([future])[future.key]
        hosts = {parse_address(holder)[0] for holder in holders}
        if len(holders) >= 2 and len(hosts) >= min(2, len(machines)):
            return
        if time.monotonic() > deadline:
            raise TooFewCopies(f"{future.key} is only on {holders}, of machines {machines}")
        time.sleep(0.1)


def _print(lock: threading.Lock, outcome: Outcome) -> None:
    with lock:
        print(msgspec.json.encode(outcome).decode(), flush=True)


def _main() -> None:
    faulthandler.register(signal.SIGUSR1)  # sent at a hang, to put every thread's stack in the log
    loader = Loader(msgspec.json.decode(sys.argv[1], type=Load), partial(_print, threading.Lock()))

    def await_end_of_input() -> None:
        sys.stdin.read()
        loader.stopping.set()

    threading.Thread(target=await_end_of_input, daemon=True).start()
    loader.run()
    loader.check_answers()


if __name__ == "__main__":
    _main()
