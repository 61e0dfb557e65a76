"""Loopback proxies on every link, which cut them and write down what is said.

Addresses inside control messages are swapped for proxies' own, so each pair of processes has a
proxy to itself. A cut holds bytes back until it heals, as TCP would; a reset ends connections.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec.msgpack import Decoder, decode, encode

from faults.plan import SCHEDULER
from faults.record import Link, Record, Said
from slackwater.config.limits import KIB, PAGE
from slackwater.net.handshake import GREETING, PREAMBLE, PROOF_BYTES, TICKET, Flags, Purpose
from slackwater.net.links import format_address, parse_address
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Message
from slackwater.protocol.truces import Jury

CHUNK_BYTES = 256 * KIB
BULK_BYTES = 32 * KIB  # a chunk this large is a result's bytes
DECODERS: dict[tuple[bool, bool], Decoder[Any]] = {  # by (of a client, towards the scheduler)
    (True, True): Decoder(list[clients.FromClient]),
    (True, False): Decoder(list[clients.ToClient]),
    (False, True): Decoder(list[workers.FromWorker]),
    (False, False): Decoder(list[workers.ToWorker]),
}

Way = tuple[str, str]  # from, to
Parcel = tuple[bytes, list[Said]]


@dataclass(eq=False)
class _Flow:
    """One direction of a connection."""

    way: Way
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    parcels: asyncio.Queue[Parcel | None]


@dataclass
class _Throttle:
    """A machine's slow link. What crosses it in one direction takes turns, control messages too."""

    workers: list[str]
    rate: int
    free_at: dict[bool, float]  # by whether that is outwards

    async def carry(self, way: Way, size: int) -> None:
        if (out := way[0] in self.workers) != (way[1] in self.workers):
            now = time.monotonic()
            self.free_at[out] = max(self.free_at.get(out, now), now) + size / self.rate
            await asyncio.sleep(self.free_at[out] - now)


