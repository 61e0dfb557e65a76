"""Which process runs a task, and when processes and images end."""

import random
from pathlib import Path
from unittest import mock

import pytest

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Tell
from slackwater.core.worker.events import SlotDied
from slackwater.core.worker.processes.pool import MOST_FRESH
from slackwater.core.worker.processes.process import ALLOWED, State
from slackwater.protocol.base import Output
from slackwater.protocol.libraries import Expected, Import, Importing
from slackwater.protocol.live import Hold, Loaded
from slackwater.protocol.memory import Holding
from slackwater.protocol.slots import Result, Shrink
from slackwater.protocol.tasks import Done, Erred, Input, Run
from slackwater.protocol.workers import Free
from tests.core.node import CHECKSUM
from tests.core.test_admission import Busy

ANN, BOB = 1, 2


class Forking(Busy):
    """Its processes load any value that they lack, which then takes `size` MiB."""

    def __init__(self, slots, size=100):
        super().__init__(slots)
        self.slots, self.size, self.loads, self.imports = self.machine.slots, size, [], 0
        self.unforkable = set()
        self.keys = iter(range(1000, 100_000))

    def start(self, *values, user=ANN, stays=False, **more):
        """Returns the process that runs the task."""
        key = next(self.keys)
        inputs = [
            Input(each.key, each.size, CHECKSUM, hot=not stays, stays=stays) for each in values
        ]
        self.tell(Run(key, 0, b"", inputs, 1, 0, 0, False, 0, user=user, **more))
        self.answer()
        return next((s for s in self.slots.everyone if s.task and s.task.run.key == key), None)

    def answer(self):
        self.settle()
        self.says(0)
        orders, self.orders = self.orders, []
        for order in orders:
            each = self.slots.tree.by_index.get(order.slot)
            if each not in self.slots.everyone:
                continue
            if isinstance(order.message, Hold | Import):
                self.imports += isinstance(order.message, Import)
                self.comes_up(each.index, self.held[each.index][0])
            elif deferred := [it.key for it in getattr(order.message, "inputs", ()) if it.defer]:
                self.says(each.index, Loaded(deferred, False, False, has_deferred=True))
            elif each.task and (each.offered or each.lacks(each.taken)):
                keys = [value.key for value in each.lacks(each.taken)]
                self.loads += keys
                self.held[each.index] = held, _ = each.held // MIB + self.size * len(keys), 0
                costly = [value.key for value in each.offered] + keys
                loaded = Loaded(costly, bool(keys), each not in self.unforkable)
                self.says(each.index, Holding(held * MIB, 0), loaded)
        if orders or self.unsettled:
            self.answer()

    def end(self, process, **facts):
        self.says(process.index, Result(1, CHECKSUM, 0.1, b"x", **facts))
        self.answer()

    def release(self, copy):
        self.tell(Free([(copy.key, copy.number)]))
        self.wait(0.1)
        self.answer()


@pytest.mark.parametrize("slots", [1, 4])
def test_set_up_makes_only_its_own_user_load_again(slots):
    node = Forking(slots)
    table = node.acquire(5 * MIB)
    for user, loads in (BOB, 1), (BOB, 1), (ANN, 2):
        node.end(node.start(table))
        node.end(node.start(user=user, sets_up=True))
        node.end(process := node.start(user=user))
        assert process.origin is node.slots.setup.template
        node.end(node.start(table))
        assert len(node.loads) == loads


@pytest.mark.parametrize(
    ("cached", "user", "pause"), [(50, BOB, 1), (50, ANN, 1), (0, BOB, 1), (50, BOB, 11)]
)
def test_set_up_reaches_every_users_later_tasks_whatever_they_have_cached(cached, user, pause):
    node = Forking(2)
    first = node.start()
    node.held[first.index] = held, _ = first.held // MIB + cached, 0
    node.says(first.index, Holding(held * MIB, 0))
    node.end(first)
    node.end(node.start(user=user, sets_up=True))
    node.wait(pause)
    node.answer()
    node.end(other := node.start(user=user))
    assert other.origin is node.slots.setup.template
    assert node.start().origin is node.slots.setup.template and first not in node.slots.all


def test_a_value_that_is_small_only_as_stored_is_loaded_once():
    node = Forking(4, size=30)
    table = node.acquire(MIB)
    assert all(node.start(table).holder for _ in range(4)) and len(node.loads) == 1


def test_only_as_many_load_a_value_that_cannot_be_shared_as_fit():
    node = Forking(4, size=300)
    node.unforkable = mock.MagicMock(**{"__contains__.return_value": True})
    table = node.acquire(5 * MIB)
    for _ in range(4):
        node.start(table)
    assert len(node.running) == 2


