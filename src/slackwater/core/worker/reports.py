"""How a worker's runs ended, kept until a scheduler has that on record.

The other end is `core.scheduler.workers.recording`.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Container

from msgspec import Struct

from slackwater.config.limits import MIB
from slackwater.protocol.base import ScriptEnded
from slackwater.protocol.tasks import Done, Erred, Recorded

RECENT_RESULTS = 1_024  # are kept even so, for a scheduler that starts from a backup
MOST_UNRECORDED_BYTES = 2 * MIB
ASKED_SHARE = 8  # it asks once this fraction of those has gathered
REPORT_BYTES = 256  # beside its contents


class Unrecorded(Struct, frozen=True):
    """What a worker that stops leaves in its spill folder, for the next one there to report."""

    finished: tuple[Done, ...] = ()
    erred: tuple[Erred, ...] = ()
    scripts_ended: tuple[ScriptEnded, ...] = ()


class Reports:
    """Each greeting repeats them, since any link, scheduler or write may have been lost."""

    def __init__(self) -> None:
        self.finished: deque[Done] = deque()
        self._erred: dict[int, tuple[int, Erred]] = {}  # by key, with its place
        self._scripts: list[tuple[int, ScriptEnded]] = []  # with their places
        self._places: deque[int] = deque()  # of those that have finished
        self._place = self._asked = self._recorded = 0  # in the bytes of all that there have been
        self._has_news = False  # an error or a script's end, which it asks about at once

    @property
    def erred(self) -> list[Erred]:
        return [report for _, report in self._erred.values()]

    @property
    def scripts_ended(self) -> list[ScriptEnded]:
        return [report for _, report in self._scripts]

    @property
    def are_too_many(self) -> bool:
        """If so, no task may start."""
        return self._place - self._recorded >= MOST_UNRECORDED_BYTES

    def unrecorded(self, copies: Container[int]) -> Unrecorded:
        """A finish is of no use without its copy."""
        finished = zip(self._places, self.finished, strict=True)
        unheard = (done for place, done in finished if place > self._recorded)
        of_use = tuple(done for done in unheard if done.key in copies)
        return Unrecorded(of_use, tuple(self.erred), tuple(self.scripts_ended))

    def inherit(self, left: Unrecorded) -> None:
        for done in left.finished:
            self.add_finish(done)
        for erred in left.erred:
            self.add_error(erred)
        for ended in left.scripts_ended:
            self.add_script_end(ended)

    def add_finish(self, done: Done) -> None:
        size = len(done.data or b"") + len(done.progress) + len(done.wrote) + len(done.read)
        self._place += REPORT_BYTES + size
        self.finished.append(done)
        self._places.append(self._place)
        self._forget_finishes()

    def add_error(self, erred: Erred) -> None:
        failure = erred.failure
        size = len(failure.text) + len(failure.exception) + len(failure.traceback)
        self._place += REPORT_BYTES + size
        self._erred[erred.key], self._has_news = (self._place, erred), True

    def add_script_end(self, ended: ScriptEnded) -> None:
        self._place += REPORT_BYTES + sum(len(data) for _, data in ended.pieces)
        self._scripts.append((self._place, ended))
        self._has_news = True

    def sent_again(self, key: int) -> None:
        """Its scheduler has decided on another run."""
        self._erred.pop(key, None)

    def connected(self) -> None:
        """No answer is coming to what it has asked."""
        self._asked, self._has_news = self._recorded, bool(self._erred or self._scripts)

    def question(self) -> Recorded | None:
        """To follow all the reports so far, if it is time."""
        has_many = ASKED_SHARE * (self._place - self._asked) >= MOST_UNRECORDED_BYTES
        if not (has_many or self._has_news):
            return None
        self._asked, self._has_news = self._place, False
        return Recorded(self._place)

    def recorded(self, answer: Recorded) -> None:
        self._recorded = answer.place
        self._scripts = [each for each in self._scripts if each[0] > answer.place]
        self._erred = {key: each for key, each in self._erred.items() if each[0] > answer.place}
        self._forget_finishes()

    def _forget_finishes(self) -> None:
        while len(self.finished) > RECENT_RESULTS and self._places[0] <= self._recorded:
            self.finished.popleft()
            self._places.popleft()
