"""Policies, users' orders about copies, and holders that only seem to be there."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from slackwater import wait
from slackwater.runtime import StartError
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig, eventually

UNRULY = ("Raises", "Loops", "Sleeps", "Babbles", "CopiesEverything", "DropsEverything")


def survive_stale_holders(holders, last, folder):
    with Rig(holders, restart=False) as rig:
        client = rig.client
        table = client.submit(chores.noted, str(folder), 7, 32 * MIB)
        # Tasks spread it: copies that a user asked for would never be offered for dropping.
        wait([rig.on(name, len, table) for name in rig.pids], timeout=120)
        assert rig.holders(table) == set(rig.pids)
        others = sorted(set(rig.pids) - {last})
        try:
            for name in others:
                rig.signal(name, signal.SIGSTOP)
            pressure = rig.fill(last, 320)
        finally:
            for name in others:
                rig.kill(name)
        eventually(lambda: set(rig.workers()) == {last})
        assert rig.holders(table) == {last}
        rig.check_intact({7: table, **pressure})
        assert (folder / "7").read_text() == "x"
        return rig.status()["totals"]


def test_the_last_live_holder_keeps_its_copy(tmp_path):
    totals = survive_stale_holders(4, "2", tmp_path)
    assert totals["tasks_recomputed"] == totals["bytes_dropped"] == 0


def test_the_example_policy_works():
    example = Path(__file__).parents[2] / "examples" / "custom_policy.py"
    run = subprocess.run([sys.executable, example], capture_output=True, text=True, timeout=90)
    assert run.stdout.count("tcp://") == 2, run.stderr


def test_unruly_policies_lose_nothing_and_stop_nothing():
    with Rig(2, policies=",".join(f"tests.cluster.unruly:{name}" for name in UNRULY)) as rig:
        blocks = rig.fill("0", 64) | rig.fill("1", 64)
        eventually(lambda: rig.total("bytes_dropped"))
        blocks |= rig.fill("0", 256)
        rig.check_intact(blocks)
        totals = rig.status()["totals"]
        assert totals["policy_errors"] >= 4
        assert totals["tasks_recomputed"] == totals["workers_lost"] == 0


@pytest.mark.parametrize("name", ["sperad", "tests.cluster.unruly:Absent", "builtins:dict"])
def test_a_policy_that_is_none_is_named(name):
    with pytest.raises(StartError, match=name):
        Rig(0, policies=name)


def test_users_orders_are_carried_out_even_with_policies_off():
    with Rig(3, policies="none", restart=False) as rig:
        client = rig.client
        assert rig.status()["policies"] == []
        blocks = rig.fill("0", 96)
        client.rebalance()
        held = client.has_what()
        assert sorted(map(len, held.values())) == [4, 4, 4]
        for future in blocks.values():
            (holder,) = client.who_has([future])[future.key]
            assert future.key in held[holder]

        kept = next(iter(blocks.values()))
        client.replicate([kept])
        assert rig.holders(kept) == {"0", "1", "2"}
        blocks |= rig.fill("1", 240, each=24)  # so that some must be moved from disk

        blocks[1 << 60] = rig.on("1", chores.block, 1 << 60, 8)  # a tiny result must move too
        wait(list(blocks.values()))
        (retired,) = client.retire_workers(["1"]).values()
        assert retired["name"] == "1"
        assert set(rig.workers()) == {"0", "2"}

        rig.signal("2", signal.SIGTERM)
        eventually(lambda: "2" not in rig.cluster.workers)
        rig.check_intact(blocks)
        assert rig.total("tasks_recomputed") == rig.total("workers_lost") == 0

        with pytest.raises(Exception, match="no other worker has room"):
            client.retire_workers(["0"])
        assert client.submit(len, kept).result(30) == 8 * MIB


def test_pressure_drops_a_spare_copy_but_not_one_that_a_user_asked_for():
    with Rig(2, spill_limit=512 * MIB) as rig:
        asked_for, spare = rig.fill("0", 16).values()
        rig.client.replicate([asked_for])
        wait([rig.on("1", len, spare)])
        whole_worker = rig.on("1", chores.hoard)
        assert isinstance(whole_worker.exception(), MemoryError)
        eventually(lambda: rig.holders(spare) == {"0"})
        assert rig.holders(asked_for) == {"0", "1"}


def test_sigterm_lets_a_running_task_finish(tmp_path):
    with Rig(2, restart=False) as rig:
        client = rig.client
        options = {"workers": ["0"], "allow_other_workers": True}
        running = client.submit(chores.noted_after, str(tmp_path), tmp_path / "go", **options)
        eventually((tmp_path / "1").exists)
        rig.signal("0", signal.SIGTERM)
        eventually(lambda: rig.workers()["0"]["state"] == "retiring")
        time.sleep(0.3)
        (tmp_path / "go").touch()
        eventually(lambda: "0" not in rig.cluster.workers)
        rig.check_intact({1: running})
        assert (tmp_path / "1").read_text() == "x"


def test_scattered_data_regains_its_copies_and_outlives_every_holder():
    with Rig(3, restart=False) as rig:
        scattered = rig.client.scatter(chores.block(5, 20 * MIB))
        first, _ = rig.holders(scattered)
        rig.kill(first)
        eventually(lambda: rig.holders(scattered) == set(rig.pids) - {first})
        for name in set(rig.pids) - {first}:
            rig.kill(name)
        eventually(lambda: not rig.cluster.workers)
        rig.cluster.scale(1)
        rig.check_intact({5: scattered})
        with pytest.raises(Exception, match="256 MiB"):
            rig.client.scatter(bytes(300 * MIB))
        rig.check_intact({5: scattered})
