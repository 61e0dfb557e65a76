"""One seed's scenario with jobs that change the world outside, under one kind of weather.

Some rules show only when their fault comes alone. The rules are numbered in faults/PROMISES.md.
"""

from __future__ import annotations

from collections.abc import Callable
from random import Random

from simulator import chaos
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import between
from simulator.outside import Clear
from simulator.pipelines import KINDS, Output, PipelineUser
from simulator.work import Task
from simulator.world import Pace, World
from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.protocol.base import session_of

SPAN_SECONDS = 30.0
SMALL_BYTES = 16 * MIB  # of a result and its siblings
SETTLING_SECONDS = 4.0  # in which a result that a user holds gets its second copy
CAP = 512 * MIB  # so that no task starts again for want of memory
ALLOWANCES = [0, 0, 30 * MIB, 256 * MIB]
FIRST_LOSS_SEED = 1_000_000  # from here on, writers return much, and lose it once they finish


class OutsideWorld(World):
    def __init__(
        self, seed: int, pace: Pace, weather: Weather, settings: SchedulerSettings | None = None
    ) -> None:
        super().__init__(seed, settings, pace=pace)
        self.weather = weather
        self.may_lose_runs = weather not in (no_scheduler, reclaimed)
        self.outputs: list[Output] = []
        self.on_start: Callable[[Task], None] = lambda task: None
        self.on_report: Callable[[Task], None] = lambda task: None
        self._reported: set[Task] = set()
        self.after(SETTLING_SECONDS, self._check_copies, set())

    def began(self, task: Task) -> None:
        self.on_start(task)
        if task.runs > 1 and self.weather is reclaimed and not self.retried:
            raise Violation(f"rule 6: {task} ran again, though every worker was given notice")
        if task.finishes and task.size <= INLINE_BYTES and isinstance(task.deed, Clear):
            result = self.scheduler.machine.cluster.result(task.key)
            if result and result.checksum and self.scheduler.alive and not task.is_repeatable:
                raise Violation(f"rule 1: {task} ran again, though its small result was known")

    def reported(self, keys: list[int]) -> None:
        stack = [self.work.tasks[key] for key in keys]
        while stack:
            self._reported.add(task := stack.pop())
            if task.deed:
                task.deed.is_reported = True
            self.on_report(task)
            stack += [dep for dep in task.deps if dep not in self._reported]

    def held(self, task: Task) -> None:
        if self.weather is no_scheduler:
            raise Violation(f"rule 3: {task} is held, though only the scheduler has failed")

    def check_at_end(self) -> None:
        super().check_at_end()
        for output in self.outputs:
            output.check("in the end")

    def _is_small(self, task: Task) -> bool:
        like = (each for each in self.work.tasks.values() if each.group == task.group)
        own = (each for each in like if session_of(each.key) == session_of(task.key))
        return sum(each.size for each in own) <= SMALL_BYTES

    def _check_copies(self, earlier: set[Task]) -> None:
        """Until the first fault: no one machine's loss would take a small result from its user."""
        if self.faults or len({each.host for each in self.workers.values()}) < 2:
            return
        pinned = {task for each in self.clients if each.alive for task in each.pins.tasks()}
        if any(each.arena.resident > CAP // 3 for each in self.workers.values()):
            pinned = set()  # such copies take only memory that is to spare
        for task in (each for each in pinned & earlier if self._is_small(each)):
            result = self.scheduler.machine.cluster.result(task.key)
            assert result is not None
            holders = (
                w for w in self.workers.values() if w.watch.has_original(task.key, result.checksum)
            )
            if len({each.host for each in holders}) < 2 and not (result.kept or result.literal):
                raise Violation(f"rule 2: {task} is small and held, and on one machine only")
        self.after(SETTLING_SECONDS, self._check_copies, pinned)


Weather = Callable[[OutsideWorld, Random], None]


def no_scheduler(world: World, random: Random) -> None:
    faults = Faults(world)
    fault = random.choice([faults.crash, faults.freeze, faults.isolate])
    for _ in range(random.randint(1, 3)):
        world.after(random.uniform(1, SPAN_SECONDS), fault, "scheduler", between(random, 1, 45))


def kills(world: World, random: Random) -> None:
    """Some take the scheduler with them, as when it shares their machine."""
    faults, with_scheduler = Faults(world), random.choice([0.0, 0.5])
    for _ in range(random.choice([1, 3, 6])):
        at, silently = between(random, 0.5, SPAN_SECONDS), random.random() < 0.5
        names = [random.choice(list(world.workers))]
        for name in names + ["scheduler"] * (random.random() < with_scheduler):
            world.after(at, faults.crash, name, between(random, 0.5, 10), silently)


def absences(world: World, random: Random) -> None:
    """Nothing is destroyed, so every original can return."""
    faults = Faults(world)
    for _ in range(random.choice([1, 3, 6])):
        fault = random.choice([faults.freeze, faults.isolate, faults.block_data, faults.estrange])
        name, seconds = random.choice(list(world.workers)), between(random, 3, 60)
        world.after(between(random, 0.5, SPAN_SECONDS), fault, name, seconds)


def reclaimed(world: World, random: Random) -> None:
    """Every worker is told to stop. Others come well within that notice, on new machines."""
    world.rehire_after, at = None, random.uniform(2, SPAN_SECONDS)
    for name in world.workers:
        world.after(at, Faults(world).terminate, name)
        world.after(at + random.uniform(1, 20), world.add_worker, f"new-{name}", "", CAP)


def ambushes(world: OutsideWorld, random: Random) -> None:
    """Strikes just as a task with a deed has begun, most often if that is a second run."""
    faults, strikes = Faults(world), random.choice([1, 2, 4])

    def on_start(task: Task) -> None:
        nonlocal strikes
        if not (strikes and task.deed and random.random() < (0.5 if task.runs > 1 else 0.25)):
            return
        strikes -= 1
        makers = [each.worker for each in (task, *task.deps) if each.deed and each.worker]
        name, at = random.choice(makers), between(random, 0.001, 2 * task.seconds)
        silently, seconds = random.random() < 0.5, between(random, 0.5, 15)
        kind = random.choice(["crash", "machine", "machine", "freeze", "estrange", "restart"])
        if kind in ("crash", "machine"):
            world.after(at, faults.crash, name, seconds, silently)
        if kind in ("machine", "restart"):
            world.after(at, faults.crash, "scheduler", between(random, 0.1, 5), silently)
        if kind in ("freeze", "estrange"):
            world.after(at, getattr(faults, kind), name, 4 + seconds)

    world.on_start = on_start


def storm(world: World, random: Random) -> None:
    kinds = random.sample([0, 1, 2, 3, 5, 6, 7, 8, 9, 10, 13, 14], random.choice([2, 4, 12]))
    for _ in range(random.choice([6, 12, 24])):
        fault = random.choice(kinds), between(random, 0.3, random.choice([5, 40]))
        world.after(random.uniform(0, SPAN_SECONDS), chaos._strike, world, random, *fault)


def aftermath(world: OutsideWorld, random: Random) -> None:
    """Strikes a writer's worker soon after its user has heard of it, and ambushes second runs."""
    faults, strikes = Faults(world), random.choice([1, 2, 4])

    def on_report(task: Task) -> None:
        nonlocal strikes
        if not (strikes and task.deed and random.random() < 0.3):
            return
        strikes -= 1
        at, seconds = between(random, 0.001, 3), between(random, 0.5, 15)
        fault = random.choice([faults.crash, faults.crash, faults.freeze, faults.isolate])
        world.after(at, fault, task.worker, seconds)
        if random.random() < 0.4:
            world.after(at + random.uniform(0, 1), faults.crash, "scheduler", seconds / 3)

    world.on_report = on_report
    if random.random() < 0.5:
        ambushes(world, random)


WEATHERS = [kills, absences, no_scheduler, reclaimed, ambushes, storm]


def build(seed: int) -> World:
    random = Random(f"weather {seed}")
    pace = Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2)
    loses = seed >= FIRST_LOSS_SEED
    if loses:
        settings = SchedulerSettings(saved_per_user=ALLOWANCES[seed % len(ALLOWANCES)])
        world = OutsideWorld(seed, pace, aftermath, settings)
    else:
        world = OutsideWorld(seed, pace, WEATHERS[seed % len(WEATHERS)])
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    world.journal.sync_seconds = between(random, 0.001, 0.5)
    world.rehire_after = between(random, 0.1, 5)
    count = random.choice([1, 2, 2, 3, 3, 4, 6])
    machines = random.choice([count, random.randint(1, count)])
    for index in range(count):
        world.add_worker(f"w{index}", f"m{index % machines}", CAP, slots=random.randint(1, 3))
    kinds = random.sample(KINDS, random.choice([1, 2, len(KINDS)]))
    kinds = ["export"] if loses else kinds
    for _ in range(random.choice([1, 2, 3])):
        world.add_client(PipelineUser(random.getrandbits(62), kinds, world.outputs, loses))
    world.weather(world, random)
    return world
