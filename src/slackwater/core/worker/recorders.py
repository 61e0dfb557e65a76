"""What a spill folder notes of schedulers, so that a later worker can tell an old state folder."""

from __future__ import annotations

from msgspec import Struct
from msgspec.structs import replace

from slackwater.protocol.stamps import latest_cancellations

REMEMBERED = 64


class Recorders(Struct, frozen=True):
    """By schedulers' instances. Each change gives a new one."""

    heirs: dict[int, int] = {}  # the latest whose folder had all of that one's work
    stamps: dict[int, int] = {}  # the newest that it announced
    cancelled: dict[int, int] = {}  # by any of them: see Stamps

    def succeeded(self, former: list[int], heir: int) -> Recorders:
        heirs = {each: heir if to in former else to for each, to in self.heirs.items()}
        return replace(self, heirs=_latest(heirs | dict.fromkeys(former, heir)))

    def heard(self, instance: int, stamp: int) -> Recorders:
        stamp = max(stamp, self.stamps.get(instance, 0))
        return replace(self, stamps=_latest(self.stamps | {instance: stamp}))

    def with_cancelled(self, jobs: dict[int, int]) -> Recorders:
        return replace(self, cancelled=latest_cancellations(self.cancelled, jobs))

    def merged(self, other: Recorders) -> Recorders:
        both = replace(
            self.with_cancelled(other.cancelled), heirs=_latest(other.heirs | self.heirs)
        )
        for instance, stamp in other.stamps.items():
            both = both.heard(instance, stamp)
        return both


def _latest(table: dict[int, int]) -> dict[int, int]:
    return dict(list(table.items())[-REMEMBERED:])
