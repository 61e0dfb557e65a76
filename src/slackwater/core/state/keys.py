"""Which tokens a scheduler accepts."""

from __future__ import annotations

from collections.abc import Iterable

from msgspec.structs import replace

from slackwater.core.state.records import Session
from slackwater.core.state.stored import StoredKeys
from slackwater.protocol.base import TASK_TICKET
from slackwater.protocol.tokens import (
    WORKER_TICKET,
    Keyring,
    derived,
    task_token,
    ticket_of,
    user_token,
    workers_token,
)

REMEMBERED_TOKENS = 16  # that were given at earlier starts


def digest_of(token: str) -> str:
    return derived(token, b"ended")


class Keys(Keyring):
    """Its `tokens` are the cluster's. They follow the state folder if that has ever had the one
    that this scheduler was given, so that no restart undoes a change. Any other takes their place:
    for this start, or after a restore for good.
    """

    def __init__(self, given: str = "") -> None:
        self.workers = Keyring()
        self.stored = StoredKeys()
        self.give(given)

    def give(self, token: str, is_chosen: bool = True) -> None:
        """One that the scheduler made for itself is not `chosen`, and ends no other."""
        self._given, self._is_chosen = token, is_chosen
        self.apply(self.stored)

    def apply(self, stored: StoredKeys) -> None:
        self.stored, given = stored, self._given
        is_known = given in stored.tokens or digest_of(given) in stored.ended
        self.tokens = stored.tokens if is_known or not given else [given]
        self.workers.tokens = list(map(workers_token, self.tokens))

    def accepted(self, ticket: int) -> dict[str, int]:
        if not ticket:
            return super().accepted(0) | dict.fromkeys(self.workers.tokens, WORKER_TICKET)
        keys = self.workers.tokens if ticket >= TASK_TICKET else [self.stored.users_key]
        tokens = [user_token(key, ticket) for key in (*keys, *self.tokens) if key]
        return dict.fromkeys([*tokens, *self.stored.outliving.get(ticket, ())], ticket)

    def passes(self, ticket: int) -> list[str]:
        """What a client with this ticket proves to workers."""
        return list(self.workers.accepted(ticket))

    def has_revoked(self, session: Session) -> bool:
        """Its user may have a new token by now, which undoes nothing."""
        return session.is_revoked or session.number in self.stored.barred

    def first(self, users_key: str, tickets: Iterable[int]) -> StoredKeys:
        """Up to version 0.5, users' tokens were made from the cluster's."""
        outliving = {each: [user_token(self.tokens[0], each)] for each in tickets}
        return StoredKeys(users_key, outliving=outliving)

    def digests(self) -> list[str]:
        """Of the tokens that have worked with this folder, and have not been ended."""
        found = {*self.stored.given, *map(digest_of, self.stored.tokens)}
        return sorted(found.difference(self.stored.ended))

    def with_given(self) -> StoredKeys:
        """A token that a restored backup never had is later than those that it had, so they end."""
        stored, digest = self.stored, digest_of(self._given)
        if self.tokens == stored.tokens or digest in stored.doubted:
            return stored
        if stored.doubted and self._is_chosen:
            ended = sorted({*stored.ended, *stored.doubted})
            return replace(stored, tokens=self.tokens, ended=ended, doubted=[])
        others = [each for each in stored.given if each != digest]
        return replace(stored, given=[*others, digest][-REMEMBERED_TOKENS:])

    def with_new(self, token: str) -> StoredKeys:
        return replace(self.stored, tokens=[token, *self.tokens], doubted=[])

    def without_former(self, tickets: Iterable[int], sessions: Iterable[int]) -> StoredKeys:
        """The tokens that were made from the former ones outlive them, for these holders."""
        newest, *former = self.stored.tokens
        before = self.stored.outliving
        made = [user_token(e, ticket) for ticket in tickets if ticket in before for e in former]
        made += [task_token(workers_token(e), number) for number in sessions for e in former]
        outliving: dict[int, list[str]] = {}
        for token in made:
            ticket = ticket_of(token)
            outliving[ticket] = sorted({token, *outliving.get(ticket, before.get(ticket, ()))})
        ended = [*self.stored.ended, *map(digest_of, former)]
        return replace(self.stored, tokens=[newest], ended=ended, outliving=outliving)
