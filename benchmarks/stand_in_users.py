"""Users who each submit a night, in batches like a client's, with no graph to build first."""

from __future__ import annotations

import asyncio
import gc
import multiprocessing
import random
from collections.abc import Iterator, MutableSequence
from itertools import count, islice

import uvloop
from msgspec.msgpack import Decoder
from stand_ins import GATE

from slackwater.config.limits import MAX_BATCH_TASKS
from slackwater.net.schedulers import Schedulers
from slackwater.protocol import clients as link
from slackwater.protocol.base import COUNTER_BITS, Ping

PROCESSES = 3
FAN_IN = 8
TO_CLIENT = Decoder(list[link.ToClient])
# Each group's steps, and the bytes of each step in a payload, as in the real night.
GROUPS = {
    "table": (1, 200),
    "features": (4, 120),
    "summary": (1, 205),
    "total": (1, 255),
    "fit": (1, 200),
    "predict": (1, 205),
    "report-summary": (4, 130),
}
_NUMBERS = {name: number for number, name in enumerate(GROUPS)}
_CODE = {name: random.Random(name).randbytes(size - 20) for name, (_, size) in GROUPS.items()}


def night(session: int, parts: int, is_gated: bool) -> Iterator[link.TaskSpec]:
    """Depth first. The answer is last."""
    keys = count(session << COUNTER_BITS)

    def task(group: str, deps: list[int], uses: int) -> link.TaskSpec:
        key, steps = next(keys), GROUPS[group][0]
        name = f"('{group}', {key % (1 << COUNTER_BITS)})"
        is_gate = is_gated and group == "table"
        payload = GATE if is_gate else (name.encode() + _CODE[group]) * steps
        return link.TaskSpec(key, name, _NUMBERS[group], deps, payload, uses, steps)

    def add_up(levels: list[list[int]], key: int) -> Iterator[link.TaskSpec]:
        for level in levels:
            level.append(key)
            if len(level) < FAN_IN:
                return
            yield (total := task("total", level.copy(), 1))
            key = total.key
            level.clear()
        levels.append([key])

    yield (table := task("table", [], 3 * parts))
    kept, profiles, reports = [], list[list[int]](), list[list[int]]()
    for _ in range(parts):
        yield (part := task("features", [table.key], 2))
        yield (profile := task("summary", [part.key, table.key], 1))
        yield from add_up(profiles, profile.key)
        kept.append(part.key)
    yield (model := task("fit", [key for level in profiles for key in level], 2 * parts))
    before: list[int] = []
    for key in kept:
        yield (part := task("predict", [key, model.key], 1 if key == kept[-1] else 2))
        yield (report := task("report-summary", [part.key, *before, table.key, model.key], 1))
        yield from add_up(reports, report.key)
        before = [part.key]
    yield task("total", [key for level in reports for key in level], 0)


class Crowd:
    def __init__(self, scheduler: str, token: str, users: int, parts: int, all_first: bool) -> None:
        context = multiprocessing.get_context("spawn")
        self.scheduler, self.token, self.parts, self.all_first = scheduler, token, parts, all_first
        # For each user: its tasks, those that they are scheduled as, and whether they are done.
        self.steps: MutableSequence[int] = context.RawArray("q", users)
        self.submitted: MutableSequence[int] = context.RawArray("q", users)
        self.finished: MutableSequence[int] = context.RawArray("q", users)
        self.leaving: MutableSequence[int] = context.RawArray("q", 1)

    def start(self) -> None:
        context = multiprocessing.get_context("spawn")
        for first in range(PROCESSES):
            numbers = range(first, len(self.steps), PROCESSES)
            context.Process(target=self._pretend, args=[numbers], daemon=True).start()

    def end(self) -> None:
        self.leaving[0] = 1

    def _pretend(self, numbers: range) -> None:
        async def serve_all() -> None:
            await asyncio.gather(*map(self._be_user, numbers))

        gc.disable()
        uvloop.run(serve_all())

    async def _be_user(self, number: int) -> None:
        channel = await Schedulers(self.scheduler).connect(self.token, 60)
        acknowledged = asyncio.Event()

        def hear(messages: list[link.ToClient]) -> None:
            for message in messages:
                if isinstance(message, link.Ack):
                    acknowledged.set()
                elif isinstance(message, link.Finished):
                    self.finished[number] = 1
                elif isinstance(message, link.Refused | link.Failed):
                    print("a user was told", message, flush=True)

        async def ping() -> None:
            while not self.leaving[0]:
                await asyncio.sleep(1)
                channel.send([Ping()])
            channel.send([link.Goodbye()])

        channel.send([link.ClientHello(number + 1, f"user-{number}")])
        both = asyncio.gather(channel.pump(TO_CLIENT, hear), ping())
        tasks = 0
        for submit in self._batches(number + 1):
            acknowledged.clear()
            channel.send([submit])
            tasks += len(submit.tasks)
            self.steps[number] += sum(spec.steps for spec in submit.tasks)
            submit.tasks.clear()
            await acknowledged.wait()
        self.submitted[number] = tasks
        await both

    def _batches(self, session: int) -> Iterator[link.Submit]:
        """A result is held until the batch with its last user."""
        specs, uses_left = night(session, self.parts, self.all_first), dict[int, int]()
        totals = sum(self.parts // FAN_IN**level for level in range(1, 12))
        steps = 10 * self.parts + 2 * totals + 3
        for seq in count(1):
            if not (tasks := list(islice(specs, min(64 << seq, MAX_BATCH_TASKS)))):
                return
            first, release = tasks[0].key, []
            for spec in tasks:
                uses_left[spec.key] = spec.uses
                for key in spec.deps:
                    uses_left[key] -= 1
                    if not uses_left[key]:
                        del uses_left[key]
                        release += [key] * (key < first)
            hold = [spec.key for spec in tasks if uses_left.get(spec.key)]
            want = [spec.key for spec in tasks[-1:] if not spec.uses]
            yield link.Submit(seq, 1, "night", steps, list(GROUPS), tasks, want, hold, release)
