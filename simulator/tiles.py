"""One seed's scenario in which clients send their graphs as tiles, cut at random places.

The promises are those of plain tasks, and are judged member by member: no answer and no failure
may depend on which tasks shared a tile.
"""

from __future__ import annotations

from array import array
from collections import Counter
from collections.abc import Generator, Iterable, Sequence
from random import Random
from typing import Any

from msgspec.msgpack import encode
from msgspec.structs import replace

from simulator import chaos
from simulator.client import Client
from simulator.clock import Violation
from simulator.graphs import RandomUser, between
from simulator.slot import Slot, _Exit
from simulator.work import LEAST_SIZE, Task, tiny_bytes
from simulator.worker import Worker
from simulator.world import Pace, World
from slackwater.config.limits import ALWAYS_SHARED, MAX_BATCH_TASKS, MIB
from slackwater.core.worker import effects
from slackwater.protocol import clients, slots
from slackwater.protocol.base import Cause, Failure, as_checksum
from slackwater.protocol.live import Loaded
from slackwater.protocol.memory import Halt, Halted, NeedMemory, Stage, ToGate
from slackwater.protocol.tasks import Cut

# From here on, a few unseeded tasks lie among seeded ones, and odd seeds lose results often.
FIRST_GALE_SEED = 2_000
Running = Generator[float | slots.FromSlot | NeedMemory, Any, slots.FromSlot]


class TiledWorld(World):
    def __init__(self, seed: int, **settings: Any) -> None:
        super().__init__(seed, **settings)
        self.worker_class, self.client_class = TiledWorker, TiledClient
        self.bundles: dict[int, list[int]] = {}  # members' checksums, by the bundle's
        self.users: Counter[int] = Counter()  # of each member
        self.stored: Counter[int] = Counter()  # how often each member has been in a result


