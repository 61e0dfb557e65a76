"""A scheduler on the wrong state folder costs no result, and gives out no lock that is held."""

import os
import shutil

import pytest

from slackwater import ClusterFull, Lock
from tests.deploy.processes import eventually

MIB = 1 << 20


def move_to(fleet, folder):
    fleet.kill("scheduler")
    fleet.scheduler("--full-timeout=1", "--recovery-wait=2", state=fleet.folder / folder)
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    return client


def make(client, count):
    return client.map(os.urandom, [8 * MIB] * count, pure=False)


@pytest.mark.parametrize("gives_up", [False, True])
def test_results_that_fill_a_worker_stay_until_an_operator_gives_them_up(fleet, gives_up):
    fleet.scheduler(state=fleet.folder / "right")
    fleet.worker("w0", flags=["--spill-limit=320MiB"])
    with fleet.client() as client:
        client.publish_dataset(parts=(parts := make(client, 35)))
        hashes = client.gather(client.map(lambda part: part[:8], parts))
    with move_to(fleet, "wrong") as client:
        eventually(lambda: "w0 keeps 280" in fleet.command("unclaimed").stdout)
        if gives_up:
            assert "w0 has deleted 280" in fleet.command("unclaimed", "--delete").stdout
            parts = make(client, 35)
            assert client.gather(client.map(len, parts)) == [8 * MIB] * 35
            return
        parts = make(client, 60)
        with pytest.raises(ClusterFull, match="slackwater unclaimed --delete"):
            client.gather(client.map(len, parts))
    client = move_to(fleet, "right")
    assert [part.result(60)[:8] for part in client.get_dataset("parts")] == hashes


def test_an_old_folder_keeps_the_lock_of_a_holder_that_is_cut_off(fleet):
    fleet.scheduler(state=fleet.folder / "right")
    fleet.worker("w0")
    (holder := fleet.client(wired_as="holder")).wait_for_workers(1, timeout=60)
    fleet.freeze("scheduler")
    shutil.copytree(fleet.folder / "right", fleet.folder / "old")
    fleet.thaw("scheduler")
    lock = Lock("held", client=holder)
    assert lock.acquire()
    with Lock("free", client=holder):
        pass
    holder.submit(abs, -1).result(60)  # so the worker has heard
    fleet.cut("holder")
    client = move_to(fleet, "old")
    assert Lock("free", client=client).acquire(timeout=60)
    assert not Lock("held", client=client).acquire(timeout=1)
    fleet.mend("holder")
    lock.release()
    assert Lock("held", client=client).acquire(timeout=60)
