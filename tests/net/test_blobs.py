import asyncio
import contextlib

import pytest

from slackwater.net.blobs import send_slowly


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
