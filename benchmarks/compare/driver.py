"""The client's side of one measurement: `python -m benchmarks.compare.driver ORDER RESULT`.

A fresh process each time, so that no run inherits another's heap, threads or Dask settings.
"""

from __future__ import annotations

import os
import sys
import time
import traceback
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.compare.catalogue import workload_class
from benchmarks.compare.floors import Bounded
from benchmarks.compare.systems import SYSTEMS
from slackwater.bench.audit import Audit
from slackwater.bench.workload import Figures, Size, Workload
from slackwater.config.limits import MIB


class Order(msgspec.Struct):
    workload: str
    size: Size
    system: str = ""  # none, for the reference or the floor
    address: str = ""
    nodes: dict[str, int] = {}  # process ids by name, if the nodes were started for this run
    cores: int = 0  # of the nodes in all, if the floor is wanted


class Result(msgspec.Struct):
    answer: str = ""
    figures: Figures = {}
    error: str = ""


def measure(workload: Workload, order: Order) -> Result:
    system = SYSTEMS[order.system]
    client = system.connect(order.address, "bench", set_as_default=True)
    system.warm_up(client, workload, system.workers(client, order.size.nodes, workload.slots))
    workload.prepare(partial(system.connect, order.address))
    before = system.counters(client)
    with Audit(
        order.nodes.values(), workload.memory_limit, count_roots=not system.has_nanny
    ) as audit:
        print("the clock starts", flush=True)  # in --log, for timing a fault by
        started = time.perf_counter()
        answer = workload.run(client)
        seconds = time.perf_counter() - started
        usage = audit.usage()
    counted = {name: count - before[name] for name, count in system.counters(client).items()}
    if "task seconds" in counted:
        slot_seconds = seconds * order.size.nodes * workload.slots
        counted["slots busy %"] = 100 * counted.pop("task seconds") / slot_seconds
    if not order.nodes:
        figures = {"seconds": seconds} | counted | workload.finish(usage)
        if peaks := system.peaks(client):
            figures["peak MiB"] = max(peak for peak, _ in peaks) / MIB
            figures["nodes over cap"] = sum(peak > cap for peak, cap in peaks)
        client.close()
        return Result(answer, figures)
    if system.spills_to_cache:
        usage.disk_read = usage.read_by_calls
    figures = {
        "seconds": seconds,
        "peak MiB": usage.peak / MIB,
        "nodes over cap": usage.nodes_over(workload.memory_limit),
        "written MiB": usage.disk_written / MIB,
        "read MiB": usage.disk_read / MIB,
        "sent MiB": usage.loopback / MIB,
    }
    if workload.table and (fetches := system.times_fetched(client, *workload.table)) is not None:
        figures["tables a worker"] = (1 + fetches) / len(order.nodes)
        figures["least peak MiB"] = min(usage.peaks.values()) / MIB  # would show a slot's own copy
    own = {name: count for name, count in counted.items() if name not in figures}
    return Result(answer, figures | own | workload.finish(usage))


def carry_out(order: Order) -> Result:
    try:
        workload = workload_class(order.workload)(order.size)
        if order.system:
            return measure(workload, order)
        if order.cores and isinstance(workload, Bounded):
            return Result(figures={"floor seconds": workload.floor(order.cores)})
        return Result(workload.reference())
    except Exception as error:
        traceback.print_exc()
        return Result(error=f"{type(error).__name__}: {error}")


if __name__ == "__main__":
    order_file, result_file = map(Path, sys.argv[1:])
    result = carry_out(msgspec.json.decode(order_file.read_bytes(), type=Order))
    result_file.write_bytes(msgspec.json.encode(result))
    os._exit(0)  # the cluster is about to be ended, so the client need not take its leave
