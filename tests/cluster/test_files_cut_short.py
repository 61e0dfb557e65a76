"""A second run that raises half way through a file."""

import pytest

from slackwater import DataLost, wait
from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually

LARGE = 300_000  # bytes; too many for the scheduler to keep
FLAGS = "--policies=none", "--saved-per-user=0"


def exporter(folder, stays_down=False):
    """Its second run fails half way. With `stays_down`, later ones fail at the outset."""

    def export():
        with (folder / "runs.lock").open("a") as runs:  # which even a replay writes to
            earlier = runs.tell()
            runs.write("x")
        if stays_down and earlier > 1:
            raise ValueError("the source is down")
        with (folder / "out").open("w") as file:
            file.write("head, ")
            if earlier == 1:
                raise ValueError("the source is down")
            file.write("tail")
        return bytes(LARGE)

    return export


@pytest.mark.parametrize("is_inner", [False, True])
def test_the_file_is_whole_before_and_after_a_retry(fleet, is_inner):
    client, out = fleet.start(1, *FLAGS), fleet.folder / "out"
    future = client.submit(exporter(fleet.folder))
    if is_inner:
        future = client.submit(bytes.upper, future)
    wait(future, timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    fleet.worker("w1", machine=1)
    fleet.kill("w0")
    given_up(client, "w0")
    with pytest.raises((ValueError, DataLost), match="the source is down"):
        client.submit(len, future, pure=False).result(60)
    assert out.read_text() == "head, tail"
    future.retry()
    assert client.submit(len, future, pure=False).result(60) == LARGE
    assert out.read_text() == "head, tail"


@pytest.mark.parametrize("retries", [0, 1])
def test_the_original_comes_back_beside_its_whole_file(fleet, retries):
    client = fleet.start(1, *FLAGS)
    future = client.submit(exporter(fleet.folder, stays_down=True), retries=retries)
    wait(future, timeout=60)
    fleet.worker("w1", machine=1)
    fleet.freeze("w0")
    eventually(lambda: (fleet.folder / "runs.lock").read_text() == "xx" + "x" * retries)
    fleet.thaw("w0")
    client.wait_for_workers(2, timeout=60)
    assert client.submit(len, future).result(60) == LARGE
    assert (fleet.folder / "out").read_text() == "head, tail"
