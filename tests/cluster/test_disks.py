"""Spill disks that are full, failing, damaged or slow."""

import os
import resource
from pathlib import Path

import pytest

from slackwater import wait
from slackwater.client.errors import ClusterFull
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig, eventually

SLOW_DISK = """
import os, time

def slowed(call):
    def slow(*arguments):
        moved = call(*arguments)
        time.sleep(moved / {rate})
        return moved
    return slow

os.pwrite, os.preadv = map(slowed, (os.pwrite, os.preadv))
"""


def slow_disks(folder, mib_a_second):
    """The settings for nodes whose spill files move only so much."""
    (folder / "sitecustomize.py").write_text(SLOW_DISK.format(rate=mib_a_second * MIB))
    return {"env": {"PYTHONPATH": f"{folder}:{Path(__file__).parents[2]}"}}


def spill_file(folder, worker):
    (path,) = folder.glob(f"**/spill-{worker}/spill-0")
    return path


def test_a_failing_disk_pauses_its_worker_and_the_others_carry_on(capfd):
    with Rig(2) as rig:
        limits = resource.prlimit(rig.pids["0"], resource.RLIMIT_FSIZE)
        resource.prlimit(rig.pids["0"], resource.RLIMIT_FSIZE, (20 * MIB, limits[1]))
        options = {"workers": ["0"], "allow_other_workers": True}
        seeds = range(1000, 1045)
        made = rig.client.map(chores.block, seeds, size=8 * MIB, **options)
        wait(made, timeout=60)
        assert "memory is full, and the spill disk" in capfd.readouterr().err
        rig.check_intact(dict(zip(seeds, made, strict=True)))
        resource.prlimit(rig.pids["0"], resource.RLIMIT_FSIZE, limits)
        rig.check_intact(rig.fill("0", 64))
        assert rig.total("tasks_recomputed") == 0


def test_a_cluster_out_of_room_fails_the_largest_job_and_recovers():
    with Rig(2, spill_limit=64 * MIB, full_timeout=1) as rig:
        others = rig.fill("0", 16)
        hog = rig.connect("hog")
        graph = {("part", i): (chores.block, i, 8 * MIB) for i in range(120)}
        with pytest.raises(ClusterFull, match="spill limit"):
            hog.get(graph, list(graph))
        eventually(lambda: not any(worker["paused"] for worker in rig.workers().values()))
        rig.check_intact(others | rig.fill("1", 64))
        assert rig.total("tasks_recomputed") == 0


@pytest.mark.parametrize(
    ("damage", "reader"), [("overwritten", "0"), ("truncated", "1"), ("overwritten", "client")]
)
def test_damaged_spilled_results_are_made_again(tmp_path, damage, reader):
    with Rig(2, local_directory=tmp_path) as rig:
        blocks = rig.fill("0", 280)
        with spill_file(tmp_path, 0).open("r+b") as file:
            if damage == "truncated":
                file.truncate(12 * MIB)
            else:
                for offset in range(0, os.fstat(file.fileno()).st_size, 7 * MIB):
                    os.pwrite(file.fileno(), b"rot", offset + 999)
            os.fsync(file.fileno())
        for seed, future in blocks.items():
            if reader == "client":
                assert chores.is_block(future.result(60), seed)
            else:
                assert rig.on(reader, chores.is_block, future, seed).result(60)
        assert 0 < rig.total("tasks_recomputed") < 20


def test_every_node_spills_at_once_to_a_slow_disk(tmp_path):
    with Rig(3, **slow_disks(tmp_path, 60)) as rig:
        seeds = range(1, 100)
        made = rig.client.map(chores.block, seeds, size=8 * MIB)
        wait(made, timeout=120)
        rig.check_intact(dict(zip(seeds, made, strict=True)))
        eventually(lambda: not any(worker["paused"] for worker in rig.workers().values()))
        assert all(worker["spilled"] for worker in rig.workers().values())
        assert rig.total("tasks_recomputed") == 0
        assert rig.total("bytes_spilled") < 8 * MIB * len(seeds)
