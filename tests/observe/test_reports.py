"""Jobs that are slow on purpose, each in one way, and what their reports say."""

import json
import os
import random
import re
import tempfile
import time
from pathlib import Path

import dask
import dask.array as da
import msgspec
import pytest

from slackwater import wait
from slackwater.cli import main
from slackwater.core.scheduler.accounts.timelines import MOST_STEPS, Timelines
from slackwater.core.scheduler.base import events
from slackwater.observe.causes import main_cause
from slackwater.observe.text import size_text
from slackwater.protocol import clients
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.views import GroupReport, JobView, Report, SlotTime
from tests.core.desk import Desk
from tests.deploy.processes import eventually
from tests.observe import work


def busy(ana, ben):
    return ana.map(work.nap, range(24), seconds=0.2)


def straggling(ana, ben):
    quick = [dask.delayed(work.nap)(each, 0.02) for each in range(20)]
    return ana.compute([*quick, dask.delayed(work.nap)(0, 1.5, dask_key_name="straggler")])


def too_large_together(ana, ben):
    return ana.map(work.hog, range(8), mib=300)


def growing_together(ana, ben):
    return ana.map(work.grow, range(4), mib=300)


def behind_another_user(ana, ben):
    with tempfile.TemporaryDirectory() as folder:
        others = ben.map(work.meet, range(4), folder=folder, count=5)
        eventually(lambda: len(os.listdir(folder)) == 4)
        futures = ana.map(work.nap, range(8), seconds=0.01)
        eventually(lambda: ana.report()["job"]["seconds"] > 1.5)
        Path(folder, "go").touch()
        wait(others)
    return futures


def tiny(ana, ben):
    return ana.map(abs, range(30_000))


def after_another_job(ana, ben):
    return ana.submit(abs, ana.submit(work.nap, 1, 1.0))


def trickling(ana, ben):
    return [work.nap(ana.submit(abs, each), 0.2) for each in range(6)]


def importing(ana, ben):
    return ana.submit(work.load, "scipy.stats")


def delegating(ana, ben):
    return ana.submit(work.delegate, 3.0)


def tied(ana, ben):
    return ana.map(work.nap, range(12), seconds=0.2, workers=[min(ana.nthreads())])


