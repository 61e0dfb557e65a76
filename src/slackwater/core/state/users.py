"""The people who share a cluster. Shares, quotas and ownership go by user, not by connection."""

from __future__ import annotations

from dataclasses import dataclass

import xxhash


@dataclass(slots=True, eq=False, repr=False)
class User:
    """One record for each name, however many clients use it."""

    name: str
    number: int = 0  # stands for the name in messages to workers; the same after any restart
    weight: float = 1.0  # its share of a contended resource, relative to other users'
    stored: int = 0  # bytes in the state folder
    retained: int = 0  # what it has used of its room for small results: see `Quota.may_keep`
    failures: int = 0  # what its tasks' failures take: see `Quota.fitted`
    saved: int = 0  # and of that for large ones: see `Quota.may_save`
    state_quota: int = 0  # most bytes in the state folder, if an operator has set it
    kept_quota: int = 0  # most bytes of its results on workers, likewise
    min_slots: int = 0  # that it gets before anyone else, and that are kept for it while it runs
    max_slots: int = 0  # that it may hold, or 0 for all
    ticket: int = 0  # names its token, or 0 if it has none


class Users(dict[str, User]):
    any_bounded = False  # some user has been given a least or a most number of slots

    def named(self, name: str) -> User:
        if name not in self:
            self[name] = User(name, number_of(name))
        return self[name]


def number_of(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode()) >> 1 or 1
