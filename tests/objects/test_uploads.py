"""An upload in parts leaves the whole object or nothing, by the time that its writer ends."""

import hashlib
import os
import random
import socket
import subprocess
import sys
import threading

import pytest
import s3fs

from slackwater.dask_compat.writing.drafts import whole
from tests.libraries import s3

pytestmark = pytest.mark.usefixtures("small")
DATA = random.Random(0).randbytes(30_000)


def write(fs, sizes, then=lambda: None):
    draws = random.Random(1)
    for number, size in enumerate(sizes):
        with fs.open(f"bucket/{number}", "wb") as file:
            while (at := file.tell()) < size:
                file.write(bytearray(DATA[at : min(at + draws.randint(0, 2500), size)]))
            then()


@pytest.mark.parametrize("is_busy", [False, True])
def test_objects_of_any_size_are_there_when_their_writer_ends(store, fs, is_busy):
    draws, sizes = random.Random(2), [0, 1, 1600, 1601, 2000, 6000, 30_000]
    store.fault = lambda _: 503 if is_busy and draws.random() < 0.2 else None
    whole(write, fs, sizes)
    assert sorted(store.commits) == [(str(at), DATA[:size]) for at, size in enumerate(sizes)]
    assert not store.uploads


def test_a_writer_does_not_wait_for_one_file_before_the_next(store, fs):
    all_there = threading.Barrier(5, timeout=60)
    store.fault = lambda asked: [asked.command == "PUT" and all_there.wait(), None][1]
    whole(write, fs, [10] * 5)
    assert len(store.objects) == 5


@pytest.mark.parametrize("size", [10, 9000])
def test_a_writer_that_raises_leaves_nothing(store, fs, size):
    with pytest.raises(ZeroDivisionError):
        whole(write, fs, [size], lambda: 1 / 0)
    assert not store.commits and not store.uploads


@pytest.mark.parametrize("refused", ["uploads", "2", "9", "complete", "whole"])
def test_a_refused_request_fails_the_writer_and_leaves_nothing(store, fs, refused):
    def refuse(handler):
        query = handler.query
        kind = "complete" if "uploadId" in query else "uploads" if query else "whole"
        return 403 if query.get("partNumber", kind) == refused else None

    store.fault = refuse
    with pytest.raises(PermissionError):
        whole(write, fs, [10 if refused == "whole" else 12_000])
    assert not store.commits and not store.uploads


@pytest.mark.parametrize("is_ours", [True, False])
def test_a_commit_whose_answer_is_lost_counts_if_the_object_is_ours(
    store, fs, monkeypatch, is_ours
):
    def lose(handler):
        if handler.command == "POST" and "uploadId" in handler.query and store.uploads:
            return "mute"
        digests = b"".join(hashlib.md5(DATA[at : at + 1000]).digest() for at in (0, 1000))
        if handler.command == "HEAD" and is_ours and store.commits:
            monkeypatch.setattr(s3, "_tag", lambda _: f'"{hashlib.md5(digests).hexdigest()}-2"')

    store.fault = lose
    if is_ours:
        whole(write, fs, [2000])
    else:
        with pytest.raises(FileNotFoundError):
            whole(write, fs, [2000])
    assert store.commits == [("0", DATA[:2000])]


@pytest.mark.parametrize("option", [{"ChecksumAlgorithm": "CRC32"}, {"IfNoneMatch": "*"}])
def test_an_option_that_is_not_listed_leaves_the_upload_to_s3fs(store, option):
    whole(write, s3fs.S3FileSystem(**store.options, s3_additional_kwargs=option), [6000])
    assert [each[2] for each in store.asked("PUT")] == [{}]


WRITER = "s3fs.S3FileSystem(key='dummy', secret='dummy', endpoint_url=url).pipe('b/k', b'x')"


def test_a_writers_headers_never_travel_alone():
    """Some stores make an empty object of them, if the writer is then killed."""

    def serve():
        with server.accept()[0] as connection:
            first.append(connection.recv(1 << 16))
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    def put(fs):
        with fs.open("bucket/a", "wb") as file:
            file.write(b"rows")

    put.replaces_files, first = False, []
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        (thread := threading.Thread(target=serve, daemon=True)).start()
        whole(put, s3fs.S3FileSystem(key="dummy", secret="dummy", endpoint_url=url))
        thread.join()
    assert first[0].startswith(b"PUT") and first[0].endswith(b"\r\n\r\nrows")


def test_a_killed_writer_sends_nothing_more():
    """Its connection is reset, which drops whatever its kernel has yet to send."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        script = f"import slackwater, s3fs; url = {url!r}; {WRITER}"
        env = os.environ | {"AWS_EC2_METADATA_DISABLED": "true"}
        with subprocess.Popen([sys.executable, "-c", script], env=env) as writer:
            connection, _ = server.accept()
            connection.recv(1)
            writer.kill()
        with connection, pytest.raises(ConnectionResetError):
            while connection.recv(1 << 16):
                pass
