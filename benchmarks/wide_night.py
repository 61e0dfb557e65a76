"""Runs a night of many Parquet files on a real client and scheduler, and workers that only pretend.

    python benchmarks/wide_night.py --files 300000 [--lose 20]
    python benchmarks/wide_night.py --files 300000 --pace-ms 20000 --until-busy
    python benchmarks/wide_night.py --files 30000 --users 100 --no-join

It reads the files, filters, merges with a small table, merges with a third as many files, and
writes. The clock starts before the listing. One more user runs small jobs meanwhile.
"""

from __future__ import annotations

import argparse
import json
import multiprocessing
import os
import tempfile
import threading
import time
from collections.abc import MutableSequence
from pathlib import Path
from typing import Any

import dask.dataframe as dd
import numpy as np
import pandas as pd
from scheduler_alone import SMALL_JOB, Meter, small_total
from wide_stand_ins import SLOTS, WideFleet, note_kinds

import slackwater
from slackwater.bench.audit import read_counters

LINKS_A_FILE = 50_000  # a file system allows only so many
LOSS_AFTER = 1.0  # runs for each file
SAMPLE_SECONDS, PROGRESS_SECONDS = 0.25, 10.0


def dataset(folder: Path, name: str, files: int, columns: int) -> str:
    """Hard links to a few tiny files. One that is there already is kept."""
    path, keys = folder / f"{name}-{files}-{columns}", np.arange(8)
    if not path.exists():
        frame = pd.DataFrame({"user": keys * 7919, "shop": keys % 100, name: keys / 2})
        frame = frame.assign(**{f"{name}_field_{n}": keys + n for n in range(columns - 3)})
        (new := Path(tempfile.mkdtemp(dir=folder))).chmod(0o755)
        for at in range(files):
            if at % LINKS_A_FILE:
                os.link(f"{new}/part.{at - at % LINKS_A_FILE}.parquet", f"{new}/part.{at}.parquet")
            else:
                frame.to_parquet(f"{new}/part.{at}.parquet", index=False)
        new.rename(path)
    return str(path)


class User:
    """Runs the night in a process of its own."""

    def __init__(self, cluster: Any, fleet: WideFleet, number: int, paths: list[str]) -> None:
        context = multiprocessing.get_context("spawn")
        self.address, self.token, self.kinds = cluster.scheduler_address, cluster.token, fleet.kinds
        self.name, self.paths = f"user-{number}", paths
        # When it began, had listed and ended, and its CPU seconds to list and to send.
        self.times: MutableSequence[float] = context.RawArray("d", 5)
        process = context.Process(target=self.run, daemon=True)
        process.start()
        self.process = process

    def run(self) -> None:
        with slackwater.Client(self.address, token=self.token, name=self.name) as client:
            note_kinds(client.session, self.kinds)
            self.times[0], before = time.time(), time.process_time()
            out, sales, *visits = self.paths[0], *map(dd.read_parquet, self.paths[1:])
            shops = pd.DataFrame({"shop": range(100), "region": np.arange(100) % 7})
            rows = sales[sales.price >= 0].merge(dd.from_pandas(shops, npartitions=1), on="shop")
            rows = rows.assign(tax=rows.price * 0.2)
            for each in visits:
                rows = rows.merge(each.rename(columns={"shop": "page"}), on="user", broadcast=False)
            self.times[1], listed = time.time(), time.process_time()
            future = client.compute(rows.to_parquet(f"{out}/{self.name}", compute=False))
            self.times[3:] = [listed - before, time.process_time() - listed]
            future.result()
            self.times[2] = time.time()
        os._exit(0)  # freeing the graph takes seconds


def run_small_jobs(cluster: Any, users: list[User], waits: list[float]) -> None:
    with slackwater.Client(cluster, set_as_default=False, name="bystander") as client:
        while not all(user.times[2] for user in users):
            asked = time.monotonic()
            client.gather(client.map(small_total, range(SMALL_JOB), pure=False))
            waits.append(time.monotonic() - asked)
            time.sleep(SAMPLE_SECONDS)


def journal_bytes(pid: int) -> int:
    files = (os.path.realpath(each) for each in Path(f"/proc/{pid}/fd").iterdir())
    journal = Path(next(each for each in files if each.endswith("journal.sqlite")))
    return sum(each.stat().st_size for each in journal.parent.glob("journal.sqlite*"))


