"""Runs the lake night on a real client and scheduler, and workers that only pretend.

    python -m benchmarks.wide_lake --folder DIR [--workers 2000] [--files 48000]

Tasks take about as long as on the fleet. Workers say all that real ones do meanwhile: their health,
time and sightings, spills, leases and intents. It prints the scheduler's CPU for each phase.
"""

from __future__ import annotations

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import socket
import sys
import time
from collections.abc import MutableSequence
from pathlib import Path
from typing import Any, NamedTuple

sys.path.append(str(Path(__file__).parent))

from scheduler_alone import Meter
from stand_ins import Fleet, StandIn
from wide_stand_ins import COUNTERS, WideStandIn

import slackwater
from benchmarks.lake import machine, night
from slackwater.config.limits import GIB, HEARTBEAT_SECONDS, KIB, MIB
from slackwater.protocol import exchanges
from slackwater.protocol import workers as link
from slackwater.protocol.intents import Intent, IntentRecorded
from slackwater.protocol.observing import LONG_SECONDS, Seen, Sighting, Timed
from slackwater.protocol.tasks import Acted
from slackwater.serialization import serialize

ROWS, ARTICLES = 1_000_000, 6_000_000  # only the client looks at the files
WORKERS_A_MACHINE, ROOM, NETWORK_RATE = 8, 820 * MIB, 250e6
LOOK_SECONDS = 0.9 * HEARTBEAT_SECONDS
MODEL = serialize([1.0, 1.0])


class Kind(NamedTuple):
    word: str  # in its group's name
    seconds: float
    size: int  # 0 is tiny, and -1 the sum of its inputs


WRITER = Kind("toparquetdata", 0.6, 0)
KINDS = [
    WRITER,
    Kind("read_parquet-fused-getitem", 0.9, 90 * MIB),
    Kind("read_parquet", 0.9, 140 * MIB),
    Kind("lookup_index", 0.3, 120 * MIB),
    Kind("divide", 0.07, 2 * MIB),
    Kind("regroup", 0.03, -1),
    *(Kind(word, 0.01, 0) for word in ("survey", "normal_equations", "solve", "toparquet", "pack")),
    Kind("", 0.05, 3 * KIB),
]


class LakeFleet(Fleet):
    def __init__(self, scheduler: str, token: str, workers: int) -> None:
        context = multiprocessing.get_context("spawn")
        # By task: its place in KINDS, or an exchange's number of sections.
        self.kinds: MutableSequence[int] = context.RawArray("i", COUNTERS)
        super().__init__(scheduler, token, workers, 1.0, tls=False)

    def shares(self, workers: int) -> list[range]:
        return [range(first, workers, 3) for first in range(3)]

    def stand_in(self, number: int) -> StandIn:
        return LakeStandIn(self, number)

    def listen_to(self, session: Any) -> None:
        send = session.send

        def noting(change: Any, *others: Any, **named: Any) -> None:
            groups = getattr(change, "groups", ())
            made = [next(n for n, it in enumerate(KINDS) if it.word in name) for name in groups]
            for task in getattr(change, "tasks", ()):
                kind = max(task.sections) + 1 if task.sections else made[task.group]
                self.kinds[task.key % COUNTERS] = kind
            send(change, *others, **named)

        session.send = noting


