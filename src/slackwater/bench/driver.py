"""The client's side of one measurement: `python -m slackwater.bench.driver ORDER RESULT`.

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

from slackwater.bench.audit import Audit
from slackwater.bench.catalogue import workload_class
from slackwater.bench.systems import CONNECT_SECONDS, SYSTEMS
from slackwater.bench.workload import Figures, Size, Workload
from slackwater.config.limits import MIB


class Order(msgspec.Struct):
    workload: str
    size: Size
    system: str = ""  # none, for the reference
    address: str = ""
    nodes: dict[str, int] = {}  # process ids by name


class Result(msgspec.Struct):
    answer: str = ""
    figures: Figures = {}
    error: str = ""


def measure(workload: Workload, order: Order) -> Result:
    system = SYSTEMS[order.system]
    client = system.connect(order.address, set_as_default=True)
    client.wait_for_workers(len(order.nodes), timeout=CONNECT_SECONDS + len(order.nodes))
    workload.warm_up(client, list(order.nodes))
    workload.prepare(partial(system.connect, order.address))
    with Audit(order.nodes.values(), count_roots=not system.has_nanny) as audit:
        started = time.perf_counter()
        answer = workload.run(client)
        seconds = time.perf_counter() - started
        usage = audit.usage()
    if system.spills_to_cache:
        usage.disk_read = usage.read_by_calls
    figures: Figures = {
        "seconds": seconds,
        "peak MiB": usage.peak / MIB,
        "nodes over cap": usage.nodes_over(workload.memory_limit),
        "written MiB": usage.disk_written / MIB,
        "read MiB": usage.disk_read / MIB,
        "sent MiB": usage.loopback / MIB,
    }
    if workload.table is not None:
        copies = 1 + system.times_fetched(client, *workload.table)
        figures["tables a worker"] = copies / len(order.nodes)
        figures["least peak MiB"] = min(usage.peaks.values()) / MIB  # would show a slot's own copy
    return Result(answer, figures | workload.finish(usage))


def carry_out(order: Order) -> Result:
    try:
        workload = workload_class(order.workload)(order.size)
        if order.system:
            return measure(workload, order)
        return Result(workload.reference(), workload.reference_figures())
    except Exception as error:
        traceback.print_exc()
        return Result(error=f"{type(error).__name__}: {error}")


if __name__ == "__main__":
    order_file, result_file = map(Path, sys.argv[1:])
    result = carry_out(msgspec.json.decode(order_file.read_bytes(), type=Order))
    result_file.write_bytes(msgspec.json.encode(result))
    os._exit(0)  # the cluster is about to be ended, so the client need not take its leave
