"""A worker's part in making truces and passing them on: see `protocol.truces`."""

from __future__ import annotations

from dataclasses import dataclass, field
from math import inf

from slackwater.config.limits import HOLD_SECONDS
from slackwater.core.worker.effects import Call
from slackwater.core.worker.store import Store
from slackwater.protocol.truces import NO_SEAT, Fence, Jury, Plea, Truce

SHORT_SHARE = 5 / 8  # of a lease or truce; with less left, two renewals have been missed
PLEA_SECONDS = 0.09  # between rounds of pleas, so one a tick
MOST_JURIES = 32  # earlier ones serve the workers that have yet to hear of a later


@dataclass(slots=True)
class _Standing:
    """What a worker knows under one jury."""

    jury: Jury | None = None
    floor: float = -inf  # the highest that it has heard of
    ends: float = -inf  # of the truce,
    unanimous: float = -inf  # and of the part that every juror has promised
    promised: float = -inf  # by itself, until then
    promises: dict[int, float] = field(default_factory=dict)  # that it has been given, by seat
    pleaded: float = -inf  # when


class Truces:
    """Sends nothing unless its own lease, or that of a worker which asks it, is running short.

    Jurors ask each other, and the rest ask workers that are nearer to the jury. Each passes on only
    what is left of a truce, so it ends everywhere before the promises that made it do.
    """

    def __init__(self, store: Store) -> None:
        self.needed_until = -inf  # by other workers, most likely
        self._store = store
        self._standings: dict[int, _Standing] = {}

    def appointed(self, jury: Jury) -> None:
        self._standing(jury.number).jury = jury

    def disconnected(self) -> None:
        """Other jurors are about to ask, if the scheduler has left them too."""
        for standing in self._standings.values():
            if (jury := standing.jury) and jury.seat != NO_SEAT and jury.peers:
                self.needed_until = self._store.now + jury.seconds * SHORT_SHARE

    def seek(self, number: int) -> tuple[float, float, float]:
        """That jury's `ends`, `unanimous` and `floor`. If it is short, a longer is asked for."""
        now, standing = self._store.now, self._standings.get(number)
        if standing is None or (jury := standing.jury) is None:
            return -inf, -inf, inf
        soonest = standing.unanimous if standing.unanimous > now else standing.ends
        is_short = soonest < now + SHORT_SHARE * jury.seconds
        if is_short and now >= standing.pleaded + PLEA_SECONDS and standing.floor < inf:
            standing.pleaded = now
            plea = Plea(number, now, jury.seat != NO_SEAT)
            self._store.effects += [Call(address, plea) for address in jury.peers]
            if plea.is_from_juror:
                self.heard(self.answer(plea))
        return standing.ends, standing.unanimous, standing.floor

    def answer(self, plea: Plea) -> Truce:
        now, standing = self._store.now, self._standings.get(plea.jury)
        if standing is None or (jury := standing.jury) is None:
            return Truce(plea.jury, plea.asked, -inf, -inf)
        if plea.is_from_juror and jury.seat != NO_SEAT:
            standing.promised = now + jury.seconds
            return Truce(plea.jury, plea.asked, jury.seconds, standing.floor, jury.seat)
        ends, unanimous, floor = self.seek(plea.jury)
        return Truce(plea.jury, plea.asked, ends - now, floor, NO_SEAT, unanimous - now)

    def asked(self, plea: Plea) -> Truce:
        """By another worker."""
        truce = self.answer(plea)
        self.needed_until = max(self.needed_until, self._store.now + truce.seconds)
        return truce

    def heard(self, truce: Truce) -> None:
        standing, ends = self._standings.get(truce.jury), truce.asked + truce.seconds
        if standing is None or standing.jury is None:
            return
        standing.floor = max(standing.floor, truce.floor)
        unanimous = truce.asked + truce.unanimous
        if truce.seat != NO_SEAT:
            promises, others = standing.promises, standing.jury.size // 2
            promises[truce.seat] = max(ends, promises.get(truce.seat, ends))
            ends = sorted(promises.values())[-1 - others] if len(promises) > others else -inf
            unanimous = min(promises.values()) if len(promises) == standing.jury.size else -inf
        standing.ends = max(standing.ends, ends)
        standing.unanimous = max(standing.unanimous, unanimous)

    def fence(self, fence: Fence) -> float:
        """Returns the seconds that are left of its promises, and for runs to end after them."""
        standing = self._standing(fence.jury)
        standing.floor = max(standing.floor, fence.floor)
        return max(standing.promised + HOLD_SECONDS - self._store.now, 0.0)

    def _standing(self, number: int) -> _Standing:
        standing = self._standings[number] = self._standings.pop(number, _Standing())
        if len(self._standings) > MOST_JURIES:
            del self._standings[next(iter(self._standings))]
        return standing