class LakeStandIn(StandIn):
    """One slot. It keeps its latest results in memory, and spills the others."""

    fleet: LakeFleet
    measured = WideStandIn.measured

    def __init__(self, fleet: LakeFleet, number: int) -> None:
        super().__init__(fleet, number)
        self.machine, port = divmod(number, WORKERS_A_MACHINE)
        self.address = f"127.1.{self.machine // 250}.{self.machine % 250 + 1}:{port + 1}"
        self.slowness = random.Random(self.machine).uniform(0.7, 1.4)
        self.random = random.Random(number)
        self.in_memory: dict[int, int] = {}
        self.spilled = self.began = 0
        self.looking: asyncio.TimerHandle | None = None

    def health(self) -> link.Health:
        in_memory = sum(self.in_memory.values())
        return link.Health(
            room=ROOM,
            task_memory=self.random.randrange(200 * MIB, 600 * MIB) if self.running else 0,
            in_memory=in_memory,
            on_disk=sum(each.size for each in self.held.values()) - in_memory,
            spilled=self.spilled,
            disk_rate=1e9,
            network_rate=NETWORK_RATE,
            disk_room=50 * GIB,
            disk_size=100 * GIB,
            for_one_task=1400 * MIB,
            file_system=self.machine + 1,
            disk_free=50 * GIB,
        )

    def later(self, seconds: float, *call: Any) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(seconds, *call)

    def look(self) -> None:
        """As in a real worker, a sighting and a renewal each keep their own time."""
        self.looking = None
        if run := next(iter(self.running.values()), None):
            self.looking, age = self.later(LOOK_SECONDS, self.look), time.monotonic() - self.began
            self.report([Seen([Sighting(run.group, 1, 1, run.key * (age > 0.25), "", age)], True)])
            self.later(self.renew_at - time.monotonic() + 0.001, self.report, [])

    def send(self) -> None:
        if self.unsent or self.lingering:
            super().send()

    def hear(self, messages: list[link.ToWorker]) -> None:
        usual: list[link.ToWorker] = []
        for message in messages:
            match message:
                case link.Run(outline=True):
                    self.report([link.Describe(message.key)])
                case exchanges.Assemble():
                    self.later(0.1, super().hear, [link.Source(message.key, None)])
                case link.Source() if coming := self.fetching.get(message.key):
                    self.later(coming.size / NETWORK_RATE, super().hear, [message])
                case exchanges.MeasureSections():
                    self.report([self.measured(message)])
                case IntentRecorded() if run := self.running.get(message.intent.key):
                    self.report([Acted(run.key)])
                    self.later(0.1, self.ended, run, 0.0)
                case _:
                    usual.append(message)
                    for key, _ in message.copies if isinstance(message, link.Free) else ():
                        self.in_memory.pop(key, None)
        super().hear(usual)

    def work(self, replies: list[link.FromWorker], since: float) -> None:
        if not self.running and (run := self.take_ready()):
            self.running[run.key], self.began = run, time.monotonic()
            kind = KINDS[self.fleet.kinds[run.key % COUNTERS]]
            seconds = kind.seconds * self.slowness * self.random.uniform(0.5, 1.5)
            if kind is WRITER:
                self.later(0.8 * seconds, self.report, [Intent(run.key, run.key, run.key)])
            else:
                self.later(seconds, self.ended, run, 0.0)
            self.looking = self.looking or self.later(self.random.random() / 2, self.look)
            if cold := [e.key for e in run.inputs if not e.hot and e.size > 10 * MIB]:
                self.later(0.05, self.report, [link.Spilled([], cold)])
        if replies:
            self.report(replies)

    def ended(self, run: link.Run, due: float) -> None:
        done, kind = self.finish(run), KINDS[self.fleet.kinds[run.key % COUNTERS]]
        done.seconds, done.meaning = time.monotonic() - self.began, run.key
        self.spent[run.group].running += done.seconds - self.fleet.pace * run.steps
        done.size = kind.size if kind.size > 0 else sum(each.size for each in run.inputs)
        done.data, done.scratch = None, 100 * MIB * (kind.seconds > LONG_SECONDS)
        if not kind.size:
            done.size, done.checksum, done.data = MODEL.size, MODEL.checksum(), MODEL.tobytes()
        if kind is WRITER:
            done.had_effect, done.left_files, done.wrote = True, True, bytes(32)
        self.held[run.key] = link.Held(run.key, 1, done.size, done.checksum, done.basis, False)
        self.keep(done)
        del self.running[run.key]
        is_long = done.seconds > LONG_SECONDS
        self.work([Timed(str(run.key), done.seconds, 0.0, run.group)] * is_long + [done], due)

    def keep(self, done: link.Done) -> None:
        self.in_memory[done.key] = done.size
        if sum(self.in_memory.values()) > ROOM - 260 * MIB:
            self.spilled += self.in_memory.pop(oldest := next(iter(self.in_memory)))
            self.later(0.1, self.report, [link.Spilled([oldest], [], [oldest])])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=2000)
    parser.add_argument("--files", type=int, default=48_000)
    parser.add_argument("--folder", type=Path, required=True, help="keeps the input")
    parser.set_defaults(distinct=1, rows=ROWS, articles=ARTICLES)
    options = parser.parse_args()
    with socket.create_server(("127.0.0.1", 0)) as unused:
        options.port = unused.getsockname()[1] - 2  # the bucket takes the next but one
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1")
    options.folder.mkdir(parents=True, exist_ok=True)
    storage = {"key": "dummy", "secret": "dummy"}
    storage["endpoint_url"] = f"http://127.0.0.1:{options.port + 2}"
    with (
        machine.serving(options),
        slackwater.LocalCluster(n_workers=0, restart=False) as cluster,
        slackwater.Client(cluster) as client,
    ):
        assert cluster.scheduler_process is not None
        fleet = LakeFleet(cluster.scheduler_address, cluster.token, options.workers)
        fleet.listen_to(client.session)
        client.wait_for_workers(options.workers)
        print("scheduler", cluster.scheduler_process.pid, flush=True)
        meter = Meter(cluster.scheduler_process.pid)

        def mark(name: str) -> None:
            seconds, own, helpers = meter.read()
            print(f"{name}: {seconds:.1f} s, {own:.1f} of its CPU, {helpers:.1f} of link processes")

        night.night(storage, mark)
        status = client.ask("status")
        figures = {name: round(status[name], 2) for name in ("longest_stall", "longest_cycle")}
        figures |= {name: status["totals"][name] for name in ("tasks_recomputed", "workers_lost")}
        print(json.dumps(figures), flush=True)
    fleet.end()


if __name__ == "__main__":
    main()
    os._exit(0)
