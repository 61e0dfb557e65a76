"""`client.datasets` can't be awaited, so with an asynchronous client it must act or refuse."""

import asyncio

from slackwater import Client


def test_an_assignment_publishes_or_raises(fleet):
    fleet.start(workers=0)

    async def assign():
        token = fleet.environment["SLACKWATER_TOKEN"]
        async with Client(fleet.address, token=token, asynchronous=True) as client:
            try:
                client.datasets["table"] = 1
            except TypeError:  # as on Dask
                return
            assert await client.list_datasets() == ["table"]

    asyncio.run(assign())
