"""One seed's scenario: a random cluster, random users and random faults."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import ExitStack
from itertools import islice
from random import Random
from unittest.mock import patch

from simulator.client import Client, Wait
from simulator.faults import Faults
from simulator.graphs import RandomUser, between
from simulator.store import URL
from simulator.world import Pace, World, default_policies
from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.replicas import transfers
from slackwater.core.replicas.interface import (
    Add,
    Drop,
    Move,
    Node,
    Policy,
    Result,
    Suggestion,
    View,
)
from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base import tuning as scheduler_tuning
from slackwater.core.scheduler.placement import tuning
from slackwater.core.scheduler.tasks import rescue, saving, transitions
from slackwater.core.state import history, keymap
from slackwater.protocol.clients import Unpublish

MEDDLING_SECONDS = 30.0
FIRST_THIN_SEED = 1_000_000  # from here on, small graphs take many of the scheduler's slices
FIRST_MARKED_SEED = 2_000_000  # and from here on, some tasks are marked as writers or the like
FIRST_PACKED_SEED = 7_000_000  # and from here on, results shrink
FIRST_STORED_SEED = 20_000_000  # and from here on, there is a store
FIRST_ZONED_SEED = 30_000_000  # and from here on, most workers name their zones
FAULT_KINDS = 15
RECOMPUTING_KINDS = [0, 2, 5, 6, 7, 9, 14]  # those after which two generations may meet


class Meddler(Policy):
    """Suggests anything at all, as a user's own policy may."""

    def __init__(self, random: Random) -> None:
        self._random = random

    def suggest(self, view: View) -> Iterator[Suggestion]:
        random, nodes = self._random, view.nodes()
        for node in nodes if view.now < MEDDLING_SECONDS else ():
            for result in islice(node.results(), random.randint(0, 4)):
                other = random.choice(nodes)
                ideas: list[Suggestion] = [Add(result, other, ""), Drop(result, node, "")]
                yield random.choice([*ideas, Move(result, node, other, "")])

    def offered(self, view: View, result: Result, node: Node) -> str | None:
        return "why not"


def build(seed: int) -> World:
    random = Random(f"scenario {seed}")
    choice = random.choice(["default", "default", "meddling", "none"])

    def policies() -> list[Policy]:
        meddlers: list[Policy] = [Meddler(random)] if choice == "meddling" else []
        return [] if choice == "none" else default_policies() + meddlers

    # In a gale, workers are soon given up and results seldom come out the same twice.
    gale = random.random() < 0.25
    store = URL if seed >= FIRST_STORED_SEED else ""
    world = World(
        seed,
        SchedulerSettings(worker_timeout=1.0 if gale else 4.0, store=store),
        Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2),
        policies,
        disk_rate=between(random, 100e6, 3e9),
        link_rate=between(random, 100e6, 3e9),
    )
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    world.journal.sync_seconds = between(random, 0.001, 1.0)
    world.rehire_after = between(random, 0.1, 5)
    _add_workers(world, random)
    settings = [worker.settings for worker in world.workers.values()]
    for _ in range(random.choice([1, 1, 2, 3])):
        world.add_client(RandomUser(random.getrandbits(62), settings, fickle=gale))
    span = between(random, 0.5, 30)
    # A few kinds of fault at a time reach corners that an even mix hardly ever does.
    kinds = random.sample(range(FAULT_KINDS), random.choice([1, 2, 4, FAULT_KINDS]))
    for _ in range(random.choice([0, 2, 6, 12, 24])):
        kind, seconds = random.choice(kinds), between(random, 0.05, random.choice([2, 20, 100]))
        world.after(random.uniform(0, span), _strike, world, random, kind, seconds)
    kinds = random.sample(RECOMPUTING_KINDS, random.randint(2, 4))
    for _ in range(40 if gale else 0):
        kind, seconds = random.choice(kinds), between(random, 0.3, 4)
        world.after(random.uniform(0, 15), _strike, world, random, kind, seconds)
    if seed >= FIRST_THIN_SEED:
        world.behind = random.choice([0.0, 0.5, 1.0])
        world.garbled = 0.1 * (seed % 2)
    if seed >= FIRST_MARKED_SEED:
        world.marks = random.choice([0.1, 0.5])
    if seed >= FIRST_PACKED_SEED:
        world.shrinking = random.choice([0.5, 1.0])
    if store:
        _try_store(world, Random(f"store {seed}"), span)
    if seed % 3 == 1:
        _sicken(world, Random(f"sickness {seed}"), span)
    return world


def _try_store(world: World, random: Random, span: float) -> None:
    """Whole pools stop, so that it has last copies, and then it has faults of its own."""
    faults, store = Faults(world), world.store
    for _ in range(random.randint(0, 4)):
        at = random.uniform(0, span)
        for name in world.workers:
            world.after(at, faults.terminate, name)
    for _ in range(random.choice([0, 1, 4])):
        at, seconds = random.uniform(0, 1.5 * span), between(random, 0.1, 100)
        match random.randrange(3):
            case 0:
                world.after(at, store.fail, seconds)
            case 1:
                world.after(at, store.slow, between(random, 2, 30), seconds)
            case 2:
                world.after(at, store.harm, random.choice([0.3, 1.0]), random.random() < 0.5)


def _sicken(world: World, random: Random, span: float) -> None:
    faults = Faults(world)
    for _ in range(random.randint(1, 3)):
        kind = random.choice([faults.slow_disk, faults.slow_link, faults.slow_tasks])
        name, factor = random.choice(list(world.workers)), between(random, 3, 50)
        world.after(random.uniform(0, span / 2), kind, name, factor, between(random, 5, 100))


