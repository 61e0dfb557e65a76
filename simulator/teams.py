"""One seed's scenario with several environments, whose users also submit scripts."""

from __future__ import annotations

from collections import deque
from collections.abc import Sequence
from random import Random
from typing import Any

from msgspec.structs import replace

from simulator import chaos
from simulator.client import Client, Program, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import RandomUser, between
from simulator.outside import Attempt, Deed, Doing
from simulator.slot import Slot
from simulator.work import Task
from simulator.worker import Worker
from simulator.world import Pace, World
from slackwater.config.limits import MIB, SCRIPT_PLACES
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import TASK_TICKET, Cause, session_of
from slackwater.protocol.clients import Answer, Options
from slackwater.protocol.environments import NAME
from slackwater.protocol.slots import Secede

SPAN_SECONDS = 30.0
LOOK_SECONDS = 0.05
FIRST_DRIVER = 1_000  # the number of its session
FAULTS = [0, 2, 5, 6, 7, 8, 9, 10]  # of `chaos`
DRIVER = Options(once=True, depth=steps.DRIVER_DEPTH, resources={SCRIPT_PLACES: 1.0})


class TeamsWorld(World):
    def __init__(self, seed: int, pace: Pace) -> None:
        super().__init__(seed, pace=pace)
        self.teams: dict[int, str] = {}  # by session
        self.scripts: list[Script] = []
        self.drivers: dict[int, Driver] = {}  # likewise

    def add_member(self, team: str, program: Program) -> None:
        client = self.add_client(program)
        client.environment, self.teams[client.session] = f"{NAME}={team}", team

    def may_fail(self, tasks: Sequence[Task], cause: Cause) -> bool:
        """A task that is too large for the cap is told so in other words beside a script."""
        is_large = cause is Cause.NO_ROOM and self.work.may_fail(tasks, Cause.MEMORY)
        return (is_large and bool(self.scripts)) or super().may_fail(tasks, cause)

    def began(self, task: Task) -> None:
        session, there = session_of(task.key), self.workers[task.worker].settings.environment
        if self.teams.get(session, there) != there:
            raise Violation(f"{task} is {self.teams[session]}'s, and ran on {task.worker}")
        if (driver := self.drivers.get(session)) and driver is not driver.script.runs[-1]:
            raise Violation(f"{task} began after the next run of its script had")


class Driver(Client):
    """The client in one run of a driver. It does nothing unless that run is going."""

    def __init__(self, script: Script, worker: Worker, slot: Slot) -> None:
        world = script.world
        super().__init__(world, FIRST_DRIVER + len(world.drivers), lambda _: self._serve())
        assert slot.task is not None
        self.script, self.ticket = script, TASK_TICKET + session_of(slot.task.key)
        self._worker, self._slot, self._task = worker, slot, slot.task
        self._errands: deque[Wait[Any]] = deque()
        self._value: Any = None
        self._overstayed = True  # the scheduler ends it with its run
        world.drivers[self.session], world.teams[self.session] = self, script.team

    def carry_out(self, errand: Wait[Any]) -> Doing:
        self._errands.append(errand)
        while self._errands:
            self.after(0.0, list)  # which wakes it
            yield LOOK_SECONDS

    def step(self, step: steps.Step) -> Doing:
        yield from self.carry_out(self.ask("script", step=step))

    @property
    def was_refused(self) -> bool:
        return isinstance(self._value, Answer) and bool(self._value.error)

    def _serve(self) -> Wait[None]:
        while self._is_running():
            if self._errands:
                self._value = yield from self._errands[0]
                self._errands.popleft()
            yield

    def _is_running(self) -> bool:
        worker, slot = self._worker, self._slot
        return worker.alive and slot in worker.slots.values() and slot.task is self._task

    def heartbeat(self) -> None:
        if self._is_running() or self.completed:
            super().heartbeat()
        else:
            self.crash(silently=not self._worker.alive)


