"""Hashes a value as it would be pickled, without keeping its bytes."""

from __future__ import annotations

from typing import Any

from xxhash import xxh3_64

from slackwater.serialization import canonical
from slackwater.serialization.picklers import dump
from slackwater.serialization.storing import Storing


def fingerprint(value: Any) -> int | None:
    """Changes if the value does, within one process. None if the value can't be pickled."""
    try:
        return digest_of(value)
    except Exception:
        return None


def can_be_pickled(value: Any) -> bool:
    return fingerprint(value) is not None


def digest_of(value: Any, sort: bool = False, masked: canonical.Reducer | None = None) -> int:
    digest = xxh3_64()

    def start() -> Storing:
        digest.reset()
        (output := Storing(digest.update, False, can_be_pickled, masked)).mends_pickles = False
        return output

    for buffer in dump(value, start, sort).buffers:
        for part in buffer:
            digest.update(part)
    return digest.intdigest()