@pytest.mark.parametrize(
    ("job", "causes", "words"),
    [
        (busy, ["running"], r"nap \(24 tasks of 0\.[2-9]"),
        (straggling, ["narrow"], r"slow task\. straggler took (1\.[5-9]|[2-9]\.\d) s on"),
        (too_large_together, ["memory", "restarts"], "hog"),
        (growing_together, ["restarts"], "grow"),
        (behind_another_user, ["turn"], "other jobs"),
        (tiny, ["tiny"], "30,000 tasks"),
        (after_another_job, ["blocked"], "another job"),
        (trickling, ["client"], "its client"),
        (importing, ["starting"], "importing"),
        (delegating, ["blocked"], "another job"),
        (tied, ["dispatch"], "tied to"),
    ],
)
def test_the_sentence_names_what_made_a_job_slow(ana, ben, tmp_path, job, causes, words):
    wait(ana.map(work.meet, range(4), folder=tmp_path, count=4))  # so that none is still starting
    futures = job(ana, ben)
    for future in futures if isinstance(futures, list) else [futures]:
        future.result()
    report = ana.report()
    assert report["cause"] in causes and re.search(words, report["summary"]), report
    for count, each in re.findall(
        r"(?:(\d+) tasks of|straggler took) ([\d.]+) s", report["summary"]
    ):
        turns = max(1, int(count or 1) // 4)  # on four slots; the figure is rounded
        assert turns * (float(each) - 0.05) <= report["job"]["seconds"], report
    assert sum(report["elapsed"].values()) == pytest.approx(report["job"]["seconds"], rel=0.01)
    assert bool(sum(g["restarts"] for g in report["groups"])) >= (report["cause"] == "restarts")


@pytest.mark.parametrize(
    ("steps", "cause"),
    [
        ([SlotTime(running=3, disk=5)] * 10, "disk"),
        ([SlotTime(running=5, copies=3)] * 10, "copies"),
        ([SlotTime(running=4, disk=2, memory=1.5, copies=1.5)] * 10, "disk"),
        ([SlotTime(running=7, copies=1)] * 10, "running"),
        # Memory took more slot time than the straggler did, but less of the job's.
        ([SlotTime(running=1, memory=7)] * 3 + [SlotTime(running=1, idle=7)] * 7, "narrow"),
    ],
)
def test_causes_are_weighed_by_the_time_that_they_lasted(steps, cause):
    job = JobView("1-1", "sum", "ana", "finished", 0.0, 10.0, 5, 5, 0)
    report = Report(job, 0, [GroupReport("sum", 5, 30.0)], SlotTime(running=30), 1.0, steps)
    assert main_cause(report)[0] == cause


def test_status_report_and_explain_agree_on_what_an_exchange_moved_and_spilled(ana, capsys):
    def say(*arguments):
        assert main([*arguments, "--address", ana.address]) == 0
        return capsys.readouterr().out

    def agree():
        totals, groups = ana.ask("status")["totals"], ana.report()["groups"]
        return all(totals[n] - before[n] == sum(g[n] for g in groups) > 0 for n in names)

    time.sleep(0.6)  # for a heartbeat, with the last of the earlier jobs' figures
    names, before = ["bytes_spilled", "bytes_exchanged"], ana.ask("status")["totals"]
    wait(array := da.random.random((96, 1 << 20), chunks=(1, -1)).rechunk((-1, 1 << 14)).persist())
    eventually(agree)
    report = ana.report()
    assert report["slot_time"]["copies"] + report["slot_time"]["disk"] > 0
    exchanged = size_text(sum(group["bytes_exchanged"] for group in report["groups"]))
    assert f"{exchanged} shuffled" in str(report) and exchanged in report._repr_html_()
    assert json.loads(say("report", report["job"]["id"], "--json")).keys() == report.keys()
    assert " shuffled" in say("status")
    exchange = ana.ask("explain", name="exchange", partial=True)[0]["name"]
    assert "A shuffle of 769 MiB" in say("explain", exchange) and array is not None
    assert "A shuffle of 769 MiB" in say("explain", f"{exchange}[3]")  # as a decision names it


def test_a_map_is_a_job_and_so_is_a_run_of_submits_until_one_fails(ana):
    def latest():
        wait(futures)
        job = msgspec.convert(ana.report()["job"], JobView)
        return job.name, job.state, job.finished, job.tasks

    with pytest.raises(ValueError, match="submitted nothing"):
        ana.report()
    futures = [ana.submit(work.invert, each) for each in (1, 2, 0)]
    assert latest() == ("invert", "failed", 2, 3)
    futures += [ana.submit(work.invert, 3)]
    assert latest() == ("invert", "finished", 1, 1)
    futures += ana.map(work.invert, range(4, 9), batch_size=2)
    ana.run(abs, 1)
    assert latest() == ("invert", "finished", 5, 5)


def test_timelines_keep_every_amount_in_bounded_room():
    rng, series, total = random.Random(1), Timelines(), 0.0
    for _ in range(2000):
        began, amount = rng.expovariate(1e-3), rng.random()
        series.add((0, "x"), amount, began, began + rng.choice([0, 0.01, 500]))
        total += amount
    assert len(series.get((0, "x"))) <= MOST_STEPS
    assert sum(series.get((0, "x"))) == pytest.approx(total, rel=1e-4)


def test_a_failed_job_and_one_that_holds_a_result_outlast_thousands_of_others():
    desk = Desk()
    client = desk.client(1)
    client.batch(client.spec(payload=b"kept", literal=clients.Literal(4, 7)), job=1)
    for job in range(2, 2500):
        client.batch(spec := client.spec(), job=job)
        if job == 2:
            failure = Failure(Cause.RAISED, "KeyError: 'x'")
            desk.machine.engine.failures.fail(desk.cluster.tasks.get(spec.key), failure)
        client.change(clients.Release, [spec.key])
    desk.wait(1)
    assert len(desk.cluster.jobs) == 1002 and {"1-1", "1-2"} <= desk.cluster.jobs.keys()
    listed = desk.handle(events.Inspect("status", {})).jobs
    assert [job.error.text for job in listed if job.state == "failed"] == ["KeyError: 'x'"]
