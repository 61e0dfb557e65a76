"""python -m simulator --seed N [--trace], or --seeds A:B [--jobs J]"""

from __future__ import annotations

import argparse
import sys
import traceback
from collections.abc import Callable
from functools import partial
from multiprocessing import Pool

from simulator import (
    actors,
    chaos,
    restores,
    safety,
    second_thoughts,
    sick,
    spot,
    stalls,
    takeovers,
    teams,
    weathers,
    webs,
    zones,
)
from simulator.clock import Violation
from simulator.world import World


def _seed_range(text: str) -> range:
    first, colon, last = text.partition(":")
    if not (colon and first.strip().isdecimal() and last.strip().isdecimal()):
        raise argparse.ArgumentTypeError(f"{text!r} is not like 0:1000")
    if not (seeds := range(int(first), int(last))):
        raise argparse.ArgumentTypeError(f"{text!r} has no seeds in it")
    return seeds


def _try_seed(build: Callable[[int], World], seed: int) -> str:
    """One line on what went wrong, or nothing."""
    try:
        chaos.run(build(seed))
    except Violation as violation:
        return f"seed {seed}: {str(violation).splitlines()[0]}"
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        return f"seed {seed}: {error!r} in {place.name}, {place.filename}:{place.lineno}"
    return ""


def _replay(build: Callable[[int], World], seed: int, trace: bool) -> None:
    world = build(seed)
    clock = world.clock
    if trace:
        world.network.trace = lambda line: print(f"{clock.now:10.4f} {line}")
    try:
        chaos.run(world)
    finally:
        counts = f"{clock.steps} steps, {world.work.finishes} tasks, {world.faults} faults"
        print(f"seed {seed}: {clock.now:.4f} s, {counts}", flush=True)


def main(arguments: list[str] | None = None) -> int:
    parser = argparse.ArgumentParser("python -m simulator", description="Simulates clusters.")
    which = parser.add_mutually_exclusive_group(required=True)
    which.add_argument("--seed", type=int, help="replay one seed")
    which.add_argument("--seeds", type=_seed_range, metavar="A:B", help="try A up to, not with, B")
    parser.add_argument("--jobs", type=int, default=1, help="processes to try seeds in")
    parser.add_argument("--trace", action="store_true", help="print every message and fault")
    kind = parser.add_mutually_exclusive_group()
    for flag, scenario, text in (
        ("--standbys", takeovers, "run several schedulers on etcd"),
        ("--stalls", stalls, "a journal that stalls, under small tasks"),
        ("--safety", safety, "what `status` and `replicate` call safe"),
        ("--restores", restores, "a backup of the state folder is restored"),
        ("--retries", second_thoughts, "users retry and cancel"),
        ("--webs", webs, "wide graphs, of which a few tasks raise"),
        ("--effects", weathers, "jobs that clear folders, write files and append rows"),
        ("--spot", spot, "exchanges, on machines that keep vanishing"),
        ("--sick", sick, "exchanges, beside machines that are sick but not dead"),
        ("--zones", zones, "a zone vanishes, with one of two copies"),
        ("--teams", teams, "several environments, and submitted scripts"),
        ("--actors", actors, "actors' calls, beside other work and retirements"),
    ):
        kind.add_argument(flag, action="store_const", dest="build", const=scenario.build, help=text)
    options = parser.parse_args(arguments)
    build = options.build or chaos.build
    if options.jobs < 1:
        parser.error("--jobs must be at least 1")
    if options.seeds is None:
        _replay(build, options.seed, options.trace)
        return 0
    failed = 0
    with Pool(options.jobs) as pool:
        for finding in filter(None, pool.imap_unordered(partial(_try_seed, build), options.seeds)):
            failed += 1
            print(finding, flush=True)
    print(f"{len(options.seeds) - failed} of {len(options.seeds)} seeds are clean")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
