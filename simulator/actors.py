"""One seed's scenario in which users call actors, beside other work, retirements and faults.

1. All of an actor's calls run in the process that made it, one at a time.
2. Nothing that is optional ends it: only a fault of its own worker may fail a call.
3. A call that can never run fails, so no client hangs.
4. A call runs once and in order, or its client hears that it did not. It outlasts that client.
"""

from __future__ import annotations

from collections.abc import Sequence
from functools import partial
from random import Random

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import RandomUser, between
from simulator.outside import Attempt, Deed, Doing
from simulator.work import Habits, Task
from simulator.world import Pace, World
from slackwater.config.limits import KIB, MIB
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Detach, Options

SPAN_SECONDS = 20.0
CAP = 256 * MIB
LOSSES = Cause.LOST, Cause.CRASHED
MAKING, CALLING = Options(once=True, alone=True), Options(once=True, is_call=True)


class ActorsWorld(World):
    def __init__(self, seed: int, pace: Pace) -> None:
        super().__init__(seed, pace=pace)
        self.calls: dict[Task, Call] = {}
        self.harmed: set[str] = set()  # workers, by faults that may end a process

    def may_be_lost(self, home: Task) -> bool:
        return home.worker in self.harmed if home.runs else bool(self.harmed)

    def may_fail(self, tasks: Sequence[Task], cause: Cause) -> bool:
        if (call := self.calls.get(tasks[0])) is None:
            return super().may_fail(tasks, cause)
        return call.may_raise if cause is Cause.RAISED else cause in LOSSES and call.may_be_lost

    def began(self, task: Task) -> None:
        if task.runs > 1 and (task in self.calls or task.habits.stays):
            raise Violation(f"actors: {task} began again")

    def check_at_end(self) -> None:
        super().check_at_end()
        for task, call in self.calls.items():
            if call.is_handed_over and not (call.has_run or call.may_raise or call.may_be_lost):
                raise Violation(f"actors: {task} never ran")


class Actor:
    def __init__(self, world: ActorsWorld, home: Task) -> None:
        self.world, self.home = world, home
        self.running: Call | None = None


class Call(Deed):
    """`before` is its client's last call of that actor, unless that was known to have ended."""

    def __init__(self, actor: Actor, before: Call | None, is_doomed: bool) -> None:
        self.has_run = self.is_handed_over = self.is_refused = False
        self.may_raise: bool = is_doomed or bool(before and before.may_raise)  # for an argument
        self._actor, self._before = actor, before

    @property
    def may_be_lost(self) -> bool:
        return self._actor.world.may_be_lost(self._actor.home)

    def do(self, run: Attempt) -> Doing:
        actor, task = self._actor, run.task
        if task.last_began is not actor.home.last_began:
            raise Violation(f"actors: {task} ran outside the process of {actor.home}")
        if actor.running or (self._before and not self._before.has_run):
            raise Violation(f"actors: {task} overtook another call")
        if self.is_refused:
            raise Violation(f"actors: {task} ran, though its client had heard that it would not")
        actor.running = self
        yield from run.work(1.0)
        actor.running, self.has_run = None, True


def _own(world: ActorsWorld, random: Random, client: Client) -> Wait[None]:
    """Makes an actor, which a guest may call too."""
    yield from client.sleep(random.uniform(0, 5))
    habits = Habits(stays=True, leak=random.choice([0, MIB, 20 * MIB]))
    home = client.task("actor", seconds=between(random, 0.01, 2), habits=habits, options=MAKING)
    client.submit([home], [home])
    actor = Actor(world, home)
    yield from client.wait([home])
    if random.random() < 0.5:
        world.add_client(partial(_visit, actor, Random(random.getrandbits(62))))
    yield from _call(actor, random, client)


def _visit(actor: Actor, random: Random, client: Client) -> Wait[None]:
    yield from client.borrow([actor.home])
    if actor.home.key in client.held:
        yield from _call(actor, random, client)