class TiledUser(RandomUser):
    """Wants few results, since each ends a tile. It makes no exchange, and often has a bug."""

    def _graph(self, client: Client) -> tuple[list[Task], list[Task]]:
        random, (tasks, _) = self._random, super()._graph(client)
        picks = [random.choices(tasks, k=random.randint(1, 6)) for _ in range(len(tasks) // 3 + 1)]
        middle = self._layer(client, picks)
        last = self._layer(client, [middle[at : at + 3] for at in range(0, len(middle), 3)])
        for task in random.choices(tasks + middle, k=random.choice([0, 0, 1, 3])):
            task.habits = replace(task.habits, raises=99)
            task.excuse(Cause.RAISED)
        tasks = tasks + middle + last
        if client.world.seed >= FIRST_GALE_SEED:
            for task in (each for each in tasks if not each.literal):
                task.habits, task.expected = (
                    replace(task.habits, unstable=random.random() < 0.04),
                    0,
                )
                client.world.work.add(task)
        return tasks, last

    def _exchange(
        self, client: Client, layer: list[Task], width: int, tasks: list[Task]
    ) -> list[list[Task]]:
        return [[task] for task in layer]


class TiledClient(Client):
    world: TiledWorld

    def receive(self, messages: list[clients.ToClient]) -> None:
        """Each failure is judged alone, since a tile could pass one on to a healthy result."""
        work = self.world.work
        for failed in (each for each in messages if isinstance(each, clients.Failed)):
            cause = failed.failure.cause
            keys = failed.keys if cause in (Cause.RAISED, Cause.DIVERGED) else []
            for task in map(work.tasks.__getitem__, keys):
                if not work.may_fail([task], cause):
                    raise Violation(f"promise 2: {task} failed with another's {failed.failure}")
        super().receive(messages)

    def submit(
        self, tasks: Sequence[Task], want: Iterable[Task], batch: int = MAX_BATCH_TASKS
    ) -> None:
        wanted = set(want)
        if any(t.literal or t.parts or (t.options and t.options.gang) for t in tasks):
            return super().submit(tasks, wanted, batch)
        needed = set(wanted)
        for task in reversed(tasks):
            needed.update(task.deps if task in needed else ())
        tasks = [task for task in tasks if task in needed]
        self.world.users.update(dep.key for task in tasks for dep in task.deps)
        tiles = _divide(tasks, wanted, self.world.random)
        first = {task.key: tile[0].key for tile in tiles for task in tile}
        specs = [self._tile(tile, first) for tile in tiles]
        last_use = {dep: place // batch for place, spec in enumerate(specs) for dep in spec.deps}
        job, steps = next(self._numbers), sum(spec.steps for spec in specs)
        self.held.update((task.key, task) for task in tasks if task in wanted)
        holding: list[int] = []
        for number, start in enumerate(range(0, len(specs), batch)):
            some = specs[start : start + batch]
            kept = [spec.key for spec in some if spec.key in self.held]
            hold = [s.key for s in some if s.key not in kept and last_use.get(s.key, 0) > number]
            released = [key for key in holding if last_use[key] == number]
            holding += hold
            self.change(clients.Submit(0, job, "job", steps, ["tiles"], some, kept, hold, released))

    def _tile(self, members: list[Task], first: dict[int, int]) -> clients.TaskSpec:
        uses = [self.world.users[task.key] for task in members]
        spec = self._spec(members[0], 0, uses[0] if len(members) == 1 else 0)
        sources = list(dict.fromkeys(dep.key for task in members for dep in task.deps))
        takes = [[sources.index(dep.key) for dep in task.deps] for task in members]
        names, steps = list(map(repr, members)), [task.habits.steps for task in members]
        groups = [task.group for task in members]
        spec.deps = list(dict.fromkeys(first.get(key, key) for key in sources))
        spec.deps = [key for key in spec.deps if key != spec.key]
        spec.steps, spec.members = sum(steps), len(members)
        spec.roster = encode(clients.Roster(sources, takes, names, groups, uses, steps))
        return spec


def _divide(tasks: list[Task], wanted: set[Task], random: Random) -> list[list[Task]]:
    """Into runs of keys with the same options. What a user wants is alone."""
    tiles: list[list[Task]] = []
    usual = random.choice([2, 4, 16])
    for task in tasks:
        last = tiles[-1][-1] if tiles else task
        alike = last.key + 1 == task.key and last.options == task.options
        if alike and wanted.isdisjoint((last, task)) and random.random() > 1 / usual:
            tiles[-1].append(task)
        else:
            tiles.append([task])
    return tiles


class TiledWorker(Worker):
    def _carry_out(self, effect: effects.Effect) -> None:
        match effect:
            case effects.Start(index, parent):
                self.slots[index] = TiledSlot(self, index, is_fork=parent is not None)
            case _:
                super()._carry_out(effect)


class TiledSlot(Slot):
    """Runs members as `task.execution` does, and hears Halt as the gate does."""

    _key = _begun = 0
    _halted = False

    def resume(self, answer: slots.ToSlot | ToGate | None) -> None:
        if not isinstance(answer, Halt):
            super().resume(answer)
        elif not self._ended and self.task is not None and answer.key == self._key:
            self._halted = True
            self._worker.slot_said(self._index, Halted(answer.key, self._begun))

    def _execute(self, task: Task, order: slots.Execute) -> Running:
        if not order.members:
            return (yield from super()._execute(task, order))
        world = self._worker.world
        assert isinstance(world, TiledWorld)
        self._key, self._begun, self._halted = order.key, 1, False
        if any(each.offer for each in order.inputs or ()):
            yield from self._ask(Loaded(costly=[], fresh=False, forkable=False))
        members = [world.work.tasks[order.key + at] for at in range(order.members)]
        made: dict[Task, int] = {}
        cut, size = None, 0
        for member in members:
            self.task = member
            read = yield from self._run_member(world, member, order, made, size)
            if member.runs <= member.habits.raises:
                failure = Failure(Cause.RAISED, "ValueError")
                if not (made and order.most_bytes):
                    first = Cut(order.key, 1) if order.most_bytes else None
                    return slots.Raised(failure, False, first)
                cut = Cut(order.key, len(made), failure)
                break
            made[member] = world.work.compute(member, read)
            unsuited = 0 < order.most_bytes < size + member.size
            used = Counter(dep for each in made for dep in each.deps)
            size = sum(t.size for t in made if t is member or used[t] < world.users[t.key])
            if len(made) < len(members) and (unsuited or self._halted):
                cut = Cut(order.key, len(made), unsuited=unsuited)
                break
            self._begun = min(self._begun + 1, len(members))
        return (yield from self._finish(world, order, made, size, cut))

    def _run_member(
        self, world: TiledWorld, task: Task, order: slots.Execute, made: dict[Task, int], kept: int
    ) -> Generator[float | slots.FromSlot | NeedMemory, Any, list[int]]:
        """Returns the checksums of what it read. `kept` is the size of earlier members' values."""
        habits, read = task.habits, made.copy()
        task.runs += 1
        for step in range(habits.steps):
            deps = [task.deps[at] for at in task.positions(step)]
            places = {dep: _position(order, dep) for dep in deps if dep not in made}
            positions, copied = list(dict.fromkeys(places.values())), 0
            bundles = [[at] for at in positions if order.keys[at][1] > 1]
            is_together = order.inputs is not None or len(bundles) <= 1
            rest = [at for at in positions if [at] not in bundles]
            for turn in [positions] if is_together else [*bundles, rest]:
                if order.inputs is not None or not turn:
                    placed = [(order.inputs or [])[position] for position in turn]
                else:
                    placed = (yield from self._ask(slots.NeedInputs(turn))).inputs
                yield from self._load([each for each in placed if each.on_disk])
                self._verify(placed)
                inputs = dict(zip(turn, placed, strict=True))
                for dep in [each for each in places if places[each] in inputs]:
                    (first, count), each = order.keys[places[dep]], inputs[places[dep]]
                    values = world.bundles[each.checksum] if count > 1 else [each.checksum]
                    if len(values) != max(count, 1):
                        raise Violation(f"promise 2: {task} read a bundle of another length")
                    read[dep] = values[dep.key - first]
                    is_mapped = each.shared and not habits.writes_inputs
                    is_mapped &= count == 1 or (is_together and dep.size >= ALWAYS_SHARED)
                    copied += 0 if is_mapped else dep.size
            copied += sum(dep.size for dep in deps if dep not in places)
            needed = self._kept + kept + copied + habits.scratch + habits.leak + task.size
            yield from self._grow(needed, Stage.RUNNING)
            yield task.seconds / habits.steps + 0.0
            self._verify(placed)
        if task.runs <= habits.crashes:
            task.excuse(Cause.CRASHED)
            raise _Exit(1)
        self._kept += habits.leak
        return [read[dep] for dep in task.deps]

    def _finish(
        self,
        world: TiledWorld,
        order: slots.Execute,
        made: dict[Task, int],
        size: int,
        cut: Cut | None,
    ) -> Running:
        values = list(made.values())
        checksum = values[0] if len(made) == 1 else as_checksum(hash(tuple(values)))
        world.bundles[checksum] = values
        whole = replace(next(iter(made)), size=max(size, LEAST_SIZE))
        if (data := tiny_bytes(whole, checksum)) is None:
            yield from self._store(whole, order, checksum)
        self._hold(self._kept + min(size, 4 * MIB))
        for task in made:
            world.stored[task.key] += 1
            if world.stored[task.key] > 1 and not (world.faults or world.retried):
                raise Violation(f"{task} was made twice without any fault")
        seconds = sum(task.seconds for task in made)
        checksums = array("q", values).tobytes() if order.members > 1 else b""
        return slots.Result(whole.size, checksum, seconds, data, cut=cut, checksums=checksums)


def _position(order: slots.Execute, source: Task) -> int:
    for position, (first, count) in enumerate(order.keys):
        if first <= source.key < first + max(count, 1):
            return position
    raise Violation(f"promise 2: no input of tile {order.key} has {source}")


def build(seed: int) -> World:
    random = Random(f"tiles {seed}")
    pace = Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2)
    world = TiledWorld(seed, pace=pace)
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    world.journal.sync_seconds = between(random, 0.001, 1.0)
    world.rehire_after = between(random, 0.1, 5)
    chaos._add_workers(world, random)
    settings = [worker.settings for worker in world.workers.values()]
    for _ in range(random.choice([1, 1, 2, 3])):
        world.add_client(TiledUser(random.getrandbits(62), settings))
    span = between(random, 0.5, 30)
    kinds = random.sample(range(chaos.FAULT_KINDS), random.choice([1, 2, 4, chaos.FAULT_KINDS]))
    for _ in range(random.choice([0, 2, 6, 12, 24])):
        kind, seconds = random.choice(kinds), between(random, 0.05, random.choice([2, 20, 100]))
        world.after(random.uniform(0, span), chaos._strike, world, random, kind, seconds)
    kinds = random.sample(chaos.RECOMPUTING_KINDS, random.randint(2, 4))
    for _ in range(30 if seed >= FIRST_GALE_SEED and seed % 2 else 0):
        kind, seconds = random.choice(kinds), between(random, 0.3, 6)
        world.after(random.uniform(0, 20), chaos._strike, world, random, kind, seconds)
    return world
