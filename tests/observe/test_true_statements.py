"""Reports and the dashboard say only what is so."""

import threading
import time

from msgspec.structs import replace
from playwright.sync_api import expect

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.observe.access import dashboard_link
from slackwater.observe.causes import main_cause
from slackwater.observe.dates import period_asked
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure, basis_of
from slackwater.protocol.observing import GroupTime, Spent
from slackwater.protocol.views import GroupReport, JobError, SlotTime, Straggler, TaskTime
from tests.core.desk import Desk
from tests.observe.snapshots import TOKEN, make_status, serving
from tests.observe.test_outlook import finished


def started(*names):
    desk = Desk()
    for name in names:
        desk.worker(name)
    return desk, desk.client(1)


def say(desk, worker, message):
    desk.handle(events.WorkerSpoke(worker, [message]))


def finish(desk, key, seconds=0.5):
    desk.wait(seconds)
    task = desk.cluster.tasks[key]
    worker, group = task.worker.name, task.group.number
    say(desk, worker, Spent([GroupTime(group, seconds, 0.0, running=seconds)]))
    say(desk, worker, workers.Done(key, 1, MIB, 7, task_basis(task), seconds))
    return worker


def task_basis(task):
    return basis_of([dep.checksum for dep in task.deps]) if task.deps else 0


def report(desk):
    return desk.handle(events.Inspect("report", {"job": "1-1"}))


def test_no_time_left_is_given_while_a_stage_has_no_finished_task():
    desk, ann = started("a")
    first = [ann.spec() for _ in range(8)]
    second = [replace(ann.spec([first[-1].key]), group=1) for _ in range(4)]
    keys = [spec.key for spec in first + second]
    ann.change(clients.Submit, 1, "job", 12, ["read", "merge"], first + second, keys)
    for key in keys[:8]:
        finish(desk, key)
        assert report(desk).job.left is None
    finish(desk, keys[8])
    assert 0.5 < report(desk).job.left < 3


def test_a_long_task_on_busy_slots_is_not_the_main_cause():
    group = GroupReport("f", 180, 51.75, runs=180, slot_time=SlotTime(running=52))
    straggler = Straggler(TaskTime("f-0", "w1", 7.0), 179, 0.25)
    cause, sentence = main_cause(finished(group, [SlotTime(running=4)] * 13, straggler=straggler))
    assert cause == "running" and "f-0 took 7.0 s" in sentence


def test_results_made_again_later_add_nothing_to_a_jobs_time():
    desk, ann = started("a", "b")
    ann.batch(spec := ann.spec(), job=1, steps=1)
    holder = finish(desk, spec.key, 1.0)
    desk.wait(75)
    desk.handle(events.Closed(holder))
    while not desk.cluster.tasks[spec.key].worker:
        desk.wait(1)
    assert report(desk).job.seconds < 1.5
    finish(desk, spec.key, 1.0)
    after = report(desk)
    assert after.job.seconds < 1.5 and after.groups[0].recomputed == 1
    assert main_cause(after)[0] != "client"


def test_waiting_for_a_paused_worker_is_waiting_for_memory():
    desk, ann = started(*"abcd")
    say(desk, "a", workers.Health(paused="its memory is full"))
    ann.batch(ann.spec(options=clients.Options(workers=["a"])), job=1, steps=1)
    for _ in range(20):
        desk.wait(0.5)
        say(desk, "a", Spent([GroupTime(0, 0.5, 0.0, memory=0.5)]))
    assert main_cause(report(desk))[0] == "memory"


def test_tasks_that_could_not_run_are_not_said_to_have_failed():
    desk, ann = started("a")
    root = ann.spec()
    ann.batch(root, *(ann.spec([root.key]) for _ in range(82)), job=1, steps=83)
    desk.machine.engine.lifecycle.fail(
        desk.cluster.tasks[root.key], Failure(Cause.RAISED, "KeyError: 1")
    )
    desk.wait(0.5)
    expected = f"82 tasks could not run, because a task failed, {root.name}: KeyError: 1"
    assert main_cause(report(desk))[1] == expected


def test_reads_leave_out_the_tasks_that_still_wait():
    desk, ann = started("a")
    table = ann.spec()
    ann.batch(table, *(readers := [ann.spec([table.key]) for _ in range(20)]), job=1)
    for spec in [table, *readers[:5]]:
        finish(desk, spec.key)
    (hottest,) = desk.handle(events.Inspect("status", {})).hottest
    assert (hottest.reads, hottest.waiters) == (5, 15)


def test_a_search_for_a_time_takes_all_of_its_minute_or_hour():
    for typed, seconds in [("10:14", 60), ("yesterday 10:14:32", 1), ("5 Jan 10 AM", 3_600)]:
        start, end = period_asked("", "", typed, 1.8e9)
        assert end - start == seconds


def test_the_page_keeps_an_errors_text_whole_and_charts_no_more_slots_than_there_are(visit):
    digest, began = "0123456789abcdef" * 2, time.time()

    def status():
        made = make_status(1)
        made.started = began - 2
        made.totals.slot_seconds_running = 4.9 * (made.time - made.started)
        made.jobs[0].error = JobError(f"read-{digest}", f"FileNotFoundError: /data/{digest}.csv")
        return made

    with serving(status) as port:
        page = visit(dashboard_link("127.0.0.1", port, TOKEN))
        said = f"read-012345…: FileNotFoundError: /data/{digest}.csv"
        expect(page.locator("#jobs")).to_contain_text(said)
        expect(page.locator("figure li.running")).to_have_text("running: 4")


def test_the_page_soon_says_that_it_has_no_answer_and_hides_all_under_a_wrong_key(visit):
    (answering := threading.Event()).set()
    with serving(lambda: answering.wait(60) and make_status(2)) as port:
        page = visit(dashboard_link("127.0.0.1", port, TOKEN))
        expect(page.locator("#jobs")).to_contain_text("nightly")
        answering.clear()
        try:
            expect(page.locator("#connection")).to_contain_text("not answering", timeout=12_000)
        finally:
            answering.set()
        page.evaluate("location.hash = 'key=wrong'")
        expect(page.locator("#connection")).to_contain_text("missing or wrong")
        expect(page.locator("main")).to_be_hidden()