def test_a_worker_wants_frequent_ticks_only_while_a_task_waits():
    node = Busy(2)
    node.run(1, scratch=600)
    node.wait(0.5)
    assert node.machine.calm_until > node.now
    node.run(2, scratch=600)
    assert node.running == [1] and node.machine.calm_until < node.now


def test_an_image_gives_back_what_forking_took():
    node = Forking(2)
    table = node.acquire(5 * MIB)
    holder = node.start(table).origin
    size = holder.allowance
    node.says(holder.index, Holding(size + 16 * MIB, 0))
    assert node.start(table).origin is holder and holder.allowance == size


def test_at_rest_a_holder_has_no_forks_and_is_measured_again():
    node = Forking(2)
    table = node.acquire(5 * MIB)
    for fork in node.start(table), node.start(table):
        node.end(fork)
    for seconds in 11, 0.1:
        node.wait(seconds)
        node.says(0)
    assert Tell(fork.origin.index, Shrink()) in node.orders and fork not in node.slots.all
    assert node.start(table).origin is fork.origin and len(node.loads) == 1


def test_a_task_that_takes_no_value_keeps_none_in_memory():
    node = Forking(4)
    table = node.acquire(5 * MIB)
    for process in [node.start(table) for _ in range(4)]:
        node.end(process)
    long_task = node.start(user=BOB)
    node.release(table)
    assert long_task.task and list(node.slots.tree.by_index.values()) == node.slots.all


def test_occasional_plain_tasks_keep_their_process_beside_a_job_on_a_value():
    node = Forking(2)
    table = node.acquire(5 * MIB)
    node.end(node.start(table))
    node.end(plain := node.start())
    for _ in range(3):
        for process in [node.start(table), node.start(table)]:
            node.end(process)
        node.wait(3)
        node.answer()
        assert node.start() is plain
        node.end(plain)


def test_a_value_is_shared_but_not_by_a_process_that_has_run_a_task():
    node = Forking(4)
    for process in [node.start() for _ in range(4)]:
        node.end(process)
    table = node.acquire(5 * MIB)
    assert all(node.start(table).holder for _ in range(4)) and len(node.loads) == 1
    assert not any(each.is_used for each in node.slots.parents)


def test_a_loop_of_new_values_leaves_no_pile_of_holders():
    node = Forking(8, size=20)
    old = node.acquire(5 * MIB)
    for _ in range(30):
        new = node.acquire(5 * MIB)
        running = [node.start(new) for _ in range(8)]
        node.release(old)
        for process in running:
            node.end(process)
        old = new
        assert len(node.slots.parents) <= 2
    assert len(node.loads) == 30


def test_a_value_is_not_lost_with_a_released_one_below_it_however_slowly_it_is_used():
    node = Forking(4, size=50)
    first, second = node.acquire(5 * MIB), node.acquire(5 * MIB)
    for table in (first, second):
        node.end(node.start(table))
    node.release(first)
    node.wait(30)
    node.end(node.start(second))
    assert node.loads == [first.key, second.key]
    node.release(second)
    assert not node.slots.parents


@pytest.mark.parametrize("tainted", [False, True])
def test_a_result_that_stays_outlives_set_up_and_its_task_runs_once(tainted):
    node = Forking(1)
    keeper = node.start()
    node.end(node.start(sets_up=True))
    node.end(keeper, tainted=tainted, stays=True, keeps=True)
    result = node.store.copies[node.take(Done)[-1].key]
    node.end(other := node.start())
    assert other is not keeper and node.start(result, stays=True) is keeper
    node.end(keeper)
    node.release(result)
    node.wait(0.1)
    assert keeper not in node.slots.all and not node.take(Output)


def test_a_worker_with_many_slots_imports_once_for_all_but_the_first_few():
    node = Forking(64)
    for key in range(64):
        node.tell(Run(key, 0, b"", [], 1, 0, 0, False, 0))
    assert len(node.running) == MOST_FRESH
    node.says(0, Importing("pandas"))
    node.answer()
    forks = [each for each in node.slots.all if each.origin is node.slots.setup.template]
    assert len(node.running) == 64 and len(forks) == 64 - MOST_FRESH


def test_idle_forks_give_way_to_a_task_that_needs_their_memory():
    node = Forking(128)
    for process in [node.start() for _ in range(128)]:
        node.end(process)
    slot = node.start().index
    for _ in range(128):
        node.grows(slot, 950)
        node.settle()
    assert node.has(slot, 950)


