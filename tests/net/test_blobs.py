import asyncio
import contextlib
import socket

import pytest
from xxhash import xxh3_64_intdigest

from slackwater.net.blobs import receive_result, send_slowly
from slackwater.net.channel import wrap
from slackwater.protocol.base import as_checksum
from slackwater.protocol.transfers import Blob


def test_a_cancelled_send_closes_a_source_that_is_still_reading():
    closed = []

    async def source():
        try:
            await asyncio.Event().wait()
            yield memoryview(b"never")
        finally:
            closed.append(True)

    async def serve():
        async with contextlib.aclosing(source()) as pieces:
            await send_slowly(None, 5, pieces)

    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(serve(), 0.01))
    assert closed == [True]


@pytest.mark.parametrize("from_disk", [False, True])
def test_only_a_result_from_memory_measures_the_link(from_disk):
    data, timed = b"result", []

    async def pieces():
        yield memoryview(data)

    async def main():
        with socket.create_server(("127.0.0.1", 0)) as server:  # only TCP can be corked
            ends = socket.create_connection(server.getsockname()), server.accept()[0]
        ours, theirs = [await wrap(each) for each in ends]
        if from_disk:
            await send_slowly(theirs, len(data), pieces())
        else:
            theirs.send(Blob(len(data)))
            await theirs.send_bytes(memoryview(data))
        view, checksum = memoryview(bytearray(len(data))), as_checksum(xxh3_64_intdigest(data))
        assert await receive_result(ours, view, checksum, lambda size, _: timed.append(size))
        ours.abort()
        theirs.abort()

    asyncio.run(main())
    assert timed == ([] if from_disk else [len(data)])