def watch(options: Any, cluster: Any, fleet: WideFleet, users: list[User]) -> dict[str, float]:
    pid, files, waits = cluster.scheduler_process.pid, options.files * options.users, list[float]()
    memory, meter = read_counters(f"/proc/{pid}/status", "VmRSS")["VmRSS"], Meter(pid)
    if not options.until_busy:
        threading.Thread(target=run_small_jobs, args=(cluster, users, waits), daemon=True).start()
    marks, journal, shown = dict[str, float](), 0, time.time()
    while any(user.process.is_alive() for user in users):
        time.sleep(SAMPLE_SECONDS)
        journal, runs, now = max(journal, journal_bytes(pid)), sum(fleet.runs), time.time()
        runs -= SMALL_JOB * len(waits)
        if options.lose and runs >= options.lose_after * files and "loss" not in marks:
            fleet.processes[-1].kill()
            marks["loss"] = now
        if sum(fleet.running) >= 0.9 * SLOTS * options.workers and "busy" not in marks:
            marks["busy"] = now
            if options.until_busy:
                break
        if now >= shown + PROGRESS_SECONDS:
            shown, (seconds, used, _) = now, meter.read()
            held = read_counters(f"/proc/{pid}/status", "VmRSS")["VmRSS"] - memory >> 10
            print(f"{seconds:.0f} s: {runs} runs, {used:.0f} s of CPU, {held} MiB", flush=True)
    began, listed, ended, listing, sending = zip(*(user.times for user in users), strict=True)
    assert options.until_busy or all(ended), "a night failed"
    marks |= {"listed": max(listed)} | ({"end": max(ended)} if all(ended) else {})
    peak = read_counters(f"/proc/{pid}/status", "VmHWM")["VmHWM"]
    figures = {f"{name} s": at - min(began) for name, at in marks.items()} | {
        "client µs a file, to list": 1e6 * sum(listing) / files,
        "and to send": 1e6 * sum(sending) / files,
        "scheduler CPU s": meter.read()[1],
        "scheduler MiB": peak / 1024,
        "journal bytes a file": journal / files,
        "runs": sum(fleet.runs) - SMALL_JOB * len(waits),
    }
    if waits:
        shares = {"median": 0.5, "p99": 0.99}
        figures |= {f"small job {name} s": np.quantile(waits, at) for name, at in shares.items()}
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=300_000)
    parser.add_argument("--columns", type=int, default=50)
    parser.add_argument("--workers", type=int, default=2000, help=f"of {SLOTS} slots")
    parser.add_argument("--users", type=int, default=1, help="who each run it")
    parser.add_argument("--pace-ms", type=float, default=0, help="for each of a task's steps")
    parser.add_argument("--lose", type=int, default=0, help="workers, all at once")
    parser.add_argument("--lose-after", type=float, default=LOSS_AFTER, help="runs for each file")
    parser.add_argument("--no-join", action="store_true", help="leaves out the second merge")
    parser.add_argument("--until-busy", action="store_true", help="ends once 9 slots in 10 are")
    parser.add_argument("--folder", type=Path, help="keeps the files, for another run")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as scratch,
        slackwater.LocalCluster(n_workers=0, restart=False) as cluster,
        slackwater.Client(cluster) as client,
    ):
        sizes = {"price": options.files} | ({} if options.no_join else {"stay": options.files // 3})
        folder = options.folder or Path(scratch)
        paths = [scratch, *(dataset(folder, *each, options.columns) for each in sizes.items())]
        address, pace = cluster.scheduler_address, options.pace_ms / 1000
        fleet = WideFleet(address, cluster.token, options.workers, pace, options.lose)
        client.wait_for_workers(options.workers)
        print("scheduler", cluster.scheduler_process.pid, flush=True)
        users = [User(cluster, fleet, number, paths) for number in range(options.users)]
        figures = watch(options, cluster, fleet, users)
        while not options.until_busy and client.ask("status")["tasks"]:
            time.sleep(SAMPLE_SECONDS)
        status = client.ask("status")
        figures["longest stall s"] = status["longest_stall"]
        figures["longest cycle s"] = status["longest_cycle"]
        figures["steps made again"] = status["totals"]["tasks_recomputed"]
        rounded = {name: round(value, 2) for name, value in figures.items()}
        print(json.dumps(rounded, ensure_ascii=False), flush=True)
        for user in users:
            user.process.kill()
        fleet.end()
    os._exit(0)


if __name__ == "__main__":
    main()
