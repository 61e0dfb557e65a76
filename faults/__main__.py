"""`python -m faults`: seeded runs, the load alone, or the cost of faults."""

from __future__ import annotations

import argparse
import contextlib
import os
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from random import Random
from statistics import median

from faults.checks import judge
from faults.cost import measure_cost
from faults.load import Loader
from faults.mixes import KINDS, MIXES
from faults.names import check_names
from faults.record import Load, Outcome
from faults.run import HANG_SECONDS, run_seed
from slackwater import Client


def seeds(text: str) -> list[int]:
    """Such as "0:200" or "3,17,40:45". A range leaves out its end."""
    found: list[int] = []
    for part in text.split(","):
        first, _, end = part.partition(":")
        found += range(int(first), int(end or int(first) + 1))
    if not found:
        raise ValueError(text)
    return list(dict.fromkeys(found))


def share(text: str) -> tuple[int, int]:
    """Such as "2/8": the third of eight equal shares of the seeds, for one of eight machines."""
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise ValueError(text)
    return index, count


def run_seeds(options: argparse.Namespace, folder: Path) -> bool:
    verdicts = []
    share, shares = options.share
    chosen = Random(0).sample(options.seeds, len(options.seeds))  # so that shares are alike
    chosen = sorted(chosen[share::shares])
    with ThreadPoolExecutor(options.jobs) as pool:
        try:
            for run in as_completed(
                [pool.submit(run_seed, s, folder, options.skip) for s in chosen]
            ):
                verdicts.append(run.result())
                print(verdicts[-1], flush=True)
        finally:
            pool.shutdown(cancel_futures=True)
    failed = sorted(verdict.seed for verdict in verdicts if verdict.violations)
    views = [seconds * 1000 for verdict in verdicts for seconds in verdict.view_seconds] or [0]
    exercised = sum((verdict.exercised for verdict in verdicts), Counter[str]())
    print(f"{len(verdicts) - len(failed)} of {len(verdicts)} runs were clean; failed: {failed}")
    print(f"{len(views)} views came right: median {median(views):.0f} ms, most {max(views):.0f} ms")
    print(", ".join(f"{count:,} {name}" for name, count in sorted(exercised.items())))
    return not failed


def run_load(options: argparse.Namespace) -> bool:
    with Client(options.address, set_as_default=False, timeout=HANG_SECONDS) as client:
        client.wait_for_workers(2, HANG_SECONDS)
        nodes = options.nodes or len(client.nthreads())
    allowed = {"ResultDiverged", *["SessionLost"] * options.state_may_be_lost}
    outcomes: dict[str, Outcome] = {}
    began = time.monotonic()

    def tell(outcome: Outcome) -> None:
        outcomes[outcome.job] = outcome
        if outcome.ended is not None:
            times = f"{outcome.began - began:6.1f} to {outcome.ended - began:6.1f} s"
            verdict = judge(outcome, allowed) or outcome.error or "ok"
            shown = "ended" if outcome.expected is None else verdict
            print(f"{times} {outcome.job} {outcome.kind} {shown}\n", end="", flush=True)

    addresses = [options.address] * options.clients
    loader = Loader(Load(addresses, options.seed, nodes, options.work, skipped=options.skip), tell)
    thread = threading.Thread(target=loader.run, daemon=True)
    thread.start()
    thread.join(options.seconds)
    loader.stopping.set()
    thread.join(options.patience)
    hung = thread.is_alive()
    late = {job: each for job, each in outcomes.copy().items() if each.ended is None}
    loader.check_answers()
    outcomes.update(late)  # ending while the others were checked is too late
    violations = [found for each in list(outcomes.values()) if (found := judge(each, allowed))]
    violations += check_names([call for each in outcomes.values() for call in each.calls], [])
    for check, text in violations:
        print(f"{check}: {text}")
    clean = "kept" in outcomes and not violations and not hung
    print("ok:" if clean else "FAIL:", f"{len(outcomes)} jobs, {len(violations)} violations")
    if hung:  # its threads would keep the interpreter from exiting
        sys.stdout.flush()
        os._exit(1)
    return clean


def main() -> int:
    parser = argparse.ArgumentParser("python -m faults", description=__doc__)
    parser.add_argument("--seeds", type=seeds, default="0:20", help=seeds.__doc__)
    parser.add_argument("--jobs", type=int, default=1, help="runs at once; each takes 2 or 3 cores")
    parser.add_argument("--folder", help="where to work and keep failed runs; on a real disk")
    parser.add_argument("--share", type=share, default="0/1", help=share.__doc__)
    parser.add_argument(
        "--skip", action="append", default=[], choices=[*KINDS, "original"], help="a kind of job"
    )
    commands = parser.add_subparsers(dest="command")
    load = commands.add_parser("load", help="only run and check jobs, on a cluster of your own")
    load.add_argument("address")
    load.add_argument("--seconds", type=float, default=60, help="in which jobs begin")
    load.add_argument("--patience", type=float, default=180, help="seconds more, before a hang")
    load.add_argument("--clients", type=int, default=4)
    load.add_argument("--nodes", type=int, help="to wait and size jobs for; those present if unset")
    load.add_argument("--work", choices=MIXES, default="graphs", help="tables needs 320 MiB a slot")
    load.add_argument("--seed", type=int, default=0)
    load.add_argument("--state-may-be-lost", action="store_true", help="allow SessionLost")
    cost = commands.add_parser("cost", help="time a paced nightly job with and without faults")
    cost.add_argument("--nodes", type=int, default=32)
    options = parser.parse_args()
    if options.command == "load":
        return not run_load(options)
    Path(parent := options.folder or "/var/tmp").mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix="slackwater-faults-", dir=parent)).absolute()
    try:
        if options.command == "cost":
            return not measure_cost(options.nodes, folder)
        return not run_seeds(options, folder)
    finally:
        with contextlib.suppress(OSError):  # it holds failed runs
            folder.rmdir()


if __name__ == "__main__":
    sys.exit(main())
