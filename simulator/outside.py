"""The world outside the cluster, and the deeds by which tasks change it.

A deed is written as a task would be. It yields the seconds that it takes. A run that is killed is
never resumed.
"""

from __future__ import annotations

from collections.abc import Generator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from simulator.clock import Clock, Violation
from slackwater.protocol.base import Fence

if TYPE_CHECKING:
    from simulator.work import Task

PIECE_SECONDS = 0.25  # of a run, between chances to be held or killed
SERVER_PATIENCE = 15.0  # with a reader that takes nothing
CUT_SHORT = -1  # the draw of a run whose server hung up

Doing = Generator[float, None, None]


class Overreached(Exception):
    """The gate kills a fenced run that is about to change what is older than itself."""


@dataclass(eq=False)
class Attempt:
    """One run of a task that has a deed."""

    task: Task
    clock: Clock
    inputs: list[int]  # their checksums
    seconds: float
    draw: int  # what its result depends on besides its inputs
    fence: Fence
    has_acted: bool = False
    has_open_file: bool = False
    longest_pause: float = 0.0

    def check_change(self) -> None:
        """Comes before each change to the world."""
        assert self.task.deed is not None
        if self.task.deed.is_reported and not self.task.is_repeatable:
            raise Violation(f"rule 1: {self.task} changed the world after it had finished")

    def gets_to_write(self, place: Place) -> bool:
        """What the gate does about a blind write."""
        self.has_acted = True
        deed = self.task.deed
        assert deed is not None
        if deed.is_seen and self.fence is Fence.REPLAY:
            return False
        if deed.is_seen and self.fence and self.task.key in place.entries:
            if deed.is_reported:
                raise Violation(f"rule 1: {self.task} was stopped, though a replay would do")
            raise Overreached
        return True

    def work(self, share: float) -> Doing:
        pieces = 1 + int(share * self.seconds / PIECE_SECONDS)
        piece = share * self.seconds / pieces
        for _ in range(pieces):
            due = self.clock.now + piece
            yield piece
            self.longest_pause = max(self.longest_pause, self.clock.now - due)


@dataclass
class Entry:
    """A file, or a task's rows in a table."""

    by: Attempt | None  # None if it was there before the job
    is_whole: bool = True
    cut_at: float = 0.0


@dataclass(eq=False)
class Place:
    """A folder or a table."""

    entries: dict[int, Entry] = field(default_factory=dict)  # by the key of the task


@dataclass(eq=False)
class Source:
    """Data that is refreshed in place."""

    day: int = 0


class Deed:
    is_seen = True  # by the gate, which misses a static program or a handle opened earlier
    leaves_files = sends = False
    is_reported = False  # a user has been told that its task has finished, or what that led to

    def do(self, run: Attempt) -> Doing:
        raise NotImplementedError


@dataclass
class Clear(Deed):
    """If the place is empty already, there is nothing to be seen of that."""

    place: Place
    is_seen: bool = True

    def do(self, run: Attempt) -> Doing:
        yield from run.work(0.5)
        run.has_acted = bool(self.place.entries)
        if run.has_acted and run.fence and self.is_seen:
            raise Overreached
        if run.has_acted:
            run.check_change()
        self.place.entries.clear()
        yield from run.work(0.5)


@dataclass
class Write(Deed):
    """Writes a file in place, so a run that is stopped leaves it visibly cut."""

    place: Place
    is_seen: bool = True
    leaves_files = True

    def do(self, run: Attempt) -> Doing:
        if not run.gets_to_write(self.place):
            yield from run.work(1.0)
            return
        run.check_change()
        run.has_open_file = True
        entry = self.place.entries[run.task.key] = Entry(run, False, run.clock.now)
        yield from run.work(0.9)
        run.check_change()
        entry.is_whole, run.has_open_file = True, False
        yield from run.work(0.1)


@dataclass
class Upload(Deed):
    """Writes an object, which appears when it is closed."""

    place: Place
    is_seen: bool = True
    leaves_files = True

    def do(self, run: Attempt) -> Doing:
        is_real = run.gets_to_write(self.place)
        yield from run.work(0.9)
        if is_real:
            run.check_change()
            self.place.entries[run.task.key] = Entry(run)
        yield from run.work(0.1)


@dataclass
class Append(Deed):
    """Adds rows to a table in one transaction. Its task is marked `once`."""

    place: Place
    is_seen: bool = True

    def do(self, run: Attempt) -> Doing:
        run.has_acted = True
        yield from run.work(0.5)
        if run.task.key in self.place.entries:
            raise Violation(f"rule 5: {run.task} added its rows twice")
        self.place.entries[run.task.key] = Entry(run)
        yield from run.work(0.5)


@dataclass
class Read(Deed):
    source: Source

    def do(self, run: Attempt) -> Doing:
        run.draw = self.source.day
        yield from run.work(1.0)


class Download(Deed):
    """Its server hangs up on an idle reader, which takes that for the end of the file."""

    def do(self, run: Attempt) -> Doing:
        yield from run.work(1.0)
        if run.longest_pause > SERVER_PATIENCE:
            run.draw = CUT_SHORT


class Query(Deed):
    """Reads by a POST, which looks like a change, and which every run repeats."""

    sends = True

    def do(self, run: Attempt) -> Doing:
        run.has_acted = True
        yield from run.work(1.0)
