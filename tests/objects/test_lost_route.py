"""One machine has no route to the bucket."""

import asyncio
import contextlib
import os
import socket
import urllib.error
import urllib.request

import dask.dataframe as dd
import pandas as pd
import pytest
from botocore.exceptions import EndpointConnectionError

from tests.deploy.processes import free_port

ON_THE_CUT = {"workers": ["w1"], "allow_other_workers": True}


@pytest.fixture
def port():
    return free_port()


@pytest.fixture
def deaf(port):
    """The kernel drops new connections' packets once a listener's queue is full."""
    address = "127.0.0.1", port
    with socket.create_server(address, backlog=0), socket.create_connection(address):
        yield


@pytest.fixture
def routed(fleet, store, port, monkeypatch):
    """A client, options that name no server, and the closed port that w1 takes for the server."""
    options = dict(store.options)
    routes = options.pop("endpoint_url"), f"http://127.0.0.1:{port}"
    monkeypatch.setenv("AWS_ENDPOINT_URL", routes[0])
    fleet.scheduler()
    for index, route in enumerate(routes):
        fleet.environment |= {"AWS_ENDPOINT_URL": route, "AWS_MAX_ATTEMPTS": "1"}
        fleet.environment["AWS_EC2_METADATA_DISABLED"] = "true"
        fleet.worker(f"w{index}", cap="1GiB", machine=index)
    client = fleet.client(set_as_default=True)
    client.wait_for_workers(2, timeout=120)
    return client, options, routes[1]


def test_its_reads_and_writes_go_to_another_machine_unless_that_repeats_something(routed, tmp_path):
    client, options, closed = routed

    def look(note=None):
        import s3fs

        if note:
            with open(note, "a") as file:
                file.write(os.environ["AWS_ENDPOINT_URL"] + "\n")
        return len(s3fs.S3FileSystem(**options).find("bucket/parquet", refresh=True))

    assert client.submit(look, **ON_THE_CUT).result(120) == 0
    with pytest.raises(EndpointConnectionError):
        client.submit(look, pure=False, workers=["w1"]).result(120)
    with pytest.raises(EndpointConnectionError):
        client.submit(look, tmp_path / "note", **ON_THE_CUT).result(120)
    assert (tmp_path / "note").read_text().split() == [closed]

    # Last, since the worker is avoided once several tasks have failed there.
    frame = dd.from_pandas(pd.DataFrame({"n": range(8)}), npartitions=8)
    for kind, path in ("parquet", "parquet"), ("csv", "csv/*.csv"), ("json", "json/*.json"):
        getattr(frame, f"to_{kind}")(f"s3://bucket/{path}", storage_options=options)
        read = getattr(dd, f"read_{kind}")(f"s3://bucket/{path}", storage_options=options)
        assert sorted(read.n.compute()) == list(range(8))


def test_a_read_through_arrows_own_client_goes_to_another_machine(routed, store):
    def read():
        from pyarrow import fs

        system = fs.S3FileSystem(
            access_key="dummy",
            secret_key="dummy",
            region="us-east-1",
            endpoint_override=os.environ["AWS_ENDPOINT_URL"],
            retry_strategy=fs.AwsStandardS3RetryStrategy(1),
        )
        return system.open_input_stream("bucket/word").read()

    store.objects["word"] = b"here"
    assert routed[0].submit(read, **ON_THE_CUT).result(120) == b"here"


def test_a_task_whose_packets_are_dropped_does_not_wait_for_its_timeout(routed, deaf, store):
    client, options, _ = routed
    options["config_kwargs"] = {"connect_timeout": 600}

    def look():
        import s3fs

        return s3fs.S3FileSystem(**options).cat_file("bucket/word")

    store.objects["word"] = b"here"
    read = client.submit(look, **ON_THE_CUT)
    assert read.result(120) == b"here"
    frame = dd.from_pandas(pd.DataFrame({"n": range(8)}), npartitions=8)
    frame.to_parquet("s3://bucket/parquet", storage_options=options)
    written = dd.read_parquet("s3://bucket/parquet", storage_options=options)
    assert sorted(written.n.compute(scheduler="sync")) == list(range(8))


def test_a_read_over_plain_http_goes_to_another_machine(routed):
    def through_urllib():
        with contextlib.suppress(urllib.error.HTTPError):
            urllib.request.urlopen(os.environ["AWS_ENDPOINT_URL"]).close()
        return os.environ["AWS_ENDPOINT_URL"]

    def through_aiohttp():
        import aiohttp

        async def get():
            async with aiohttp.request("GET", os.environ["AWS_ENDPOINT_URL"]):
                return os.environ["AWS_ENDPOINT_URL"]

        return asyncio.run(get())

    client, _, closed = routed
    for read in through_urllib, through_aiohttp:
        assert client.submit(read, **ON_THE_CUT).result(120) != closed


def test_no_other_failure_after_a_connection_moves_a_task(routed):
    client, _, closed = routed

    def take_from(address):
        with socket.create_connection(address) as feed:
            raise TimeoutError(f"no more after {feed.recv(1)}")

    def go_on_without_a_cache(kind):
        with contextlib.suppress(OSError):
            urllib.request.urlopen(closed)
        raise kind(os.environ["AWS_ENDPOINT_URL"])

    def go_on_to_a_damaged_file():
        import pyarrow as pa

        with contextlib.suppress(OSError):
            urllib.request.urlopen(closed)
        try:
            pa.decompress(b"damaged", 100, "gzip")
        except OSError as error:
            raise ValueError(os.environ["AWS_ENDPOINT_URL"]) from error

    with socket.create_server(("127.0.0.1", 0)) as server:
        taking = client.submit(take_from, server.getsockname(), **ON_THE_CUT)
        reader, _ = server.accept()
    with reader:
        reader.send(b"1")
        assert str(taking.exception(120)) == "no more after b'1'"
    for kind in FileNotFoundError, OSError, TimeoutError:
        failing = client.submit(go_on_without_a_cache, kind, **ON_THE_CUT)
        assert str(failing.exception(120)) == closed
    assert str(client.submit(go_on_to_a_damaged_file, **ON_THE_CUT).exception(120)) == closed
