"""Write intents: a writer has the scheduler record what it is about to commit, so that a later run
can tell whether it would commit something else. See journal/write-intents.md."""

from __future__ import annotations

from slackwater.protocol.base import Message


class Intent(Message):
    """From a task process to its worker, and on to the scheduler. The process waits meanwhile."""

    key: int
    target: int = 0  # a digest of its name
    digest: int = 0  # of what is to be put there
    targets: list[str] = []  # instead, of a write that is to run in the task: see `WritersEnded`
    since: float = 0.0  # as the last answer for those had it
    announced: list[str] = []  # as in `WritersEnded`
    has_ended: bool = False  # instead: none of the writes that it has named is going on


class IntentRecorded(Message):
    """The task's first intent for that target is durable."""

    intent: Intent
    is_first: bool = True  # or the same as the first
    left: list[str] = []  # what `targets` must wait for, in which case nothing is recorded
    since: float = 0.0  # when they were first asked for
    refusal: str = ""
