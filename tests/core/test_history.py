"""The history of jobs, through restarts, takeovers, floods and full disks."""

import copy

import pytest
from core.desk import Desk, FollowedDesk

from slackwater.config.limits import GIB, KIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base import events
from slackwater.core.state import job_search
from slackwater.core.state.past_jobs import DAY, HOUR, LEAST_BYTES, SHORTAGE_BYTES, PastJobs
from slackwater.core.state.stored import EXPENDABLE, Shelf, StoredJob
from slackwater.protocol.base import Cause, Failure, basis_of
from slackwater.protocol.clients import (
    Cancel,
    Collect,
    Collected,
    Failed,
    Goodbye,
    JobFailed,
    Release,
    Reset,
    Retry,
    SeenFinished,
    Submit,
)
from slackwater.protocol.history import JobRecord
from slackwater.protocol.questions import History
from slackwater.protocol.workers import Done, Erred, Held

NOW = 20_000.0 * DAY


def start(client, name, job=1, steps=1, tasks=1):
    specs = [client.spec() for _ in range(tasks)]
    keys = [spec.key for spec in specs]
    assert client.change(Submit, job, name, steps, ["group"], specs, keys) is None
    return keys


def finish(desk, key, seconds=2.0):
    desk.handle(events.WorkerSpoke("a", [Done(key, key, MIB, 7, basis_of([]), seconds)]))
    return Held(key, key, MIB, 7, basis_of([]), False)


def fail(desk, key):
    failure = Failure(Cause.RAISED, "OSError: 503", task="fetch", traceback="line 12")
    desk.handle(events.WorkerSpoke("a", [Erred(key, failure)]))


def run(client, name, job=1, steps=1, ending=finish):
    keys = start(client, name, job, steps)
    ending(client.desk, keys[0])
    client.change(Release, keys)


def listed(desk, *fields, **search):
    while desk.cluster.recovering:
        desk.wait(0.5)
    jobs = desk.machine.handle(events.Inspect("history", search), desk.now).jobs
    return sorted(tuple(getattr(job, field) for field in fields) for job in jobs)


def with_worker(desk, **fields):
    desk.worker("a", slots=4, **fields)
    return desk


def succeeded(desk):
    """Its standby leads, or else it is restarted."""
    if not isinstance(desk, FollowedDesk):
        return desk.restarted()
    successor = Desk(now=desk.now + 1)
    successor.machine, successor.cluster = desk.standby, desk.standby.cluster
    successor.handle(events.Lead(successor.instance))
    return successor


def history_rows(desk):
    return [place for place in desk.journal.shelves if place[0] in EXPENDABLE]


@pytest.mark.parametrize("kind", [Desk, FollowedDesk])
def test_a_crash_at_the_moment_of_release_loses_no_record_or_report(kind):
    desk = with_worker(kind())
    ann = desk.client(1)
    run(ann, "billing")
    run(ann, "scoring", job=2, ending=fail)
    start(ann, "abandoned", job=3, steps=5)
    ann.say(Goodbye())
    desk.wait(0.15)
    desk = succeeded(desk)
    assert listed(desk, "name", "user", "state", "slot_seconds", "peak_bytes", "error") == [
        ("abandoned", "ann", "cancelled", 0, 0, ""),
        ("billing", "ann", "finished", 2, MIB, ""),
        ("scoring", "ann", "failed", 0, 0, "fetch: OSError: 503"),
    ]
    reports = [desk.client(2 + job).ask("report", job=f"1-{job}").value for job in (1, 2, 3)]
    assert [each["job"]["state"] for each in reports] == ["finished", "failed", "cancelled"]
    assert reports[0]["groups"][0]["seconds"] == 2 and reports[0]["job"]["tasks"] == 1
    assert reports[1]["job"]["error"]["traceback"] == "line 12"
    assert len(desk.client(9).ask("status").value["jobs"]) == 3


@pytest.mark.parametrize("kind", [Desk, FollowedDesk])
def test_an_interrupted_job_ends_up_with_one_true_record(kind):
    desk = with_worker(kind())
    began, (first, second) = desk.now, start(desk.client(1), "night", steps=2, tasks=2)
    held = finish(desk, first)
    desk.wait(7)
    desk = with_worker(succeeded(desk), inventory=[held], running=[second])
    ann = desk.client(1)
    assert listed(desk, "state", "finished") == [("running", 1)]
    desk.wait(1)
    finish(desk, second, 3.0)
    ended = desk.now
    desk.wait(1)
    ann.say(Goodbye())
    desk.wait(3)
    for each in (desk, desk.restarted()):
        assert listed(each, "state", "finished", "slot_seconds") == [("finished", 2, 5)]
        assert listed(each, "started", "ended") == [pytest.approx((began, ended), abs=0.2)]
    assert not [place for place in desk.journal.shelves if place[0] == Shelf.JOB]


