import asyncio
import itertools
import subprocess
import sys

import pytest

from faults import jobs
from faults.checks import judge
from faults.load import Loader
from faults.mixes import MIXES
from faults.plan import (
    COURSES,
    FIRST_KEEPING_SEED,
    FIRST_SICK_SEED,
    FIRST_STANDBY_SEED,
    MIXED,
    OF_STANDBYS,
    SICKNESSES,
    NodePlan,
    make_plan,
)
from faults.processes import ROOT, Launcher
from faults.record import Load
from faults.run import run_seed
from faults.tap import read_tap
from slackwater import Client


@pytest.mark.parametrize("seed", [0, 2, 3, 7])
def test_a_seeded_run_keeps_every_promise(seed, tmp_path):
    verdict = run_seed(seed, tmp_path)
    assert not verdict.violations, verdict
    assert verdict.exercised["faults"] == len(make_plan(seed).faults)
    assert verdict.exercised["right answers"] >= 4
    assert verdict.view_seconds


def test_a_tapped_scheduler_records_the_wire(tmp_path):
    launcher = Launcher(tmp_path, taps=True)

    def compute(address):
        with Client(address, token=launcher.token, set_as_default=False) as client:
            return client.submit(abs, -1).result(120)

    async def run():
        try:
            address = (await launcher.scheduler(tmp_path / "state")).address
            await launcher.worker(NodePlan("a", "127.0.0.1", 512 << 20, 1, 0), address)
            return await asyncio.to_thread(compute, address)
        finally:
            await launcher.close()

    assert asyncio.run(run()) == 1
    said = {(e.link.peer, e.up, type(e.message).__name__) for e in read_tap(tmp_path / "tap")}
    assert said >= {("client", True, "Submit"), ("a", False, "Run"), ("a", True, "Done")}


def test_the_load_alone_runs_on_any_cluster(cluster, monkeypatch):
    monkeypatch.setenv("SLACKWATER_TOKEN", cluster.token)
    command = [sys.executable, "-m", "faults", "load", cluster.scheduler_address, "--seconds=2"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.splitlines()[-1].startswith("ok:")


def test_a_job_ends_at_once_but_passes_only_when_it_is_checked(cluster, monkeypatch):
    monkeypatch.setenv("SLACKWATER_TOKEN", cluster.token)
    monkeypatch.setitem(MIXES, "graphs", [[lambda job: ("wrong", lambda: "right")]])
    outcomes = {}
    loader = Loader(Load([cluster.scheduler_address], 0, 2), lambda o: outcomes.update({o.job: o}))
    loader.stopping.set()
    loader.run()
    assert {judge(each, set()).check for each in outcomes.values()} == {"unchecked"}
    loader.check_answers()
    found = {job: broken.check for job, each in outcomes.items() if (broken := judge(each, set()))}
    assert found == {"c0j0": "wrong-answer"}


def test_seeds_repeat_and_cover_every_fault():
    plans = [make_plan(seed) for seed in range(200)]
    assert plans == [make_plan(seed) for seed in range(200)]
    alone = {"drop-packets", "mistake-state", "part-peers", "kill-client", "abandon"}
    assert {*MIXED, *SICKNESSES, *alone} == {fault.kind for plan in plans for fault in plan.faults}


def test_sick_seeds_cover_every_sickness_in_every_course_with_and_without_proxies():
    plans = [make_plan(FIRST_SICK_SEED + seed) for seed in range(60)]
    met = {(fault.kind, fault.manner, plan.routed) for plan in plans for fault in plan.faults}
    assert met == set(itertools.product(SICKNESSES, COURSES, (False, True)))


def test_standby_seeds_cover_every_takeover_in_every_manner():
    plans = [make_plan(FIRST_STANDBY_SEED + seed) for seed in range(80)]
    plans += [make_plan(FIRST_KEEPING_SEED + seed) for seed in range(40)]
    met = {(fault.kind, fault.manner) for plan in plans for fault in plan.faults}
    assert met >= {(kind, manner) for kind, manners in OF_STANDBYS.items() for manner in manners}


@pytest.mark.parametrize("kind", [jobs.crowd, jobs.collection])
def test_the_light_jobs_of_large_seeds_agree_with_their_references(client, kind):
    found, reference = kind(jobs.Job(client, "job", 1, 2))
    assert found == reference()
