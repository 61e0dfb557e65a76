"""Real workers keep their tasks going with no scheduler, and end those whose lease has lapsed."""

import os
import time

import dask
import pytest

from slackwater import KilledWorker
from tests.cluster.fleet import given_up, host_of
from tests.deploy.processes import eventually, free_port

OUTAGE_SECONDS = 8  # the length of the fault: twice a lease
OUTAGE_BEATS = 10 * OUTAGE_SECONDS


class Beats:
    """A task that notes its process in a file ten times a second, and again as it unwinds."""

    def __init__(self, folder):
        self.path, self.gate = folder / "beats", folder / "gate"
        self.path.touch()

    def start(self, client):
        path, gate = self.path, self.gate

        def beat():
            with path.open("a", buffering=1) as file:
                try:
                    while not gate.exists():
                        print(os.getpid(), file=file)
                        time.sleep(0.1)
                finally:
                    print(os.getpid(), file=file)

        self.future = client.submit(beat, workers=["w0"], allow_other_workers=True)
        client.publish_dataset(beats=self.future)  # returns once the journal has the task
        eventually(self.read)
        return self

    def read(self):
        return self.path.read_text().split()

    def go_on(self, beats):
        count = len(self.read())
        eventually(lambda: len(self.read()) > count + beats)

    def finish(self):
        """Returns the processes in the order in which they wrote, each once for each turn."""
        self.gate.touch()
        self.future.result(60)
        pids = self.read()
        return [pid for before, pid in zip([None, *pids], pids, strict=False) if pid != before]


def start(fleet, machines, *flags):
    fleet.scheduler(*flags)
    for index, machine in enumerate(machines):
        fleet.worker(f"w{index}", machine=machine, wired=True)
    (client := fleet.client()).wait_for_workers(len(machines), timeout=120)
    return client


@pytest.mark.parametrize(
    "machines, fault", [([0], "freeze"), ([0, 1], "kill"), ([0] * 5, "kill"), ([0, 1, 2], "cut")]
)
def test_a_task_goes_on_throughout_the_schedulers_absence(fleet, machines, fault):
    beats = Beats(fleet.folder).start(start(fleet, machines))
    harm, mend = {
        "freeze": (fleet.freeze, fleet.thaw),
        "kill": (fleet.kill, fleet.restart),
        "cut": (fleet.cut, fleet.mend),
    }[fault]
    names = list(fleet.wires) if fault == "cut" else ["scheduler"]
    list(map(harm, names))
    beats.go_on(OUTAGE_BEATS)
    list(map(mend, names))
    assert len(beats.finish()) == 1


def test_a_task_outlasts_the_scheduler_and_a_minority_of_workers(fleet):
    beats = Beats(fleet.folder).start(start(fleet, [0, 1, 2]))
    fleet.kill("scheduler"), fleet.freeze("w2")
    beats.go_on(OUTAGE_BEATS)
    fleet.restart("scheduler")
    assert fleet.client().submit(abs, -1).result(60) == 1
    beats.go_on(OUTAGE_BEATS)  # while the old jury is fenced, and the frozen worker given up
    assert len(beats.finish()) == 1


def test_a_stopping_worker_stays_for_the_lease_of_one_that_has_a_task(fleet):
    beats = Beats(fleet.folder).start(start(fleet, [0, 1]))
    fleet.stop("scheduler")
    for name in "w0", "w1":
        fleet.processes[name].terminate()
    beats.go_on(OUTAGE_BEATS)
    assert len(set(beats.read())) == 1


@pytest.mark.parametrize("fault", ["freeze", "cut"])
@pytest.mark.parametrize("machines", [[0], [0, 1]])
def test_runs_do_not_overlap_if_a_worker_and_then_the_scheduler_fail(fleet, machines, fault):
    beats = Beats(fleet.folder).start(start(fleet, machines))
    getattr(fleet, fault)("w0")
    if fault == "cut":
        fleet.restart("scheduler")
    fleet.worker("spare", machine=2)
    eventually(lambda: len(set(beats.read())) == 2)
    fleet.freeze("scheduler")
    fleet.thaw("w0")
    beats.go_on(OUTAGE_BEATS // 2)
    fleet.thaw("scheduler")
    assert len(beats.finish()) == 2


def test_a_run_that_was_frozen_with_its_scheduler_is_killed_without_unwinding(fleet):
    beats = Beats(fleet.folder).start(start(fleet, [0]))
    fleet.freeze("scheduler"), fleet.freeze("w0")
    time.sleep(OUTAGE_SECONDS)
    before = beats.read()
    fleet.thaw("scheduler"), fleet.thaw("w0")
    first, _ = beats.finish()
    assert beats.read().count(first) == len(before)


def test_a_task_that_runs_once_fails_if_its_lease_lapses(fleet):
    client = start(fleet, [0], "--longest-outage=5")
    with dask.annotate(once=True):
        beats = Beats(fleet.folder).start(client)
    fleet.freeze("scheduler")
    eventually(lambda: not os.path.exists(f"/proc/{beats.read()[0]}"))
    fleet.thaw("scheduler")
    with pytest.raises(KilledWorker, match="lease"):
        beats.finish()
    assert len(set(beats.read())) == 1


def test_the_only_workers_task_waits_for_an_operator_if_it_is_out_of_reach(fleet):
    fleet.scheduler()
    fleet.worker("w0", wired=True, flags=[f"--contact-address={host_of(0)}:{free_port()}"])
    beats = Beats(fleet.folder).start(client := fleet.client())
    fleet.cut("w0")
    fleet.worker("w1", machine=1)
    given_up(client, "w0")
    eventually(lambda: "retire --gone w0" in fleet.log("scheduler"))
    assert len(set(beats.read())) == 1
    assert fleet.command("retire", "--gone", "w0").returncode == 0
    eventually(lambda: len(set(beats.read())) == 2)


def test_a_juror_is_seen_to_have_ended_though_another_has_taken_its_name(fleet):
    fleet.scheduler()
    fleet.worker("w0", wired=True, flags=[f"--contact-address={host_of(0)}:{free_port()}"])
    beats = Beats(fleet.folder).start(client := fleet.client())
    fleet.cut("w0")
    fleet.restart("scheduler")
    fleet.worker("successor", flags=["--name=w0"])
    client.wait_for_workers(1, timeout=60)
    client.publish_dataset(flushed=1)  # so the journal has the successor
    fleet.restart("scheduler")
    fleet.kill("w0")
    eventually(lambda: len(set(beats.read())) == 2)
