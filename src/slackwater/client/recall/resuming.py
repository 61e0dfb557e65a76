"""How far a script's run has got with taking its earlier runs' tasks over.

It resumes for as long as it does what they did. Once it does anything else, it takes no more. If
any of their side effects is still unclaimed then, going on would mix two runs, so it is ended.
"""

from __future__ import annotations

import itertools
from array import array
from collections import Counter

from slackwater.client.recall.notes import Change, merged
from slackwater.protocol.recall import FORM_BYTES, Past
from slackwater.system.changes import CAUGHT_UP, START_OVER, tell_driver
from slackwater.system.versions import digest_of


class Resuming:
    def __init__(self, past: Past) -> None:
        if past.undone:
            tell_driver(START_OVER, past.undone)
        self.is_over = False
        self.notes = merged(past.notes)
        self.ranks = {id: at for at, id in enumerate(dict.fromkeys(self.notes.turns))}
        self.had_effects = bool(past.effects)
        self._keys, self._taken = array("q", past.keys), set[int]()
        self._unclaimed = set(array("q", past.effects))
        self._dropped: list[tuple[int, int]] = []
        self._repeats = Counter[bytes]()  # of the forms that it has looked for
        self._versions = set(self.notes.versions)
        self._written = {name for name, _ in self._versions}
        self._may_start_over = past.may_start_over
        self.claim(set(), set())

    @property
    def is_behind(self) -> bool:
        """Whether it has yet to come to a task that has had a side effect."""
        return bool(self._unclaimed)

    def repeats(self, names: list[bytes]) -> bytes:
        """See `Look.repeats`."""
        forms = [each[:FORM_BYTES] for each in names]
        counts = array("I", map(self._repeats.get, forms, itertools.repeat(0)))
        self._repeats.update(forms)
        return counts.tobytes()

    def claim(self, taken: set[int], replaced: set[int]) -> None:
        """New tasks take the places of those that are `replaced`."""
        self._taken |= taken
        self._dropped += ((key, key) for key in sorted(replaced))
        self._unclaimed -= taken | replaced
        if not self._unclaimed:
            tell_driver(CAUGHT_UP)

    def check(self, change: Change) -> None:
        """Making or removing a file that no earlier run wrote leaves their inputs as they were. One
        that the script appends to must be a log, so that is no reason to fail."""
        name = digest_of(change.name)
        is_same = (name, change.version) in self._versions
        is_harmless = change.is_new and name not in self._written
        if not (is_same or is_harmless or not (change.version or self._may_start_over)):
            self.end(f"it has changed {change.name} in a way that its earlier run may not have")

    def has_had(self, answers: list[tuple[int, int]]) -> bool:
        return self._versions.issuperset(answers)

    def check_read(self, name: str, changers: list[int]) -> None:
        """It would go by what is left to do, and be given the tasks that did the rest."""
        if not self._unclaimed.isdisjoint(changers):
            self.end(f"it has read {name}, which tasks that it has yet to come to have changed")

    def end(self, why: str) -> None:
        if self.is_over:
            return
        if self._unclaimed:
            tell_driver(START_OVER, why)
        for is_taken, keys in itertools.groupby(self._keys, self._taken.__contains__):
            if not is_taken:
                self._dropped.append(((span := list(keys))[0], span[-1]))
        self.is_over, self._keys, self._taken = True, array("q"), set()
        self._repeats.clear()

    def take_dropped(self) -> list[tuple[int, int]]:
        """For the next submission, which is the first that a later run could mix with these."""
        dropped, self._dropped = self._dropped, []
        return dropped
