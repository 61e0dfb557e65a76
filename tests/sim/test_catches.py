"""The simulator is only worth its checks, so each is shown a system that is broken on purpose."""

import pytest
from msgspec.structs import replace

from simulator import Faults, Habits, Violation, World, chaos
from slackwater.config.limits import MIB
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.scheduler.generations import Generations
from slackwater.core.scheduler.membership import Membership
from slackwater.core.scheduler.strays import Strays
from slackwater.core.state.history import History
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol.clients import Options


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


def overlook_pins(self, slot, job, inputs, pin=Slots.pin):
    placed = pin(self, slot, job, inputs)
    self.unpin(slot)
    return placed


def ignore_inventories(self, hello, join=Membership.join):
    return join(self, replace(hello, inventory=[]))


BREAKAGES = {
    "drops trust a count": (Arbiter, "drop", trust_the_count, "promise 1: .* dropped the last"),
    "a worker frees too much": (Store, "free", free_on_any_order, "promise 1: .* without an order"),
    "generations mix": (Generations, "_replace", lambda *_: True, "promise 2: .* mixed"),
    "inputs are not pinned": (Slots, "pin", overlook_pins, "promise 2: .* read other bytes"),
    "the ledger undercounts": (Ledger, "available", property(undercount), "promise 3: .* holds"),
    "freed pages are never punched": (
        Ledger,
        "settle",
        lambda _, spare=0: None,
        "promise 3: .* holds",
    ),
    "inventories are ignored": (Membership, "join", ignore_inventories, "promise 4"),
    "a crash goes unnoticed": (Tasks, "died", lambda *_: None, "hang"),
    "leases are not awaited": (Strays, "left", Strays._end_all, "after it had started elsewhere"),
    "old runs are adopted": (Strays, "superseded", lambda *_: False, "had started elsewhere"),
    "the journal keeps batches": (History, "emptied", lambda *_: None, "leak: journal"),
}


@pytest.mark.parametrize("breakage", BREAKAGES)
def test_random_seeds_find_a_broken_system(breakage, monkeypatch):
    owner, name, replacement, expected = BREAKAGES[breakage]
    monkeypatch.setattr(owner, name, replacement)
    with pytest.raises(Violation, match=expected):
        for seed in range(1000):
            chaos.run(chaos.build(seed))
