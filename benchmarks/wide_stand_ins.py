"""Stand-ins whose results have a real partition's size, and which take part in exchanges."""

from __future__ import annotations

import multiprocessing
from array import array
from collections.abc import MutableSequence
from typing import Any

from msgspec.structs import replace
from stand_ins import Fleet, StandIn

from slackwater.config.limits import GIB, MIB
from slackwater.protocol import exchanges
from slackwater.protocol import workers as link
from slackwater.protocol.intents import Intent
from slackwater.serialization import serialize

SLOTS, ROOM, PART_BYTES = 8, 12 * GIB, 64 * MIB
COUNTERS = 1 << 24  # of one client's keys. All users run the same job, so theirs agree
# What a task makes, by the words in its group's name. An exchange's kind is its number of sections.
PART, TINY, REGROUPED, WRITTEN = 0, -1, -2, -3
KINDS = {"regroup": REGROUPED, "toparquetdata": WRITTEN}
KINDS |= dict.fromkeys(["toparquet", "pack-inputs", "summary", "survey", "lookup_index"], TINY)
NOTHING = serialize([])  # as Dask's writer returns


def note_kinds(session: Any, kinds: MutableSequence[int]) -> None:
    """Tells the stand-ins what each task that a client sends would make."""
    send = session.send

    def noting(change: Any, *others: Any, **named: Any) -> None:
        names = [name.lower() for name in getattr(change, "groups", ())]
        made = [next((k for word, k in KINDS.items() if word in name), PART) for name in names]
        for task in getattr(change, "tasks", ()):
            kind = max(task.sections) + 1 if task.sections else made[task.group]
            kinds[task.key % COUNTERS] = kind
        send(change, *others, **named)

    session.send = noting


class WideFleet(Fleet):
    """The last process has the `doomed` workers."""

    def __init__(self, scheduler: str, token: str, workers: int, pace: float, doomed: int) -> None:
        context = multiprocessing.get_context("spawn")
        self.kinds: MutableSequence[int] = context.RawArray("i", COUNTERS)
        self.running: MutableSequence[int] = context.RawArray("i", workers)
        self.runs: MutableSequence[int] = context.RawArray("q", workers)
        self.doomed = doomed
        super().__init__(scheduler, token, workers, pace, tls=False, slots=SLOTS)

    def shares(self, workers: int) -> list[range]:
        staying = workers - self.doomed
        return [*super().shares(staying), range(staying, workers)]

    def stand_in(self, number: int) -> StandIn:
        return WideStandIn(self, number)


class WideStandIn(StandIn):
    fleet: WideFleet

    def __init__(self, fleet: WideFleet, number: int) -> None:
        super().__init__(fleet, number)
        self.address = f"127.1.{number // 250}.{number % 250 + 1}:1"  # a machine of its own

    def health(self) -> link.Health:
        stored = sum(each.size for each in self.held.values())
        return link.Health(room=ROOM, in_memory=min(stored, ROOM))

    def hear(self, messages: list[link.ToWorker]) -> None:
        usual: list[link.ToWorker] = []
        answers: list[link.FromWorker] = []
        for message in messages:
            match message:
                case link.Run(outline=True):
                    answers.append(link.Describe(message.key))
                case link.Run() if self.fleet.kinds[message.key % COUNTERS] == TINY:
                    usual.append(replace(message, steps=0))  # so that it takes no time
                case exchanges.Assemble():
                    usual.append(link.Source(message.key, None))
                case exchanges.MeasureSections():
                    answers.append(self.measured(message))
                case _:
                    usual.append(message)
        if answers:
            self.unsent += answers
            self.send()
        super().hear(usual)

    def measured(self, question: exchanges.MeasureSections) -> exchanges.SectionSizes:
        ends, blocks = array("Q"), [self.held.get(key) for key, _ in question.blocks]
        if None not in blocks:
            count = self.fleet.kinds[question.exchange % COUNTERS]
            each = sum(block.size for block in blocks if block) // count + 1
            ends.extend(range(each, each * count + 1, each))
        return exchanges.SectionSizes(question.exchange, question.round, ends.tobytes())

    def work(self, replies: list[link.FromWorker], since: float) -> None:
        super().work(replies, since)
        self.fleet.running[self.number] = len(self.running)

    def finish(self, run: link.Run) -> link.Done:
        done, kind = super().finish(run), self.fleet.kinds[run.key % COUNTERS]
        self.fleet.runs[self.number] += 1
        if kind in (TINY, WRITTEN) or done.data:
            done.size, done.checksum, done.data = (
                NOTHING.size,
                NOTHING.checksum(),
                NOTHING.tobytes(),
            )
            if kind == WRITTEN:
                self.unsent.append(Intent(run.key, done.checksum ^ run.key, done.basis))
        else:
            done.size = sum(each.size for each in run.inputs) if kind == REGROUPED else PART_BYTES
        self.held[run.key] = link.Held(run.key, 1, done.size, done.checksum, done.basis, False)
        self.recent[-1] = run.key, done.checksum, done.basis, 0
        return done
