"""Judges what clients read from published names, against what they had been told was published.

Each name has one writer, whose versions count up, so it must behave as one register: a read gives
no version older than one acknowledged or read before it began, and none that was not yet sent.
"""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from faults.plan import FORGETTING, MISTAKES
from faults.record import Call, Injected, Violation

STOPPING_SECONDS = 0.1  # in which a scheduler that is stopped for a copy may take one more change


def check_names(calls: Sequence[Call], injected: Sequence[Injected]) -> Iterator[Violation]:
    by_name: defaultdict[str, list[Call]] = defaultdict(list)
    for call in calls:
        by_name[call.name].append(call)
    forgettings = [each for each in injected if each.fault.kind in FORGETTING]
    for read in calls:
        if read.verb != "read" or read.ended is None:
            continue
        history = _History(by_name[read.name], forgettings)
        if read.version:
            current = history.current(read.began, read.ended)
            right = any((c.verb, c.version) == ("publish", read.version) for c in current)
        else:
            right = history.may_be_missing(read.began, read.ended)
        if not right:
            found = f"version {read.version}" if read.version else "nothing"
            least = history.least(read.began)
            yield Violation("stale-name", f"{read.name} gave {found} after version {least}")


class _History:
    """The calls on one name, and the starts from a wrong state folder that they met."""

    def __init__(self, calls: list[Call], forgettings: list[Injected]) -> None:
        self._calls = calls
        self._forgettings = forgettings

    def least(self, moment: float) -> int:
        """The latest version known by then. What a scheduler takes by mistake goes with it."""
        mistakes = [each for each in self._forgettings if each.fault.kind in MISTAKES]
        return max(
            (
                call.version
                for call in self._calls
                if (call.ended or math.inf) < moment
                and not any(each.overlaps(call.began, call.ended) for each in mistakes)
            ),
            default=0,
        )

    def current(self, began: float, ended: float) -> list[Call]:
        """The changes of which a read between these times may see any one."""
        least = self.least(began)
        changes = (call for call in self._calls if call.verb != "read")
        return [call for call in changes if call.began < ended and call.version >= least]

    def may_be_missing(self, began: float, ended: float) -> bool:
        """A wrong folder excuses that only if it lacks the name, until it is published again."""
        current = self.current(began, ended)
        if not self.least(began) or any(call.verb == "unpublish" for call in current):
            return True
        published = min((call.began for call in current), default=0)
        return any(
            self._lacks(each)
            for each in self._forgettings
            if each.began < ended and published < each.ended
            if began < each.ended or each.fault.kind not in MISTAKES
        )

    def _lacks(self, wrong: Injected) -> bool:
        if wrong.fault.manner == "empty":
            return True
        before = _History(self._calls, [e for e in self._forgettings if e.began < wrong.began])
        return before.may_be_missing(wrong.copied, wrong.copied + STOPPING_SECONDS)
