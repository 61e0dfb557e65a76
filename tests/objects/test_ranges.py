"""Ranges bring one version's bytes, whatever the server does meanwhile."""

import base64
import random
import threading
import zlib

import pytest
import s3fs
from fsspec.asyn import sync

import slackwater  # noqa: F401
from slackwater.objects import is_plain_s3
from slackwater.objects.files import File
from slackwater.objects.ranges import Replaced, Version, read_whole
from slackwater.serialization import pack_exception, unpack_exception

pytestmark = pytest.mark.usefixtures("small")
DATA = random.Random(0).randbytes(200_000)


def version(fs, key="a"):
    return sync(fs.loop, Version.latest, fs, f"bucket/{key}")


@pytest.mark.parametrize("trouble", [None, 503, "cut", "mute", "no ranges"])
def test_any_spans_and_reads_give_the_objects_bytes(store, fs, trouble):
    draws, key = random.Random(1), "a b+ü%/c"
    store.objects[key], store.takes_ranges = DATA, trouble != "no ranges"
    pinned, seen = version(fs, key), set()

    def now_and_then(handler):
        span = handler.headers.get("Range")
        is_new, _ = span not in seen, seen.add(span)
        return trouble if is_new and len(seen) % 9 == 2 else None

    store.fault = now_and_then
    for _ in range(4):
        edges = sorted(draws.sample(range(len(DATA) + 50), 2 * draws.randint(1, 12)))
        file = File(pinned)
        sync(fs.loop, file.fetch, zip(edges[::2], edges[1::2], strict=True))
        before = len(store.log)
        for start, end in zip(edges[::2], edges[1::2], strict=True):
            assert (file.seek(start), file.read(end - start)) == (start, DATA[start:end])
        assert len(store.log) == before
        assert (file.seek(edges[0] // 2), file.read()) == (edges[0] // 2, DATA[edges[0] // 2 :])


@pytest.mark.parametrize("size", [0, 1, 40_000, 40_001, 200_000])
def test_a_whole_object_needs_no_question_about_its_size(store, fs, size):
    store.objects["a"] = DATA[:size]
    assert sync(fs.loop, read_whole, fs, "bucket/a") == DATA[:size]
    assert not store.asked("HEAD") and (len(store.asked()) > 1) == (size > 40_000)
    with pytest.raises(FileNotFoundError):
        sync(fs.loop, read_whole, fs, "bucket/absent")


def test_a_whole_objects_checksum_is_verified(store):
    config = {"response_checksum_validation": "when_supported"}
    fs = s3fs.S3FileSystem(**store.options | {"config_kwargs": config})
    checksum = base64.b64encode(zlib.crc32(DATA).to_bytes(4)).decode()
    store.objects["a"], store.headers = DATA, {"x-amz-checksum-crc32": checksum}
    assert sync(fs.loop, read_whole, fs, "bucket/a") == DATA
    store.objects["a"] = DATA[:-1] + b"x"
    with pytest.raises(Exception, match="did not match calculated checksum"):
        sync(fs.loop, read_whole, fs, "bucket/a")


def test_ranges_are_under_way_at_once(store, fs):
    store.objects["a"] = DATA
    pinned, all_there = version(fs), threading.Barrier(10, timeout=60)
    store.fault = lambda _: [all_there.wait(), None][1]
    assert sync(fs.loop, pinned.read, 0, len(DATA)) == DATA


@pytest.mark.parametrize("checks_conditions", [True, False])
@pytest.mark.parametrize("new", [DATA[::-1], DATA[:10]], ids=["as long", "shorter"])
def test_a_replaced_object_gives_the_new_one_or_an_error_and_never_a_mixture(
    store, fs, checks_conditions, new
):
    def replace(_):
        if store.asked():
            store.objects["a"] = new

    store.objects["a"], store.fault, store.checks_conditions = DATA, replace, checks_conditions
    pinned = version(fs)
    assert sync(fs.loop, read_whole, fs, "bucket/a") == new
    with pytest.raises(Replaced, match="s3://bucket/a was replaced") as caught:
        sync(fs.loop, pinned.read, 0, len(DATA))
    sent = unpack_exception(pack_exception(caught.value), "")
    assert type(sent) is Replaced and str(sent) == str(caught.value)


def test_a_refusal_is_s3fss_own_error(store, fs):
    store.objects["a"] = DATA
    pinned, store.fault = version(fs), lambda _: 403
    with pytest.raises(PermissionError):
        sync(fs.loop, pinned.read, 0, len(DATA))


def test_every_range_has_the_users_options(store):
    store.objects["a"], heard = DATA, []
    secret = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}
    options = {"requester_pays": True, "token": "mine", "s3_additional_kwargs": secret}
    pinned = version(fs := s3fs.S3FileSystem(**store.options, **options))
    store.fault = lambda handler: heard.append(handler.headers)
    assert sync(fs.loop, pinned.read, 0, len(DATA)) == DATA and len(heard) == 10
    for each in heard:
        assert (each["x-amz-request-payer"], each["x-amz-security-token"]) == ("requester", "mine")
        assert each["x-amz-server-side-encryption-customer-algorithm"] == "AES256"
        assert "range" not in each["Authorization"]


def test_retries_and_connections_that_a_user_has_set_are_kept(store):
    store.objects["a"], attempts = DATA, []
    store.fault = lambda _: attempts.append(1) or 503
    config = {"retries": {"total_max_attempts": 1}, "max_pool_connections": 3}
    fs = s3fs.S3FileSystem(**store.options | {"config_kwargs": config})
    fs.retries = 1
    with pytest.raises(OSError, match="SlowDown"):
        fs.call_s3("get_object", Bucket="bucket", Key="a")
    assert attempts == [1] and fs.s3.meta.config.max_pool_connections == 3


def test_other_kinds_of_file_system_are_left_alone(store, fs):
    class Own(s3fs.S3FileSystem):
        pass

    others = Own(**store.options), s3fs.S3FileSystem(**store.options, version_aware=True)
    assert is_plain_s3(fs) and not any(map(is_plain_s3, others))
