"""The dashboard keys of users who have tokens of their own. Such a key names its user."""

from __future__ import annotations

import hmac


def key_for(cluster_key: str, user: str) -> str:
    """The cluster's own key can't be recovered from it."""
    proof = hmac.new(cluster_key.encode(), user.encode(), "sha256").hexdigest()[:32]
    return f"{proof}{user.encode().hex()}"


def viewer_of(cluster_key: str, offered: str) -> str | None:
    """The user whose key this is, or None for the cluster's own. Raises ValueError if neither."""
    user = bytes.fromhex(offered[32:]).decode() or None
    expected = cluster_key if user is None else key_for(cluster_key, user)
    if not (offered.isascii() and hmac.compare_digest(offered, expected)):
        raise ValueError("not a key to this dashboard")
    return user
