"""Times the policy cycle at 2,000 workers, in the states that cost it most.

python benchmarks/policies_cost.py
"""

import time
from itertools import count
from statistics import median

from simulator.world import default_policies
from slackwater.config.limits import KIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state.records import Batch, Group, Job, Session, make_task
from slackwater.protocol.views import GroupReport
from slackwater.protocol.workers import Health, Register

WORKERS = 2_000
ROOM = 200 * MIB
CYCLES = 20


class State:
    def __init__(self):
        self.machine = machine = SchedulerMachine(SchedulerSettings(), 0.0, [], default_policies())
        for i in range(WORKERS):
            hello = Register(f"w{i}", f"m{i}:1", i, 1, 256 * MIB, {}, [], [], [], Health(room=ROOM))
            machine.links.workers_spoke([(i, [hello])])
        self.workers = list(machine.cluster.workers.values())
        session = Session(1, "user")
        self._group = Group(Job("1-1", 1, "job", session, 0.0, 0), session, GroupReport("part"))
        self._keys = count(1)

    def result(self, size, holders):
        key = next(self._keys)
        task = make_task(key, f"part-{key}", self._group, Batch(key), (), b"", None)
        result = task.result
        result.ready, result.size = True, size
        self.machine.cluster.tasks[key] = task
        for worker in holders:
            self.machine.cluster.record(result, worker, key)
        return result

    def fill(self, workers, small):
        for worker in workers:
            self.result(ROOM - 100 * small, [worker])
            for _ in range(100):
                self.result(small, [worker])

    def heat(self, holders):
        for _ in range(32):
            table = self.result(2 * MIB, holders)
            table.refs = 3_000_000
            self.machine.cluster.mark_hot(table)


def all_full(state):
    state.fill(state.workers, MIB)


def half_full(state):
    state.fill(state.workers[::2], MIB)


def full_of_crumbs(state):
    state.fill(state.workers[1:], 32 * KIB)


def hot_everywhere(state):
    state.heat(state.workers)


def hot_and_new(state):
    state.heat(state.workers[:1])


def many_finished(state):
    return [state.result(64 * KIB, [worker]) for worker in state.workers for _ in range(10)]


STATES = [all_full, half_full, full_of_crumbs, hot_everywhere, hot_and_new, many_finished]


def main():
    print("| State | Median ms | Longest ms |")
    for prepare in STATES:
        state, times = State(), []
        finished = prepare(state) or []
        for _ in range(CYCLES):
            state.machine.engine.manager.changed.extend(finished)
            started = time.process_time()
            state.machine.engine.manager.cycle()
            times.append(1000 * (time.process_time() - started))
        print(f"| {prepare.__name__} | {median(times):.1f} | {max(times):.1f} |")


if __name__ == "__main__":
    main()
