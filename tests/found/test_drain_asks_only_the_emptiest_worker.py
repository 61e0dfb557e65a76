"""A retiring worker's results must go to whichever worker has room for them."""

import time

import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

MIB = 1 << 20


@pytest.mark.parametrize("busy_mib", [300])
def test_a_result_is_handed_to_the_worker_with_room(fleet, busy_mib):
    client = fleet.start(3, cap="512MiB")
    started = fleet.folder / "started"

    def train():
        scratch = b"x" * (busy_mib * MIB)
        started.touch()
        time.sleep(120)
        return len(scratch)

    anywhere = {"allow_other_workers": True}
    model = client.submit(lambda: b"m" * (200 * MIB), workers=["w0"], **anywhere)
    other = client.submit(lambda: b"o" * (20 * MIB), workers=["w2"])
    wait([model, other])
    assert holders(client, model) == {"w0"}
    long = client.submit(train, workers=["w1"])
    eventually(started.exists)
    fleet.processes["w0"].terminate()
    eventually(lambda: holders(client, model) - {"w0"}, seconds=25)
    long.cancel()
