"""Judges what clients read from published names, against what they had been told was published.

Each name has one writer, whose versions count up, so it must behave as one register: a read gives
no version older than one acknowledged or read before it began, and none that was not yet sent.
"""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence

from faults.plan import FORGETTING
from faults.record import Call, Injected, Violation


def check_names(calls: Sequence[Call], injected: Sequence[Injected]) -> Iterator[Violation]:
    # A scheduler that was started by mistake is replaced by the one that it displaced.
    mistakes = [each for each in injected if each.fault.kind == "mistake-state"]
    forgettings = [each for each in injected if each.fault.kind in FORGETTING]
    for read in calls:
        if read.verb != "read" or read.ended is None:
            continue
        same = [call for call in calls if call.name == read.name]
        least = max(
            (
                call.version
                for call in same
                if (call.ended or math.inf) < read.began
                and not any(_overlaps(call, mistake) for mistake in mistakes)
            ),
            default=0,
        )
        sent = [c for c in same if c.verb != "read" and c.began < read.ended and c.version >= least]
        if read.version:
            right = any((c.verb, c.version) == ("publish", read.version) for c in sent)
        else:
            gone = any(call.verb == "unpublish" for call in sent)
            # A folder that lacks the name says so, until the name is published again.
            since = min((call.began for call in sent), default=0)
            forgot = any(each.began < read.ended and since < each.ended for each in forgettings)
            right = gone or not least or forgot
        if not right:
            found = f"version {read.version}" if read.version else "nothing"
            yield Violation("stale-name", f"{read.name} gave {found} after version {least}")


def _overlaps(call: Call, fault: Injected) -> bool:
    return call.began < fault.ended and fault.began < (call.ended or math.inf)
