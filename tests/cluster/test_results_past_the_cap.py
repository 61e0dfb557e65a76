"""A result that no worker's memory holds must outlast its worker, as any other does."""

import zlib

import pytest

from slackwater import wait
from tests.cluster.paged_work import MIB, noise
from tests.deploy.processes import eventually

CAP, SIZE = "128MiB", 136 * MIB


@pytest.mark.parametrize("is_stopped", [True, False])
def test_another_worker_takes_a_copy(fleet, is_stopped):
    client = fleet.start(2, cap=CAP)
    large = client.submit(noise, SIZE, None, workers=["w0"], allow_other_workers=True)
    expected = client.submit(zlib.crc32, large, workers=["w0"]).result(120)
    if is_stopped:
        fleet.processes["w0"].terminate()
        assert fleet.processes["w0"].wait(120) == 0
    else:
        client.replicate([large], 2)
        fleet.kill("w0")
    assert client.submit(zlib.crc32, large, pure=False).result(120) == expected


def test_it_is_read_back_from_the_store(fleet):
    client = fleet.start(1, f"--store={fleet.folder / 'store'}", cap=CAP)
    client.publish_dataset(large=(large := client.submit(noise, SIZE, 1)))
    wait(large)
    eventually(lambda: client.ask("status")["store"]["results"])
    fleet.kill("w0")
    fleet.worker("w1", cap=CAP, machine=1)
    assert client.submit(zlib.crc32, large).result(120) == zlib.crc32(noise(SIZE, 1))
