"""The simulator is only worth its checks, so each is shown a system that is broken on purpose."""

import re

import pytest

from simulator import Faults, Habits, Pace, Violation, World, chaos, outside, weathers, webs
from simulator.pipelines import FOOTER_BYTES, LARGE_BYTES, Output
from simulator.roll_calls import Story
from simulator.slot import Slot
from slackwater.config.limits import MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.interface import View
from slackwater.core.replicas.orders import Orders
from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.base.juries import Juries
from slackwater.core.scheduler.leadership import roll_call
from slackwater.core.scheduler.tasks import runs
from slackwater.core.scheduler.tasks.absences import Absences
from slackwater.core.scheduler.tasks.generations import Generations
from slackwater.core.scheduler.tasks.inventories import Claims
from slackwater.core.scheduler.tasks.keeping import Keeping
from slackwater.core.scheduler.tasks.once import Once
from slackwater.core.scheduler.tasks.saving import Saving
from slackwater.core.scheduler.tasks.strays import Strays
from slackwater.core.scheduler.workers.membership import Membership
from slackwater.core.state.history import History
from slackwater.core.worker.endings import Endings
from slackwater.core.worker.lease import Leasing
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol.base import Fence
from slackwater.protocol.clients import Options
from slackwater.protocol.store import Object

# The first seed that has shown each breakage, where many come before it. The rest are tried next.
KNOWN_SEEDS = {
    "drops trust a count": 44,
    "generations mix": 31,
    "1: small results are not kept": 29,
    "2: held results are undone": 30,
    "2: small ones have one copy": 15,
    "3: peers are not told": 88,
    "3: a held run is trusted": 49,
    "4: old runs are adopted": 88,
    "4: a superseded run goes on": 88,
    "6: no replacement is awaited": 63,
    "absent holders are not awaited": 55,
}


def seeds(breakage, count):
    return sorted(range(count), key=lambda seed: seed != KNOWN_SEEDS.get(breakage))


def trust_the_count(self, task, worker, reason):
    if worker not in (task.holders or ()) or self._spare_copies(task, worker) < 0:
        return False
    self.commit(task, worker, reason)
    return True


def press_the_last_holder():
    """Four workers hold a result, three die silently, and the last runs short of memory."""
    world = World(seed=0)
    for name in "abcd":
        world.add_worker(name, host="one")
    tables = []

    def program(client):
        table = client.task("table", size=32 * MIB)
        tables.append(table)
        client.submit([table], want=[table])
        yield from client.wait([table])
        readers = [client.task("read", [table], options=on(name)) for name in "abcd"]
        client.submit(readers, want=readers)
        yield from client.wait(readers)
        for name in "bcd":
            Faults(world).crash(name, silently=True)
        hog = client.task("hog", habits=Habits(scratch=210 * MIB), options=on("a"))
        client.submit([hog], want=[hog])
        yield from client.collect([hog, table])

    world.add_client(program)
    world.run()
    return tables[0]


def on(name):
    return Options(workers=[name])


def test_the_last_live_copy_survives():
    assert press_the_last_holder().runs == 1


def test_a_count_trusting_drop_loses_it(monkeypatch):
    monkeypatch.setattr(Arbiter, "drop", trust_the_count)
    with pytest.raises(Violation, match="promise 1: a dropped the last copy of table"):
        press_the_last_holder()


def undercount(self):
    return self.cap - self.overhead - self.heap - self.allowances - self.arena.used // 2


def free_on_any_order(self, key, number, free=Store.free):
    for copy in list(self.copies.values())[:2]:
        free(self, copy.key, copy.number)


def overlook_pins(self, pinned, job, inputs, pin=Slots.pin, **more):
    placed = pin(self, pinned, job, inputs, **more)
    while pinned:
        self._store.unpin(pinned.pop())
    return placed


def ignore_inventories(self, worker, copies, running):
    return ()


