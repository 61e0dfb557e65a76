"""Measures both sides of the memory manager's trade-offs in the simulator.

python benchmarks/tradeoffs.py [drops] [eviction] [moving]
"""

import sys
from multiprocessing import Pool
from statistics import median

from policies import AlwaysMove, WhenDemandEnds, WhenUnused

from simulator import World, workloads
from slackwater.config.limits import MIB
from slackwater.core.replicas.policies import BUILT_IN

NODES = 16
SEEDS = range(3)
ALL = [*BUILT_IN]
SIDES = {
    "default": ALL,
    "never drop": [name for name in ALL if name != "drop"],
    "when unused": [*ALL, WhenUnused],
    "when demand ends": [*ALL, WhenDemandEnds],
    "never move": [name for name in ALL if name != "relieve"],
    "always move": [*(name for name in ALL if name != "relieve"), AlwaysMove],
}
USUAL = [(500, 1250)]  # MB/s of each disk and each link
TRADEOFFS = {
    "drops": (
        ["waves", "hot_keys", "quiet_table"],
        ["default", "when demand ends", "when unused", "never drop"],
        [*USUAL, (2000, 100)],
    ),
    "eviction": (
        ["scans", "slow_scans", "replaced", "kept", "hot_keys"],
        ["default"],
        [*USUAL, (50, 1250)],
    ),
    "moving": (
        ["storm", "lopsided", "tied"],
        ["default", "never move", "always move"],
        [(50, 100), (50, 1250), *USUAL, (500, 100), (2000, 20)],
    ),
}


def measure(workload, side, disk, link, seed):
    def policies():
        return [BUILT_IN.get(each, each)() for each in SIDES[side]]

    world = World(seed, policies=policies, disk_rate=disk * 1e6, link_rate=link * 1e6)
    for index in range(NODES):
        world.add_worker(f"w{index}")
    world.run_for(1.0)
    world.add_client(getattr(workloads, workload))
    world.run(within=3000.0)
    seconds = world.clock.now - 1.0
    world.settle()
    world.run_for(1.0)
    totals = world.scheduler.machine.cluster.totals
    moved = totals.bytes_copied, totals.bytes_spilled, totals.bytes_read_back
    return seconds, *(size / MIB for size in moved)


def main(names):
    with Pool(4) as pool:
        for name in names:
            print("| Workload | Disk, link MB/s | Side | Seconds | Copied | Spilled | Read back |")
            loads, sides, rates = TRADEOFFS[name]
            cases = [(load, side, *rate) for load in loads for rate in rates for side in sides]
            started = [pool.starmap_async(measure, [(*c, seed) for seed in SEEDS]) for c in cases]
            for (load, side, disk, link), runs in zip(cases, started, strict=True):
                seconds, *sizes = map(median, zip(*runs.get(), strict=True))
                mib = " | ".join(f"{size:,.0f}" for size in sizes)
                print(f"| {load} | {disk}, {link} | {side} | {seconds:.1f} | {mib} |", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:] or TRADEOFFS)