def test_a_failure_is_stored_at_once_though_its_job_goes_on():
    desk = with_worker(Desk())
    first, _ = start(desk.client(1), "map", steps=2, tasks=2)
    desk.wait(1)
    fail(desk, first)
    desk.wait(0.15)
    assert listed(desk.restarted(), "error") == [("fetch: OSError: 503",)]


def errors_told(client):
    collected = [each for each in client.heard(Collected) if each.failure]
    return [*client.heard(Failed), *client.heard(JobFailed), *collected]


def syncing_again(desk):
    desk.syncing = True
    desk.handle(events.Tick())


@pytest.mark.parametrize("kind", [Desk, FollowedDesk])
@pytest.mark.parametrize("returns", [True, False])
def test_an_error_is_told_only_once_a_crash_could_not_lose_it(kind, returns):
    desk = with_worker(kind())
    (key,) = start(ann := desk.client(1), "scoring")
    ann.say(Collect(1, [key]))
    desk.syncing = False
    fail(desk, key)
    desk.wait(2)
    assert not errors_told(ann)
    syncing_again(desk)
    assert len(errors_told(ann)) == 3
    desk = succeeded(desk)
    if returns:
        desk.client(1).change(Release, [key])
    desk.wait(0.5 if returns else desk.cluster.settings.client_grace + 15)
    assert listed(desk, "state", "error") == [("failed", "fetch: OSError: 503")]


@pytest.mark.parametrize(("error", "seconds"), [("has a full disk", 0.1), ("", 11)])
def test_an_error_waits_for_a_disk_that_fails_or_hangs(error, seconds):
    desk = with_worker(Desk())
    (key,) = start(ann := desk.client(1), "scoring")
    desk.syncing = False
    fail(desk, key)
    desk.handle(events.DiskState(GIB, error))
    desk.wait(seconds)
    assert not errors_told(ann)
    desk.syncing = True
    desk.handle(events.DiskState(GIB, ""))
    assert len(errors_told(ann)) == 2


@pytest.mark.parametrize("kind", [Desk, FollowedDesk])
@pytest.mark.parametrize("was_stored", [True, False])
@pytest.mark.parametrize("ending", [Release, Cancel, Reset])
def test_a_job_that_was_seen_to_finish_did_though_only_its_client_knows(kind, was_stored, ending):
    desk = with_worker(kind())
    ann = desk.client(1)
    last = ann.spec([(first := ann.spec()).key])
    submit = 1, "billing", 2, ["group"], [first, last], [last.key]
    desk.syncing = was_stored
    ann.change(Submit, *submit)
    desk = succeeded(desk)  # which never hears from the worker that ran both
    (ann := desk.client(1)).say(SeenFinished([last.key]))
    if not was_stored:
        ann.change(Submit, *submit)
    ann.change(ending, *([] if ending is Reset else [[last.key]]))
    ann.change(Release, [last.key])
    again = desk.restarted(copy.deepcopy(desk.journal)) if kind is Desk else desk
    for each in (desk, again):
        each.wait(0.5)
        assert listed(each, "state", "finished") == [("finished", 2)]


@pytest.mark.parametrize("crashes", [False, True])
@pytest.mark.parametrize(("retried", "state"), [(1, "failed"), (2, "finished")])
def test_a_job_has_failed_until_every_failure_in_it_is_retried(crashes, retried, state):
    desk = with_worker(Desk())
    keys = start(ann := desk.client(1), "scoring", steps=0, tasks=2)
    for key in keys:
        fail(desk, key)
    desk.wait(1)
    if crashes:  # so the retry comes while it recovers
        desk = with_worker(desk.restarted())
        ann = desk.client(1)
    ann.change(Retry, keys[:retried])
    assert listed(desk, "name") == [("scoring",)]
    for key in keys[:retried]:
        finish(desk, key)
    desk.wait(0.15)
    again = desk.restarted(copy.deepcopy(desk.journal))
    ann.change(Release, keys)
    again.client(1).change(Release, keys)
    expected = [(state, "fetch: OSError: 503" * (state == "failed"))]
    for each in (desk, again, desk.restarted()):
        each.wait(0.5)
        assert listed(each, "state", "error") == expected


def test_a_finished_job_is_not_failed_by_a_second_run_that_its_client_never_hears_of():
    desk = with_worker(Desk())
    (key,) = start(desk.client(1), "billing")
    finish(desk, key)
    desk.wait(1)
    desk = with_worker(desk.restarted())  # with neither the client nor the result
    assert listed(desk, "state") == [("running",)]
    fail(desk, key)
    desk.wait(35)
    assert desk.cluster.result(key).error and listed(desk, "state") == [("finished",)]


