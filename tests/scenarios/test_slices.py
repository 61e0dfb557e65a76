"""However large a graph is, the scheduler works on it a slice at a time."""

import random
import sys

import pytest

from simulator import chaos
from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.events import ClientSpoke, Closed, Tick, WorkerSpoke, Written
from slackwater.core.scheduler.machine import RECORD_SECONDS, SchedulerMachine
from slackwater.core.scheduler.placement import tuning
from slackwater.core.state import keymap
from slackwater.protocol import clients, workers
from slackwater.protocol.base import basis_of
from slackwater.protocol.tasks import Lease, Renew

SLICE = 8
TASKS = 4_000  # more than a turn's lines, unless it runs one for each
FIRST = 1 << 32


@pytest.fixture
def small_slices(monkeypatch):
    monkeypatch.setattr(chores, "TASKS_AT_ONCE", SLICE)
    monkeypatch.setattr(chores, "INPUTS_AT_ONCE", 2 * SLICE)
    monkeypatch.setattr(keymap, "KEYS_AT_ONCE", 8)


class Driver:
    """Plays one client, one worker and the disk, and counts the lines that each event runs."""

    def __init__(self, graph, held, uncounted="no folder"):
        self.uncounted = uncounted
        self.machine = SchedulerMachine(SchedulerSettings(), 0.0, [], [])
        self.longest, self.runs, self.joined, self.now = 0, [], 0, 0.0
        self.replies, self.rows = [], []
        self.join()
        specs = [
            clients.TaskSpec(FIRST + key, str(key), 0, [FIRST + dep for dep in deps], b"")
            for key, deps in enumerate(graph)
        ]
        want = [FIRST + key for key in held]
        submit = clients.Submit(1, 1, "job", 0, ["all"], specs, want)
        self.machine.handle(ClientSpoke("client", [clients.ClientHello(1, "user"), submit]), 0.0)
        self.settle()

    def join(self):
        self.joined += 1
        self.worker = name = f"host:{self.joined}"
        hello = workers.Register(name, name, self.joined, 1, GIB, {}, [], [], [], workers.Health())
        self.machine.handle(WorkerSpoke(name, [hello]), 0.0)

    def do(self, event, *arguments):
        lines = 0

        def count(frame, what, argument):
            nonlocal lines
            lines += self.uncounted not in frame.f_code.co_filename
            return count

        former = sys.gettrace()
        sys.settrace(count)
        try:
            return event(*arguments, self.now)
        finally:
            sys.settrace(former)
            self.longest = max(self.longest, lines)

    def say(self, message):
        self.do(self.machine.handle, ClientSpoke("client", [message]))
        self.settle()

    def settle(self):
        while self.turn():
            pass

    def turn(self):
        ready = self.do(self.machine.ready)
        for link, mail in ready.mail:
            self.runs += [message for message in mail if type(message) is workers.Run]
            self.replies += mail if link == "client" else []
        if ready.write:
            self.rows += ready.write.rows
            self.do(self.machine.handle, Written(ready.write.number))
        return ready.write or ready.again_in == 0

    def finish_all(self):
        while self.runs:
            run = self.runs.pop()
            basis = basis_of(each.checksum for each in run.inputs)
            done = workers.Done(run.key, 1, MIB, run.key, basis, 1.0)
            self.do(self.machine.handle, WorkerSpoke(self.worker, [done]))
            self.settle()

    def check_tidy(self):
        self.say(clients.Goodbye())
        self.now += RECORD_SECONDS  # results stay until their release is on disk
        self.settle()
        assert not self.machine.cluster.tasks
        assert self.longest < TASKS


STAR = [[], *[[0]] * TASKS], range(1, TASKS + 1)
CHAIN = [[], *([key] for key in range(TASKS))], [TASKS]
SHAPES = pytest.mark.parametrize("shape", [STAR, CHAIN], ids=["star", "chain"])


@SHAPES
def test_a_job_is_run_and_forgotten_in_slices(small_slices, shape):
    driver = Driver(*shape)
    driver.finish_all()
    assert driver.machine.cluster.totals.tasks_finished == TASKS + 1
    driver.check_tidy()


@SHAPES
def test_a_cancellation_spreads_in_slices(small_slices, shape):
    driver = Driver(*shape)
    driver.say(clients.Cancel(2, [FIRST]))
    assert all(result.error for result in driver.machine.cluster.sessions[1].held.values())
    driver.check_tidy()


@SHAPES
def test_a_client_leaves_its_unfinished_job_in_slices(small_slices, shape):
    Driver(*shape).check_tidy()


def test_a_long_lineage_is_revived_in_slices(small_slices):
    driver = Driver(*CHAIN)
    driver.finish_all()
    driver.do(driver.machine.handle, Closed(driver.worker))
    driver.join()
    driver.settle()
    driver.finish_all()
    assert driver.machine.cluster.totals.tasks_recomputed == TASKS + 1
    driver.check_tidy()


FLAT = [[]] * TASKS, range(TASKS)
KEYS = list(range(FIRST, FIRST + TASKS))


def collected(driver):
    pages = [each for each in driver.replies if isinstance(each, clients.Collected)]
    driver.replies.clear()
    assert [page.more for page in pages] == [True] * (len(pages) - 1) + [False]
    return [value.checksum for page in pages for value in page.values], pages[-1].final


def test_a_gather_is_watched_and_answered_in_slices(small_slices):
    driver = Driver(*FLAT)
    driver.say(clients.Collect(1, KEYS))
    driver.finish_all()
    assert collected(driver) == (KEYS, False)
    driver.say(clients.Collect(2, KEYS, basis_of(KEYS)))
    assert collected(driver) == (KEYS, True)
    driver.check_tidy()


