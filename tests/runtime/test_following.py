"""Both ends of a Follow, on real sockets."""

import asyncio
import random
import socket

import xxhash
from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Busy, Copy
from slackwater.net.bulk import Threads
from slackwater.net.channel import wrap
from slackwater.protocol.base import as_checksum
from slackwater.protocol.transfers import Follow, Piece
from slackwater.runtime.worker.transfer.broadcast import Arrival, pass_on, pass_on_from_disk, watch

DATA = random.Random(1).randbytes(4 * MIB + 123) + b"this part is compressed " * (MIB // 8)
CHECKSUM = as_checksum(xxhash.xxh3_64_intdigest(DATA))


class Node:
    def __init__(self, data=None):
        self.bytes = bytearray(data or len(DATA))
        busy = Busy.NO if data else Busy.FETCHING
        self.copy = Copy(1, len(DATA), CHECKSUM, ready=bool(data), busy=busy)
        self.arrival = Arrival(self.copy, memoryview(self.bytes))

    async def serve(self, channel, start):
        await pass_on(channel, self.arrival, memoryview(self.bytes), start, worth=1.0)

    async def follow(self, serve):
        ours, theirs = [await wrap(each) for each in socket.socketpair()]
        ours.threads = theirs.threads = Threads(1)

        async def answer():
            await serve(theirs, (await theirs.receive(Decoder(Follow))).start)
            theirs.close()

        answering = asyncio.create_task(answer())
        try:
            self.copy.ready = await self.arrival.follow(ours)
        except ConnectionError:
            pass
        finally:
            answering.cancel()
            ours.abort()
            theirs.abort()
        return self.copy.ready


def breaks_after(size):
    async def serve(channel, start):
        for at in range(start, size, MIB):
            channel.send(Piece(at, len(piece := DATA[at : min(at + MIB, size)]), len(DATA)))
            await channel.send_bytes(memoryview(piece))

    return serve


def run(main):
    asyncio.run(asyncio.wait_for(main(), 60))


def test_bytes_are_passed_on_before_they_have_all_come_and_kept_when_the_sender_breaks():
    async def main():
        relay, last, starts = Node(), Node(), []
        following = asyncio.create_task(last.follow(relay.serve))
        assert not await relay.follow(breaks_after(3 * MIB))
        while last.arrival.arrived < 3 * MIB:
            await asyncio.sleep(0.01)

        async def holder(channel, start):
            starts.append(start)
            await Node(DATA).serve(channel, start)

        assert await relay.follow(holder) and await following
        assert starts == [3 * MIB] and last.bytes == DATA

    run(main)


def test_a_bad_byte_fails_the_relay_and_its_follower_begins_afresh():
    async def main():
        relay, last = Node(), Node()
        following = asyncio.create_task(last.follow(relay.serve))
        assert not await relay.follow(Node(b"?" + DATA[1:]).serve)
        assert not following.done()
        assert await relay.follow(Node(DATA).serve) and await following
        assert last.bytes == DATA

    run(main)


def test_a_follower_is_let_go_when_the_relay_gives_its_copy_up():
    async def main():
        relay = Node()
        following = asyncio.create_task(Node().follow(relay.serve))
        await relay.follow(breaks_after(MIB))
        relay.copy.busy = Busy.NO
        assert not await following

    run(main)


def test_the_rest_can_come_from_a_copy_on_disk():
    async def pieces():
        for start in range(0, len(DATA), MIB):
            yield memoryview(DATA)[start : start + MIB]

    async def main():
        node = Node()
        await node.follow(breaks_after(2 * MIB + 5))
        assert not node.arrival.waited
        assert await node.follow(lambda link, at: pass_on_from_disk(link, len(DATA), pieces(), at))
        assert node.bytes == DATA and node.arrival.waited

    run(main)


def test_a_silent_sender_is_complained_of():
    async def main():
        complaints = asyncio.Queue()
        watching = asyncio.create_task(watch(Node().arrival, 1e6, complaints.put_nowait))
        assert await complaints.get() is True
        watching.cancel()

    run(main)
