"""One seeded run, from an empty folder to a verdict."""

from __future__ import annotations

import asyncio
import contextlib
import json
import pickle
import shutil
import signal
import subprocess
import sys
import time
import traceback
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from math import inf
from pathlib import Path
from random import Random

import msgspec
import uvloop

from faults.checks import check
from faults.cluster import Cluster
from faults.inject import Injector
from faults.observer import DEFAULTS
from faults.plan import (
    CLIENTS,
    ETCD,
    FORGETTING,
    OF_STANDBYS,
    RESTARTING,
    SILENCES,
    Plan,
    make_plan,
)
from faults.processes import ROOT, Process
from faults.record import Injected, Load, Outcome, Record, Violation
from faults.router import ISOLATED
from faults.standbys import StandbyCluster
from faults.suspensions import is_suspended, read_suspensions
from faults.tap import read_tap
from slackwater.core.scheduler.workers.verdicts import SICK
from slackwater.deploy.machine import raise_file_limit

DIAL_SECONDS = 15.0  # from the end of an outage until every worker must be back
REDIAL_SECONDS = 4.0  # of that, which count towards a worker's absence
LONG_ABSENCE_SECONDS = 30.0
HANG_SECONDS = 60.0
TIDY_SECONDS = 15.0
SHUNNED_SECONDS = 30.0  # for which a worker that nobody could read from gets no work
SWEEP_SECONDS = 60.0  # between the scheduler's searches for uploads that a crash orphaned


@dataclass
class Verdict:
    seed: int
    profile: str
    work: str
    seconds: float
    violations: list[Violation]
    exercised: Counter[str]
    view_seconds: list[float]
    takeover_seconds: list[float]
    fullest: float  # the highest share of its cap that any node held
    folder: Path

    def __str__(self) -> str:
        counts = self.exercised
        line = (
            f"seed {self.seed:>3} {'FAIL' if self.violations else 'ok  '} {self.profile:<12} "
            f"{self.work:<9} {self.seconds:4.0f} s, "
            f"{counts['faults']} faults, {counts['right answers']} answers, "
            f"{counts['tasks redone']} of {counts['tasks']} tasks redone, {counts['drops']} drops, "
            f"view {max(self.view_seconds, default=0) * 1000:.0f} ms, memory {self.fullest:.0%}"
        )
        if self.takeover_seconds:
            line += f", takeover {max(self.takeover_seconds):.1f} s"
        if not self.violations:
            return line
        tally = dict(Counter(each.check for each in self.violations))
        return f"{line}; {tally}: {self.violations[0].text[:200]} ({self.folder})"


def run_seed(seed: int, parent: Path, skipped: Sequence[str] = ()) -> Verdict:
    """Runs it in a process of its own, and keeps its folder only if it fails."""
    command = [sys.executable, "-c", f"import {__name__} as run; run.serve()"]
    entry = ISOLATED if make_plan(seed).routed else ()
    order = pickle.dumps((seed, parent.absolute(), list(skipped)))
    verdict: Verdict = pickle.loads(
        subprocess.check_output([*entry, *command], input=order, cwd=ROOT)
    )
    return verdict


