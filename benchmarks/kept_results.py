"""What keeping small results costs the scheduler for each task: time, journal and memory.

python benchmarks/kept_results.py [--tasks 100000] [--size 18] [--cluster]

Every result goes to one of a few sums that are held, so every record stays to the end.
"""

import argparse
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import dask

from slackwater import Client, LocalCluster
from slackwater.config.limits import GIB, MAX_BATCH_TASKS
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base.events import ClientSpoke, WorkerSpoke, Written
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.protocol import clients, workers
from slackwater.protocol.base import basis_of

WORKERS, FIRST_KEY = 8, 1 << 32


def resident():
    return int(Path("/proc/self/statm").read_text().split()[1]) * 4096


def alone(tasks, size):
    """Drives the state machine, with no sockets and no disk."""
    machine, now, stored = SchedulerMachine(SchedulerSettings(), 0.0, [], []), 0.0, 0
    for number in range(WORKERS):
        name = f"m{number}:1"
        hello = workers.Register(name, name, number, 8, GIB, {}, [], [], [], workers.Health())
        machine.handle(WorkerSpoke(name, [hello]), now)
    machine.handle(ClientSpoke("client", [clients.ClientHello(1, "user")]), now)
    before, began = resident(), time.thread_time()
    for seq, first in enumerate(range(FIRST_KEY, FIRST_KEY + tasks, MAX_BATCH_TASKS), 1):
        *keys, last = range(first, first + MAX_BATCH_TASKS)
        specs = [clients.TaskSpec(key, f"task-{key}", 0, [], bytes(60)) for key in keys]
        specs.append(clients.TaskSpec(last, f"sum-{last}", 0, keys, bytes(60)))
        submit = clients.Submit(seq, 1, "job", 0, ["all"], specs, [last])
        machine.handle(ClientSpoke("client", [submit]), now)
        while not machine.cluster.tasks[last].made or machine.cluster.history.pending:
            ready = machine.ready(now := now + 0.01)
            for name, mail in ready.mail:
                if runs := [each for each in mail if type(each) is workers.Run]:
                    machine.handle(
                        WorkerSpoke(
                            name, [_done(machine.cluster.tasks[run.key], size) for run in runs]
                        ),
                        now,
                    )
            if ready.write:
                stored += sum(len(blob or b"") for _, _, blob in ready.write.rows)
                machine.handle(Written(ready.write.number), now)
    seconds, memory = time.thread_time() - began, resident() - before
    print(
        f"{1e6 * seconds / tasks:.1f} us, {stored / tasks:.0f} B of journal and "
        f"{memory / tasks:.0f} B of memory a task"
    )


def _done(task, size):
    basis = basis_of([each.checksum for each in task.deps])
    return workers.Done(task.key, 1, size, task.key, basis, 1e-4, bytes(size))


def on_a_cluster(tasks, size):
    leaves = [dask.delayed(bytes)(size) for _ in range(tasks)]
    sums = [dask.delayed(len)(leaves[at : at + 1000]) for at in range(0, tasks, 1000)]
    with (
        TemporaryDirectory() as folder,
        LocalCluster(n_workers=2, threads_per_worker=1, state_dir=folder) as cluster,
        Client(cluster) as client,
    ):
        client.gather(client.map(abs, range(100)))
        began = time.perf_counter()
        futures = client.compute(sums)
        assert sum(client.gather(futures)) == tasks
        seconds = time.perf_counter() - began
        stored = sum(each.stat().st_size for each in Path(folder).glob("journal.*"))
    print(f"{tasks / seconds:.0f} tasks a second, {stored / tasks:.0f} B of journal files a task")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=100_000)
    parser.add_argument("--size", type=int, default=18, help="bytes of each result")
    parser.add_argument("--cluster", action="store_true", help="use real processes")
    options = parser.parse_args()
    (on_a_cluster if options.cluster else alone)(options.tasks, options.size)
