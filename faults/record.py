"""Everything that was seen of one run. Times are `time.monotonic()`, which processes share."""

from __future__ import annotations

import math
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec

from faults.plan import SICKNESSES, Fault, Plan
from slackwater.protocol.base import Message

CANCELLED = "-cancelled"  # ends the name of a job whose unneeded tasks may be stopped
SECOND_START = "start again"  # in the warning that a user gets of one


class Violation(NamedTuple):
    check: str
    text: str


class Suspension(NamedTuple):
    """Of a machine, as sick."""

    at: float
    host: str
    reason: str


@dataclass(eq=False)
class Link:
    """One control connection, and so one incarnation of a worker."""

    number: int
    peer: str
    scheduler: str  # the address of the process at the other end
    said: list[Said] = field(default_factory=list, repr=False)
    ended: float = math.inf
    ended_by: str = ""  # "peer", "scheduler" or "reset"
    of_client: bool = False  # a task's client has its worker as `peer`

    def __str__(self) -> str:
        return f"{self.peer}#{self.number}"


@dataclass(slots=True, eq=False)
class Said:
    at: float
    link: Link
    up: bool  # towards the scheduler
    message: Message
    passed: float = math.inf  # when the proxy handed it on


@dataclass
class Injected:
    fault: Fault
    began: float
    ended: float = math.inf
    detail: str = ""  # what chance chose, such as the damaged file
    copied: float = 0.0  # the moment that an old state folder is from; by default, `began`

    def __post_init__(self) -> None:
        self.copied = self.copied or self.began

    @property
    def over(self) -> float:
        """One that stays until the jobs have ended is on record as ending at once."""
        kind, recovers = self.fault.kind, self.fault.manner == "recovering"
        stays = not recovers if kind in SICKNESSES else kind in ("part-peers", "abandon")
        return math.inf if stays else self.ended

    def overlaps(self, began: float, ended: float | None) -> bool:
        return began < self.ended and self.began < (ended or math.inf)


class Load(msgspec.Struct):
    """What the clients are to do."""

    addresses: list[str]  # one for each client
    seed: int
    nodes: int
    work: str = "graphs"  # a key of `faults.mixes.MIXES`
    folder: str = ""  # one that clients and workers share, if there is any
    warnings: str = ""  # a file, for the key of each task whose second start a client hears of
    spilling: bool = False  # the originals don't fit in memory
    two_hops: bool = False  # exchanges are planned as for many workers
    doomed: bool = False  # it will be killed, so it publishes nothing
    skipped: list[str] = []  # kinds of job


class Original(NamedTuple):
    """A published result whose task can't give the same bytes twice."""

    name: str
    copies: int
    digest: str
    checksum: str  # the digest of its `kernels.checksum`


class Call(msgspec.Struct):
    """An operation on a published name."""

    verb: str  # "publish", "unpublish" or "read"
    name: str
    version: int  # 0: the read found nothing
    began: float
    ended: float | None = None  # None: it raised, and may or may not have taken effect


class Outcome(msgspec.Struct):
    """A job as its client saw it."""

    job: str
    kind: str
    seed: int
    began: float
    ended: float | None = None  # None: it never did
    got: str = ""
    expected: str | None = ""  # None: not computed yet
    error: str = ""  # the exception's class
    text: str = ""
    calls: list[Call] = []
    copies: int = 0  # that were asked for, of the original that it reads
    place: str = ""  # the worker of its actor, once that is known

    @property
    def cause(self) -> str:
        """The exception's own line, which notes may follow."""
        lines = self.text.strip().split("\n")
        return next((line for line in reversed(lines) if f"{self.error}: " in line), lines[-1])


@dataclass
class Record:
    plan: Plan
    began: float = 0.0  # when the faults' clock started
    links: list[Link] = field(default_factory=list)
    said: list[Said] = field(default_factory=list)
    injected: list[Injected] = field(default_factory=list)
    superseded: dict[str, float] = field(default_factory=dict)  # when each scheduler had gone
    stalls: list[tuple[float, float]] = field(default_factory=list)  # of the scheduler
    outcomes: list[Outcome] = field(default_factory=list)
    executions: dict[str, list[tuple[str, str]]] = field(default_factory=dict)  # event and place
    keys: dict[str, int] = field(default_factory=dict)  # of the task that each is a step of
    warned: Counter[int] = field(default_factory=Counter)  # of second starts, by key
    remade: Counter[int] = field(default_factory=Counter)  # runs allowed for a slow machine, by key
    crawled: Counter[int] = field(default_factory=Counter)  # times given back for a crawl
    suspensions: list[Suspension] = field(default_factory=list)
    peaks: list[tuple[str, int, int]] = field(default_factory=list)  # node, peak and cap
    passed_cap: dict[str, float] = field(default_factory=dict)  # by when
    excesses: dict[str, str] = field(default_factory=dict)  # in which processes
    logs: dict[str, str] = field(default_factory=dict)
    view_seconds: list[float] = field(default_factory=list)
    witnessed: list[Call] = field(default_factory=list)
    terms: dict[int, float] = field(default_factory=dict)  # when each leader first answered
    takeover_seconds: list[float] = field(default_factory=list)
    exercised: Counter[str] = field(default_factory=Counter)  # how often each check had a case
    violations: list[Violation] = field(default_factory=list)

    def violate(self, check: str, text: str) -> None:
        self.violations.append(Violation(check, text))

    def injection(self, fault: Fault) -> Injected:
        return next(each for each in self.injected if each.fault is fault)

    def stalled(self, start: float, end: float) -> float:
        return sum(max(0.0, min(end, until) - max(start, since)) for since, until in self.stalls)

    def when(self, moment: float) -> str:
        return f"{moment - self.began:.3f}"

    def write(self, folder: Path) -> None:
        when = self.when
        summary = [
            *(f"{check}: {text}" for check, text in self.violations),
            *map(str, self.plan.nodes),
            *(f"{when(i.began)} to {when(i.ended)}: {i.fault} {i.detail}" for i in self.injected),
            *(f"{when(at)}: {host} was suspended: {why}" for at, host, why in self.suspensions),
            *(f"{when(began)}: a leader began" for began in self.terms.values()),
            *(f"{when(o.began)} to {when(o.ended or math.inf)}: {o}" for o in self.outcomes),
            *(f"{link} to {link.scheduler}: {link.ended_by} ended it at {when(link.ended)}"
              for link in self.links),
        ]  # fmt: skip
        (folder / "summary.txt").write_text("\n".join(summary) + "\n")
        with open(folder / "wire.txt", "w") as file:
            for call in self.witnessed:
                print(when(call.began), when(call.ended or math.inf), call, file=file)
            for said in self.said:
                way = f"{said.link} {'>' if said.up else '<'}"
                print(when(said.at), when(said.passed), way, said.message, file=file)
