"""What workers and clients share: staying connected to the scheduler."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import msgspec

from simulator.clock import Process
from simulator.network import Socket

if TYPE_CHECKING:
    from simulator.world import Host, World

RECONNECT_SECONDS = 0.3


class Peer(Process):
    decoder: msgspec.msgpack.Decoder[Any]

    def __init__(self, world: World, name: str, host: Host) -> None:
        super().__init__(world.clock, name)
        self.world = world
        self.host = host
        self.socket: Socket | None = None
        self.after(world.network.delay(), self._connect)
        self.after(world.pace.heartbeat * world.random.random(), self._beat)

    def crash(self, silently: bool = False) -> None:
        self.alive = False
        if self.socket is not None:
            self.socket.close(flush=False, silently=silently)

    def hang_up(self) -> None:
        """Aborts the connection, and soon makes another."""
        if self.socket is not None:
            self.socket.close(flush=False)
            self._ended(self.socket)

    def greet(self) -> None:
        raise NotImplementedError

    def heartbeat(self) -> None:
        raise NotImplementedError

    def receive(self, messages: list[Any]) -> None:
        raise NotImplementedError

    def disconnected(self) -> None:
        raise NotImplementedError

    def _connect(self) -> None:
        network, scheduler = self.world.network, self.world.scheduler
        if not network.can_talk(self, scheduler):
            self.after(RECONNECT_SECONDS, self._connect)
            return
        self.socket = Socket(network, self, self.decoder, self._receive, self._ended)
        scheduler.accept(self.socket)
        self.greet()

    def _receive(self, socket: Socket, messages: list[Any]) -> None:
        self.receive(messages)

    def _ended(self, socket: Socket) -> None:
        self.socket = None
        self.disconnected()
        self.after(RECONNECT_SECONDS * self.world.random.random(), self._connect)

    def _beat(self) -> None:
        pace = self.world.pace
        self.after(pace.heartbeat, self._beat)
        if self.socket is not None:
            self.socket.silence += pace.heartbeat
            if self.socket.silence > pace.silence:
                self.hang_up()
            else:
                self.heartbeat()