def run(world: World) -> None:
    with _thin_slices(world.seed) if world.seed >= FIRST_THIN_SEED else ExitStack():
        world.run(within=3000.0)
        world.add_client(_tidy_up)
        world.run()
        # A task that must run again may rightly wait for a blocked holder.
        world.run_until(lambda: not any(w.blocked for w in world.workers.values()), 300.0)
        # What a disk was given while it was slow keeps that rate, so its fault lasts until then.
        disks = [world.store.pipe, *(each.host.disk for each in world.workers.values())]
        world.run_for(max(max(each.free_at for each in disks) - world.clock.now, 0.0))
        world.settle(within=300.0)
        world.run_for(world.pace.heartbeat)  # for the last records to be made
        world.check_at_end()


def _thin_slices(seed: int) -> ExitStack:
    """So that faults and other users' events fall in the middle of a cascade."""
    random, patches = Random(f"slices {seed}"), ExitStack()
    for module, name, values in (
        (chores, "TASKS_AT_ONCE", [1, 2, 3, 8]),
        (chores, "INPUTS_AT_ONCE", [1, 2, 5, 30]),
        (saving, "TASK_BYTES", [100, 100 * MIB]),
        (saving, "LEAST_LINEAGE", [1, 1, 8 * MIB]),
        (keymap, "KEYS_AT_ONCE", [1, 2, 8]),
        (transitions, "CROWD", [0, 2, 30]),
        (tuning, "WORKERS_AT_ONCE", [1, 2, 128]),
        (tuning, "WORKERS_WHEN_BEHIND", [1, 2]),
        (transfers, "WATCHED_SECONDS", [0.0]),  # these results are small, and so are soon sent
        (rescue, "LEAST_STRANDED_SECONDS", [0.0, 5.0]),
        (rescue, "SICK_DISK", [1, 8]),
        (tuning, "BUSY_SHARE", [0.5, -1.0]),  # so that reports linger
        (tuning, "LINGER_A_WORKER", [0.1]),
        (tuning, "LINGERING_JOB", [0]),
        (scheduler_tuning, "SHELVING_TASKS", [0, 250_000]),
        (scheduler_tuning, "LEAST_SHELVED_BYTES", [1]),
        (tuning, "SENT_AT_ONCE", [1, 4_000]),
        (history, "DELETED_AT_ONCE", [1, 2_000]),
        (tuning, "EXPRESS_SHARE", [1 / 3, 1 / 128]),
        (tuning, "EXPRESS_LOAD", [0.0]),
        (tuning, "SLOTS_AT_ONCE", [1, 512]),
    ):
        patches.enter_context(patch.object(module, name, random.choice(values)))
    return patches


def _tidy_up(client: Client) -> Wait[None]:
    """Withdraws what clients that crashed had published."""
    yield from client.sleep(0.0)
    for name in (yield from client.ask("datasets")).value:
        client.change(Unpublish(0, name))


def _add_workers(world: World, random: Random) -> None:
    count, caps = random.choice([1, 2, 2, 3, 3, 4, 6, 10]), [128 * MIB, 256 * MIB, 1024 * MIB]
    machines, most_slots = random.randint(1, count), random.randint(1, 4)
    caps = random.sample(caps, random.choice([1, 1, 1, 2]))
    least_slots = 1
    if random.random() < 0.12:
        count, caps, least_slots, most_slots = min(count, 4), [random.choice([4, 16]) * GIB], 8, 32
    limited = random.random() < (0.5 if world.settings.store else 0.08)
    naming, is_zoned = Random(f"zones {world.seed}"), world.seed >= FIRST_ZONED_SEED
    zones = naming.choices(["a", "b", "c", ""], [4, 3, 2, 1], k=machines)
    for index in range(count):
        cap = random.choice(caps)
        world.add_worker(
            f"w{index}",
            f"m{index % machines}",
            cap,
            slots=random.randint(least_slots, most_slots),
            zone=zones[index % machines] if is_zoned else "",
            resources="GPU=2" if index % 3 == 0 else "",
            spill_limit=int(cap * between(random, 0.1, 4)) if limited else 0,
        )


def _strike(world: World, random: Random, kind: int, seconds: float) -> None:
    faults = Faults(world)
    worker, other = random.choices(list(world.workers), k=2)
    client = random.choice(world.clients)
    anyone = random.choice([worker, worker, "scheduler", client.name])
    match kind:
        case 0 | 1:
            faults.crash(worker, seconds, silently=random.random() < 0.5)
        case 2 | 3:
            faults.crash("scheduler", seconds, silently=random.random() < 0.3)
        case 4 if client.alive and random.random() < 0.3:
            faults.crash(client.name, silently=random.random() < 0.5)
            settings = [each.settings for each in world.workers.values()]
            world.add_client(RandomUser(random.getrandbits(62), settings))
        case 4:
            faults.terminate(worker)
        case 5:
            faults.freeze(anyone, seconds)
        case 6:
            faults.isolate(anyone, seconds)
        case 7:
            sender, receiver = random.sample([random.choice([worker, client.name]), "scheduler"], 2)
            faults.cut(sender, receiver, seconds)
        case 8:
            faults.cut(worker, other, seconds)
        case 9:
            faults.reset(random.choice([worker, worker, client.name]))
        case 10:
            faults.kill_task_process(worker)
        case 11:
            faults.fill_disk(worker, 2 * seconds)
        case 12:
            faults.slow_disk(worker, between(random, 2, 30), seconds)
        case 13:
            faults.corrupt_disk(worker, random.random())
        case 14:
            faults.block_data(worker, 8 * seconds)
