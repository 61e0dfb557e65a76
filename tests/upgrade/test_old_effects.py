"""Tasks that wrote under format 6, themselves or through their children, never write again."""

import tarfile
from pathlib import Path

import pytest

from slackwater import Variable
from tests.cluster.rig import eventually
from tests.upgrade.old_effects import LARGE

SIZES = {"large": LARGE, "middle": LARGE // 10, "parent": LARGE, "program": LARGE}


def files():
    written = (each for each in Path("out").iterdir() if each.name not in ("rows", "follower"))
    return {each.name: (each.stat().st_ino, each.stat().st_mtime_ns) for each in written}


@pytest.mark.parametrize("spilled", [False, True])
def test_their_results_are_saved_or_replayed(fleet, spilled, monkeypatch):
    with tarfile.open(Path(__file__).with_name("effects-6.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    monkeypatch.chdir(fleet.folder)
    if spilled:
        Path("spill").rename("spill-0")
    before, rows = files(), Path("out/rows").read_text()
    fleet.scheduler("--recovery-wait=60")
    fleet.worker("0", flags=["--resources=LATER=1"])
    client, blobs = fleet.client(), Path("state/blobs")
    assert client.get_dataset("follower").result(60) == LARGE + 1
    for name, size in SIZES.items():
        assert client.get_dataset(name).result(60) == bytes(size)
    eventually(lambda: sum(each.stat().st_size > LARGE for each in blobs.iterdir()) == 3)
    assert Variable("day", client).get() == "monday"
    assert client.get_dataset("from_a_task") == "tuesday"
    parent = client.get_dataset("parent")
    fleet.kill("0")
    assert parent.result(60) == bytes(LARGE)
    assert (files(), Path("out/rows").read_text()) == (before, f"{rows}follower\n")
