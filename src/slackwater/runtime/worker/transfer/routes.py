"""What a worker's fetches and gathers share: the ways to its peers, and its waits for them."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from slackwater.net.addresses import machine_of
from slackwater.protocol.post import GetByPost
from slackwater.protocol.tokens import Token
from slackwater.protocol.workers import Awaited
from slackwater.runtime.worker.transfer.detours import Detours
from slackwater.runtime.worker.transfer.post import PostBox
from slackwater.runtime.worker.transfer.senders import Senders


@dataclass(slots=True, eq=False)
class Wait:
    size: int = 0  # that it has brought


class Routes:
    def __init__(
        self, token: Token, report: Callable[[Awaited], None], post: Callable[[GetByPost], None]
    ) -> None:
        self.address = ""  # this worker's own
        self.senders = Senders(report)
        self.detours = Detours(token)
        self.post = PostBox(post)

    def is_far(self, address: str) -> bool:
        """Whether it is a worker's on another machine."""
        return bool(address) and machine_of(address) != machine_of(self.address)

    def was_relayed(self, holder: str, is_news: bool) -> None:
        """The scheduler has delivered its bytes. It `is_news` if a link to it has just failed."""
        if is_news:
            self.detours.add(holder)
        if self.is_far(holder):
            self.senders.relayed(holder)

    @contextlib.contextmanager
    def waiting(self, holder: str, target: str) -> Iterator[Wait]:
        """For a holder's link or bytes, which are asked of `target`: itself or the scheduler."""
        wait = Wait()
        if self.is_far(holder):
            self.senders.begin(wait, holder)
        try:
            yield wait
            self.senders.end(wait, target == holder, wait.size)
        finally:
            self.senders.end(wait, arrived=False)
