"""What the scheduler says of a job, for each kind of obstacle, error and key, with no clock."""

import pytest

from slackwater.core.scheduler.base import events
from slackwater.core.state.notes import MOST_ERRORS, with_error
from slackwater.observe.causes import main_cause
from slackwater.observe.job_notes import notes_on, obstacle_text
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Options, TaskSpec
from slackwater.protocol.views import GroupReport, JobView, Report, SlotTime, Straggler, TaskTime
from slackwater.system.cores import Cores
from tests.core.desk import Desk


def jobs(desk):
    return {job.id: job for job in desk.handle(events.Inspect("status", {})).jobs}


@pytest.mark.parametrize(
    ("options", "why"),
    [
        (Options(resources={"TPU": 1}), "it needs TPU=1, and no worker has that resource"),
        (Options(resources={"GPU": 4}), "it needs GPU=4, and no worker has more than 2"),
        (Options(resources={"GPU": 1, "RAM": 1}), "GPU=1, RAM=1, and no worker has all of those"),
        (Options(resources={"GPU": 1}, workers=["b"]), "none of the workers that it is tied to"),
        (Options(workers=["c"]), "it is tied to c, and no such worker is connected"),
    ],
)
def test_each_job_behind_one_obstacle_names_it_until_a_worker_can_run_it(options, why):
    desk = Desk()
    desk.worker("a", resources={"GPU": 2})
    desk.worker("b", resources={"RAM": 8})
    client = desk.client(1)
    client.batch(*(client.spec(options=options) for _ in range(500)), job=1)
    client.batch(client.spec(options=options), job=2)
    client.batch(*(client.spec(options=Options(resources={"GPU": 2})) for _ in range(9)), job=3)
    desk.wait(0.5)
    found = jobs(desk)
    assert all(why in obstacle_text(found[each].obstacle) for each in ("1-1", "1-2"))
    assert found["1-3"].obstacle is None  # its tasks only wait their turn
    if options.workers != ["b"]:
        desk.worker("c", resources={"GPU": 4, "TPU": 1, "RAM": 1})
        assert not any(job.obstacle for job in jobs(desk).values())


def test_no_flood_of_errors_hides_another_kind():
    first = None
    for kind in "ABCDEFGH":
        for number in range(1000):
            failure = Failure(Cause.RAISED, f"{kind}Error: {number % 500}", task=f"{kind}{number}")
            first = with_error(first, failure)
    listed = [first, *first.others]
    assert {each.text[0] for each in listed} == set("ABCDEFGH") and len(listed) == MOST_ERRORS
    assert sum(each.tasks + each.similar for each in listed) == 8000
    job = JobView("1-1", "f", "ana", "failed", 0.0, 1.0, 8000, 0, 0, 8000, first)
    assert [line[0] for line in notes_on(job).faults[:3]] == ["A", "B", "C"]


@pytest.mark.parametrize(
    "typed",
    [
        "('my sum-012345…', 1)",
        "('my sum-012345...', 1)",
        "(\u2018my sum-012345…\u2019,\N{NO-BREAK SPACE}1)\n",
        "my sum-0123…cdef,1",
    ],
)
def test_a_key_that_was_cut_short_finds_that_key_alone(typed):
    desk = Desk()
    client, names = desk.client(1), [f"('my sum-{'0123456789abcdef' * 2}', {n})" for n in (1, 11)]
    client.batch(*(TaskSpec(client.spec().key, name, 0, [], b"") for name in names))
    assert [each["name"] for each in client.ask("explain", name=typed).value] == names[:1]


def finished(group, steps, **more):
    job = JobView(
        "1-1", "f", "ana", "finished", 0.0, len(steps), group.tasks, group.tasks, 0, **more
    )
    return Report(job, 0, [group], SlotTime(running=group.slot_time.running), 1.0, steps)


@pytest.mark.parametrize("slower", [1, 10, 100])
@pytest.mark.parametrize(("importing", "cause"), [(0.0, "tiny"), (5.0, "starting")])
def test_handing_tasks_over_is_not_starting_processes_on_any_machine(slower, importing, cause):
    time = SlotTime(running=6.4 * slower)
    group = GroupReport("abs", 5000, 0.68 * slower, slot_time=time, starting=importing * slower)
    group.runs = group.tasks
    assert main_cause(finished(group, [SlotTime(running=3.2)] * 2 * slower))[0] == cause


def test_short_tasks_that_run_in_chains_are_not_blamed_on_handing_them_over():
    group = GroupReport("f", 100_000, 60.0, runs=1_000, slot_time=SlotTime(running=64.0))
    assert main_cause(finished(group, [SlotTime(running=8.0)] * 8))[0] == "running"


def test_the_tail_of_tasks_that_started_again_is_put_down_to_that():
    group = GroupReport("f", 4, 8.0, restarts=2, runs=4, slot_time=SlotTime(running=10))
    steps = [SlotTime(running=4)] + [SlotTime(running=2, idle=2)] * 3
    assert main_cause(finished(group, steps))[0] == "restarts"


@pytest.mark.parametrize("slots", [1, 2])
def test_more_slots_are_not_offered_for_a_straggler_on_a_small_cluster(slots):
    group = GroupReport("f", 100, 25.0, slot_time=SlotTime(running=25))
    steps = [SlotTime(running=1)] * 25 if slots == 1 else [SlotTime(running=25 / 15)] * 15
    straggler = Straggler(TaskTime("f-7", "w1", 15.0), 99, 0.1)
    cause, sentence = main_cause(finished(group, steps, straggler=straggler))
    assert (
        cause == "narrow"
        and "f-7 took 15.0 s on worker w1, against 0.10 s for 99 others" in sentence
    )


@pytest.mark.parametrize(
    ("idle", "throttled", "full"), [(5, 0, True), (50, 0, False), (50, 3, True)]
)
def test_cores_are_full_when_none_is_idle_or_a_quota_stops_them(tmp_path, idle, throttled, full):
    (tmp_path / "self").mkdir()
    (tmp_path / "self/cgroup").write_text("0::/\n")
    (tmp_path / "self/mountinfo").write_text(f"1 1 0:1 / {tmp_path} rw - cgroup2 none rw\n")

    def times(busy, idle, throttled):
        rows = (f"cpu{core} {busy} 0 0 {idle} 0 0 0 0 0 0\n" for core in range(1024))
        (tmp_path / "stat").write_text(f"cpu 1 1 1 1 1 1 1 1\n{''.join(rows)}intr 1\n")
        (tmp_path / "cpu.stat").write_text(f"usage_usec 1\nnr_throttled {throttled}\n")
        return Cores(tmp_path).times()

    earlier = times(0, 0, 0)
    assert times(100 - idle, idle, throttled).were_full_since(earlier) == full
