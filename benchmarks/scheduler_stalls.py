"""Times the scheduler's longest single event, on graphs of awkward shapes and with no sockets.

python benchmarks/scheduler_stalls.py [--tasks 1000000] [CASE ...]
"""

import argparse
import gc
import time
from collections import deque

from msgspec.msgpack import encode

from slackwater.client.session.outgoing import pieces
from slackwater.config.limits import GIB, MAX_BATCH_TASKS, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base.events import ClientSpoke, Closed, Tick, WorkerSpoke, Written
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.worker.enrolment import INVENTORY_PAGE
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure, basis_of

WORKERS = 2_000
FIRST_KEY = 1 << 32
BATCH_INPUTS = 50_000
REPORTS_AT_ONCE = 256


class Run:
    def __init__(self):
        self.machine = machine = SchedulerMachine(SchedulerSettings(), 0.0, [], [])
        for number in range(WORKERS):
            name, health = f"m{number // 20}:{number}", workers.Health()
            hello = workers.Register(name, name, number, 1, GIB, {}, [], [], [], health)
            machine.handle(WorkerSpoke(name, [hello]), 0.0)
        machine.handle(ClientSpoke("client", [clients.ClientHello(1, "user")]), 0.0)
        self.session, self.wants = machine.cluster.sessions[1], True
        self.next_key, self.longest, self.runs = FIRST_KEY, (0.0, ""), deque()

    def time(self, what, event):
        began = time.thread_time()
        outcome = event()
        self.longest = max(self.longest, (time.thread_time() - began, what))
        return outcome

    def say(self, message):
        frame, machine = encode([message]), self.machine
        what = type(message).__name__
        self.time(
            what,
            lambda: machine.handle(ClientSpoke("client", clients.FROM_CLIENT.decode(frame)), 0.0),
        )
        self.settle()

    def hear(self, link, message):
        event = WorkerSpoke(link, [message])
        self.time(type(message).__name__, lambda: self.machine.handle(event, 0.0))
        self.settle()

    def settle(self):
        while self.time("a step", self._step):
            pass

    def _step(self):
        self.machine.handle(Tick(), 0.0)
        self.machine.cluster.history.urgent = True
        ready = self.machine.ready(0.0)
        for name, mail in ready.mail:
            encode(mail)
            self.runs.extend((name, run.key) for run in mail if type(run) is workers.Run)
        if ready.write:
            self.machine.handle(Written(ready.write.number), 0.0)
        return ready.again_in == 0 or bool(ready.write and ready.write.rows)

    def submit(self, inputs):
        """Holds a task for each list of inputs, and returns their keys."""
        first, specs, size = self.next_key, [], 0
        for number, deps in enumerate(inputs, 1):
            name = f"task-{self.next_key}"
            specs.append(clients.TaskSpec(self.next_key, name, 0, deps, bytes(200)))
            self.next_key, size = self.next_key + 1, size + len(deps)
            if len(specs) == MAX_BATCH_TASKS or size > BATCH_INPUTS or number == len(inputs):
                keys = [spec.key for spec in specs]
                held = (keys, []) if self.wants else ([], keys)
                self.say(clients.Submit(self.session.seq + 1, 1, "job", 0, ["all"], specs, *held))
                specs, size = [], 0
        return list(range(first, self.next_key))

    def release(self, keys):
        for piece in pieces(keys):
            self.say(clients.Release(self.session.seq + 1, piece))

    def finish(self):
        while self.runs:
            for _ in range(min(len(self.runs), REPORTS_AT_ONCE)):
                self._report(*self.runs.popleft())
            self.settle()

    def _report(self, name, key):
        if task := self.machine.cluster.workers[name].assigned.get(key):
            basis = basis_of(dep.checksum for dep in task.deps)
            done = workers.Done(key, 1, MIB, key, basis, 1e-4)
            self.time("a report", lambda: self.machine.handle(WorkerSpoke(name, [done]), 0.0))

    def star(self, size):
        centre = self.submit([[]])
        return centre, self.submit([centre] * size)


