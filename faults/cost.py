"""What faults cost: a paced nightly job, timed clean and under each, with no proxies."""

from __future__ import annotations

import asyncio
import shutil
import time
from pathlib import Path

import uvloop

from faults.plan import NodePlan
from faults.processes import Launcher
from slackwater import Client
from slackwater.bench.audit import Audit
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.config.limits import MIB
from slackwater.net.links import parse_address

MOST_RATIO = 1.3
CAP = 256 * MIB
MACHINES = 4
PEAK_SHARE = 0.5  # of the clean time: about when the most results are kept
HANG_SECONDS = 300.0
CASES = ("clean", "one node killed, one frozen", "scheduler restart")


def measure_cost(nodes: int, folder: Path) -> bool:
    workload = Nightly(Size(nodes, pace=0.05, part_mib=4))
    expected, clean, met = workload.reference(), 0.0, True
    for index, case in enumerate(CASES):
        place = folder / str(index)
        seconds, answer, peak = uvloop.run(_time(workload, case, PEAK_SHARE * clean, place))
        clean = clean or seconds
        held = answer == expected and peak <= CAP and seconds <= MOST_RATIO * clean
        print(
            f"{'ok  ' if held else 'FAIL'} {case}: {seconds:.1f} s, {seconds / clean:.2f}x, "
            f"{'right' if answer == expected else 'WRONG'} answer, peak {peak / MIB:.0f} MiB",
            flush=True,
        )
        shutil.rmtree(place / "spill" if not held else place)
        met &= held
    return met


async def _time(workload: Nightly, case: str, at: float, folder: Path) -> tuple[float, str, int]:
    launcher, state = Launcher(folder), folder / "state"
    try:
        scheduler = await launcher.scheduler(state)
        plans = [
            NodePlan(f"w{index}", f"127.0.0.{2 + index % MACHINES}", CAP)
            for index in range(workload.size.nodes)
        ]
        nodes = [await launcher.worker(plan, scheduler.address) for plan in plans]
        with (
            Audit([node.child.pid for node in nodes], CAP) as audit,
            Client(scheduler.address, token=launcher.token, set_as_default=False) as client,
        ):
            client.wait_for_workers(len(nodes), HANG_SECONDS)
            workload.warm_up(client, [plan.name for plan in plans])
            workload.prepare(lambda: client)
            began = time.monotonic()
            job = asyncio.create_task(asyncio.to_thread(workload.run, client))
            await asyncio.sleep(at)
            if case == CASES[1]:  # neither comes back
                nodes[1].freeze()
                await nodes[0].kill()
            elif case == CASES[2]:
                await scheduler.kill()
                await launcher.scheduler(state, f"--port={parse_address(scheduler.address)[1]}")
            answer = await asyncio.wait_for(job, HANG_SECONDS)
            return time.monotonic() - began, answer, audit.usage().peak
    finally:
        await launcher.close()
