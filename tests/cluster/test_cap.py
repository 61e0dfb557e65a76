"""Whatever tasks do on a full worker, it stays under its cap and keeps its results."""

import operator
import os

import pytest

from slackwater import wait
from slackwater.client.errors import KilledWorker, TaskMemoryError
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig, eventually

SPILL_LIMIT = 1280 * MIB  # at which a task that never stops growing fails


@pytest.fixture(scope="module")
def pair():
    with Rig(2, spill_limit=SPILL_LIMIT) as rig:
        rig.kept = rig.fill("0", 32) | rig.fill("1", 32)
        yield rig


@pytest.fixture
def full(pair):
    """Worker 0's memory is full of results, which must come to no harm."""
    filling = pair.fill("0", 208, each=16)
    yield pair
    pair.check_intact(pair.kept | dict(list(filling.items())[::6]))
    pair.check_cap()
    assert pair.total("tasks_recomputed") == pair.total("workers_lost") == 0


def test_none_and_other_tiny_results(full):
    for value in (None, b"", "", 0.5, [], b"x" * 1024, b"x" * 4096):
        made = full.on("0", operator.getitem, [value], 0)
        assert made.result() == value
        assert all(full.on(name, operator.eq, made, value).result() for name in "01")


@pytest.mark.parametrize(
    ("kind", "mib"), [("array", 190), ("bytes", 140), ("str", 140), ("dict", 80), ("frame", 120)]
)
def test_a_result_of_most_of_the_cap_is_stored_used_and_gathered(full, kind, mib):
    expected = chores.digest(chores.make(kind, mib))
    made = full.on("0", chores.make, kind, mib)
    assert [full.on(name, chores.digest, made).result() for name in "01"] == [expected] * 2
    assert chores.digest(made.result()) == expected


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        ((chores.use, 200), 200),
        ((chores.use, 300), 300),
        ((chores.in_a_subprocess, 400), 400),
        ((chores.in_a_fork, chores.use, 120, 0.1), 0),
        ((chores.fork_while_holding, 150), 0),
        ((chores.in_a_subprocess, 150), 150),
        ((chores.in_a_pool, "fork", 50), [50, 50]),
        ((chores.in_a_pool, "spawn", 20), [20, 20]),
        ((chores.in_shared_memory, 150), 150),
        ((chores.in_threads, 8, 15), 120),
        ((chores.with_blas, 1200), 1200),
        ((chores.with_pandas, 1_000_000), 1_000_000),
    ],
    ids=lambda value: value[0].__name__ if isinstance(value, tuple) else "",
)
def test_a_task_gets_the_memory_that_it_needs(full, call, expected):
    assert full.on("0", *call).result() == expected


@pytest.mark.parametrize(
    "call",
    [
        (chores.hoard,),
        (chores.in_a_fork, chores.hoard),
        (chores.in_shared_memory, 400),
        (chores.in_a_memory_file, 400),
    ],
    ids=lambda call: call[0].__name__,
)
def test_a_task_that_cannot_fit_names_its_key_and_the_cap(full, call):
    with pytest.raises(TaskMemoryError, match=r"^a: .*cap of 256 MiB"):
        full.on("0", *call, key="a").result()


@pytest.mark.parametrize(("call", "how"), [((chores.segfault,), "signal 11"), ((os._exit, 3), "3")])
def test_a_task_that_crashes_fails_after_a_few_tries(full, call, how):
    with pytest.raises(KilledWorker, match=f"^crasher: .*{how}$"):
        full.on("0", *call, key="crasher").result()


@pytest.mark.parametrize("leak", [chores.leak, chores.leak_shared_memory, chores.leak_a_process])
def test_leaks_do_not_strand_the_worker(full, leak):
    for _ in range(5):
        assert full.on("0", leak, 60).result() == 60
    assert full.on("0", chores.use, 190).result() == 190


def test_an_ended_tasks_shared_memory_is_removed(full, tmp_path):
    with pytest.raises(TaskMemoryError):
        full.on("0", chores.in_a_named_segment, 100, tmp_path).result()
    names = os.listdir(tmp_path)
    assert names
    eventually(lambda: set(names).isdisjoint(os.listdir("/dev/shm")), 10)


@pytest.mark.parametrize("mib", [40, 130])
def test_writing_into_a_large_input_leaves_it_unchanged(full, mib):
    array = full.on("0", chores.make, "array", mib)
    assert full.on("0", chores.add_in_place, array).result() == mib * MIB // 8
    assert full.on("0", operator.getitem, array, 0).result() == 0


def test_inputs_that_cannot_fit_together_are_paged(full):
    blocks = full.fill("1", 288, each=32)
    assert full.on("0", lambda it: all(map(chores.is_block, it.values(), it)), blocks).result()


def test_inputs_that_fit_on_no_disk_either_are_refused():
    with Rig(2, spill_limit=224 * MIB) as rig:
        blocks = rig.fill("1", 288, each=32)
        with pytest.raises(TaskMemoryError, match=r"288 MiB of inputs.*256 MiB"):
            rig.on("0", len, list(blocks.values())).result(60)


def test_slots_share_an_input_and_compete_for_grants(tmp_path):
    with Rig(1, slots=3, spill_limit=SPILL_LIMIT) as rig:
        kept = rig.fill("0", 208, each=16)
        shared = rig.on("0", chores.make, "array", 80)
        meeting = [rig.on("0", chores.meet, tmp_path, 3, shared) for _ in range(3)]
        assert len(set(rig.client.gather(meeting))) == 1
        needs = [60, 100, 20, 130, 5, 140]
        tasks = [rig.on("0", chores.use, mib, 0.05) for mib in needs]
        hog = rig.on("0", chores.hoard)
        outputs = rig.fill("0", 240, each=60)
        assert rig.client.gather(tasks) == needs
        assert isinstance(hog.exception(), TaskMemoryError)
        rig.check_intact(kept | outputs)
        assert rig.total("tasks_recomputed") == 0


def test_many_tiny_results_and_a_task_that_takes_them_all():
    count = 20_000
    with Rig(1) as rig:
        kept = rig.fill("0", 208, each=16)
        numbers = rig.client.map(operator.neg, range(count))
        wait(numbers)
        kept |= rig.fill("0", 208, each=16)
        assert rig.client.submit(sum, numbers).result() == -sum(range(count))
        rig.check_intact(kept)
        assert rig.total("tasks_recomputed") == rig.total("workers_lost") == 0


def test_small_inputs_that_fit_only_from_disk_are_read_right():
    with Rig(1, cap=96 * MIB) as rig:
        parts = rig.client.map(chores.block, range(1_000), size=40_000)
        checks = rig.client.submit(chores.are_blocks, parts)
        assert checks.result() == 1_000
        eventually(lambda: rig.workers()["0"]["spilled"] >= 1_000 * 40_000, 5)  # by heartbeat


def test_a_task_that_ran_a_program_can_store_a_large_result():
    with Rig(1, cap=512 * MIB) as rig:
        made = rig.on("0", chores.make_after_a_subprocess, 100)
        assert rig.on("0", chores.digest, made).result() == chores.digest(chores.make("bytes", 100))


def test_results_that_leave_memory_hide_none_of_a_tasks_shared_memory():
    with Rig(1, cap=640 * MIB) as rig:
        kept = [rig.on("0", chores.make, "bytes", 64 + index) for index in range(6)]
        wait(kept)
        task = rig.on("0", chores.in_shared_and_private_memory, 350)
        assert task.result() == 350 * MIB
        (explanation,) = rig.client.ask("explain", name=task.key)
        assert "page" in [each["action"] for each in explanation["decisions"]]  # both were counted