def fan_out(run, size):
    run.star(size)
    run.finish()


def fan_out_released(run, size):
    run.release(run.star(size)[1])


def fan_out_cancelled(run, size):
    centre, _ = run.star(size)
    run.say(clients.Cancel(run.session.seq + 1, centre))


def job_cancelled(run, size):
    run.star(size)
    run.say(clients.Ask(1, "cancel_job", {"job": "1-1"}))


def chain_lost(run, size):
    keys = run.submit([[], *([FIRST_KEY + number] for number in range(size))])
    run.release(keys[:-1])
    run.finish()
    (holder,) = run.machine.cluster.tasks[keys[-1]].result.holders
    run.time("a lost worker", lambda: run.machine.handle(Closed(holder.name), 0.0))
    run.settle()


def all_to_all(run, size):
    side = int(size**0.5)
    run.submit([run.submit([[]] * side)] * side)
    run.finish()


def fan_in(run, size):
    run.submit([run.submit([[]] * size)])
    run.finish()


def gather(run, size):
    run.say(clients.Collect(1, run.submit([[]] * size)))
    run.finish()


def rejoin(run, size):
    """One worker comes with every result, comes again, is asked about, and is lost."""
    keys = run.submit([[]] * size)
    for link in ("first", "second"):
        for at in range(0, size, INVENTORY_PAGE):
            page = [workers.Held(k, k, MIB, k, 0, False) for k in keys[at : at + INVENTORY_PAGE]]
            run.hear(link, workers.Inventory(page))
        run.hear(link, workers.Register("w", "w:1", -1, 1, GIB, {}, [], [], [], workers.Health()))
    run.say(clients.Ask(1, "has_what"))
    run.say(clients.Ask(2, "who_has", {"keys": keys}))
    run.time("a lost worker", lambda: run.machine.handle(Closed(link), 0.0))
    run.settle()


def retry(run, size):
    _, keys = run.star(size)
    name, key = run.runs.popleft()
    run.hear(name, workers.Erred(key, Failure(Cause.RAISED, "it raised")))
    run.say(clients.Retry(run.session.seq + 1, keys[:1]))
    assert run.machine.cluster.tasks[keys[-1]].active


def restart(run, size):
    run.star(size)
    run.say(clients.Reset(run.session.seq + 1))


def rebalance(run, size):
    held = [workers.Held(key, key, 1024, key, 0, False) for key in run.submit([[]] * size)]
    for at in range(0, size, INVENTORY_PAGE):
        run.hear("w", workers.Inventory(held[at : at + INVENTORY_PAGE]))
    run.hear("w", workers.Register("w", "w:1", -1, 1, GIB, {}, [], [], [], workers.Health()))
    run.say(clients.Ask(1, "rebalance"))
    for _ in range(size // 1000):
        run.settle()


def undo(run, size):
    """What all the rest came from is lost, and comes out differently."""
    run.wants = False
    centre, _ = run.star(size)
    run.finish()
    (holder,) = run.machine.cluster.tasks[centre[0]].result.holders
    run.time("a lost worker", lambda: run.machine.handle(Closed(holder.name), 0.0))
    run.settle()
    name, key = run.runs.popleft()
    run.hear(name, workers.Done(key, 2, MIB, 1, 0, 1e-4))
    assert run.runs


CASES = fan_out, fan_out_released, fan_out_cancelled, job_cancelled, chain_lost, all_to_all
CASES += fan_in, gather, rejoin, retry, restart, rebalance, undo
CASES = {case.__name__: case for case in CASES}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=1_000_000)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    options = parser.parse_args()
    gc.disable()
    for name in options.cases or CASES:
        run = Run()
        CASES[name](run, options.tasks)
        run.say(clients.Goodbye())
        seconds, what = run.longest
        print(f"{name}: {seconds * 1e3:.0f} ms, in {what}", flush=True)


if __name__ == "__main__":
    main()
