"""The dashboard's keys. That of a user with a token of their own names that user."""

from __future__ import annotations

import hmac
from collections.abc import Callable, Iterable

from slackwater.protocol.tokens import derived


def dashboard_key(token: str) -> str:
    """Opens the dashboard and metrics. It can't run code, and does not reveal the token."""
    return derived(token, b"slackwater dashboard key")[:32]


def key_for(cluster_key: str, user: str, ticket: int) -> str:
    """The cluster's own key can't be recovered from it. It lasts as long as that ticket."""
    claim = f"{ticket:016x}{user.encode().hex()}"
    return hmac.new(cluster_key.encode(), claim.encode(), "sha256").hexdigest()[:32] + claim


def viewer_of(sources: Iterable[str], offered: str, accepts: Callable[[int], bool]) -> str | None:
    """The user whose key this is, or None for the cluster's own. Raises ValueError if neither.

    `sources` are the tokens and keys that it may have been made from.
    """
    ticket, user = int(offered[32:48] or "0", 16), bytes.fromhex(offered[48:]).decode() or None
    for key in map(dashboard_key, filter(None, sources)):
        expected = key if user is None else key_for(key, user, ticket)
        if offered.isascii() and hmac.compare_digest(offered, expected) and accepts(ticket):
            return user
    raise ValueError("not a key to this dashboard")