def _call(actor: Actor, random: Random, client: Client) -> Wait[None]:
    """As the real client does: see `slackwater.client.actor_calls`."""
    world, unfinished = actor.world, list[Task]()
    for _ in range(random.choice([1, 5, 30])):
        earlier = [each for each in unfinished if each.key not in client.ended][-1:]
        arguments = _arguments(random, client)
        seconds, size = between(random, 0.001, 1), random.choice([16, 16, 64 * KIB, 2 * MIB])
        deps = [actor.home, *earlier, *arguments]
        task = client.task("call", deps, size, seconds, options=CALLING)
        is_doomed = any(each.habits.raises for each in arguments)
        before = world.calls[earlier[0]] if earlier else None
        task.deed = world.calls[task] = Call(actor, before, is_doomed)
        client.submit([*arguments, task], [task])
        client.change(Detach(0, [task.key]))
        unfinished.append(task)
        if random.random() < 0.3:
            yield from client.sleep(between(random, 0.01, 3))
        if random.random() < 0.2:
            yield from _hear(world, client, unfinished)
    if random.random() < 0.5:
        yield from _hear(world, client, unfinished)
    yield from client.acknowledged()
    for task in unfinished:
        world.calls[task].is_handed_over = True


def _arguments(random: Random, client: Client) -> list[Task]:
    if random.random() < 0.7:
        return []
    habits = Habits(raises=random.random() < 0.1)
    size, seconds = random.choice([16, 8 * MIB]), between(random, 0.01, 3)
    return [client.task("argument", [], size, seconds, habits)]


def _hear(world: ActorsWorld, client: Client, tasks: list[Task]) -> Wait[None]:
    for task in tasks:
        failure, call = (yield from client.collect([task])), world.calls[task]
        if failure is None and not call.has_run:
            raise Violation(f"actors: {task} has a value, but never ran")
        call.is_refused = failure is not None
    client.release(tasks)
    tasks.clear()


def _retire(name: str, client: Client) -> Wait[None]:
    yield from client.ask("retire", workers=[name])


def _disturb(world: ActorsWorld, random: Random) -> None:
    """In a way that may cost no actor."""
    faults, name = Faults(world), random.choice(list(world.workers))
    match random.randrange(6):
        case 0 | 1:
            faults.crash("scheduler", between(random, 0.1, 10), silently=random.random() < 0.3)
        case 2:
            faults.reset(random.choice([name, random.choice(world.clients).name]))
        case 3:
            world.faults += 1  # what the worker holds may be made again
            world.add_client(partial(_retire, name))
        case 4:
            faults.cut(name, random.choice(list(world.workers)), between(random, 0.1, 10))
        case 5:
            faults.slow_tasks(name, between(random, 2, 20), between(random, 1, 20))


def _harm(world: ActorsWorld, random: Random) -> None:
    faults, name = Faults(world), random.choice(list(world.workers))
    world.harmed.add(name)
    seconds = between(random, 0.1, 20)
    match random.randrange(5):
        case 0:
            faults.crash(name, seconds, silently=random.random() < 0.5)
        case 1:
            faults.freeze(name, seconds)
        case 2:
            faults.isolate(name, seconds)
        case 3:
            faults.kill_task_process(name)
        case 4:
            faults.terminate(name)


def build(seed: int) -> ActorsWorld:
    random = Random(f"actors {seed}")
    pace = Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2)
    world = ActorsWorld(seed, pace)
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    world.journal.sync_seconds = between(random, 0.001, 0.5)
    world.rehire_after = between(random, 0.1, 5)
    workers = [
        world.add_worker(f"w{index}", "", CAP, slots=random.randint(1, 3), resources="GPU=2")
        for index in range(random.randint(3, 5))
    ]
    for _ in range(random.randint(1, 4)):
        world.add_client(partial(_own, world, Random(random.getrandbits(62))))
    for _ in range(random.choice([0, 1, 2])):
        world.add_client(RandomUser(random.getrandbits(62), [each.settings for each in workers]))
    for fault, counts in (_disturb, [0, 2, 6, 12]), (_harm, [0, 0, 1, 3]):
        for _ in range(random.choice(counts)):
            world.after(random.uniform(0, SPAN_SECONDS), fault, world, random)
    return world
