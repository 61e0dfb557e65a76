"""Finished results are not given up for a worker that is away for a few seconds."""

import os
import time

import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_released", [False, True])
def test_results_outlive_a_short_pause(fleet, is_released):
    client = fleet.start(2)
    upload = fleet.folder / "upload"
    upload.write_bytes(b"rows" * 2_000)

    def draw():
        return os.urandom(5_000)

    def on(name):
        return {"workers": [name], "allow_other_workers": True}

    sample = client.submit(draw, **on("w0"))
    mirrored = client.submit(lambda sample: sample[::-1], sample, **on("w0"))
    joined = client.submit(lambda sample: sample + upload.read_bytes(), sample, **on("w1"))
    wait([mirrored, joined], timeout=60)
    upload.unlink()
    if is_released:
        sample.release()
        eventually(lambda: sum(map(len, client.has_what().values())) == 2)
    fleet.freeze("w0")
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)  # a longer wait only makes the fault more certain
    fleet.thaw("w0")
    assert joined.result(60) == mirrored.result(60)[::-1] + b"rows" * 2_000


@pytest.mark.parametrize("is_seeded", [True, False])
def test_a_paused_workers_own_result_is_used_again(fleet, is_seeded):
    client = fleet.start(2)
    (upload := fleet.folder / "upload").write_bytes(b"rows" * 2_000)
    sample = client.submit(bytes if is_seeded else os.urandom, 5_000)
    joined = client.submit(lambda sample: sample + upload.read_bytes(), sample)
    sample.release()
    wait(joined, timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    upload.unlink()
    (holder,) = holders(client, joined)
    fleet.freeze(holder)
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    assert len(joined.result(60)) == 13_000
