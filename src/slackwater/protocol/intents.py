"""Write intents: a writer has the scheduler record what it is about to commit, so that a later run
can tell whether it would commit something else. See journal/write-intents.md."""

from __future__ import annotations

from slackwater.protocol.base import Message


class Intent(Message):
    """From a task process to its worker, and on to the scheduler. The process waits meanwhile."""

    key: int
    target: int  # a digest of its name
    digest: int  # of what is to be put there


class IntentRecorded(Message):
    """The task's first intent for that target is durable."""

    intent: Intent
    is_first: bool  # or the same as the first