def serve() -> None:
    pickle.dump(_judge_seed(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)


def _judge_seed(seed: int, parent: Path, skipped: list[str]) -> Verdict:
    began, folder = time.monotonic(), parent / f"seed-{seed}"
    record = record_run(make_plan(seed), folder, skipped)
    check(record)
    for bulky in ("spill", *(f"disk-{member}" for member in ETCD)):
        shutil.rmtree(folder / bulky, ignore_errors=True)
    record.write(folder) if record.violations else shutil.rmtree(folder)
    return Verdict(
        seed,
        record.plan.profile,
        record.plan.work,
        time.monotonic() - began,
        record.violations,
        record.exercised,
        record.view_seconds,
        record.takeover_seconds,
        max((peak / cap for _, peak, cap in record.peaks), default=0),
        folder,
    )


def record_run(plan: Plan, folder: Path, skipped: list[str]) -> Record:
    raise_file_limit()
    record = Record(plan)
    try:
        uvloop.run(_run(record, folder, skipped))
    except Exception:
        record.violate("harness", traceback.format_exc())
    record.exercised["faults"] = len(record.injected)
    for trace in (folder / "trace").iterdir():
        for line in trace.read_text().splitlines():
            task, key, event, when = line.split()
            record.keys[task] = int(key)
            place = f"{trace.name} at {record.when(float(when))}"
            record.executions.setdefault(task, []).append((event, place))
    if (tap := folder / "tap").exists():
        record.said += read_tap(tap)
    if (warnings := folder / "warnings").exists():
        record.warned.update(map(int, warnings.read_text().split()))
    return record


async def _run(record: Record, folder: Path, skipped: list[str]) -> None:
    if task := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    cluster = (StandbyCluster if record.plan.standbys else Cluster)(record, folder)
    try:
        await cluster.start()
        cluster.spawn(cluster.time_peaks())
        if record.plan.profile == "sick":
            cluster.spawn(_note_verdicts(cluster))
        if await _load_and_inject(cluster, skipped):
            await _await_tidy(cluster)
        else:
            await _describe_hang(cluster)
        _search_listings(cluster)
    finally:
        await cluster.close()
        _note_suspensions(cluster)
        for log in (folder / "logs").iterdir():
            record.logs[log.name] = log.read_text(errors="replace")
            if cluster.launcher.token in record.logs[log.name]:
                record.violate("token", f"it is in {log.name}'s log")


async def _load_and_inject(cluster: Cluster, skipped: list[str]) -> bool:
    """False if the clients did not finish."""
    record, plan = cluster.record, cluster.record.plan
    load = Load(
        [await cluster.gate(name) for name in CLIENTS],
        plan.seed,
        len(plan.nodes),
        plan.work,
        str(cluster.launcher.folder / "effects"),
        str(cluster.launcher.folder / "warnings"),
        spilling=plan.profile == "damaged-copy",
        two_hops=Random(plan.seed).random() < 0.5,
        skipped=skipped,
    )
    clients = await cluster.launcher.start(
        "clients", "faults.load", msgspec.json.encode(load).decode()
    )
    working = asyncio.Event()
    cluster.spawn(_read_outcomes(record, clients, working))
    await asyncio.wait_for(working.wait(), HANG_SECONDS)
    record.began, injector = time.monotonic(), Injector(cluster)
    with injector.lasting:
        await injector.inject_all()
        if plan.routed or _has_long_absence(record.injected):
            cluster.spawn(_await_return(cluster))  # the last jobs get no help from a wait
        assert clients.child.stdin
        clients.child.stdin.close()
        # A run that is merely slow has not hung, and computing the references takes a while too.
        seen, status = None, None
        while status is None and seen != (seen := record.outcomes):
            status = await clients.exit_status(HANG_SECONDS)
    if status is None:
        clients.child.send_signal(signal.SIGUSR1)
        await asyncio.sleep(1)
    if status != 0:
        record.violate("crash" if status else "hang", f"the clients' exit status is {status}")
    return status == 0


def _has_long_absence(injected: list[Injected]) -> bool:
    """Whether faults, one upon another, kept some worker from the scheduler for long."""
    began = ended = -inf
    for each in sorted(injected, key=lambda each: each.began):
        kind, victim, manner = each.fault.kind, each.fault.victim, each.fault.manner
        if kind in SILENCES and victim not in CLIENTS and manner not in ("peers", "port"):
            began = began if each.began < ended + REDIAL_SECONDS else each.began
            ended = max(ended, each.ended)
            if ended + REDIAL_SECONDS - began > LONG_ABSENCE_SECONDS:
                return True
    return False


async def _await_return(cluster: Cluster) -> None:
    """Every worker must be back soon after the last fault."""
    deadline = time.monotonic() + DIAL_SECONDS
    while len((await cluster.observer.ask("status"))["workers"]) < len(cluster.nodes):
        if time.monotonic() > deadline:
            return cluster.record.violate("hang", "a worker did not return after the faults")
        await asyncio.sleep(0.1)


async def _note_verdicts(cluster: Cluster) -> None:
    """Whether `status` names a sick machine depends on the work that it gets, so it is no check."""
    record, nodes = cluster.record, cluster.nodes
    sick = {nodes[fault.victim].host for fault in record.plan.faults}
    named = set[str]()
    while True:
        await asyncio.sleep(0.5)
        workers = (await cluster.observer.ask("status"))["workers"]
        for host in {nodes[each["name"]].host for each in workers if each["slow"]} - named:
            named.add(host)
            record.exercised[f"{'sick' if host in sick else 'other'} machines named as slow"] += 1


def _note_suspensions(cluster: Cluster) -> None:
    record, logs = cluster.record, cluster.launcher.folder / "logs"
    paths = [logs / name for name in record.plan.schedulers if (logs / name).exists()]
    text = "\n".join(path.read_text(errors="replace") for path in paths)
    record.suspensions = read_suspensions(record, text)


async def _read_outcomes(record: Record, clients: Process, working: asyncio.Event) -> None:
    assert clients.child.stdout
    outcomes: dict[str, Outcome] = {}
    async for line in clients.child.stdout:
        outcome = msgspec.json.decode(line, type=Outcome)
        outcomes[outcome.job] = outcome
        record.outcomes = list(outcomes.values())
        if outcome.job != "keep":
            working.set()


async def _await_tidy(cluster: Cluster) -> None:
    """With the clients gone, nothing of theirs may remain."""
    record, deadline = cluster.record, time.monotonic() + TIDY_SECONDS
    kinds = {injected.fault.kind for injected in record.injected}
    if forgot := kinds.intersection(FORGETTING):  # an old folder brings back ended sessions
        deadline += DEFAULTS.client_grace
    if kinds and record.plan.work in ("together", "crowded", "actors"):
        deadline += DEFAULTS.client_grace  # tasks' clients may have died
    if kinds.intersection((*RESTARTING, *OF_STANDBYS, "kill-client")):
        deadline += SWEEP_SECONDS
    if kinds.intersection(("drop-packets", "part-peers")):
        deadline += SHUNNED_SECONDS
    hosts = {node.name: node.host for node in record.plan.nodes}
    while True:
        status, now = await cluster.observer.ask("status"), time.monotonic()
        _note_suspensions(cluster)
        # A machine may still be serving its term, and `check_suspensions` judges why.
        paused = [
            w
            for w in status["workers"]
            if w["state"] != "running"
            if not (w["paused"].startswith(SICK) and is_suspended(record, hosts[w["name"]], now))
        ]
        left = {
            "tasks": status["tasks"],
            "results": sum(w["results"] for w in status["workers"]),
            "bytes on disk": sum(w["on_disk"] for w in status["workers"] if not w["unclaimed"]),
            # Workers keep what a wrong state folder does not know, for an hour.
            "unclaimed": 0 if forgot else sum(w["unclaimed"] for w in status["workers"]),
            "uploads": cluster.uploads(),
            "absent workers": len(cluster.nodes) - len(status["workers"]),
            "paused workers": len(paused),
        }
        if not any(left.values()):
            return
        if time.monotonic() > deadline:
            record.violate("leftovers", str(left))
            return await _describe_hang(cluster)
        await asyncio.sleep(0.1)


async def _describe_hang(cluster: Cluster) -> None:
    with contextlib.suppress(OSError):
        status = await asyncio.wait_for(cluster.observer.ask("status"), 5)
        (cluster.launcher.folder / "status.json").write_text(json.dumps(status, indent=1))


def _search_listings(cluster: Cluster) -> None:
    for process in cluster.launcher.started:
        for pid in process.tree():
            with contextlib.suppress(OSError):
                if cluster.launcher.token.encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                    cluster.record.violate("token", f"it is in a command line of {process.name}")
