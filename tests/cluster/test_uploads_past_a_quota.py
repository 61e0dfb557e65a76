"""What a state quota refuses must not take the disk from others meanwhile."""

import asyncio
import contextlib

import pytest
import xxhash
from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB
from slackwater.net.channel import framed
from slackwater.net.links import Purpose, connect
from slackwater.protocol.base import as_checksum
from slackwater.protocol.transfers import Put, PutDone

TOGETHER = pytest.mark.xfail(strict=True, reason="uploads are charged only once submitted")


@pytest.mark.parametrize("sizes", [[3, 6], pytest.param([3, 3, 3], marks=TOGETHER)])
def test_an_upload_past_the_quota_is_not_stored(fleet, sizes):
    operator = fleet.start(workers=1)
    token = fleet.command("user", "add", "ann", "--timeout=60").stdout.strip()
    operator.ask("set_user", name="ann", state_quota=5 * MIB)
    ann = fleet.client(token=token)
    (future := ann.submit(bytes, MIB)).result(60)
    ((her_key, _),) = future.session.holds.delivered()

    async def put(key, data):
        checksum = as_checksum(xxhash.xxh3_64_intdigest(data))
        with contextlib.closing(await connect(ann.scheduler.address, token, Purpose.DATA)) as link:
            await link.send_bytes(framed(Put(key, len(data), checksum)), memoryview(data))
            return (await link.receive(Decoder(PutDone))).error

    errors = [asyncio.run(put(key, bytes(n * MIB))) for key, n in enumerate(sizes, her_key + 100)]
    assert not errors[0]
    assert "its quota is 5.0 MiB" in errors[-1]
