"""Tasks that were refused. The scheduler never knew them, so it takes them for released."""

from __future__ import annotations

from collections.abc import Iterable
from itertools import islice

from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Collect, Detach, Publish, Submit
from slackwater.protocol.coordination import Append, Coordinate, Set

MOST_KEYS = 200_000  # past which the older half is forgotten


class Refusals:
    """Gives whatever needs a refused task the reason for that refusal, in place of DataLost."""

    def __init__(self) -> None:
        self._reasons: dict[int, Failure | Exception] = {}

    def __contains__(self, key: object) -> bool:
        return key in self._reasons

    def add(self, refused: Submit, reason: Failure | Exception, later: Iterable[object]) -> None:
        """`later` has the messages that were queued behind it."""
        if (count := len(self._reasons)) > MOST_KEYS:
            self._reasons = dict(islice(self._reasons.items(), count // 2, None))
        for spec in refused.tasks:
            keys = range(spec.key, spec.key + max(len(spec.sections or ()), 1))
            self._reasons.update(dict.fromkeys(keys, reason))
        for message in later:
            self.follow(message)

    def follow(self, message: object) -> None:
        """Notes the tasks that take a refused one."""
        if self._reasons and isinstance(message, Submit):
            for spec in message.tasks:
                if reason := self._reason(spec.deps):
                    self._reasons[spec.key] = reason

    def against(self, message: object) -> Failure | Exception | None:
        """Why it can't be granted: it asks for a refused task, or hands one on."""
        match message if self._reasons else None:
            case Collect(keys=keys) | Detach(keys=keys) | Publish(keys=keys):
                return self._reason(keys)
            case Coordinate(step=Set(item=item) | Append(item=item)):
                return self._reason(item.keys)
        return None

    def explain(self, keys: list[int], failure: Failure) -> Failure | Exception:
        """The true cause of a failure that the scheduler reports for these keys."""
        return (failure.cause is Cause.LOST and self._reason(keys)) or failure

    def _reason(self, keys: list[int]) -> Failure | Exception | None:
        return next(filter(None, map(self._reasons.get, keys)), None)
