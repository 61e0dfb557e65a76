"""Progress, advice and banners follow what a job really does. None of these reads a clock."""

import re

import pytest
from msgspec.structs import replace

from simulator import shapes, workloads
from slackwater.core.scheduler.base import events
from slackwater.observe.causes import main_cause
from slackwater.observe.findings import problems, remarks
from slackwater.observe.job_notes import notes_on
from slackwater.policy import Policy
from slackwater.protocol import clients
from slackwater.protocol.observing import GroupTime, Spent
from slackwater.protocol.views import GroupReport, SlotTime, Straggler, TaskTime
from slackwater.runtime.worker import sightings
from slackwater.system.cores import Cores
from tests.observe.test_outlook import finished
from tests.observe.test_true_statements import finish, report, say, started
from tests.scenarios.stage import Stage


def test_progress_follows_the_work_though_the_last_task_has_none_like_it():
    desk, ann = started("a")
    reads = [ann.spec() for _ in range(40)]
    merges = [replace(ann.spec([reads[-1].key]), group=1) for _ in range(8)]
    total = replace(ann.spec([each.key for each in merges]), group=2)
    specs = [*reads, *merges, total]
    ann.change(
        clients.Submit, 1, "job", 49, ["read", "merge", "sum"], specs, [e.key for e in specs]
    )
    for spec in reads:
        finish(desk, spec.key, 0.1)
    for spent, spec in enumerate(merges[:-1], start=5):
        finish(desk, spec.key, 1.0)
        job = report(desk).job
        assert job.done == pytest.approx(spent / 12, abs=0.05)
        assert job.left == pytest.approx(12 - spent, abs=1)


