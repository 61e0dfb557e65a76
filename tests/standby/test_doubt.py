"""What a standby does when etcd, a disk or another scheduler is slow to tell it the truth."""

import asyncio
import contextlib
import shutil
import threading
from types import SimpleNamespace

from slackwater import Variable
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.succession import Seen, Step
from slackwater.core.state.stored import Head
from slackwater.runtime.scheduler.failover.candidacy import opening
from slackwater.runtime.scheduler.failover.etcd import Etcd
from slackwater.runtime.scheduler.failover.standby import Standby
from slackwater.runtime.scheduler.failover.standing import standing_of
from slackwater.runtime.scheduler.state.journal import Journal
from tests.cluster.fleet import TOKEN
from tests.deploy.operating import Schedulers, joins, run
from tests.deploy.processes import eventually


def test_a_standby_that_was_paused_while_etcd_was_restored_calls_the_roll(fleet):
    (schedulers := Schedulers(fleet)).start("a")
    etcd, backup = fleet.folder / "etcd", fleet.folder / "backup"
    with fleet.client() as client:
        Variable("v", client).set("old")
        assert joins(schedulers.start("b"), client)
        fleet.freeze("b"), fleet.freeze("etcd")
        shutil.copytree(etcd, backup)
        fleet.thaw("etcd")
        Variable("v", client).set("new")
        fleet.kill("a")
    with contextlib.closing(Journal(fleet.folder / "a")) as journal:
        assert not standing_of(journal).rivals
    with contextlib.closing(Etcd(schedulers.etcd, "default")) as record:
        enrolled = {int(each.rpartition(":")[2]) for each in record.record_of("default")[1]}
    assert enrolled == set(schedulers.ports.values())
    fleet.kill("etcd")
    shutil.rmtree(etcd), backup.rename(etcd)
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    fleet.thaw("b")
    eventually(lambda: " leads" in fleet.log("b"))
    assert "now leads" not in fleet.log("b")
    schedulers.start("a")
    assert Variable("v", fleet.client()).get(60) == "new"


def test_an_empty_standby_waits_for_a_folder_that_is_being_opened(fleet):
    fleet.scheduler(state=fleet.folder / "a")
    with fleet.client() as client:
        client.publish_dataset(5, name="five")
    fleet.stop("scheduler")
    schedulers = Schedulers(fleet)
    settings = SchedulerSettings(etcd=schedulers.etcd, state_dir=str(fleet.folder / "a"))
    with opening(settings, "a:1"), contextlib.closing(Etcd(schedulers.etcd, "default")) as etcd:
        eventually(lambda: answers(etcd))
        schedulers.start("b")
        eventually(lambda: "still opening" in (log := fleet.log("b")) or "Scheduler at" in log)
    assert "Scheduler at" not in fleet.log("b")
    schedulers.start("a")
    assert list(fleet.client().list_datasets()) == ["five"]


def answers(etcd):
    with contextlib.suppress(OSError):
        return etcd.answers()


@contextlib.contextmanager
def standby_with_a_stuck_disk(folder):
    with contextlib.closing(Journal(folder)) as journal:
        settings, thawed = SchedulerSettings(state_dir=str(folder)), threading.Event()
        journal._commit = lambda calls: thawed.wait(60)
        try:
            yield Standby(settings, "b:1", TOKEN, journal, None, None)
        finally:
            thawed.set()


def test_a_standby_whose_disk_is_stuck_answers_the_roll_call_and_does_not_lead(tmp_path):
    etcd = SimpleNamespace(answers=list, answer=(written := []).append)
    with standby_with_a_stuck_disk(tmp_path) as standby:
        assert asyncio.run(standby._call_roll(etcd, None, Step.CAMPAIGN)) is Step.WAIT
    assert [each.peer.address for each in written] == ["b:1"]


def test_a_standby_reports_for_as_long_as_its_snapshot_takes_but_not_a_later_write(tmp_path):
    with standby_with_a_stuck_disk(tmp_path) as standby:
        standby._writing.append(float("-inf"))
        assert standby._is_keeping_up()
        standby._stored = 1
        assert not standby._is_keeping_up()


def test_a_standby_is_ready_only_while_its_disk_has_the_mark(tmp_path):
    with standby_with_a_stuck_disk(tmp_path) as standby:
        standby._to_leader, standby._stored = SimpleNamespace(closed=False), 40
        standby._folder = Ancestry(Head(5, 50, 7))
        for marked, is_ready in (40, True), (41, False):
            standby._candidacy.saw(Seen("a:1", Head(5, marked, 7)))
            assert standby.has_caught_up == is_ready


def test_etcd_is_seen_to_have_kept_running_until_it_is_started_again(fleet):
    with contextlib.closing(Etcd(Schedulers(fleet).etcd, "default")) as etcd:
        starts = eventually(etcd.starts)
        eventually(lambda: etcd.has_run_since(starts))
        assert not etcd.has_run_since({})
        fleet.kill("etcd")
        assert not etcd.has_run_since(starts)
        run(fleet, "etcd", *fleet.processes["etcd"].args)
        eventually(etcd.starts)
        assert not etcd.has_run_since(starts)