@pytest.mark.parametrize("turns", range(26))
def test_a_gather_that_loses_a_result_in_any_slice_ends_with_what_is_on_record(small_slices, turns):
    keys = KEYS[: 5 * SLICE]
    driver = Driver([[]] * len(keys), range(len(keys)))
    driver.finish_all()
    machine = driver.machine
    machine.handle(ClientSpoke("client", [clients.Collect(1, keys, basis_of(keys))]), 0.0)
    for _ in range(turns):
        driver.turn()
    machine.handle(WorkerSpoke(driver.worker, [workers.Damaged(keys[2 * SLICE], 1)]), 0.0)
    driver.settle()
    driver.finish_all()
    assert collected(driver) == (keys, True)
    assert all(result.delivered for result in machine.cluster.results(keys))


@pytest.mark.parametrize("old_link", ["open", "closed before", "closed meanwhile"])
def test_an_inventory_is_judged_and_a_workers_copies_are_lost_in_slices(small_slices, old_link):
    driver = Driver(*FLAT, "/placement/")  # a queue passes over all its finished tasks at once
    driver.finish_all()
    machine, name = driver.machine, driver.worker
    if old_link == "closed before":
        driver.do(machine.handle, Closed(name))
    held = [workers.Held(key, 2, MIB, key, 0, False) for key in KEYS]
    hello = workers.Register(name, name, 1, 1, GIB, {}, [], held, [], workers.Health())
    driver.do(machine.handle, WorkerSpoke("again", [hello, workers.Damaged(KEYS[-1], 2)]))
    if old_link == "closed meanwhile":
        driver.do(machine.handle, Closed(name))
    driver.settle()
    assert [run.key for run in driver.runs] == KEYS[-1:]
    holders = [result.holders for result in machine.cluster.results(KEYS[:-1])]
    assert holders == [{machine.cluster.workers[name]: 2}] * (TASKS - 1)
    driver.worker = "again"
    driver.finish_all()
    driver.check_tidy()


@pytest.mark.parametrize("shape", [FLAT, CHAIN], ids=["flat", "chain"])
def test_recovery_ends_in_slices_between_which_only_leases_are_renewed(small_slices, shape):
    driver = Driver(*shape)
    driver.finish_all()
    driver.do(driver.machine.handle, WorkerSpoke(driver.worker, [Renew(0.0)]))
    driver.settle()
    name, keys = driver.worker, [FIRST + key for key in shape[1]]
    driver.machine = machine = SchedulerMachine(SchedulerSettings(), driver.now, driver.rows, [])
    held = [workers.Held(key, 2, MIB, key, 0, False) for key in keys[1:]]
    hello = workers.Register(name, name, 1, 1, GIB, {}, [], held, [], workers.Health())
    machine.handle(WorkerSpoke(name, [hello]), driver.now)
    driver.say(clients.ClientHello(1, "user"))
    while not machine.interlude.is_on:
        driver.now += RECORD_SECONDS
        driver.do(machine.handle, Tick())
    driver.do(machine.handle, WorkerSpoke(name, [workers.Damaged(keys[-1], 2), Renew(0.0)]))
    assert [type(each) for each in dict(driver.do(machine.ready).mail)[name]] == [Lease]
    driver.settle()
    driver.finish_all()
    assert machine.cluster.totals.tasks_finished == (2 if shape is FLAT else TASKS + 1)
    driver.check_tidy()


@pytest.mark.parametrize("seed", range(40))
def test_faults_between_the_thinnest_slices_break_no_promise(monkeypatch, seed):
    monkeypatch.setattr(chores, "TASKS_AT_ONCE", 1 + seed % 3)
    monkeypatch.setattr(chores, "INPUTS_AT_ONCE", 1 + seed % 5)
    monkeypatch.setattr(keymap, "KEYS_AT_ONCE", 1 << seed % 4)
    monkeypatch.setattr(tuning, "WORKERS_AT_ONCE", 1 + seed % 2)
    chaos.run(chaos.build(seed))


def test_a_key_map_agrees_with_a_dict(small_slices):
    rng, paged, plain = random.Random(0), keymap.KeyMap(), {}
    for value in range(1, 2_000):
        key = rng.randrange(40)
        if (choice := rng.random()) < 0.1:
            paged[key] = plain[key] = value
        elif choice < 0.2:
            paged.update(several := dict.fromkeys(range(key, key + value % 4), value))
            plain |= several
        else:
            assert paged.pop(key, None) == plain.pop(key, None)
        assert (paged.get(key), key in paged) == (plain.get(key), key in plain)
        assert (dict(paged), len(paged), bool(paged)) == (plain, len(plain), bool(plain))
        assert sorted(each for page in paged.pages() for each in page) == sorted(plain.values())


@pytest.mark.parametrize("shape", [STAR, FLAT])
def test_only_a_few_slices_of_tasks_change_state_in_a_turn(small_slices, shape):
    driver = Driver(*shape)
    tasks, turn, moved = list(driver.machine.cluster.tasks.values()), driver.turn, []

    def counted_turn():
        before = [task.state for task in tasks]
        is_busy = turn()
        moved.append(sum(task.state != state for task, state in zip(tasks, before, strict=True)))
        return is_busy

    driver.turn, first = counted_turn, driver.runs[0].key
    driver.machine.handle(WorkerSpoke(driver.worker, [workers.Done(first, 1, MIB, 7, 0, 1.0)]), 0.0)
    driver.settle()
    driver.check_tidy()
    assert sum(moved) >= TASKS and max(moved) <= 4 * SLICE
