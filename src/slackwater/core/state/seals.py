"""Text that workers keep for a scheduler, and that only its state folder's key opens."""

from __future__ import annotations

import hashlib
import hmac

_TAG_BYTES = 32


def sealed(key: str, text: bytes) -> bytes:
    """The text's own tag is its nonce, as in SIV, so the core needs no chance."""
    tag = _tag(key, text)
    return tag + _masked(key, tag, text)


def opened(key: str, seal: bytes) -> bytes | None:
    """None unless it was sealed with this key."""
    text = _masked(key, tag := seal[:_TAG_BYTES], seal[_TAG_BYTES:])
    return text if hmac.compare_digest(tag, _tag(key, text)) else None


def _tag(key: str, text: bytes) -> bytes:
    return hmac.digest(key.encode(), b"seal " + text, "sha256")


def _masked(key: str, tag: bytes, text: bytes) -> bytes:
    stream = hashlib.shake_256(hmac.digest(key.encode(), b"mask " + tag, "sha256")).digest(
        len(text)
    )
    return bytes(one ^ other for one, other in zip(text, stream, strict=True))
