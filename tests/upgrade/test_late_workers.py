"""Workers and results that are away or half converted at an upgrade."""

import os
import shutil
import tarfile
from pathlib import Path

import pytest

from slackwater import ResultDiverged
from tests.deploy.operating import Schedulers, joins
from tests.deploy.processes import eventually
from tests.upgrade import old_webs
from tests.upgrade.test_old_tiles import TOKEN, judged, start

ARCHIVE = Path(__file__).parents[1] / "upgrade" / "absent-3.tar.xz"


@pytest.mark.parametrize("is_back", [True, False])
def test_a_standby_is_given_up_after_an_upgrade(fleet, is_back):
    """An earlier version's folder has only its workers' names, which need not be addresses."""
    with tarfile.open(ARCHIVE) as files:
        files.extractall(fleet.folder, filter="data")
    fleet.state.rename(fleet.folder / "a")
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        if is_back:
            fleet.worker("late")
        client.wait_for_workers(1 + is_back, timeout=60)
        assert joins(schedulers.start("b"), client)
        client.publish_dataset(kept=1)
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("a")
    leader = schedulers.start("a", "--cluster-name=second")
    eventually(lambda: leader.poll() is not None or fleet.log("a").count("Scheduler at") > 1)
    assert leader.poll() is None
    assert fleet.client().get_dataset("kept") == 1


# It holds the worker before the first new row.
LATE_ROWS = """
import os, threading

def pwrite(descriptor, data, position, real=os.pwrite):
    if position and any(data[:8]) and "/catalogue-" in os.readlink(f"/proc/self/fd/{descriptor}"):
        open("is-held", "w").close()
        threading.Event().wait()
    return real(descriptor, data, position)

os.pwrite = pwrite
"""


@pytest.mark.parametrize("is_killed", [False, True])
def test_its_next_start_has_the_bundles_or_their_members(fleet, is_killed):
    """A worker takes apart the bundles that 0.3 left, and is killed before its catalogue says
    so."""
    with tarfile.open(Path(old_webs.__file__).with_name("format-3-tiles.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    os.rename(fleet.folder / "spill", fleet.folder / "spill-0")
    fleet.environment |= {"SLACKWATER_TOKEN": TOKEN, "RUNS": str(fleet.folder / "runs")}
    log = fleet.folder / "runs"
    (fault := fleet.folder / "fault").mkdir()
    fleet.environment["PYTHONPATH"] += f":{fault}"
    fleet.scheduler()
    client = fleet.client(token=TOKEN)
    (shim := fault / "sitecustomize.py").write_text(LATE_ROWS if is_killed else "")
    fleet.worker("0", cap="512MiB")
    if is_killed:
        eventually((fleet.folder / "is-held").exists)
    else:
        client.submit(abs, -1).result(120)
        assert fleet.stop("0") == 0
    fleet.kill("0")
    shim.unlink()
    start(fleet, "0")
    for seed in old_webs.SEEDS:
        assert judged(seed, *client.get_dataset(f"web-{seed}")) == []
    runs = log.read_text().splitlines()
    assert len(runs) == len(set(runs))


# Machines are upgraded one by one, so a worker may come back well after its scheduler.


def _waiting_job(fleet):
    with tarfile.open(ARCHIVE) as files:
        files.extractall(fleet.folder, filter="data")
    client = fleet.start(1, "--recovery-wait=1", flags=["--resources=LATER=1"])
    size = client.get_dataset("size")
    _assert_waits(fleet, size)
    return size


def _assert_waits(fleet, size):
    eventually(lambda: size.done() or "awaited (late)" in fleet.command("status").stdout)
    assert not size.done(), size.exception()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_job_waits_for_a_worker_that_is_upgraded_late(fleet, restarts):
    size = _waiting_job(fleet)
    if restarts:
        fleet.restart("scheduler")
        _assert_waits(fleet, size)
    fleet.worker("late", machine=1)
    assert size.result(60) == 8


def test_an_operator_can_give_up_a_worker_of_the_earlier_version(fleet):
    size = _waiting_job(fleet)
    assert fleet.command("retire", "--gone", "late").returncode == 0
    assert isinstance(size.exception(60), ResultDiverged)


STUB_ARCHIVE = Path(__file__).parents[1] / "upgrade" / "stub-3.tar.xz"


@pytest.mark.parametrize("keeps_spill_folder", [False, True])
def test_an_unfinished_job_makes_its_unpicklable_input_again(fleet, keeps_spill_folder):
    """Version 0.3 listed, in its spill folder, the stub of a result that had stayed in its
    process."""
    with tarfile.open(STUB_ARCHIVE) as files:
        files.extractall(fleet.folder, filter="data")
    if not keeps_spill_folder:
        shutil.rmtree(fleet.folder / "spill-w0")
    assert fleet.start(workers=1).get_dataset("changes").result(60) == 0
