"""A second run that raises half way through a file."""

import pytest

from slackwater import DataLost, wait
from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually

LARGE = 300_000  # bytes; too many for the scheduler to keep

pytestmark = pytest.mark.filterwarnings("ignore:.*files incomplete")


def exporter(folder, stays_down=False):
    """Its second run fails half way. With `stays_down`, later ones fail at the outset."""

    def export():
        with (folder / "runs").open("a") as runs:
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


@pytest.mark.parametrize("case", ["killed", "back", "inner"])
def test_a_retry_makes_the_file_whole(fleet, case):
    client = fleet.start(1, "--policies=none")
    future = client.submit(exporter(fleet.folder))
    if case == "inner":
        future = client.submit(bytes.upper, future)
    wait(future, timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    fleet.worker("w1", machine=1)
    (fleet.freeze if case == "back" else fleet.kill)("w0")
    given_up(client, "w0")
    with pytest.raises(DataLost, match="the source is down"):
        client.submit(len, future, pure=False).result(60)
    if case == "back":
        fleet.thaw("w0")
        eventually(lambda: any(client.has_what().values()))
        assert fleet.stop("w1") == 0  # so it runs where the original is
    future.retry()
    assert client.submit(len, future, pure=False).result(60) == LARGE
    assert (fleet.folder / "out").read_text() == "head, tail"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/failed-second-run-truncates-output.md",
)
def test_a_later_attempt_does_not_hide_it(fleet):
    client = fleet.start(1, "--policies=none")
    wait(future := client.submit(exporter(fleet.folder, stays_down=True), retries=1), timeout=60)
    fleet.worker("w1", machine=1)
    fleet.freeze("w0")
    eventually(lambda: (fleet.folder / "runs").read_text() == "xxx")
    fleet.thaw("w0")
    client.wait_for_workers(2, timeout=60)
    error = client.submit(len, future).exception(60)
    assert error or (fleet.folder / "out").read_text() == "head, tail"
