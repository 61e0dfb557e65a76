"""A bucket that is slow, busy or particular about keys."""

import asyncio
import contextlib
import os
import random
import threading
import zlib

import msgspec
import pytest
import xxhash

from slackwater import LocalCluster
from slackwater.observe.metrics import render
from slackwater.protocol.base import as_checksum
from slackwater.protocol.store import Errand, Object, Range, Stamp
from slackwater.protocol.views import Status
from slackwater.runtime.porter import Porter, StoreError
from slackwater.runtime.porter_process import PART_BYTES
from tests.cluster.bucket_server import Bucket
from tests.cluster.rig import MIB, Rig, eventually

DATA = random.Random(0).randbytes(7 * PART_BYTES + 5)
WANTED = Object("x", 1, len(DATA), as_checksum(xxhash.xxh3_64_intdigest(DATA)))
BUSY, DENIED = (503, "ServiceUnavailable"), (403, "AccessDenied")


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    with Bucket(tmp_path) as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server


def with_porter(bucket, steps, lanes=4):
    async def run():
        with contextlib.closing(Porter(bucket.url, lanes)) as porter:
            await steps(porter)

    asyncio.run(run())


async def write(porter, data=DATA):
    async def pieces():
        for start in range(0, len(data), step := 3 * MIB + 1):
            yield memoryview(data)[start : start + step]

    await porter.write(WANTED, pieces(), set())


async def read_both_ways(porter):
    await porter.read_into(WANTED, memoryview(found := bytearray(len(DATA))))
    streamed = b"".join([bytes(piece) async for piece in porter.stream(WANTED)])
    assert zlib.crc32(found) == zlib.crc32(streamed) == zlib.crc32(DATA)


def test_one_objects_parts_move_side_by_side_on_all_the_lanes_and_no_more(bucket):
    meeting, waiting, most = threading.Barrier(4, timeout=20), [], []

    def meet(*_):
        waiting.append(None)
        most.append(len(waiting))
        meeting.wait()
        waiting.pop()

    async def steps(porter):
        await write(porter)
        assert b"".join(bucket.objects[f"x.{part}"] for part in range(8)) == DATA  # format 1
        await read_both_ways(porter)
        await porter.do(Errand("delete", WANTED))

    bucket.refuse = meet
    with_porter(bucket, steps)
    assert max(most) == 4 and not meeting.broken and not bucket.objects


def test_more_readers_than_lanes_all_finish(bucket):
    async def steps(porter):
        await write(porter)
        await asyncio.gather(*(read_both_ways(porter) for _ in range(3)))

    with_porter(bucket, steps, lanes=2)


def test_a_busy_bucket_is_asked_again_for_only_the_parts_that_it_refused(bucket):
    refused = set()

    def refuse_once(method, name, _):
        if name in ("x.2", "x.7") and (method, name) not in refused:
            refused.add((method, name))
            return BUSY

    bucket.refuse = refuse_once
    with_porter(bucket, write)
    assert len(refused) >= 4 and sorted(bucket.puts) == [f"x.{part}" for part in range(8)]


def test_ranges_are_read_across_parts_and_only_the_refused_are_asked_for_again(bucket):
    asked, spans = [], [(5, 100), (PART_BYTES - 3, 10), (len(DATA) - 9, 9)]

    def refuse_once(method, name, _):
        asked.append(name)
        return BUSY if name == "x.1" and asked.count(name) == 1 else None

    async def steps(porter):
        await write(porter)
        bucket.refuse, views = refuse_once, [memoryview(bytearray(size)) for _, size in spans]
        await porter.read_ranges([Range(WANTED, *each) for each in spans], views)
        assert views == [DATA[start : start + size] for start, size in spans]

    with_porter(bucket, steps)
    assert sorted(asked) == ["x.0", "x.0", "x.1", "x.1", "x.6", "x.7"]


