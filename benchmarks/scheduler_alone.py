"""Times the scheduler alone: a real client and real sockets, but workers that only pretend.

    python benchmarks/scheduler_alone.py --workers 2000 --tasks 600000 [--unfused]
    python benchmarks/scheduler_alone.py --slots 8 --users 600 --tasks 30000000 --pace-ms 120

The graph has the nightly job's shape. With --unfused every task is scheduled on its own. As on a
real cluster, links are encrypted and tasks take time: without either, a task costs far less.
"""

from __future__ import annotations

import argparse
import gc
import json
import os
import threading
import time
from pathlib import Path

from stand_in_users import Crowd
from stand_ins import Fleet

import slackwater
from slackwater.bench.audit import read_counters
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.graph import fusion

TASKS_A_PART = 10.286
SETTLING_SECONDS = 2.0
PROGRESS_SECONDS = 20.0
SMALL_JOB = 10  # tasks


def cpu_seconds(pid: int) -> float:
    """Of all its threads."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def children(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for each in lists for child in each.read_text().split()]


class Meter:
    """The CPU time of the deciding process, and of the processes that it has started."""

    def __init__(self, pid: int) -> None:
        self._pid, self._before, self._began = pid, (0.0, 0.0), time.monotonic()
        self._before = self.read()[1:]

    def read(self) -> tuple[float, float, float]:
        own, helpers = cpu_seconds(self._pid), sum(map(cpu_seconds, children(self._pid)))
        return time.monotonic() - self._began, own - self._before[0], helpers - self._before[1]


def keep_asking(cluster: slackwater.LocalCluster, seconds: float) -> None:
    with slackwater.Client(cluster, set_as_default=False) as watcher:
        while True:
            watcher.ask("status")
            time.sleep(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=2000)
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--tasks", type=int, default=600_000, help="0 measures only the idle cost")
    parser.add_argument("--pace-ms", type=float, default=50, help="for each of the user's tasks")
    parser.add_argument("--idle-seconds", type=float, default=5)
    parser.add_argument("--status-every", type=float, help="seconds between questions meanwhile")
    parser.add_argument("--users", type=int, default=0, help="pretend ones, who share the tasks")
    parser.add_argument("--all-first", action="store_true", help="none of theirs runs until then")
    parser.add_argument("--own-core", action="store_true", help="for the deciding thread")
    parser.add_argument("--no-tls", action="store_true")
    parser.add_argument("--unfused", action="store_true")
    options = parser.parse_args()
    if options.unfused:
        fusion.MAX_CHAIN_STEPS = 1
    gc.disable()
    first_core, *other_cores = sorted(os.sched_getaffinity(0))
    if options.own_core:
        os.sched_setaffinity(0, other_cores)
    figures: dict[str, float] = {"workers": options.workers}
    with (
        slackwater.LocalCluster(n_workers=0, restart=False) as cluster,
        slackwater.Client(cluster) as client,
    ):
        assert cluster.scheduler_process is not None
        pid, pace = cluster.scheduler_process.pid, options.pace_ms / 1000
        address, tls = cluster.scheduler_address, not options.no_tls
        fleet = Fleet(address, cluster.token, options.workers, pace, tls, options.slots)
        client.wait_for_workers(options.workers)
        if options.own_core:
            os.sched_setaffinity(pid, [first_core])
        print("scheduler", pid, flush=True)
        if options.status_every:
            arguments = cluster, options.status_every
            threading.Thread(target=keep_asking, args=arguments, daemon=True).start()
        if options.idle_seconds:
            time.sleep(SETTLING_SECONDS)
            meter = Meter(pid)
            time.sleep(options.idle_seconds)
            seconds, own, helpers = meter.read()
            figures["idle: deciding % of a core"] = round(100 * own / seconds, 1)
            figures["idle: helpers % of a core"] = round(100 * helpers / seconds, 1)
        if options.tasks and options.users:
            parts = round(options.tasks / TASKS_A_PART / options.users)
            crowd = Crowd(address, cluster.token, options.users, parts, options.all_first)
            with slackwater.Client(cluster, set_as_default=False) as watcher:
                figures |= run_crowd(client, watcher, pid, fleet, crowd)
        elif options.tasks:
            figures |= run_night(client, pid, options.tasks)
        if options.tasks:
            slots = options.workers * options.slots
            figures["floor seconds"] = round(figures["tasks"] * pace / slots, 1)
        figures["stand-ins' longest delay ms"] = round(1000 * max(fleet.late))
        figures["reconnections"] = sum(fleet.links) - options.workers
        print(json.dumps(figures), flush=True)
    fleet.end()
    os._exit(0)  # freeing the graph takes longer than running it


def run_night(client: slackwater.Client, pid: int, tasks: int) -> dict[str, float]:
    global graph  # so that it is never freed
    graph, answer = Nightly(Size(nodes=1, keep_mib=round(tasks / TASKS_A_PART))).graph
    memory = read_counters(f"/proc/{pid}/status", "VmRSS")["VmRSS"]
    meter = Meter(pid)
    client.get(graph, answer)
    seconds, own, helpers = meter.read()
    memory = read_counters(f"/proc/{pid}/status", "VmHWM")["VmHWM"] - memory
    return costs(client, len(graph), memory, (seconds, own, helpers))


def run_crowd(
    client: slackwater.Client, watcher: slackwater.Client, pid: int, fleet: Fleet, crowd: Crowd
) -> dict[str, float]:
    """Each user has a night of their own, and meanwhile one more runs small jobs.

    The `watcher` asks for progress, since a client rests after a question that takes long.
    """
    memory = read_counters(f"/proc/{pid}/status", "VmRSS")["VmRSS"]
    meter = Meter(pid)
    crowd.start()
    while crowd.all_first and not all(crowd.submitted):
        time.sleep(0.1)
    fleet.released[0], began, waits = 1, time.monotonic(), []
    shown = 0.0
    while not waits or not all(crowd.finished):
        asked = time.monotonic()
        client.gather(client.map(small_total, range(SMALL_JOB), pure=False))
        waits.append(time.monotonic() - asked)
        if (seconds := time.monotonic() - began) >= shown + PROGRESS_SECONDS:
            shown, finished = seconds, watcher.ask("status")["totals"]["tasks_finished"]
            print(f"{seconds:.0f} s: {finished} tasks, {len(waits)} small jobs", flush=True)
    spent, running = meter.read(), time.monotonic() - began
    memory = read_counters(f"/proc/{pid}/status", "VmHWM")["VmHWM"] - memory
    crowd.end()
    waits.sort()
    return costs(client, sum(crowd.steps), memory, spent) | {
        "scheduled tasks a second": round(sum(crowd.submitted) / running),
        "small jobs": len(waits),
        "small job median seconds": round(waits[len(waits) // 2], 3),
        "small job p99 seconds": round(waits[len(waits) * 99 // 100], 3),
        "small task's longest wait for a slot": round(max(fleet.waited), 3),
    }


def small_total(number: int) -> int:
    return number


def costs(
    client: slackwater.Client, tasks: int, memory: int, spent: tuple[float, float, float]
) -> dict[str, float]:
    seconds, own, helpers = spent
    while (status := client.ask("status"))["tasks"]:
        time.sleep(1)
    return {
        "tasks": tasks,
        "seconds": round(seconds, 1),
        "tasks a second": round(tasks / seconds),
        "deciding microseconds a task": round(own / tasks * 1e6, 1),
        "helpers microseconds a task": round(helpers / tasks * 1e6, 1),
        "scheduler bytes a task": (memory << 10) // tasks,
        "longest cycle ms": round(status["longest_cycle"] * 1e3),
        "longest stall ms": round(status["longest_stall"] * 1e3),
        "MiB copied": status["totals"]["bytes_copied"] >> 20,
        "recomputed": status["totals"]["tasks_recomputed"],
    }


if __name__ == "__main__":
    main()
