"""Random users: programs that submit, collect and release random graphs."""

from __future__ import annotations

from collections.abc import Sequence
from math import exp, log
from random import Random

from msgspec.structs import replace

from simulator.client import Client, Wait
from simulator.exchanges import exchange
from simulator.slot import FRESH_BYTES
from simulator.work import LEAST_SIZE, Habits, Task
from simulator.worker import OVERHEAD, WOBBLE
from slackwater.config.limits import INLINE_BYTES, KIB, MIB
from slackwater.config.settings import WorkerSettings
from slackwater.graph.grids import Grid, Place
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause

SHAPES = ["map", "reduce", "shuffle", "any", "hot", "exchange"]


def between(random: Random, low: float, high: float) -> float:
    """Every order of magnitude is as likely as any other."""
    return exp(random.uniform(log(low), log(high)))


def surely_fits(task: Task, worker: WorkerSettings) -> bool:
    """Whether a worker has no excuse for failing a task for lack of memory."""
    habits, usable = task.habits, worker.memory_limit - OVERHEAD
    inputs = sum(dep.size for dep in task.deps)
    if habits.steps > 1 and inputs > usable // 2 + len(task.deps) * INLINE_BYTES:
        inputs = max(
            sum(task.deps[at].size for at in task.positions(s)) for s in range(habits.steps)
        )
    copied = inputs if habits.writes_inputs else min(inputs, usable // (3 if habits.taints else 8))
    needed = inputs + copied + habits.scratch + habits.leak + task.size + 6 * habits.payload
    if task.options and task.options.gang:  # ranks that share a worker can't take turns
        needed *= min(task.options.gang[1], worker.slots)
    return needed + worker.slots * FRESH_BYTES + usable // 8 + WOBBLE + MIB < usable


class RandomUser:
    def __init__(self, seed: int, workers: list[WorkerSettings], fickle: bool = False) -> None:
        self._random = random = Random(seed)
        self._workers = workers
        self._room = min(
            each.memory_limit - OVERHEAD - each.slots * FRESH_BYTES for each in workers
        )
        self._oddness = random.choice([0.0, 0.05, 0.2])
        self._unstable = random.choice([0.5, 1.0] if fickle else [0.0, 0.1, 0.5])
        self._largest = self._room * random.choice([0.02, 0.1, 0.2, 0.35, 0.8])
        self._widest = 24
        if (slots := max(each.slots for each in workers)) >= 8:  # as in a fleet
            self._largest, self._widest = min(128 * MIB, self._room / 3), 8 * slots
        self._groups = 0

    def __call__(self, client: Client) -> Wait[None]:
        random = self._random
        yield from client.sleep(random.choice([0.0, random.uniform(0, 3)]))
        for _ in range(random.randint(1, 4)):
            if random.random() < 0.2:
                yield from client.scatter(min(self._size(), self._room // 2))
            tasks, want = self._graph(client)
            client.submit(tasks, want, batch=random.choice([3, 20, 2000]))
            for _ in range(random.randint(0, 4)):
                yield from self._act(client)
        if random.random() < 0.9:
            for task in random.sample(list(client.held.values()), min(len(client.held), 3)):
                yield from client.collect([task])
            if client.held:
                yield from client.collect(list(client.held.values()))
        if random.random() < 0.5:
            client.release(list(client.held.values()))

    def _act(self, client: Client) -> Wait[None]:
        random, held = self._random, list(client.held.values())
        if not held:
            return
        some = random.sample(held, random.randint(1, min(len(held), 8)))
        keys = [task.key for task in some]
        acts = ["collect", "wait", "sleep", "release", "replicate", "rebalance", "retire"]
        acts += ["cancel", "publish", "detach", "upload", "status", "borrow"]
        acts += ["retry", "reset", "quota"]
        weights = [6, 4, 6, 4, 3, 1, 1, 0.3, 2, 0.5, 0.3, 0.5, 3, 1.5, 0.2, 0.2]
        match random.choices(acts, weights)[0]:
            case "collect":
                yield from client.collect(some)
            case "wait":
                yield from client.wait(some)
            case "sleep":
                yield from client.sleep(between(random, 0.01, 5))
            case "release":
                client.release(some)
            case "replicate":
                named = [each.name for each in random.choices(self._workers, k=2)]
                copies, among = random.choice([2, 3, None]), random.choice([None, None, named])
                yield from client.ask("replicate", keys=keys, n=copies, workers=among)
            case "rebalance":
                yield from client.ask("rebalance", keys=random.choice([None, keys]))
            case "retire":
                yield from client.ask("retire", workers=[random.choice(self._workers).name])
            case "cancel":
                client.cancel(some[:1])
            case "publish":
                client.change(link.Publish(0, client.name, keys, b""))
                client.release(some)
                yield from client.sleep(between(random, 0.1, 5))
                client.held.update(zip(keys, some, strict=True))
                client.change(link.Want(0, keys))
                client.change(link.Unpublish(0, client.name))
            case "detach":
                client.change(link.Detach(0, keys))
                client.release(some)
            case "upload":
                client.change(link.UploadFile(0, "module.py", random.randbytes(4)))
            case "status":
                yield from client.ask("status")
                yield from client.ask("explain", name="layer1-0")
            case "retry":
                yield from client.wait(some[:1])
                client.world.retried = True
                client.change(link.Retry(0, keys))
            case "reset":
                client.reset()
            case "quota":
                client.world.short_of_room = True
                quota = int(between(random, 1, 30) * self._largest)
                yield from client.ask("set_user", name=client.name, kept_quota=quota)
            case "borrow":
                owner = random.choice(client.world.clients)
                if shared := (yield from client.ask("dataset", name=owner.name)).value:
                    yield from client.borrow([client.world.work.tasks[key] for key in shared[0]])

    def _graph(self, client: Client) -> tuple[list[Task], list[Task]]:
        """Layers of similar tasks, each drawing on the last, on any earlier, or on hot results."""
        random, held = self._random, list(client.held.values())
        tasks: list[Task] = []
        layer = random.sample(held, random.randint(0, len(held)))
        want: list[Task] = []
        plain: list[Task] = []  # all but exchanges and their blocks
        for _ in range(random.randint(1, 5)):
            shape = random.choice(SHAPES) if layer else "new"
            width = int(between(random, 1, self._widest))
            if shape == "exchange":
                inputs = self._exchange(client, layer, width, tasks)
            elif shape == "map":
                inputs = [[task] for task in layer]
            elif shape == "reduce":
                fan = random.randint(2, 8)
                inputs = [layer[at : at + fan] for at in range(0, len(layer), fan)]
            elif shape == "hot":
                hot = random.sample(layer + held, 1) + random.choices(layer, k=random.randint(0, 1))
                inputs = [hot[: random.randint(1, 2)] for _ in range(random.randint(20, 70))]
            elif shape == "new":
                inputs = [[] for _ in range(width)]
            else:
                pool = layer if shape == "shuffle" else plain + held
                inputs = [random.choices(pool, k=random.randint(1, 4)) for _ in range(width)]
            layer = self._layer(client, inputs)
            tasks += layer
            plain += layer
            want += [task for task in layer if random.random() < 0.05]
        return sorted(tasks, key=lambda task: task.key), want + layer

    def _exchange(
        self, client: Client, layer: list[Task], width: int, tasks: list[Task]
    ) -> list[list[Task]]:
        """Adds blocks and their exchanges to `tasks`. Returns the inputs of the next layer."""
        random, sections = self._random, width + self._random.choice([0, 0, 3])
        sides: list[Sequence[Task]] = []
        for _ in range(random.choice([1, 1, 2])):  # two, as in a join
            some = random.sample(layer, min(len(layer), 24))
            if random.random() < 0.3:
                sides.append(self._two_hops(client, some, width, tasks))
                continue
            blocks = self._layer(client, [[task] for task in some], sections)
            sides.append(self._meet(client, blocks, random.sample(range(sections), width), tasks))
        return [list(parts) for parts in zip(*sides, strict=True)]

    def _two_hops(
        self, client: Client, inputs: list[Task], width: int, tasks: list[Task]
    ) -> list[Task]:
        """Returns the outputs. Some groups' sources take no input, and so wait for a site."""
        random = self._random
        teams = min(random.randint(1, 3), width)
        grid, within = Grid(teams, random.randint(1, 3), random.randint(1, 2)), -(-width // teams)
        regrouped: list[list[Task]] = [[] for _ in range(teams)]
        for sources, place in grid.groups(len(inputs), width, self._groups):
            is_placed = random.random() < 0.5
            blocks = self._layer(client, [[inputs[at]] * is_placed for at in sources], teams, place)
            for team, part in enumerate(self._meet(client, blocks, range(teams), tasks)):
                where = Place((team, teams), place.source_group, regroups=True)
                regrouped[team] += self._layer(client, [[part]], within, where)
        outputs = [
            self._meet(client, blocks, range(len(range(team, width, teams))), tasks)
            for team, blocks in enumerate(regrouped)
        ]
        return [outputs[at % teams][at // teams] for at in range(width)]

    def _meet(
        self, client: Client, blocks: list[Task], sections: Sequence[int], tasks: list[Task]
    ) -> Sequence[Task]:
        parts = exchange(client, blocks, sections).parts
        tasks += [*blocks, parts[0]]
        if any(3 * parts[0].size > each.memory_limit for each in self._workers):
            for part in parts:
                part.excuse(Cause.MEMORY)
        return parts

    def _layer(
        self,
        client: Client,
        inputs: list[list[Task]],
        sections: int = 0,
        place: Place | None = None,
    ) -> list[Task]:
        random, habits, options = self._random, self._habits(), self._options()
        habits, least = replace(habits, sections=sections or 1), (INLINE_BYTES + 1) * bool(sections)
        self._groups += 1
        size, seconds = self._size(), between(random, 0.001, 0.5)
        literal = not (inputs[0] or sections) and random.random() < 0.1
        if not literal and len(inputs) <= len(self._workers) and random.random() < 0.1:
            options = link.Options(gang=(random.getrandbits(62), len(inputs)))
        if place is not None:
            options = place.added_to(options)
        elif client.world.marks and not (literal or sections or (options and options.gang)):
            options = self._marked(options, client.world.marks)
            habits = replace(habits, marked=random.random() < client.world.marks)
        spread, layer = random.choice([1, 1.2, 8]), []
        for deps in inputs:
            task = client.task(
                f"layer{self._groups}",
                deps,
                max(int(size / between(random, 1, spread)), least),
                seconds * random.uniform(0.5, 1.5),
                Habits() if literal else habits,
                options,
                literal,
            )
            if not all(surely_fits(task, worker) for worker in self._workers):
                task.excuse(Cause.MEMORY)
                if habits.native:
                    task.excuse(Cause.CRASHED)
            if options and (options.gang or options.once):
                task.excuse(Cause.CRASHED)
                task.excuse(Cause.LOST)
            layer.append(task)
        return layer

    def _marked(self, options: link.Options | None, share: float) -> link.Options | None:
        if self._random.random() >= share:
            return options
        mark = self._random.choice(["once", "writes", "writes", "repeatable"])
        retries = options.retries if options and mark != "once" else 0
        return replace(options or link.Options(), retries=retries, **{mark: True})

    def _size(self) -> int:
        large = (self._largest / 4, self._largest)
        low, high = self._random.choice([(LEAST_SIZE, 2 * KIB), (KIB, self._largest), large, large])
        return int(between(self._random, low, high))

    def _habits(self) -> Habits:
        random = self._random

        def odd() -> bool:
            return random.random() < self._oddness

        return Habits(
            scratch=self._size() if random.random() < 0.3 else 0,
            steps=random.choice([1, 1, 2, 4]),
            payload=100 * KIB if odd() else 0,
            leak=int(between(random, 100 * KIB, self._room / 8)) if odd() else 0,
            greedy=random.random() < 0.5,
            writes_inputs=odd(),
            taints=odd(),
            forks=odd(),
            native=odd(),
            unstable=random.random() < self._unstable,
            raises=random.choice([1, 1, 99]) if odd() and odd() else 0,
            crashes=random.choice([1, 1, 99]) if odd() and odd() else 0,
        )

    def _options(self) -> link.Options | None:
        random = self._random
        if random.random() < 0.75:
            return None
        place = random.choice(self._workers)
        if random.random() < 0.2:
            return link.Options(resources={"GPU": random.choice([0.5, 1, 2])})
        return link.Options(
            priority=random.choice([0, 0, 1, -1, 100]),
            retries=random.choice([0, 2]),
            workers=random.choice([[], [place.name], [place.host]]),
            allow_other_workers=random.random() < 0.5,
            urgent=random.random() < 0.2,
            depth=random.choice([0, 0, 0, 1, 2]),
        )
