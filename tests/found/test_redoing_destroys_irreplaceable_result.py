"""A worker's pause must not cost a finished result that lies on another worker."""

import contextlib
import os

import pytest

from slackwater import wait
from tests.cluster.fleet import given_up, holders

PATIENCE = 4  # seconds for which a faulty scheduler is given the chance to redo the result


@pytest.mark.parametrize("other_input", ["unseeded and read", "a file that is gone"])
def test_a_pause_does_not_undo_a_result_whose_other_input_is_gone(fleet, other_input):
    client = fleet.start(2)
    path = fleet.folder / "input"
    path.write_bytes(b"x" * 5_000)
    load = path.read_bytes if "file" in other_input else lambda: os.urandom(5_000)
    table = client.submit(load, pure=False, workers=["w1"])
    expected = table.result(60)
    on_w0 = {"workers": ["w0"], "allow_other_workers": True}
    sample = client.submit(os.urandom, 5_000, pure=False, **on_w0)
    model = client.submit(lambda table, sample: table + sample, table, sample, **on_w0)
    wait(model, timeout=60)
    client.replicate([model], 2)
    assert holders(client, sample) == {"w0"} and "w1" in holders(client, model)
    del table
    client.has_what()  # so that the release has arrived
    path.unlink()

    fleet.freeze("w0")
    given_up(client, "w0")
    with contextlib.suppress(TimeoutError):
        wait(client.submit(len, sample), timeout=PATIENCE)
    fleet.thaw("w0")
    client.wait_for_workers(2, timeout=60)
    assert model.result(90) == expected + sample.result(60)
