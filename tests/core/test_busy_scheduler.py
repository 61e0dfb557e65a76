"""What a scheduler does once it is short of time, or has very many tasks."""

import random

import pytest
from msgspec.msgpack import decode, encode

from slackwater.core.scheduler.base import chores, events
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.scheduler.placement import tuning
from slackwater.core.scheduler.tasks import transitions
from slackwater.core.state import history
from slackwater.core.state.records import WAITING
from slackwater.core.worker.lingering import Lingering
from slackwater.protocol import clients
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.tasks import Done, Erred, Renew, Run
from slackwater.protocol.workers import Held
from tests.core.desk import Desk


@pytest.fixture
def thin(monkeypatch):
    monkeypatch.setattr(chores, "TASKS_AT_ONCE", 8)
    monkeypatch.setattr(chores, "INPUTS_AT_ONCE", 16)


def test_only_a_large_jobs_plain_reports_linger_and_only_while_it_is_busy(monkeypatch):
    monkeypatch.setattr(tuning, "LINGER_A_WORKER", 0.25)
    monkeypatch.setattr(tuning, "LINGERING_JOB", 5)
    desk = Desk()
    desk.worker("a", slots=100)
    ann = desk.client(1)

    def lingers(count, **options):
        desk.mail.clear()
        ann.batch(
            *[ann.spec(options=clients.Options(**options)) for _ in range(count)], job=ann.seq
        )
        return {run.linger_ms for run in desk.heard("a", Run)}

    assert lingers(10) == {0}
    for _ in range(50):
        desk.handle(events.Tick(busy=1.0))
    assert lingers(10) == {250}
    assert lingers(2) == lingers(10, writes=True) == {0}
    desk.wait(1)
    assert lingers(10) == {0}


@pytest.mark.parametrize(
    ("effect", "unsent", "queued", "now", "holds"),
    [
        (False, 2, 1, 0.15, True),
        (True, 2, 1, 0.15, False),
        (False, 3, 1, 0.15, False),
        (False, 2, 0, 0.15, False),
        (False, 2, 1, 0.25, False),
    ],
)
def test_a_worker_holds_reports_only_while_nothing_waits(effect, unsent, queued, now, holds):
    lingering, run = Lingering(), Run(1, 0, b"", [], 1, 0, 0, False, 0, linger_ms=200)
    lingering.finished(run, Done(1, 1, 1, 1, 0, 0.1), 0.0)
    lingering.finished(run, Done(2, 1, 1, 1, 0, 0.1, had_effect=effect), 0.1)
    assert lingering.holds(unsent, queued, now) == holds


def test_a_small_job_passes_many_large_ones_that_wake_at_once(monkeypatch):
    monkeypatch.setattr(chores, "TASKS_AT_ONCE", 200)
    monkeypatch.setattr(transitions, "CROWD", 100)
    desk = Desk()
    desk.worker("a", slots=20)
    ann, reports = desk.client(1), []
    for job, size in enumerate([*[150] * 10, 1], 1):
        specs = [root := ann.spec(), *(ann.spec([root.key]) for _ in range(size))]
        ann.batch(*specs, job=job)
        reports.append(Done(root.key, 1, 1, 7, 0, 0.1))
    desk.machine.handle(events.WorkerSpoke("a", reports), desk.now)
    desk.machine.ready(desk.now)
    assert desk.cluster.tasks[specs[-1].key].state > WAITING


def test_a_long_answer_is_what_a_short_one_would_be(thin):
    desk, rng = Desk(), random.Random(0)
    ann = desk.client(1)
    keys = [ann.submit() for _ in range(100)]
    for number, name in enumerate("abc"):
        held = [Held(key, 1, 10, 7, 0, False) for key in rng.sample(keys, 45 * number)]
        desk.worker(name, process=number, inventory=held)
    desk.mail.clear()
    has_what = desk.machine.handle(events.Inspect("has_what", {}), desk.now)
    assert ann.ask("has_what").value == decode(encode(has_what))
    holders = [[w.address for w in desk.cluster.result(key).holders or ()] for key in keys]
    assert ann.ask("who_has", keys=keys).value == holders
    assert not ann.heard(clients.Answer), "they came in parts"


def test_a_long_retry_takes_many_turns_and_its_clients_next_change_waits(thin):
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    specs = [root := ann.spec(), *(ann.spec([root.key]) for _ in range(100))]
    ann.batch(*specs)
    desk.handle(events.WorkerSpoke("a", [Erred(root.key, Failure(Cause.RAISED, "no"))]))
    changes = [clients.Retry(2, [root.key]), clients.Release(3, [root.key])]
    desk.machine.handle(events.ClientSpoke(ann.link, changes), desk.now)
    session, last = desk.cluster.sessions[1], desk.cluster.tasks[specs[-1].key]
    assert last.failure and session.seq == 2 and not desk.cluster.history.awaited
    desk.wait(1)
    assert last.state == WAITING and session.seq == 3
    assert ann.heard(clients.Ack)[-1].seq == 3


def test_a_short_chore_waits_for_no_round_of_long_ones_and_starves_none():
    log, all_ = [], chores.Chores()

    def chore(name, slices):
        for _ in range(slices):
            yield
            log.append(name)

    for number in range(50):
        all_.start(chore(number, 100))
        all_.advance()
    log.clear()
    for turn in range(1, 51):
        all_.start(chore("short", 1))
        all_.advance()
        assert log.count("short") == turn
    assert set(log) == {"short", *range(50)}


