import asyncio

import pytest

from slackwater.runtime.scheduler import bulk


def test_a_small_frame_goes_before_the_next_of_each_large_graph():
    async def main():
        turns, order = bulk.BulkTurns(), []

        async def send(user, size, frames):
            for _ in range(frames):
                await turns.turn(user, size)
                order.append(user)

        large = [asyncio.create_task(send(user, 1_000, 2)) for user in "abcd"]
        await asyncio.sleep(0)
        large.pop().cancel()  # its client has gone
        await asyncio.gather(send("s", 10, 1), *large)
        return "".join(order)

    assert asyncio.run(main()) == "asabcbc"


def test_a_large_frame_of_garbage_ends_only_its_link():
    frame = bulk.UnlessLarge().decode(b"\xc1" * (bulk.LARGE_FRAME + 1))
    with pytest.raises(OSError, match="can't be decoded"):
        bulk.decoded(frame)
