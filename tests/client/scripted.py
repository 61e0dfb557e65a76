"""A stand-in scheduler that says only what a test tells it to."""

import asyncio
import queue
import threading

import msgspec
import uvloop

from slackwater.config.versions import versions
from slackwater.net.links import Purpose, listen
from slackwater.protocol.base import Ping
from slackwater.protocol.clients import ClientWelcome, FromClient, Value
from slackwater.protocol.transfers import ABSENT, Blob, Get, Put, PutDone
from slackwater.serialization import serialize

TOKEN = "a token for tests"
FRAMES = msgspec.msgpack.Decoder(list[FromClient])
REQUESTS = msgspec.msgpack.Decoder(Get | Put)


class Scripted:
    def __init__(self, port=0):
        self.welcome = ClientWelcome(1, 0, [versions()])
        self.heard = queue.Queue()
        self.hellos, self.puts, self.blobs = [], [], {}
        self.put_error, self.put_full = "", False
        self._loop = uvloop.new_event_loop()
        self._listener = self._loop.run_until_complete(
            listen("127.0.0.1", port, TOKEN, self._serve, max_connections=50)
        )
        self.address = f"127.0.0.1:{self._listener.port}"
        self._stop = asyncio.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def expect(self, kind):
        message = self.heard.get(timeout=20)
        assert type(message) is kind
        return message

    def say(self, *messages):
        self._loop.call_soon_threadsafe(lambda: self._control.send(list(messages)))

    def hang_up(self):
        self._loop.call_soon_threadsafe(self._control.abort)

    def keep(self, key, value, source=""):
        """Serves a value on data connections, and returns its description."""
        data = serialize(value)
        self.blobs[key, data.checksum()] = data.tobytes()
        return Value(key, data.size, data.checksum(), None, source)

    def close(self):
        self._loop.call_soon_threadsafe(self._stop.set)
        self._thread.join()

    def _run(self):
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stop.wait())
            self._listener.close()

    async def _serve(self, channel, purpose):
        if purpose is Purpose.CONTROL:
            self.hellos += await channel.receive(FRAMES)
            self._control = channel
            channel.send([self.welcome])
            await channel.pump(FRAMES, self._hear)
        while purpose is Purpose.DATA:
            request = await channel.receive(REQUESTS)
            if isinstance(request, Put):
                await channel.receive_into(memoryview(bytearray(request.size)))
                self.puts.append(request.key)
                channel.send(PutDone(self.put_error, self.put_full))
                continue
            for wanted in request.wanted:
                data = self.blobs.get(wanted)
                channel.send(Blob(ABSENT if data is None else len(data)))
                await channel.send_bytes(memoryview(data or b""))

    def _hear(self, frame):
        for message in frame:
            if not isinstance(message, Ping):
                self.heard.put(message)


def inline(key, value):
    data = serialize(value)
    return Value(key, data.size, data.checksum(), data.tobytes(), "")