def test_a_groups_first_task_that_is_still_importing_is_not_taken_for_all_of_them():
    desk, ann = started("a")
    specs = [replace(ann.spec(), group=at // 20) for at in range(40)]
    ann.change(clients.Submit, 1, "job", 40, ["left", "right"], specs, [e.key for e in specs])
    for spec in specs[:20]:
        finish(desk, spec.key, 0.1)
    desk.wait(1)
    group = desk.cluster.tasks[specs[20].key].group.number
    say(desk, "a", Spent([GroupTime(group, 1.0, 0.0, running=1.0)]))
    assert report(desk).job.done == pytest.approx(0.5, abs=0.05)


def test_a_shuffle_is_half_done_when_its_many_sources_are():
    def program(client):
        blocks = [shapes.block(client, [], 1000, 8, seconds=0.25) for _ in range(64)]
        gathered = shapes.exchange(client, blocks, range(8))
        merged = [client.task("merge", [each], seconds=2.0) for each in gathered.parts]
        client.submit([*blocks, gathered, *merged], [*blocks, *merged])
        yield from client.wait(blocks)
        (job,) = stage.scheduler.machine.reports.status().jobs
        assert job.done == pytest.approx(0.5, abs=0.05) and job.left is None
        yield from client.wait(merged)

    (stage := Stage(4)).play(program)


@pytest.mark.parametrize(
    ("states", "advice", "remark"),
    [
        ("SD", "100% of the time, so a faster disk or less I/O would help more than slots.", True),
        ("SS", "more slots would help unless what they wait for is the limit.", False),
        ("DR", "More slots would help.", False),
    ],
)
def test_tasks_that_wait_for_a_disk_are_not_offered_more_slots(
    tmp_path, monkeypatch, states, advice, remark
):
    for number, state in enumerate(states):
        (thread := tmp_path / f"7/task/{number}").mkdir(parents=True)
        (thread / "stat").write_text(f"7 (a) R name) {state} 1 2")
    monkeypatch.setattr("slackwater.system.cores.folders", lambda *_: [])
    monkeypatch.setattr(sightings, "Cores", lambda: Cores(tmp_path))
    monkeypatch.setattr(sightings, "process_tree", lambda pid: [pid])
    monkeypatch.setattr(sightings, "usable_cores", lambda: 4)
    monkeypatch.setattr(sightings, "LOOK_SECONDS", 0.0)
    desk, ann = started("a")
    ann.batch(*(specs := [ann.spec() for _ in range(24)]), job=1, steps=24)
    watcher = sightings.Sightings(lambda seen: say(desk, "a", seen))
    for spec in specs[:20]:
        group = desk.cluster.tasks[spec.key].group.number
        watcher.look([sightings.Running(spec.key, group, float("inf"), 7)], {})
        finish(desk, spec.key)
    assert main_cause(report(desk))[1].endswith(advice)
    said = notes_on(report(desk).job).remarks
    assert said == ["Its tasks wait for disk I/O 100% of the time."] * remark


@pytest.mark.parametrize(("alone", "running"), [(4, False), (4, True), (1, True)])
def test_more_machines_are_not_offered_for_a_straggler_among_idle_cores(alone, running):
    group = GroupReport("f", 40, 16.0, runs=40, slot_time=SlotTime(running=16 + alone))
    steps = [SlotTime(running=4)] * 4 + [SlotTime(running=1, idle=3)] * alone
    straggler = Straggler(TaskTime("f-40", "w1", alone + 1, running), 40, 0.3)
    _, sentence = main_cause(finished(group, steps, straggler=straggler, on_full_cores=0.8))
    assert "f-40" in sentence and "machines" not in sentence and "More slots" not in sentence


@pytest.mark.parametrize(("most", "is_named"), [(2, True), (100, False), (0, False)])
def test_a_job_that_waits_for_its_users_most_slots_is_told_so(most, is_named):
    group = GroupReport("f", 20, 20.0, runs=20, slot_time=SlotTime(running=20))
    steps = [SlotTime(running=2, dispatch=6)] * 10
    _, sentence = main_cause(finished(group, steps, max_slots=most))
    assert ("is limited to" in sentence, "too busy" in sentence) == (is_named, not is_named)


def test_a_stragglers_worker_takes_its_share_of_the_next_job():
    stage = Stage(4)
    stage.run_for(1)

    def program(client):
        fits = [client.task("fit", seconds=each) for each in [0.2] * 16 + [6.0]]
        yield from shapes.finish(client, fits)
        assert any(each.one_slow_task for each in stage.cluster.workers.values())
        began = stage.clock.now
        yield from shapes.flat(client, 40, 1.0)
        assert stage.clock.now - began < 10.5

    stage.play(program)


def test_a_thrashing_job_is_named_until_it_ends():
    def said():
        return [each for each in remarks(reports.status()) if "had dropped it" in each]

    stage = Stage(3)
    reports = stage.scheduler.machine.reports
    stage.add_client(workloads.hot_keys)
    assert stage.run_until(lambda: stage.totals.bytes_refetched and said(), within=600.0)
    assert stage.cluster.jobs[said()[0].split()[1]].active
    stage.run()
    assert stage.totals.bytes_refetched > 0.1 * stage.totals.bytes_copied and not said()


def test_a_policy_is_called_failing_until_it_works_again():
    class Moody(Policy):
        is_broken = True

        def suggest(self, view):
            return [1 / 0] if self.is_broken else []

    desk, _ = started("a")
    desk.machine.engine.manager.policies.append(policy := Moody())
    for _ in range(12):
        desk.wait(1)
        assert "lately Moody" in problems(desk.handle(events.Inspect("status", {})))[0]
    policy.is_broken = False
    desk.wait(15)
    assert not problems(desk.handle(events.Inspect("status", {})))


def test_a_stage_is_shown_while_a_later_one_may_take_any_time():
    desk, ann = started("a")
    reads = [ann.spec() for _ in range(100)]
    specs = reads + [replace(ann.spec([reads[-1].key]), group=1) for _ in range(4)]
    ann.change(clients.Submit, 1, "job", 104, ["read", "merge"], specs, [e.key for e in specs])
    for count, spec in enumerate(reads[:-1], start=1):
        finish(desk, spec.key, 0.1)
        job = report(desk).job
        assert job.is_guess and job.stage.done == count / 100
        if count == 55:
            assert job.stage.left == pytest.approx(4.5, abs=0.5)
            assert re.fullmatch(
                r"Stage read: 55%, about \d s left in it; then 1 more stage", notes_on(job).stage
            )
    finish(desk, reads[-1].key, 0.1)
    assert notes_on(report(desk).job).stage == "Stage merge: 0%"
    finish(desk, specs[100].key, 20.0)
    assert not notes_on(job := report(desk).job).stage and job.left > 40


def test_long_names_of_two_stages_stay_apart():
    desk, ann = started("a")
    specs = [ann.spec() for _ in range(20)] + [replace(ann.spec(), group=1) for _ in range(20)]
    names = ["read+" * 20, "read+" * 20 + " #2"]
    ann.change(clients.Submit, 1, "job", 40, names, specs, [each.key for each in specs])
    finish(desk, specs[0].key, 0.1)
    job, shown = report(desk).job, set()
    for job.stage.name in names:
        shown.add(notes_on(job).stage)
    assert len(shown) == 2
