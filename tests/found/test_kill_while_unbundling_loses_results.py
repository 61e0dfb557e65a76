"""A worker takes apart the bundles that 0.3 left, and is killed before its catalogue says so."""

import contextlib
import os
import signal
import tarfile
from pathlib import Path

import pytest

from tests.upgrade import old_webs
from tests.upgrade.test_old_tiles import TOKEN, judged, start

# It stretches the heartbeat for which new rows wait.
LATE_ROWS = """
import os, threading

def pwrite(descriptor, data, position, real=os.pwrite):
    if position and any(data[:8]) and "/catalogue-" in os.readlink(f"/proc/self/fd/{descriptor}"):
        threading.Event().wait()
    return real(descriptor, data, position)

os.pwrite = pwrite
"""


@pytest.mark.parametrize("is_killed", [False, True])
def test_its_next_start_has_the_bundles_or_their_members(fleet, is_killed):
    with tarfile.open(Path(old_webs.__file__).with_name("format-3-tiles.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    os.rename(fleet.folder / "spill", fleet.folder / "spill-0")
    fleet.environment |= {"SLACKWATER_TOKEN": TOKEN, "RUNS": str(fleet.folder / "runs")}
    (fault := fleet.folder / "fault").mkdir()
    fleet.environment["PYTHONPATH"] += f":{fault}"
    fleet.scheduler()
    client = fleet.client(token=TOKEN)
    (shim := fault / "sitecustomize.py").write_text(LATE_ROWS if is_killed else "")
    worker = fleet.worker("0", cap="512MiB")
    with contextlib.suppress(TimeoutError):  # recovery may wait for the rows
        client.submit(abs, -1).result(10 if is_killed else 120)
    if not is_killed:
        worker.send_signal(signal.SIGINT)
        worker.wait(120)
    fleet.kill("0")
    shim.unlink()
    start(fleet, "0")
    for seed in old_webs.SEEDS:
        assert judged(seed, *client.get_dataset(f"web-{seed}")) == []
    runs = (fleet.folder / "runs").read_text().splitlines()
    assert len(runs) == len(set(runs))
