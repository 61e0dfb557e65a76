"""Data connections: moving one result from a worker or the scheduler to whoever asks."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING

from simulator.clock import Pipe, Process
from slackwater.config.limits import STALL_SECONDS

if TYPE_CHECKING:
    from simulator.world import Host, World


@dataclass(slots=True, eq=False, repr=False)
class Transfer:
    """`done` is called once, in the receiver, with whether the right bytes arrived."""

    world: World
    receiver: Process
    host: Host
    key: int
    checksum: int
    done: Callable[[bool], None]
    over: bool = False
    by_way_of: Process | None = None

    def __repr__(self) -> str:
        return f"<transfer of key {self.key} to {self.receiver.name}>"

    def start(self, address: str) -> None:
        world = self.world
        sender = world.addresses.get(address) if address else world.scheduler
        if sender is None:
            self.end(False, world.network.delay())
            return
        sender.after(world.network.delay(), self._request, sender.serve, sender)
        self.receiver.after(STALL_SECONDS, self._watch, sender)

    def pipes(self, source: Host) -> list[Pipe]:
        return [source.loopback] if source is self.host else [source.outward, self.host.inward]

    def seconds(self, source: Host, size: int) -> float:
        """Books the links for the bytes."""
        return max(pipe.carry(size) for pipe in self.pipes(source))

    def sent(self, sender: Process, intact: bool) -> None:
        if self._reaches(sender):
            self.end(intact, self.world.network.delay())
        else:
            self.end(False, STALL_SECONDS)

    def end(self, intact: bool, delay: float) -> None:
        if not self.over:
            self.over = True
            self.receiver.after(delay, self.done, intact)

    def _reaches(self, sender: Process) -> bool:
        can_talk, relay = self.world.network.can_talk, self.by_way_of
        if relay is None:
            return can_talk(sender, self.receiver)
        return can_talk(sender, relay) and can_talk(relay, self.receiver)

    def _request(self, serve: Callable[[Transfer], None], sender: Process) -> None:
        if not self.over and self._reaches(sender):
            serve(self)
        else:
            self.end(False, STALL_SECONDS)

    def _watch(self, sender: Process) -> None:
        if not self._reaches(sender):
            self.end(False, 0.0)
        elif not self.over:
            self.receiver.after(STALL_SECONDS, self._watch, sender)
