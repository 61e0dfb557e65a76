"""Follows every copy through the wire record, to judge each drop and each recomputation."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator

from faults.plan import FORGETTING
from faults.record import Link, Record, Said, Violation
from faults.stranded import Stranded
from slackwater.protocol import clients, workers
from slackwater.protocol.base import session_of
from slackwater.protocol.stamps import Stamps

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
        meanings: dict[int, int] = {}  # by checksum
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
                case workers.Done() if message.meaning:
                    meanings[message.checksum] = message.meaning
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
        self.varying = set[int]()
        self.changed = {
            key
            for key in self.tasks
            if len({meanings.get(each, each) for each in checksums[key]}) > 1
        }
        for key in sorted(self.tasks):
            if key in self.changed or self.varying.intersection(self.tasks[key].deps):
                self.varying.update(range(key, key + max(len(self.tasks[key].sections), 1)))

    def is_needed(self, key: int, order: Said) -> bool:
        """And known to the scheduler that gave the order: a new one lacks unacknowledged tasks."""
        scheduler = order.link.scheduler
        restored = self._welcomed.get((scheduler, session_of(key)), 0)
        known = any(
            seq <= restored or (said.link.scheduler == scheduler and said.passed < order.at - 0.1)
            for said, seq in self._sent[key]
        ) or all(said.link.scheduler == scheduler for said, _ in self._sent[key])
        return known and key not in self.varying and order.at < self._until[key]


class OldFolders:
    """The one kind of needed copy that a scheduler with an old state folder may free.

    It was made after the folder was copied, from inputs whose generation the folder may lack. Once
    any worker remembers a later change to a name, its holder must first be told to keep it.
    """

    def __init__(self, record: Record) -> None:
        copied = [
            each.copied
            for each in record.injected
            if each.fault.kind in FORGETTING and each.fault.manner != "empty"
        ]
        self._began = {said.link.scheduler: said.at for said in reversed(record.said)}
        self._made: defaultdict[int, list[float]] = defaultdict(list)  # after these copies
        self._run: dict[tuple[str, int], float] = {}  # when a scheduler first had it made
        self._used: dict[tuple[str, int], float] = {}
        self._keeping: set[Link] = set()
        self._noticed: dict[str, float] = {}  # when a scheduler heard that its folder is old
        announced: dict[int, Said] = {}  # each stamp, the first time
        for said in record.said:
            scheduler = said.link.scheduler
            match message := said.message:
                case workers.Run(key):
                    self._run.setdefault((scheduler, key), said.at)
                    for each in message.inputs:
                        self._used.setdefault((scheduler, each.key), said.at)
                    if message.inputs:
                        self._made[key] += self._between(copied, said, CROSSING_SECONDS)
                case clients.Collected():
                    for value in message.values:
                        self._used.setdefault((scheduler, value.key), said.at)
                case workers.WorkerWelcome() if message.strangers:
                    self._keeping.add(said.link)
                case Stamps():
                    for stamp in (message.latest | message.items).values():
                        announced.setdefault(stamp, said)
                case workers.Register(stamps=Stamps(latest, _, items)) if said.passed < math.inf:
                    if any(
                        first.link.scheduler != scheduler and moment < self._began[scheduler]
                        for first in filter(None, map(announced.get, (latest | items).values()))
                        for moment in self._between(copied, first, -CROSSING_SECONDS)
                    ):
                        self._noticed.setdefault(scheduler, said.passed)

    def cannot_trace(self, key: int, report: Said, order: Said) -> bool:
        """Whether this reported copy is of that kind, for the scheduler that gives the order."""
        scheduler = order.link.scheduler
        return (
            any(moment < self._began[scheduler] for moment in self._made[key])
            and report.at < self._run.get((scheduler, key), math.inf)
            and order.at <= self._used.get((scheduler, key), math.inf)
        )

    def may_free(self, key: int, report: Said, order: Said) -> bool:
        must_keep = self._noticed.get(order.link.scheduler, math.inf) < order.at - TURN_SECONDS
        return self.cannot_trace(key, report, order) and (
            order.link in self._keeping or not must_keep
        )

    def _between(self, moments: list[float], said: Said, margin: float) -> list[float]:
        """Those at which its scheduler was already running, and had not yet said this."""
        began = self._began[said.link.scheduler]
        return [moment for moment in moments if began < moment < said.at + margin]


def _reported(message: object) -> list[workers.Held] | list[workers.Done | workers.Fetched]:
    if isinstance(message, workers.Register):
        return message.inventory
    return [message] if isinstance(message, workers.Done | workers.Fetched) else []


def check_exchanges(record: Record) -> Iterator[Violation]:
    """Jobs with exchanges are deterministic, so none of their tasks may have two generations."""
    needs = Needs(record)
    near = set[int]()
    for key in sorted(needs.tasks, reverse=True):
        if (task := needs.tasks[key]).sections or key in near:
            near.update(task.deps, range(key, key + len(task.sections)))
    for key in sorted(needs.tasks):
        if near.intersection(needs.tasks[key].deps):
            near.add(key)
    for key in sorted(needs.changed & near):
        yield Violation("two-generations", f"{needs.tasks[key].name} ({key}) came out differently")


def _overtaken(record: Record) -> dict[tuple[Said, int], float]:
    """Reports of a task that had never been heard to finish, after it was sent elsewhere.

    Each has the time until which its copy may be freed: a scheduler has accepted one that
    vouches for another, or whose result it uses while there is no copy of a later run.
    """
    last_sent, finished, found = dict[int, str](), set[int](), dict[int, list[Said]]()
    accepted: dict[tuple[Said, int], float] = {}
    later: defaultdict[int, set[Link]] = defaultdict(set)  # the holders of other copies
    for said in sorted(record.said, key=lambda each: each.passed if each.up else each.at):
        used = set[int]()
        match message := said.message:
            case workers.Run():
                last_sent[message.key] = said.link.peer
                used = {each.key for each in message.inputs}
            case clients.Collected():
                used = {each.key for each in message.values}
            case workers.Fetched():
                used = {message.key}
            case workers.Free():
                for key, _ in message.copies:
                    later[key].discard(said.link)
            case workers.Vouched():
                for key, _ in message.copies:
                    for report in (each for each in found.get(key, ()) if each.link is said.link):
                        accepted.setdefault((report, key), said.passed)
        for key in used & found.keys():
            if not any(link.ended > said.at for link in later[key]):
                for report in found[key]:
                    accepted.setdefault((report, key), said.at)
        finished |= used
        for key in {each.key for each in _reported(message)}:
            if key in finished or last_sent.get(key, said.link.peer) == said.link.peer:
                finished.add(key)
                later[key].add(said.link)
            else:
                found.setdefault(key, []).append(said)
    return {(said, key): math.inf for key in found for said in found[key]} | accepted


def check_copies(record: Record) -> Iterator[Violation]:
    needs, old_folders = Needs(record), OldFolders(record)
    copies: defaultdict[int, dict[Link, tuple[int, Said]]] = defaultdict(dict)
    asked: dict[tuple[Link, int], float] = {}
    vouchers: defaultdict[int, list[tuple[Said, float]]] = defaultdict(list)
    used: dict[tuple[Said, int], float] = {}  # when each voucher first served for a key
    stranded = Stranded(record, needs.tasks)
    overtaken = _overtaken(record)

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
            stranded.stored(link, result)
        stranded.hear(said)
        match message:
            case workers.Damaged(key, number) if copies[key].get(link, (0,))[0] == number:
                record.exercised["damaged copies"] += 1
                del copies[key][link]
                stranded.gone(link, key)
            case workers.Vouch():
                asked[link, message.round] = said.at
            case workers.Vouched():
                for key, _ in message.copies:
                    vouchers[key].append((said, asked[link, message.round]))
            case workers.Free():
                for key, number in message.copies:
                    if copies[key].get(link, (0,))[0] == number:
                        _, report = copies[key].pop(link)
                        stranded.gone(link, key)
                        if not needs.is_needed(key, said):
                            continue
                        if said.at < overtaken.get((report, key), -math.inf):
                            record.exercised["results of overtaken first runs"] += 1
                        elif old_folders.may_free(key, report, said):
                            record.exercised["copies that an old folder can't trace"] += 1
                        else:
                            yield from judge_drop(key, said, report.at)
            case workers.Run(is_optional=True) if stranded.may_be_spare(message, said):
                record.exercised["spare runs"] += 1
            case workers.Run(key) if key in needs.tasks and key not in needs.varying:
                for holder, (_, report) in copies[key].items():
                    heard = said.at - report.passed - record.stalled(report.passed, said.at)
                    connected = holder.ended > said.at + CROSSING_SECONDS
                    same = holder.scheduler == link.scheduler
                    if old_folders.cannot_trace(key, report, said):
                        continue
                    live = [each for each in copies[key] if each.ended > said.at]
                    is_only = holder in live and stranded.share_a_machine(live)
                    if is_only and stranded.may_run_again(key, holder, said):
                        continue
                    if same and connected and heard > CROSSING_SECONDS:
                        yield Violation("needless-run", f"{describe(key, said)}: {holder} has it")
