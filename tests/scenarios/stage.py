"""A simulated cluster that records its transfers. The simulator itself checks the promises, and
that no task finishes twice without a fault."""

from collections import namedtuple

from simulator import Faults, Pace, World
from simulator.workloads import compute, persist
from simulator.world import default_policies
from slackwater.config.limits import MIB
from slackwater.protocol.clients import Options

GB = 10**9
BRISK = Pace(scheduler_tick=0.05, worker_tick=0.25)
SPARSE = Pace(scheduler_tick=0.25, turn=0.01, worker_tick=10.0, heartbeat=3.0)  # for thousands

Attempt = namedtuple("Attempt", "time worker key source intact")


class Stage(World):
    def __init__(
        self, workers, cap=256 * MIB, host="", policy=None, pace=BRISK, seed=0, **conditions
    ):
        extra = [policy] if policy else []
        super().__init__(seed, None, pace, lambda: default_policies() + extra, **conditions)
        self.cause = Faults(self)
        self.attempts = []
        self.names = [f"w{index}" for index in range(workers)]
        for name in self.names:
            self.add_worker(name, host, cap)
        self.run_for(0.1)

    @property
    def cluster(self):
        return self.scheduler.machine.cluster

    @property
    def totals(self):
        return self.cluster.totals

    def start_worker(self, settings):
        worker = super().start_worker(settings)
        store, report = worker.machine.store, worker.machine.store.fetched

        def fetched(copy, source, intact):
            self.attempts.append(Attempt(self.clock.now, worker, copy.key, source, intact))
            report(copy, source, intact)

        store.fetched = fetched
        return worker

    def play(self, program):
        """Runs a program to its end, and checks that nothing of it is left."""
        self.add_client(program)
        self.run()
        self.settle()

    def holders(self, task):
        return {worker.name for worker in self.cluster.tasks[task.key].result.holders or ()}

    def attempts_at(self, task):
        return [each for each in self.attempts if each.key == task.key]


def on(*names):
    return Options(workers=list(names))


def make(client, name, size=32 * MIB):
    """A held result on that worker."""
    (task,) = yield from persist(client, [client.task("table", size=size, options=on(name))])
    return task


def read(client, task, names):
    yield from compute(client, [client.task("read", [task], options=on(name)) for name in names])