BREAKAGES = {
    "drops trust a count": (Arbiter, "drop", trust_the_count, "promise 1: .* dropped the last"),
    "a worker frees too much": (Store, "free", free_on_any_order, "promise 1: .* without an order"),
    "inputs are not pinned": (Slots, "pin", overlook_pins, "promise 2: .* read other bytes"),
    "the ledger undercounts": (Ledger, "available", property(undercount), "promise 3: .* holds"),
    "freed pages are never punched": (
        Ledger,
        "settle",
        lambda _, spare=0: None,
        "promise 3: .* holds",
    ),
    "inventories are ignored": (Claims, "inventory", ignore_inventories, "promise 4"),
    "a crash goes unnoticed": (Endings, "died", lambda *_: None, "hang"),
    "leases are not awaited": (Strays, "left", Strays._end_all, "after it had started elsewhere"),
    "the journal keeps batches": (History, "emptied", lambda *_: None, "leak: journal"),
}


@pytest.mark.parametrize("breakage", BREAKAGES)
def test_random_seeds_find_a_broken_system(breakage, monkeypatch):
    owner, name, replacement, expected = BREAKAGES[breakage]
    monkeypatch.setattr(owner, name, replacement)
    with pytest.raises(Violation, match=expected):
        for seed in seeds(breakage, 1000):
            chaos.run(chaos.build(seed))


@pytest.mark.parametrize(
    ("owner", "name", "expected"),
    [(Claims, "inventory", "only partly joined"), (Membership, "_lose_copies", "still a holder")],
)
def test_random_seeds_find_a_chore_that_dawdles(owner, name, expected, monkeypatch):
    chore = getattr(owner, name)

    def dawdle(*arguments):
        yield from [None] * 100
        yield from chore(*arguments)

    monkeypatch.setattr(owner, name, dawdle)
    with pytest.raises(Violation, match=f"promise 4: .* {expected}"):
        for seed in range(1000):
            chaos.run(chaos.build(seed))


def test_harm_to_a_store_excuses_only_the_whole_objects_that_it_met():
    store = World(seed=0).store
    store.objects |= {"whole": True, "half written": False}
    store.harm(share=1.0, removes=True)
    names = "whole", "half written", "unwritten"
    assert [name for name in names if store.stands_in(Object(name, 1, 1, 1))] == ["whole"]


def test_wide_graphs_find_generations_that_mix(monkeypatch):
    monkeypatch.setattr(Generations, "_replace", lambda *_: True)
    with pytest.raises(Violation, match=r"promise 2: .* mixed"):
        for seed in seeds("generations mix", 1000):
            chaos.run(webs.build(webs.FIRST_GALE_SEED + seed))


def nothing(*_):
    return None


def always(*_):
    return True