def test_a_part_is_tried_for_as_long_as_others_get_through(bucket):
    def refuse(method, name, _):
        if (method, name) == ("PUT", "x.0") and len(tries) < 5:
            tries.append(None)
            return BUSY

    async def steps(porter):
        writing = asyncio.create_task(write(porter))
        while not (await asyncio.wait([writing], timeout=0.5))[0]:
            await porter.do(Errand("prepare"))
        await writing

    tries, bucket.refuse = [], refuse
    with_porter(bucket, steps)


def test_wrong_bytes_are_noticed_on_the_way_in_and_out(bucket):
    def spoil(method, name, _):
        if (method, name) == ("GET", "x.3"):
            bucket.objects[name] = bytes(PART_BYTES)

    async def steps(porter):
        with pytest.raises(StoreError, match="damaged"):
            await write(porter, DATA[::-1])
        await write(porter)
        bucket.refuse = spoil
        view = memoryview(bytearray(len(DATA)))
        for step in porter.read_into(WANTED, view), porter.do(Errand("check", WANTED)):
            with pytest.raises(StoreError, match="damaged"):
                await step
        with pytest.raises(StoreError, match="damaged"):
            await write(porter)

    with_porter(bucket, steps)


def test_a_replaced_key_costs_no_request(bucket):
    async def steps(porter):
        await write(porter)
        bucket.use_key("second")
        bucket.refuse = lambda _, __, key: (400, "ExpiredToken") if key == "first" else None
        await read_both_ways(porter)

    with_porter(bucket, steps)


@pytest.mark.parametrize(
    ("right", "is_refused"),
    [
        ("s3:PutObject", lambda method, _: method == "PUT"),
        ("s3:GetObject", lambda method, _: method in ("GET", "HEAD")),
        ("s3:DeleteObject", lambda method, _: method == "DELETE"),
    ],
)
def test_a_missing_right_is_named_at_the_start(bucket, right, is_refused):
    bucket.refuse = lambda method, name, _: DENIED if is_refused(method, name) else None
    with pytest.raises(Exception, match=f"needs a valid key with {right}$"):
        LocalCluster(n_workers=0, store=bucket.url)


def test_an_object_that_is_refused_to_a_key_that_may_list_is_not_missing(bucket):
    async def steps(porter):
        await porter.do(Errand("create"))
        bucket.refuse = lambda _, name, __: DENIED if name.startswith(WANTED.name) else None
        with pytest.raises(StoreError, match="s3:GetObject"):
            await porter.do(Errand("check", WANTED))

    with_porter(bucket, steps)


def test_a_key_that_may_not_list_can_tell_what_is_missing_from_what_is_refused(bucket):
    def hide_the_missing(method, name, _):
        return DENIED if method in ("GET", "HEAD") and name not in bucket.objects else None

    async def steps(porter):
        await porter.do(Errand("create"))
        await porter.do(Errand("compare", stamp=Stamp(1, 1)))
        with pytest.raises(StoreError, match="is missing"):
            await porter.do(Errand("check", WANTED))
        bucket.refuse = lambda *_: DENIED
        for errand in Errand("check", WANTED), Errand("compare", stamp=Stamp(1, 1)):
            with pytest.raises(StoreError, match="s3:GetObject"):
                await porter.do(errand)

    bucket.refuse = hide_the_missing
    with_porter(bucket, steps)


def test_a_write_that_has_failed_resumes_at_its_missing_part(bucket):
    bucket.refuse = lambda _, name, __: DENIED if name.endswith(".2") else None
    with Rig(1, store=bucket.url) as rig:
        rig.client.publish_dataset(noise=rig.client.submit(os.urandom, 4 * PART_BYTES))
        (error,) = eventually(lambda: rig.status()["store"]["worker_errors"]).values()
        assert "s3:PutObject" in error
        assert b"store_failing 1.0" in render(msgspec.convert(rig.status(), Status))
        bucket.refuse = lambda *_: None
        eventually(lambda: rig.status()["store"]["results"])
    parts = [name for name in bucket.puts if "." in name]
    assert sorted(name[-1] for name in parts) == list("01234")