def test_no_write_has_a_part_of_a_retry_without_its_number(thin):
    """Or its client would send it again after a restart, and a `once` task would run twice."""
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    specs = [root := ann.spec(), *(ann.spec([root.key]) for _ in range(100))]
    ann.batch(*specs)
    desk.handle(events.WorkerSpoke("a", [Erred(root.key, Failure(Cause.RAISED, "no"))]))
    retry = clients.Retry(2, [spec.key for spec in specs])
    desk.machine.handle(events.ClientSpoke(ann.link, [retry]), desk.now)
    seen = set()
    for _ in range(100):
        desk.cluster.history.urgent = True
        desk.journal.commit(desk.machine.ready(desk.now).write.rows)
        later = SchedulerMachine(desk.cluster.settings, 0.0, desk.journal.load(), []).cluster
        seen.add((later.tasks[root.key].failure is None, later.sessions[1].seq))
    assert seen == {(False, 1), (True, 2)}


@pytest.mark.parametrize("error", ["", "the disk is full"])
def test_a_large_job_leaves_the_journal_in_small_writes_unless_the_disk_fails(monkeypatch, error):
    monkeypatch.setattr(history, "DELETED_AT_ONCE", 16)
    desk = Desk()
    ann = desk.client(1)
    for _ in range(20):
        ann.batch(*[ann.spec() for _ in range(8)])
    desk.syncing = False
    desk.handle(events.DiskState(1 << 40, error))
    ann.say(clients.Goodbye())
    desk.wait(1)
    assert len(desk.cluster.tasks) == (0 if error else 160 - 16)
    desk.syncing = True
    desk.wait(1)
    assert not desk.cluster.tasks and not desk.restarted().cluster.tasks


def test_a_busy_scheduler_follows_only_new_work_with_its_stamp(monkeypatch):
    monkeypatch.setattr(tuning, "LINGER_A_WORKER", 0.25)
    desk = Desk()
    desk.worker("old")
    ann = desk.client(1)
    ann.batch(*[ann.spec(options=clients.Options(workers=["old"])) for _ in range(500)])
    desk.worker("new", process=2)
    desk.handle(events.Tick(busy=1.0))
    first, desk.syncing = desk.heard("old", Run)[0], False
    desk.mail.clear()
    ann.submit()
    desk.handle(events.WorkerSpoke("old", [Done(first.key, 1, 1, 7, 0, 0.1)]))
    assert desk.heard("old", Run) and not desk.heard("new", Run)
    desk.mail.clear()
    desk.syncing = True
    desk.handle(events.Tick(busy=1.0))
    assert desk.heard("new", Run) and desk.heard("new", Stamps) and not desk.mail["old"]
    desk.handle(events.WorkerSpoke("old", [Renew(0.0)]))
    assert desk.heard("old", Stamps) == desk.heard("new", Stamps)


def test_a_worker_is_kept_free_only_while_small_jobs_come(monkeypatch):
    monkeypatch.setattr(tuning, "EXPRESS_SHARE", 1 / 4)
    monkeypatch.setattr(tuning, "EXPRESS_SECONDS", 2.0)
    desk = Desk()
    for number, name in enumerate("abcd"):
        desk.worker(name, process=number, slots=2)
    ann, bob, workers = desk.client(1), desk.client(2, "bob"), desk.cluster.workers
    ann.batch(*[ann.spec() for _ in range(2_000)])

    def free_after_some_work():
        for name, worker in [*workers.items()] * 30:
            done = [Done(key, 1, 1, 7, 0, 0.2) for key in worker.assigned]
            desk.handle(events.WorkerSpoke(name, done))
        return [name for name, worker in workers.items() if not worker.assigned]

    desk.wait(0.5)
    assert free_after_some_work() == []
    bob.submit()
    desk.wait(0.5)
    (free,) = free_after_some_work()
    assert desk.machine.links.of_express_workers() == [free]
    assert [bob.submit(), bob.submit()] == list(workers[free].assigned)
    desk.wait(3)
    assert free_after_some_work() == desk.machine.links.of_express_workers() == []


def test_long_windows_are_sent_a_few_at_a_time_and_all_get_their_turn(monkeypatch):
    monkeypatch.setattr(tuning, "LINGER_A_WORKER", 0.25)
    desk = Desk()
    for number in range(40):
        desk.worker(str(number), process=number)
    ann, workers = desk.client(1), desk.cluster.workers
    for _ in range(10):
        ann.batch(*[ann.spec() for _ in range(2_000)])
    for _ in range(3):
        desk.handle(events.Tick(busy=1.0))
        done = [(n, [Done(k, 1, 1, 7, 0, 1e-5) for k in w.assigned]) for n, w in workers.items()]
        desk.machine.handle(events.WorkersSpoke(done), desk.now)
    desk.machine.ready(desk.now, behind=True)
    served = [each for each in workers.values() if each.assigned]
    assert 0 < len(served) < tuning.WORKERS_WHEN_BEHIND / 2
    desk.handle(events.Tick(busy=1.0))
    assert all(len(each.assigned) > 100 for each in workers.values())


def test_a_job_with_one_task_for_each_slot_gets_them_all_while_small_jobs_come():
    desk = Desk()
    for number, slots in enumerate([64, 63, 1]):
        desk.worker(str(number), process=number, slots=slots)
    ann, bob, workers = desk.client(1), desk.client(2, "bob"), desk.cluster.workers

    def finish(keys):
        for name, worker in workers.items():
            done = [Done(key, 1, 1, 7, 0, 3.0) for key in worker.assigned if key in keys]
            desk.handle(events.WorkerSpoke(name, done))

    for job in range(1, 4):
        specs = [ann.spec() for _ in range(128)]
        ann.batch(*specs, job=job)
        for _ in range(4):
            finish({bob.submit()})
            desk.wait(0.5)
        assert workers["2"].assigned
        for _ in range(2):
            finish({each.key for each in specs})