# What is switched off, and how that shows.
RULES = {
    "1: small results are not kept": (
        [
            (Keeping, "_note", nothing),
            (tuning, "ALWAYS_KEPT_BYTES", 0),
            (tuning, "MOST_KEPT_BYTES", 0),
        ],
        "rule 1",
    ),
    "2: held results are undone": ([(Generations, "_is_too_late", nothing)], "rule 2: .* undone"),
    "2: small ones have one copy": (
        [(View, "newly_held", lambda *_: ()), (View, "alone", lambda *_: ())],
        "on one machine",
    ),
    "3: peers renew no lease": ([(Leasing, "extend", nothing)], "rule 3"),
    "3: peers are not told": ([(Juries, "is_fenced", always)], "had started elsewhere"),
    "3: a held run is trusted": ([(Slot, "end_if_overheld", nothing)], "download.* wrong value"),
    "4: old runs are adopted": ([(Strays, "superseded", lambda *_: False)], "started elsewhere"),
    "4: a superseded run goes on": (
        [(Tasks, "_is_superseded", nothing), (Slot, "end_if_overheld", nothing)],
        "had started elsewhere",
    ),
    "5: once is ignored": ([(Once, "objection", nothing)], "rule 5"),
    "6: no replacement is awaited": ([(Orders, "_awaits_heir", nothing)], "rule 6"),
    "absent holders are not awaited": (
        [(Absences, "holder", nothing)],
        "DIVERGED.* no good",
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_random_weather_finds_a_missing_rule(rule, monkeypatch):
    patches, expected = RULES[rule]
    for patch in patches:
        monkeypatch.setattr(*patch)
    for seed in seeds(rule, 600):
        try:
            chaos.run(weathers.build(seed))
        except Violation as violation:  # any other symptom is as good a catch, but proves less
            if re.search(expected, str(violation)):
                return
    pytest.fail("no seed showed it")


def test_roll_calls_find_a_missing_rule_7(monkeypatch):
    monkeypatch.setattr(roll_call, "forgetful", lambda *_: [])
    with pytest.raises(Violation, match="rule 7"):
        for seed in range(300):
            Story(seed).run()


NO_LARGE_SAVES = SchedulerSettings(saved_per_user=0)


class Export:
    """Worker `a` clears a folder, `b` writes a file there, and `c` writes another if it is asked.

    Random weather seldom meets the moments that these stories aim at.
    """

    settling = 2.0  # until the workers' joining is journalled

    def __init__(self, story, clear_size=0, write_size=0, is_seen=True):
        self.world = world = weathers.OutsideWorld(0, Pace(), weathers.kills, NO_LARGE_SAVES)
        self.faults, self.place = Faults(world), outside.Place({-1: outside.Entry(None)})
        self._is_seen, self._write_size = is_seen, write_size
        for name in "abc":
            world.add_worker(name, "one")
        self.client = client = world.add_client(lambda _: self._tell(story))
        self.clear = client.task("clear", size=clear_size, options=near("a"))
        self.clear.deed = outside.Clear(self.place, is_seen)
        self.output = Output(client, self.place, [], is_lasting=False, is_due=True)
        self.write = self.writer("b")
        world.outputs.append(self.output)

    def _tell(self, story):
        yield from self.client.sleep(self.settling)
        self.client.submit([self.clear, self.write], [self.write])
        yield from story(self)

    def writer(self, name):
        task = self.client.task("write", [self.clear], self._write_size, 20.0, options=near(name))
        task.deed = outside.Write(self.place, self._is_seen)
        self.output.writers.append(task)
        return task


def near(name):
    return Options(workers=[name], allow_other_workers=True)


def lose_the_clearing_with_the_scheduler(export):
    def strike(task):
        if task is export.write and task.runs == 1:
            export.faults.crash("a", 1.0)
            export.faults.crash("scheduler", 1.0, silently=True)

    export.world.on_start = strike
    yield from export.client.collect([export.write])


def lose_the_writer(export):
    yield from export.client.wait([export.write])
    yield from export.client.sleep(2.0)
    export.faults.crash("b", 1.0)
    yield from export.client.collect([export.write])


def lose_one_of_two_writers(export):
    other = export.writer("c")
    export.client.submit([other], [other])
    yield from export.client.wait([other])
    yield from lose_the_writer(export)
    if export.clear.runs > 1 and export.clear.size <= FOOTER_BYTES:
        raise Violation(f"rule 1: {export.clear} ran again")


def thaw_in_a_second_run(export):
    yield from export.client.wait([export.write])
    export.faults.freeze("b", 9.0)
    yield from export.client.until(lambda: export.write.runs == 2)
    yield from export.client.collect([export.write])
    export.output.check_rewritten()


def leave_in_a_second_run(export):
    yield from export.client.wait([export.write])
    export.faults.crash("b", 1.0)
    yield from export.client.until(lambda: export.write.runs == 2)
    yield from export.client.sleep(1.0)


UNFENCED = runs, "fence_of", lambda *_: Fence.NONE
STORIES = {
    "what follows a lost finish runs again": (
        (lose_the_clearing_with_the_scheduler, 0, 0, False),
        (Claims, "_follows_lost_finish", nothing),
    ),
    "a marked result is saved": (
        (lose_one_of_two_writers, FOOTER_BYTES, LARGE_BYTES),
        (Saving, "secure", nothing),
    ),
    "a second run removes nothing": (
        (lose_one_of_two_writers, LARGE_BYTES, LARGE_BYTES),
        UNFENCED,
    ),
    "an original returns to a whole file": ((thaw_in_a_second_run, 0, LARGE_BYTES), UNFENCED),
    "a deserted second run cuts no file": ((leave_in_a_second_run, 0, LARGE_BYTES), UNFENCED),
}


@pytest.mark.parametrize("story", STORIES)
def test_a_story_ends_well_on_a_cluster_that_has_just_begun(story, monkeypatch):
    monkeypatch.setattr(Export, "settling", 0.0)
    chaos.run(Export(*STORIES[story][0]).world)


@pytest.mark.parametrize("story", STORIES)
def test_a_story_shows_what_a_rule_is_for(story, monkeypatch):
    arguments, patch = STORIES[story]
    chaos.run(Export(*arguments).world)
    monkeypatch.setattr(*patch)
    with pytest.raises(Violation, match="rule 1"):
        chaos.run(Export(*arguments).world)