class Network:
    def __init__(self, record: Record, token: str) -> None:
        self.addresses: dict[str, str] = {}  # where each live server really listens
        self.detours: dict[str, str] = {}  # peers that are led to another scheduler
        self.corrupting: Counter[str] = Counter()  # senders whose results are being damaged
        self.on_passed: Callable[[Said], None] = lambda said: None
        self._record = record
        self._token = token.encode()
        self._cuts: Counter[Way] = Counter()
        self._resets: Counter[Way] = Counter()
        self._healed = asyncio.Event()
        self._throttle: _Throttle | None = None
        self._gates: dict[tuple[str, str, str], tuple[asyncio.Server, str]] = {}
        self._behind: dict[str, tuple[str, str]] = {}  # a gate's worker, and its real address
        self._flows: set[_Flow] = set()
        self._links: dict[Link, _Flow] = {}
        self._next_probe = 1  # in session 0, which no client has

    async def gate(self, source: str, target: str = SCHEDULER, real: str = "") -> str:
        """The address at which `source` reaches the scheduler, or one process of a worker."""
        if (source, target, real) not in self._gates:
            host = parse_address(real)[0] if real else "127.0.0.1"
            serve = partial(self._serve, source, target, real)
            server = await asyncio.start_server(serve, host, 0, limit=CHUNK_BYTES)
            address = format_address(host, server.sockets[0].getsockname()[1])
            self._gates[source, target, real] = server, address
            self._behind[address] = target, real
        return self._gates[source, target, real][1]

    @contextlib.contextmanager
    def cut(self, ways: list[Way], *, reset: bool = False) -> Iterator[None]:
        table = self._resets if reset else self._cuts
        table.update(ways)
        if reset:
            self.reset(ways)
        try:
            yield
        finally:
            table.subtract(ways)
            self._healed.set()
            self._healed = asyncio.Event()

    @contextlib.contextmanager
    def throttling(self, workers: list[str], rate: int) -> Iterator[None]:
        self._throttle = _Throttle(workers, rate, {})
        try:
            yield
        finally:
            self._throttle = None

    def reset(self, ways: list[Way]) -> None:
        for link, flow in self._links.items():
            if flow.way in ways:
                self._end(link, "reset")
        for flow in self._flows:
            if flow.way in ways:
                flow.writer.transport.abort()

    def close(self) -> None:
        for server, _ in self._gates.values():
            server.close()
        self.reset([flow.way for flow in self._flows])

    async def _passable(self, way: Way, size: int = 0) -> None:
        if self._throttle:
            await self._throttle.carry(way, size)
        while self._cuts[way]:
            await self._healed.wait()

    async def _serve(
        self,
        source: str,
        target: str,
        real: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        ended = (OSError, asyncio.IncompleteReadError, asyncio.CancelledError)
        with contextlib.closing(writer), contextlib.suppress(*ended):
            preamble = await reader.readexactly(PREAMBLE.size)
            await self._passable((source, target))
            # A dead server's port may be someone else's by now, so it is never dialled.
            address = self.addresses.get(target)
            if target == SCHEDULER:
                address = self.detours.get(source, address)
            if not address or real not in ("", address) or self._resets[source, target]:
                return
            far_reader, far_writer = await asyncio.open_connection(
                *parse_address(address), limit=CHUNK_BYTES
            )
            with contextlib.closing(far_writer):
                far_writer.write(preamble)
                up = _Flow((source, target), reader, far_writer, asyncio.Queue())
                down = _Flow((target, source), far_reader, writer, asyncio.Queue())
                self._flows |= {up, down}
                try:
                    _, _, purpose, flags, _ = PREAMBLE.unpack(preamble)
                    if purpose == Purpose.CONTROL:
                        await self._carry_control(up, down, address, Flags(flags))
                    else:
                        await asyncio.gather(self._carry_data(up), self._carry_data(down))
                finally:
                    self._flows -= {up, down}

    async def _carry_data(self, flow: _Flow) -> None:
        with contextlib.suppress(OSError):
            while chunk := await flow.reader.read(CHUNK_BYTES):
                await self._passable(flow.way, len(chunk))
                if self.corrupting[flow.way[0]] and len(chunk) >= BULK_BYTES:
                    self._record.exercised["corrupted chunks"] += 1
                    chunk = chunk[:PAGE] + bytes([chunk[PAGE] ^ 1]) + chunk[PAGE + 1 :]
                if flow.writer.is_closing():
                    break
                flow.writer.write(chunk)
                await flow.writer.drain()
        await self._passable(flow.way)
        flow.writer.close()

    async def _carry_control(self, up: _Flow, down: _Flow, scheduler: str, flags: Flags) -> None:
        link = Link(len(self._record.links), up.way[0], scheduler)
        self._record.links.append(link)
        self._links[link] = down
        await asyncio.gather(
            self._listen(link, up, [TICKET.size * (Flags.HAS_TICKET in flags) + PROOF_BYTES]),
            self._listen(link, down, [GREETING.size, PROOF_BYTES]),
            self._deliver(up),
            self._deliver(down),
        )

    async def _listen(self, link: Link, flow: _Flow, handshake: list[int]) -> None:
        """Reads on during a cut, so that the record has when each thing was said."""
        up = flow.way[1] == SCHEDULER
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            for size in handshake:
                flow.parcels.put_nowait((await self._read(flow, size), []))
            while True:
                size = int.from_bytes(await flow.reader.readexactly(4), "little")
                frame = await self._read(flow, size)
                if up and not link.said:
                    link.of_client = decode(frame)[0][0] == clients.ClientHello.__name__
                messages = DECODERS[link.of_client, up].decode(frame)
                now = time.monotonic()
                for message in messages:
                    await self._readdress(link.peer, message)
                self._post(link, flow, messages, now)
                if any(isinstance(each, workers.Health) and each.paused for each in messages):
                    self._probe(link)
        self._end(link, "peer" if up else "scheduler")
        flow.parcels.put_nowait(None)

    async def _read(self, flow: _Flow, size: int) -> bytes:
        data = await flow.reader.readexactly(size)
        if self._token in data:
            self._record.violate("token", f"it crossed the wire from {flow.way[0]}")
        return data

    async def _deliver(self, flow: _Flow) -> None:
        while True:
            parcels = [await flow.parcels.get()]
            parcels += [flow.parcels.get_nowait() for _ in range(flow.parcels.qsize())]
            await self._passable(flow.way, sum(len(each[0]) for each in parcels if each))
            for parcel in parcels:
                if parcel is None or flow.writer.is_closing():
                    return flow.writer.close()
                now = time.monotonic()
                flow.writer.write(parcel[0])
                for said in parcel[1]:
                    said.passed = now
                    self.on_passed(said)

    def _post(self, link: Link, flow: _Flow, messages: list[Message], now: float) -> None:
        frame = encode(messages)
        said = [Said(now, link, flow.way[1] == SCHEDULER, trimmed(each)) for each in messages]
        link.said += said
        self._record.said += said
        flow.parcels.put_nowait((len(frame).to_bytes(4, "little") + frame, said))

    def _probe(self, link: Link) -> None:
        """Offers a paused worker a task and a copy. Taking either makes it ask for `copy`."""
        task, copy = self._next_probe, self._next_probe + 1
        self._next_probe += 2
        run = workers.Run(task, 0, b"", [workers.Input(copy, PAGE, 1)], 1, 0, 0, False, 0)
        offers = [run, workers.Acquire(copy, PAGE, 1, False, True)]
        self._post(link, self._links[link], offers, time.monotonic())

    async def _readdress(self, peer: str, message: Message) -> None:
        match message:
            case workers.Register():
                self.addresses[peer] = message.address
                message.address = await self.gate(SCHEDULER, peer, message.address)
            case workers.Source(address=str(address)) if address:
                message.address = await self.gate(peer, *self._behind[address])
            case workers.Locate(failed=str(address)) if address:
                message.failed = await self.gate(SCHEDULER, *self._behind[address])
            case Jury():
                message.peers = [await self.gate(peer, *self._behind[p]) for p in message.peers]
            case clients.Collected():
                for value in message.values:
                    if value.source:
                        value.source = await self.gate(peer, *self._behind[value.source])

    @staticmethod
    def _end(link: Link, by: str) -> None:
        if not link.ended_by:
            link.ended, link.ended_by = time.monotonic(), by


def trimmed(message: Message) -> Message:
    """Without the bulk that no check reads."""
    match message:
        case workers.Run():
            message.payload = b""
            for each in message.inputs:
                each.data = each.data and b"."
        case workers.Done():
            message.data = message.data and b"."
        case workers.WorkerWelcome():
            message.certificate = b""
        case clients.Submit():
            for task in message.tasks:
                task.payload = b""
        case clients.Collected():
            for value in message.values:
                value.data = value.data and b"."
    return message
