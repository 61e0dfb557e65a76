"""The kinds of token, each a one-way function of the one above it.

    the cluster's token, for operators     the users' key, which never leaves the state folder
      the workers' token                     a user's token
        a task's token
        a user's pass, which opens only workers' ports

A *ticket* is the number in a token that says whose it is.
"""

from __future__ import annotations

import re

from slackwater.protocol.base import TASK_TICKET, Message

WORKER_TICKET = -2  # of a link to the scheduler that proved the workers' token
_USER_TOKEN = re.compile(r"user-([0-9a-f]{16})-[0-9a-f]{64}")
_WORKERS_TOKEN = re.compile(r"worker-[0-9a-f]{64}")


class Tokens(Message):
    """What opens workers' ports from now on, newest first. A worker says it back."""

    tokens: list[str]


class Keyring:
    """The tokens that a process proves and accepts. It has several while one is being replaced."""

    def __init__(self, *tokens: str) -> None:
        self.tokens = list(tokens)  # newest first

    def accepted(self, ticket: int) -> dict[str, int]:
        """What a peer that gives this ticket may prove, and the ticket that each stands for."""
        return {user_token(each, ticket) if ticket else each: ticket for each in self.tokens}


Token = str | Keyring


def keyring(token: Token) -> Keyring:
    return token if isinstance(token, Keyring) else Keyring(token)


def derived(key: str, purpose: bytes) -> str:
    import hmac  # which would add 3.5 MiB of OpenSSL to every task process

    return hmac.new(key.encode(errors="surrogateescape"), purpose, "sha256").hexdigest()


def workers_token(token: str) -> str:
    """The one that goes with a cluster's token. Any other kind of token is returned as it is."""
    return f"worker-{derived(token, b'workers')}" if is_operators(token) else token


def user_token(key: str, ticket: int) -> str:
    return f"user-{ticket:016x}-{derived(key, b'user %d' % ticket)}"


def task_token(workers: str, session: int) -> str:
    """For a client inside one of that session's tasks. It acts as that user, never as operator."""
    return user_token(workers, TASK_TICKET + session)


def ticket_of(token: str) -> int:
    """0 if it is neither a user's nor a task's."""
    match = _USER_TOKEN.fullmatch(token)
    return int(match[1], 16) if match else 0


def is_operators(token: str) -> bool:
    return not (ticket_of(token) or _WORKERS_TOKEN.fullmatch(token))
