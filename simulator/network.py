"""Control connections that behave like TCP: ordered, delayed at will, and stalled by cuts."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Callable, Sequence
from random import Random
from typing import Any

import msgspec

from simulator.clock import Clock, Process

ANYONE = "*"
LONGEST_TRACE = 2_000  # characters of one message
_encode = msgspec.msgpack.Encoder().encode


class Network:
    def __init__(self, clock: Clock, random: Random) -> None:
        self.clock = clock
        self.latency = 0.0002
        self.hiccups = 0.0  # the share of frames that are held up
        self.longest_hiccup = 0.2
        self.trace: Callable[[str], None] | None = None
        self._random = random
        self._cuts: Counter[tuple[str, str]] = Counter()
        self._stalled: dict[Socket, None] = {}

    def delay(self) -> float:
        roll = self._random.random()
        if roll < self.hiccups:
            return self.latency + self.longest_hiccup * self._random.random() ** 2
        return self.latency * (1 + roll)

    def cut(self, sender: str, receiver: str) -> None:
        """Stops one direction, until a matching `heal`. Either name may be ANYONE."""
        self._cuts[sender, receiver] += 1

    def heal(self, sender: str, receiver: str) -> None:
        self._cuts -= Counter([(sender, receiver)])
        stalled, self._stalled = self._stalled, {}
        for socket in stalled:
            socket.owner.after(self.delay(), socket.deliver)

    def is_cut(self, sender: str, receiver: str) -> bool:
        cuts = self._cuts
        return bool(cuts) and (
            (sender, receiver) in cuts or (sender, ANYONE) in cuts or (ANYONE, receiver) in cuts
        )

    def can_talk(self, one: Process, other: Process) -> bool:
        cut = self.is_cut(one.name, other.name) or self.is_cut(other.name, one.name)
        return one.responsive and other.responsive and not cut

    def stall(self, socket: Socket) -> None:
        self._stalled[socket] = None


class Socket:
    """One end of a connection. Frames really are encoded, so that no object is shared."""

    peer: Socket

    def __init__(
        self,
        network: Network,
        owner: Process,
        decoder: msgspec.msgpack.Decoder[Any],
        receive: Callable[[Socket, list[Any]], None],
        ended: Callable[[Socket], None],
    ) -> None:
        self.owner = owner
        self.closed = False
        self.silence = 0.0  # counted up by the owner, and reset by every frame
        self._network = network
        self._decoder = decoder
        self._receive = receive
        self._ended = ended
        self._inbox: deque[tuple[float, bytes | None]] = deque()

    def join(self, other: Socket) -> None:
        self.peer, other.peer = other, self

    def send(self, messages: Sequence[object]) -> None:
        if not self.closed:
            self.peer._expect(_encode(messages))

    def close(self, *, flush: bool = True, silently: bool = False) -> None:
        """Without `flush`, the latest frames are lost. A machine that loses power is silent."""
        if self.closed:
            return
        self.closed = True
        inbox = self.peer._inbox
        for _ in range(0 if flush else (len(inbox) + 1) // 2):
            inbox.pop()
        if not silently:
            self.peer._expect(None)

    def unread(self) -> list[Any]:
        """What was sent to this end, and has not been delivered."""
        return [each for _, frame in self._inbox if frame for each in self._decoder.decode(frame)]

    def deliver(self) -> None:
        network, inbox = self._network, self._inbox
        if self.closed or not inbox or inbox[0][0] > network.clock.now:
            return
        if network.is_cut(self.peer.owner.name, self.owner.name):
            network.stall(self)
            return
        frame = inbox.popleft()[1]
        if inbox:
            network.clock.at(max(inbox[0][0], network.clock.now), self.owner, self.deliver)
        if frame is None:
            self.closed = True
            self._ended(self)
            return
        self.silence = 0.0
        messages = self._decoder.decode(frame)
        if network.trace is not None:
            for message in messages:
                network.trace(
                    f"{self.peer.owner.name} > {self.owner.name}: {repr(message)[:LONGEST_TRACE]}"
                )
        self._receive(self, messages)

    def _expect(self, frame: bytes | None) -> None:
        clock = self._network.clock
        arrival = clock.now + self._network.delay()
        if not self._inbox:
            clock.at(arrival, self.owner, self.deliver)
        self._inbox.append((arrival, frame))
