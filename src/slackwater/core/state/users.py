"""The people who share a cluster. Shares, quotas and ownership go by user, not by connection."""

from __future__ import annotations

from dataclasses import dataclass


@dataclass(slots=True, eq=False, repr=False)
class User:
    """One record for each name, however many clients use it."""

    name: str
    number: int = 0  # stands for the name in messages to workers, until the scheduler restarts
    weight: float = 1.0  # its share of a contended resource, relative to other users'
    stored: int = 0  # bytes in the state folder


class Users(dict[str, User]):
    def named(self, name: str) -> User:
        if name not in self:
            self[name] = User(name, len(self) + 1)
        return self[name]
