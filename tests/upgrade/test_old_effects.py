"""Tasks that wrote under format 6, themselves or through their children, never write again."""

import shutil
import tarfile
from pathlib import Path

import pytest

from slackwater import Client, LocalCluster, Variable
from tests.cluster.rig import eventually
from tests.upgrade.old_effects import LARGE
from tests.upgrade.test_old_folders import TOKEN, worker

SIZES = {"large": LARGE, "middle": LARGE // 10, "parent": LARGE, "program": LARGE}


def files():
    written = (each for each in Path("out").iterdir() if each.name not in ("rows", "follower"))
    return {each.name: (each.stat().st_ino, each.stat().st_mtime_ns) for each in written}


@pytest.mark.parametrize("spilled", [False, True])
def test_their_results_are_saved_or_replayed(spilled, tmp_path, monkeypatch):
    with tarfile.open(Path(__file__).with_name("effects-6.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    if not spilled:
        shutil.rmtree("spill")
    before, rows = files(), Path("out/rows").read_text()
    settings = {"state_dir": "state", "recovery_wait": 60 if spilled else 0.1}
    environment = {"SLACKWATER_TOKEN": TOKEN}
    with LocalCluster(n_workers=0, env=environment, **settings) as cluster:
        with worker(cluster, "spill", environment), Client(cluster) as client:
            assert client.get_dataset("follower").result(60) == LARGE + 1
            for name, size in SIZES.items():
                assert client.get_dataset(name).result(60) == bytes(size)
            blobs = Path("state/blobs")
            eventually(lambda: sum(each.stat().st_size > LARGE for each in blobs.iterdir()) == 3)
        with Client(cluster) as client:  # with no worker
            assert client.get_dataset("parent").result(60) == bytes(LARGE)
            assert Variable("day").get() == "monday"
            assert client.get_dataset("from_a_task") == "tuesday"
    assert (files(), Path("out/rows").read_text()) == (before, f"{rows}follower\n")
