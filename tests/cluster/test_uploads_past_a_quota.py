"""What a state quota refuses must not take the disk from others meanwhile."""

import asyncio
import contextlib
import os

import pytest
import xxhash
from msgspec.msgpack import Decoder

from slackwater import ClusterFull
from slackwater.client.session import link
from slackwater.config.limits import MIB
from slackwater.net.channel import framed
from slackwater.net.links import Purpose, connect
from slackwater.protocol.base import as_checksum
from slackwater.protocol.transfers import Put, PutDone


@pytest.mark.parametrize("sizes", [[3, 6], [3, 3, 3], [1] * 6])
def test_an_upload_past_the_quota_is_not_stored(fleet, sizes):
    operator = fleet.start(workers=1)
    token = fleet.command("user", "add", "ann", "--timeout=60").stdout.strip()
    operator.ask("set_user", name="ann", state_quota=5 * MIB)
    ann = fleet.client(token=token)
    (future := ann.submit(bytes, MIB)).result(60)
    ((her_key, _),) = future.session.holds.delivered()

    async def put(key, data):
        checksum = as_checksum(xxhash.xxh3_64_intdigest(data))
        with contextlib.closing(
            await connect(ann.scheduler.address, token, Purpose.DATA)
        ) as data_link:
            await data_link.send_bytes(framed(Put(key, len(data), checksum, key)), memoryview(data))
            return (await data_link.receive(Decoder(PutDone))).error

    errors = [asyncio.run(put(key, bytes(n * MIB))) for key, n in enumerate(sizes, her_key + 100)]
    assert not errors[0]
    assert "its quota is 5.0 MiB" in errors[-1]
    assert not asyncio.run(put(her_key + 99, bytes(3 * MIB)))  # the others wait behind this one


def test_uploads_that_were_given_up_take_no_room_from_the_next(fleet, monkeypatch):
    operator = fleet.start(workers=1)
    token = fleet.command("user", "add", "ann", "--timeout=60").stdout.strip()
    operator.ask("set_user", name="ann", state_quota=5 * MIB)
    ann = fleet.client(token=token)
    monkeypatch.setattr(link, "FULL_SECONDS", 0)
    with pytest.raises(ClusterFull, match="quota"):
        ann.scatter([os.urandom(3 * MIB) for _ in range(2)])
    assert ann.submit(abs, -1).result(120) == 1
    assert ann.submit(len, ann.scatter(os.urandom(3 * MIB))).result(120) == 3 * MIB
