"""Sends once a large argument that a loop of `submit` calls passes again and again."""

from __future__ import annotations

import time

from xxhash import xxh3_128

from slackwater.client.session.holds import Lease
from slackwater.serialization import Serialized

MOST_REMEMBERED = 32
KEEP_SECONDS = 1.0  # after its latest call

Name = tuple[int, bytes]


def name_of(job: int, data: Serialized) -> Name:
    """Jobs share nothing, as one may be cancelled without the other."""
    digest = xxh3_128()
    for part in data.parts:
        digest.update(part)
    return job, digest.digest()


class Repeats:
    """An argument's literal is held from its second call on. Safe to use from any thread."""

    def __init__(self) -> None:
        self._seen: dict[Name, tuple[Lease | None, float]] = {}

    def __contains__(self, name: Name) -> bool:
        return name in self._seen

    def held(self, name: Name) -> Lease | None:
        lease, _ = self._seen.get(name, (None, 0.0))
        return lease if lease and lease.hold.failure is None else None

    def note(self, name: Name, lease: Lease | None) -> None:
        """Once its call has been sent."""
        self._seen[name] = lease, time.monotonic()
        if len(seen := self._seen.copy()) > MOST_REMEMBERED:
            self._seen.pop(min(seen, key=lambda each: seen[each][1]), None)

    def forget(self, older_than: float = KEEP_SECONDS) -> None:
        for name, (_, used_at) in self._seen.copy().items():
            if time.monotonic() - used_at >= older_than:
                self._seen.pop(name, None)