def test_a_finished_job_is_not_failed_through_a_future_that_was_released():
    desk = with_worker(Desk())
    (key,) = start(ann := desk.client(1), "billing")
    finish(desk, key)
    ann.batch(ann.spec([key]), job=2)
    desk.wait(1)
    desk = with_worker(desk.restarted())  # without the result, so its client waits for it again
    (ann := desk.client(1)).change(Release, [key])
    assert ("billing", "running") in listed(desk, "name", "state")
    fail(desk, key)
    desk.wait(35)
    assert listed(desk, "name", "state") == [("billing", "finished"), ("job", "failed")]


@pytest.mark.parametrize("collects", [False, True])
@pytest.mark.parametrize("lets_go", [False, True])
def test_a_finished_job_fails_only_if_its_client_waits_for_the_news(collects, lets_go):
    desk = with_worker(Desk())
    (key,) = start(desk.client(1), "billing")
    finish(desk, key)
    desk.wait(1)
    desk = with_worker(desk.restarted())  # without the result
    ann = desk.client(1)
    desk.wait(35)  # after which nobody is expected back with it
    desk.syncing = False
    fail(desk, key)
    assert desk.cluster.result(key).error and not errors_told(ann)
    if collects:
        ann.say(Collect(9, [key]))
    if lets_go:
        ann.change(Release, [key])
    desk.syncing = True
    desk.wait(1)
    is_told = collects or not lets_go
    assert bool(errors_told(ann)) == is_told
    ann.change(Release, [key])
    desk.wait(1)
    expected = [("failed" if is_told else "finished",)]
    assert listed(desk, "state") == listed(desk.restarted(), "state") == expected


def test_a_job_whose_later_batch_is_refused_has_failed():
    desk = with_worker(Desk())
    finish(desk, *start(ann := desk.client(1), "calls", steps=0))
    twice = ann.spec()
    assert ann.change(Submit, 1, "calls", 0, ["group"], [twice, twice], [twice.key])
    assert listed(desk, "state", "error") == [("failed", "calls: two tasks have the same key")]


@pytest.mark.parametrize("kind", [Desk, FollowedDesk])
def test_a_run_of_calls_goes_on_from_its_record(kind):
    desk = with_worker(kind())
    ann, began = desk.client(1), desk.now
    for _ in range(3):
        run(ann, "call", steps=0)
    desk.wait(3)
    desk, keys = with_worker(succeeded(desk)), ann._keys
    (ann := desk.client(1))._keys = keys
    (key,) = start(ann, "call", steps=0)
    desk.wait(2)
    finish(desk, key)
    ann.change(Release, [key])
    desk.wait(3)
    assert listed(desk.restarted(), "state", "tasks", "slot_seconds") == [("finished", 4, 8)]
    assert listed(desk, "started") == [pytest.approx((began,), abs=0.2)]


def test_each_job_has_one_start_and_one_end_for_the_log(monkeypatch):
    desk, news = with_worker(Desk()), []
    ready = type(desk.machine).ready

    def noting(*arguments):
        made = ready(*arguments)
        news.extend((event, job.name) for event, job in made.job_news)
        return made

    monkeypatch.setattr(type(desk.machine), "ready", noting)
    ann = desk.client(1)
    for _ in range(5):
        run(ann, "calls", steps=0)
        desk.wait(0.5)
    held = finish(desk, *start(ann, "kept", job=2))
    (key,) = start(ann, "long", job=3)
    desk.wait(3)
    desk = with_worker(desk.restarted(), inventory=[held], running=[key])
    desk.client(1), desk.wait(2), finish(desk, key), desk.wait(3)
    assert {name: [event for event, its in news if its == name] for _, name in news} == {
        "calls": ["started", "ended"],
        "kept": ["started", "ended"],
        "long": ["started", "resumed", "ended"],
    }


def test_a_job_that_ends_on_a_nearly_full_disk_is_in_the_history_after_a_restart():
    desk = with_worker(Desk())
    desk.handle(events.DiskState(MIB, ""))
    run(desk.client(1), "billing")
    desk.wait(3)
    assert listed(desk.restarted(), "state") == [("finished",)]


def test_the_history_grows_little_on_a_disk_that_fills_suddenly_until_it_has_room_again():
    kept = Kept(64 * MIB)
    for kept.room, growth in (GIB, 2 * MIB), (0, SHORTAGE_BYTES), (GIB, 2 * MIB):
        before = kept.past.size
        for _ in range(1_000):
            kept.add("ann", "tiny", size=KIB)
        assert 0.8 * growth < kept.past.size - before < growth + 4 * KIB
        assert kept.journal == kept.past.rows


def test_old_records_go():
    desk = with_worker(Desk(history_age=100))
    run(ann := desk.client(1), "old")
    desk.now += 80
    run(ann, "new", job=2)
    desk.wait(0.5)
    desk.now += 70
    desk.wait(0.5)
    assert listed(desk, "name") == [("new",)] and len(history_rows(desk)) == 1


