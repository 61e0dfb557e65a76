"""Real libraries on a worker whose memory is full of results, so that first grants are tiny."""

import os
import random
import sys

import pytest

from tests.cluster import chores, library_work
from tests.cluster.rig import MIB, Rig, eventually

SEED = int(os.environ.get("SLACKWATER_TEST_SEED", 12))


@pytest.mark.parametrize(("slots", "cap_mib"), [(1, 512), (8, 1536)])
def test_every_task_starts_once_and_is_right(tmp_path, slots, cap_mib):
    rng = random.Random(SEED + slots)
    kinds = library_work.WORK * (1 + slots // 8)
    work = dict(
        zip(rng.sample(range(1 << 30), len(kinds)), rng.sample(kinds, len(kinds)), strict=True)
    )
    with Rig(1, slots, cap_mib * MIB) as rig:
        kept = rig.fill("0", cap_mib, each=32)
        tasks = [rig.on("0", library_work.noted, work[seed], seed, tmp_path) for seed in work]
        assert rig.client.gather(tasks) == list(map(library_work.expected, work))
        rig.check_intact(dict(list(kept.items())[::8]))
    assert sorted(map(int, (tmp_path / "starts").read_text().split())) == sorted(work)


def test_new_task_processes_share_one_copy_of_pandas(tmp_path):
    def in_every_slot(function):
        (folder := tmp_path / str(len(os.listdir(tmp_path)))).mkdir()
        tasks = [
            rig.on("0", lambda: (chores.meet(folder, 4, b""), function())[1]) for _ in range(4)
        ]
        return rig.client.gather(tasks)

    def draw():
        return "dask.dataframe" in sys.modules and sys.modules["numpy"].random.random()

    def draws_of_new_processes():
        with rig.client.job_environment({"TRY": os.urandom(8).hex()}):
            return all(draws := in_every_slot(draw)) and draws

    with Rig(1, slots=4, cap=1024 * MIB) as rig:
        assert rig.on("0", lambda: __import__("dask.dataframe").__name__).result() == "dask"
        assert len(set(eventually(draws_of_new_processes))) == 4
        with pytest.warns(RuntimeWarning, match="beside libraries"):
            assert rig.on("0", chores.use, 890).result() == 890
