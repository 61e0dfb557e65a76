"""The scheduler takes a `retry`, and the client's connection is reset before it hears so."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import wait
from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_reset", [False, True])
def test_retried_futures_give_their_results(fleet, is_reset):
    fleet.start(workers=1)
    client = fleet.client(wired_as="client")
    source, was_read = fleet.folder / "source", fleet.folder / "was read"

    def read():
        text = source.read_text()
        was_read.touch()
        return text

    text = client.submit(read)
    length = client.submit(len, text)
    wait([text, length])
    source.write_text("abc")
    with ThreadPoolExecutor(1) as pool:
        fleet.cut("client", "down")
        retrying = pool.submit(text.retry)
        eventually(was_read.exists)
        if is_reset:
            fleet.wires["client"].reset()
        fleet.mend("client")
        retrying.result()
    assert client.submit(abs, length).result(60) == 3  # so the scheduler has both results
    assert client.gather([text, length]) == ["abc", 3]