class Kept:
    """The store by itself, with a dictionary for its journal."""

    def __init__(self, size):
        self.past, self.journal = PastJobs(SchedulerSettings(history_size=size)), {}
        self.count, self.room = 0, 100 * GIB

    def add(self, user, name, seconds=0.25, ended=NOW, state="finished", size=300):
        self.count += 1
        times, tasks = (ended - seconds, ended), (1, 1)
        record = JobRecord(
            f"1-{self.count}", name, user, state, *times, *tasks, seconds, *[0] * 4, ""
        )
        self.past.keep(self.count, StoredJob(record, bytes(size)))
        self.write()

    def write(self):
        self.past.write(NOW, self.room, self._replace)

    def _replace(self, shelf, name, row):
        self.journal[shelf, name] = row
        if row is None:
            del self.journal[shelf, name]

    def search(self, **fields):
        steps = job_search.search(History(**fields), self.past, NOW, [], None)
        while True:
            try:
                next(steps)
            except StopIteration as end:
                return end.value

    def names(self, **fields):
        return [job.name for job in self.search(**fields).jobs]


def test_a_flood_of_tiny_jobs_evicts_no_large_one_and_still_counts(monkeypatch):
    monkeypatch.setattr(job_search, "ROWS_AT_ONCE", 100)
    kept = Kept(4 * MIB)
    kept.add("user 0", "large", seconds=4 * HOUR, size=50 * KIB)
    kept.add("night", "small")
    for number in range(18_000):
        kept.add(f"user {number % 600}", "tiny", state="failed" if number % 7 else "finished")
    assert kept.names(name="large") == ["large"] and kept.names(user="night") == ["small"]
    assert 3 * MIB < kept.past.size <= 4 * MIB and kept.journal == kept.past.rows
    totals = {each.user: each for each in kept.search().users}
    assert sum(each.jobs for each in totals.values()) == 18_002
    assert sum(each.failed for each in totals.values()) == 18_000 - len(range(0, 18_000, 7))
    assert totals["user 0"].slot_seconds == 4 * HOUR + 7.5 and totals["user 1"].unlisted > 20
    assert not kept.search(since=NOW + HOUR).users


def test_it_gives_way_as_the_disk_fills_and_owes_a_full_one_nothing():
    kept = Kept(64 * MIB)
    kept.add("night", "large", seconds=HOUR)
    for _ in range(300):
        kept.add("ann", "tiny", size=20 * KIB)
    kept.room, before = MIB, dict(kept.journal)
    kept.write()
    assert 0 < len(kept.journal.keys() ^ before.keys()) <= 16  # which is all that is sure to fit
    assert kept.past.size <= LEAST_BYTES and kept.names(user="night") == ["large"]
    for _ in range(100):
        kept.write()
    kept.room = 0
    for _ in range(2_000):
        kept.add("ann", "tiny", size=20 * KIB)
    assert kept.past.size <= LEAST_BYTES and kept.names(user="night") == ["large"]
    assert kept.journal == kept.past.rows


def test_searches():
    kept = Kept(MIB)
    kept.add("Ann", "Billing/EU [1]", seconds=3 * HOUR, ended=NOW - DAY + HOUR)
    kept.add("ann", "scoring", ended=NOW - HOUR, state="failed")
    kept.add("anna", "billing/us")
    europe, scoring, america = "Billing/EU [1]", "scoring", "billing/us"
    assert kept.names() == [america, scoring, europe] and kept.names(limit=1) == [america]
    assert kept.names(user=" ANN") == [scoring, europe] and kept.names(only_user="ann") == [scoring]
    assert kept.names(name="BILL") == kept.names(name="b*/*") == [america, europe]
    assert kept.names(name="[1]") == kept.names(name="1-1") == [europe]
    assert kept.names(until=NOW - DAY) == kept.names(since=NOW - DAY, until=NOW - DAY) == [europe]
    assert kept.names(state="failed") == [scoring]
    assert kept.search(limit=0).matched == 3


def test_every_record_of_a_long_shortage_would_outlast_a_restart():
    kept = Kept(64 * MIB)
    kept.room = 0
    for _ in range(2 * SHORTAGE_BYTES // KIB):
        kept.add("ann", "tiny")
    assert kept.journal == kept.past.rows
    assert sum(each.jobs for each in kept.search().users) == kept.count


def test_restarts_in_one_shortage_give_the_history_no_more_room():
    kept = Kept(64 * MIB)
    kept.room = 0
    for _ in range(4):
        kept.past = Kept(64 * MIB).past
        for place, row in kept.journal.items():
            kept.past.apply(*place, row)
        for _ in range(600):
            kept.add("ann", "tiny", size=KIB)
    assert kept.past.size <= LEAST_BYTES + SHORTAGE_BYTES