@pytest.mark.parametrize("worth", [32, 1], ids=["to save memory", "only to save time"])
def test_processes_that_have_run_nothing_give_way_to_forks_that_have_the_libraries(
    monkeypatch, worth
):
    monkeypatch.setattr("slackwater.core.worker.processes.line.WORTH_SHARING", worth)
    node = Forking(4)
    node.says(node.start().index, Importing("pandas"))
    node.answer()
    assert (template := node.slots.setup.template)
    assert all(node.start().origin is template for _ in range(3))


def test_a_library_that_is_missing_is_tried_once():
    node = Forking(4)
    for _ in range(10):
        node.says((process := node.start()).index, Importing("pandas"))
        node.answer()
        node.end(process)
    assert node.imports == 1 and len(node.slots.tree.by_index) == 1 + 2  # with two parents


@pytest.mark.parametrize("seed", range(20))
def test_every_task_ends_and_only_what_is_shared_stays_charged(seed):
    node, rng = Forking(4, size=40), random.Random(seed)
    tables, started = [node.acquire(5 * MIB) for _ in range(3)], 0
    for _ in range(120):
        running, user = [each for each in node.slots.everyone if each.task], rng.choice([ANN, BOB])
        action = rng.random()
        if action < 0.4:
            started += 1
            values = rng.sample(tables, rng.randrange(3)) if action > 0.05 else []
            node.start(*values, user=user, sets_up=action <= 0.05)
        elif action < 0.8 and running:
            node.end(rng.choice(running), tainted=action < 0.45)
        elif action < 0.85 and running:
            node.says(rng.choice(running).index, Importing(rng.choice(["pandas", "torch"])))
        elif action < 0.92:
            node.tell(SlotDied(rng.choice(node.slots.everyone).index, -9))
        else:
            node.wait(rng.choice([0.1, 3, 11]))
        node.answer()
    while running := [each for each in node.slots.everyone if each.task]:
        node.end(running[0])
    assert len(node.take(Done | Erred)) == started
    for table in tables:
        node.release(table)
    node.wait(11)
    node.answer()
    charged = {each for living in node.slots.everyone for each in living.lineage()}
    assert charged == set(node.slots.tree.by_index.values()) and not node.slots.holders.all
    assert node.machine.ledger.allowances == sum(each.allowance for each in charged)
    assert node.slots.least <= len(node.slots.all) <= 4
    running = {node.start() for _ in range(4)}
    node.wait(3)
    node.answer()
    assert len(running) == 4 and set(node.slots.all) == running


def test_the_diagram_shows_the_table_of_states():
    page = (Path(__file__).parents[2] / "src/README.md").read_text()
    diagram = page.partition("### A process's states")[2].split("```")[1]
    drawn = {tuple(line.partition(":")[0].split()[::2]) for line in diagram.splitlines()}
    named = {pair for pair in drawn if len(pair) == 2 and set(pair) <= set(State.__members__)}
    assert named == {(old.name, new.name) for old in ALLOWED for new in ALLOWED[old]}


FRAMES = Expected(["numpy", "pandas", "dask.dataframe"])


@pytest.mark.parametrize("slots", [1, 4])
def test_a_new_worker_imports_what_is_expected_once_and_its_tasks_wait_for_that(slots):
    node = Forking(slots)
    node.tell(FRAMES)
    processes = [node.start() for _ in range(slots)]
    assert node.imports == 1
    assert {each.origin for each in processes} == {node.slots.setup.template} != {None}


def test_a_worker_that_is_running_a_task_imports_nothing_ahead():
    node = Forking(4)
    node.start()
    node.tell(FRAMES)
    node.answer()
    assert not node.imports and node.slots.setup.template is None


def test_processes_that_have_only_warmed_up_give_way_to_forks():
    node = Forking(4)
    for each in (used := [node.start() for _ in range(4)]):
        node.end(each)
    node.tell(FRAMES)
    processes = [node.start() for _ in range(4)]
    assert node.imports == 1 and set(node.slots.all).isdisjoint(used)
    assert {each.origin for each in processes} == {node.slots.setup.template}


def test_processes_stay_when_a_later_client_expects_the_same_libraries():
    node = Forking(1)
    node.tell(FRAMES)
    node.end(first := node.start())
    node.tell(FRAMES)
    assert node.start() is first and node.imports == 1


def test_a_process_with_its_own_libraries_is_replaced_once_memory_is_short():
    node = Forking(4)
    first, other = node.start(), node.start()
    node.held[first.index] = held, _ = first.held // MIB + 110, 0
    node.says(first.index, *map(Importing, [*FRAMES.modules, "dask.array"]), Holding(held * MIB, 0))
    node.end(first)
    node.end(other)
    assert node.imports and first in node.slots.all
    assert node.slots.leaky(room=0) == [first] and not node.slots.leaky(room=1024 * MIB)
