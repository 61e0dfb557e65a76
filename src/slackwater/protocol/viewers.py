"""The dashboard keys of users who have tokens of their own. Such a key names its user."""

from __future__ import annotations

import hmac
from collections.abc import Callable


def key_for(cluster_key: str, user: str, ticket: int) -> str:
    """The cluster's own key can't be recovered from it. It lasts as long as that ticket."""
    claim = f"{ticket:016x}{user.encode().hex()}"
    return hmac.new(cluster_key.encode(), claim.encode(), "sha256").hexdigest()[:32] + claim


def viewer_of(cluster_key: str, offered: str, accepts: Callable[[int], bool]) -> str | None:
    """The user whose key this is, or None for the cluster's own. Raises ValueError if neither."""
    ticket, user = int(offered[32:48] or "0", 16), bytes.fromhex(offered[48:]).decode() or None
    expected = cluster_key if user is None else key_for(cluster_key, user, ticket)
    if not (offered.isascii() and hmac.compare_digest(offered, expected) and accepts(ticket)):
        raise ValueError("not a key to this dashboard")
    return user
