"""Follows every copy through the wire record, to judge each drop and each recomputation."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator

from faults.plan import FORGETTING
from faults.record import Link, Record, Said, Violation
from slackwater.protocol import clients, workers
from slackwater.protocol.base import session_of

CROSSING_SECONDS = 1.0  # in which a report and an order may pass each other
TURN_SECONDS = 0.05  # in which the orders that follow from one answer are all sent


class Needs:
    """When each result was certainly needed, judged from answers that were later delivered."""

    def __init__(self, record: Record) -> None:
        self.tasks: dict[int, clients.TaskSpec] = {}
        self._until: defaultdict[int, float] = defaultdict(float)
        self._sent: defaultdict[int, list[tuple[Said, int]]] = defaultdict(list)
        self._welcomed: dict[tuple[str, int], int] = {}  # the seq that a scheduler began with
        made: dict[int, float] = {}
        released: dict[int, float] = {}
        checksums: defaultdict[int, set[int]] = defaultdict(set)
        sessions: dict[Link, int] = {}
        for said in record.said:
            match message := said.message:
                case clients.ClientHello():
                    sessions[said.link] = message.session
                case clients.ClientWelcome():
                    self._welcomed.setdefault(
                        (said.link.scheduler, sessions[said.link]), message.seq
                    )
                case clients.Submit():
                    for task in message.tasks:
                        self.tasks[task.key] = task
                        self._sent[task.key].append((said, message.seq))
                case clients.Release():
                    released.update(dict.fromkeys(message.keys, said.at))
                case clients.Collected():
                    # After a reconnection, a second answer can follow the client's release.
                    for value in message.values:
                        self._until[value.key] = released.get(value.key, said.at)
            for result in _reported(message):
                made.setdefault(result.key, said.at)
                checksums[result.key].add(result.checksum)
        for key in sorted(self.tasks, reverse=True):
            for dep in self.tasks[key].deps:
                wanted = min(made.get(key, math.inf), self._until[key])
                self._until[dep] = max(self._until[dep], wanted)
        # What comes from a result with two generations is rightly thrown away and redone.
        self.varying = set(_unverifiable(record))
        for key in sorted(self.tasks):
            if len(checksums[key]) > 1 or self.varying.intersection(self.tasks[key].deps):
                self.varying.add(key)

    def is_needed(self, key: int, order: Said) -> bool:
        """And known to the scheduler that gave the order: a new one lacks unacknowledged tasks."""
        scheduler = order.link.scheduler
        restored = self._welcomed.get((scheduler, session_of(key)), 0)
        known = any(
            seq <= restored or (said.link.scheduler == scheduler and said.passed < order.at - 0.1)
            for said, seq in self._sent[key]
        ) or all(said.link.scheduler == scheduler for said, _ in self._sent[key])
        return known and key not in self.varying and order.at < self._until[key]


def _unverifiable(record: Record) -> Iterator[int]:
    """What was made after a state folder was copied, from inputs that the copy may not know."""
    copied = [
        each.began
        for each in record.injected
        if each.fault.kind in FORGETTING and each.fault.manner != "empty"
    ]
    first_heard = {said.link.scheduler: said.at for said in reversed(record.said)}
    for said in record.said:
        if isinstance(run := said.message, workers.Run) and run.inputs:
            began = first_heard[said.link.scheduler]
            if any(began < moment < said.at + CROSSING_SECONDS for moment in copied):
                yield run.key


def _reported(message: object) -> list[workers.Held] | list[workers.Done | workers.Fetched]:
    if isinstance(message, workers.Register):
        return message.inventory
    return [message] if isinstance(message, workers.Done | workers.Fetched) else []


def check_copies(record: Record) -> Iterator[Violation]:
    needs = Needs(record)
    copies: defaultdict[int, dict[Link, tuple[int, Said]]] = defaultdict(dict)
    asked: dict[tuple[Link, int], float] = {}
    vouchers: defaultdict[int, list[tuple[Said, float]]] = defaultdict(list)
    used: dict[tuple[Said, int], float] = {}  # when each voucher first served for a key

    def describe(key: int, order: Said) -> str:
        return f"{needs.tasks[key].name} ({key}) on {order.link} at {record.when(order.at)}"

    def judge_drop(key: int, order: Said, born: float) -> Iterator[Violation]:
        record.exercised["drops"] += 1
        answers = [
            answer
            for answer, when in vouchers[key]
            if answer.link is not order.link and answer.passed <= order.at and when >= born
            if order.at < used.get((answer, key), math.inf) + TURN_SECONDS
        ]
        vouching = {answer.link for answer in answers}
        if not any(link.ended > order.at or link in vouching for link in copies[key]):
            yield Violation("last-copy", describe(key, order))
        elif not answers:
            yield Violation("unvouched-drop", describe(key, order))
        else:
            used.setdefault((answers[0], key), order.at)

    for said in record.said:
        link = said.link
        for result in _reported(message := said.message):
            copies[result.key][link] = result.copy, said
        match message:
            case workers.Damaged(key, number) if copies[key].get(link, (0,))[0] == number:
                record.exercised["damaged copies"] += 1
                del copies[key][link]
            case workers.Vouch():
                asked[link, message.round] = said.at
            case workers.Vouched():
                for key, _ in message.copies:
                    vouchers[key].append((said, asked[link, message.round]))
            case workers.Free():
                for key, number in message.copies:
                    if copies[key].get(link, (0,))[0] == number:
                        _, report = copies[key].pop(link)
                        if needs.is_needed(key, said):
                            yield from judge_drop(key, said, report.at)
            case workers.Run(key) if key in needs.tasks and key not in needs.varying:
                for holder, (_, report) in copies[key].items():
                    heard = said.at - report.passed - record.stalled(report.passed, said.at)
                    connected = holder.ended > said.at + CROSSING_SECONDS
                    same = holder.scheduler == link.scheduler
                    if same and connected and heard > CROSSING_SECONDS:
                        yield Violation("needless-run", f"{describe(key, said)}: {holder} has it")
