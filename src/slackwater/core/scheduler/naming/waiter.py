"""A step of `protocol.coordination` that has yet to be answered."""

from __future__ import annotations

from dataclasses import dataclass
from math import inf

from slackwater.core.state.records import Session
from slackwater.protocol import coordination as steps
from slackwater.protocol.coordination import receipt_number

Line = tuple[str, type]  # a name, and a kind of step


@dataclass(slots=True, eq=False)
class Waiter:
    session: Session
    request: int
    step: steps.Step
    deadline: float
    short_since: float = inf  # when the state folder first had no room for it

    @property
    def number(self) -> int:
        return receipt_number(self.session.number, self.request)

    @property
    def lines(self) -> list[Line]:
        """Where it waits its turn. Those who add to a list don't wait behind those who take."""
        step = self.step
        if isinstance(step, steps.Acquire):
            return [(name, steps.Acquire) for name in dict.fromkeys(step.names)]
        match step:
            case steps.Append() | steps.Read():
                return [(step.name, type(step))]
            case steps.Take(name, count) if count:
                return [(name, steps.Take)]
        return []