class Script(Deed):
    """Prints a line after each of a few jobs, and exits with the number of its run."""

    def __init__(self, world: TeamsWorld, team: str, random: Random) -> None:
        self.world, self.team, self._random = world, team, random
        self.runs: list[Driver] = []
        self.told: dict[str, Any] | None = None
        self._restarts, self._lines = random.choice([0, 0, 1, 5]), random.randint(1, 4)
        self._exited: set[int] = set()

    def do(self, run: Attempt) -> Doing:
        worker = self.world.workers[run.task.worker]
        index = next(at for at, each in worker.slots.items() if each is run.task.last_began)
        worker.slot_said(index, Secede(True, []))
        driver = Driver(self, worker, worker.slots[index])
        key, runner = run.task.key, driver.session
        yield from driver.step(steps.Begin(key, runner, worker.name))
        if driver.was_refused:
            return
        self.runs.append(driver)
        number, place = len(self.runs), driver._value.value["start"]
        if number > self._restarts + 1:
            raise Violation(f"{run.task} has run {number} times, with {self._restarts} restarts")
        for line in self._output(number):
            for pause in run.work(1 / self._lines):
                yield pause
                if self.told or driver is not self.runs[-1]:
                    raise Violation(f"run {number} of {run.task} goes on, though it is over")
            yield from driver.carry_out(self._job(driver))
            yield from driver.step(steps.Write(key, runner, place, line))
            place += len(line)
        self._exited.add(number)
        yield from driver.step(steps.Exit(key, runner, number))

    def submit(self, client: Client) -> Wait[None]:
        random = self._random
        yield from client.sleep(random.uniform(0, 5))
        options = replace(DRIVER, priority=-int(1000 * client.clock.now))
        task = client.task("script", seconds=between(random, 0.5, 20), options=options)
        task.deed = self
        for cause in Cause.CRASHED, Cause.LOST, Cause.CANCELLED:
            task.excuse(cause)
        client.submit([task], [task])
        adopt = steps.Adopt(task.key, 1, restarts=self._restarts)
        if (answer := (yield from client.ask("script", step=adopt))).error:
            raise Violation(f"{task} was not adopted: {answer.error}")
        client.told.adopted[task.key] = ""
        client.release([task])

        def follow(follower: Client) -> Wait[None]:
            yield from self._follow(follower, answer.value["job"])
            assert self.told
            has_exited = self.told["exit_status"] is not None  # a real driver would then raise
            client.told.adopted[task.key] = "finished" if has_exited else self.told["state"]

        self.world.add_member(self.team, follow)

    def _follow(self, client: Client, job: str) -> Wait[None]:
        if is_cancelled := self._random.random() < 0.15:
            yield from client.sleep(between(self._random, 0.01, 20))
            yield from client.ask("cancel_job", job=job)
        if (answer := (yield from client.ask("script", step=steps.Wait(job)))).error:
            raise Violation(f"job {job} was accepted, but {answer.error}")
        self.told = told = answer.value
        if (status := told["exit_status"]) is None and not (is_cancelled or self.world.faults):
            raise Violation(f"job {job} failed without any fault: {told['reason']}")
        if status is not None and (status != len(self.runs) or status not in self._exited):
            raise Violation(f"job {job} has the status {status}, after {len(self.runs)} runs")
        if status is None and not is_cancelled and told["runs"] <= self._restarts:
            raise Violation(f"job {job} failed with restarts to spare: {told['reason']}")
        yield from client.sleep(between(self._random, 0.1, 20))
        if (yield from client.ask("script", step=steps.Wait(job))).value != told:
            raise Violation(f"the outcome of job {job} has changed")
        output = (yield from client.ask("script", step=steps.Read(job))).value["data"]
        if status is not None and not output.endswith(b"".join(self._output(status))):
            raise Violation(f"job {job} has lost some of its output: {output!r}")

    def _job(self, client: Client) -> Wait[None]:
        options = self._random.choice([None, None, Options(resources={"GPU": 1})])
        parts = [client.task("part", size=MIB, seconds=0.5, options=options) for _ in range(4)]
        total = client.task("total", parts)
        total.excuse(Cause.CANCELLED)
        client.submit([*parts, total], [total])
        yield from client.collect([total])

    def _output(self, run: int) -> list[bytes]:
        return [b"run %d line %d\n" % (run, line) for line in range(self._lines)]


def build(seed: int) -> TeamsWorld:
    random = Random(f"teams {seed}")
    pace = Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2)
    world = TeamsWorld(seed, pace)
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    world.journal.sync_seconds = between(random, 0.001, 0.5)
    world.rehire_after = between(random, 0.1, 5)
    for team in ["ads", "risk", "labs"][: random.randint(1, 3)]:
        own = [
            world.add_worker(
                f"{team}{index}",
                f"{team}-m{random.randrange(4)}",
                512 * MIB,
                slots=random.randint(1, 3),
                environment=team,
                resources=f"{SCRIPT_PLACES}={random.randint(1, 2)}" + " GPU=2" * (index == 0),
            ).settings
            for index in range(random.randint(1, 3))
        ]
        for _ in range(random.randint(0, 2)):
            world.add_member(team, RandomUser(random.getrandbits(62), own))
        for _ in range(random.randint(0, 3)):
            world.scripts.append(Script(world, team, Random(random.getrandbits(62))))
            world.add_member(team, world.scripts[-1].submit)
    kinds = random.sample(FAULTS, random.choice([1, 2, 4, len(FAULTS)]))
    for _ in range(random.choice([0, 2, 6, 12]) * bool(world.clients)):
        fault = random.choice(kinds), between(random, 0.1, random.choice([2, 20]))
        world.after(random.uniform(0, SPAN_SECONDS), chaos._strike, world, random, *fault)
    for name in world.workers if random.random() < 0.2 else ():
        world.after(random.uniform(0, SPAN_SECONDS), Faults(world).terminate, name)
    return world
