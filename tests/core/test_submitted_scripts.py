"""Submitted scripts at the scheduler: their records, their ends, their output and their owners."""

import random

import pytest
from msgspec.structs import replace

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.scripts import drivers, output
from slackwater.core.state.records import RUNNING
from slackwater.protocol import clients, workers
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import TASK_TICKET, Cause, Failure, ScriptEnded
from slackwater.protocol.tasks import Done
from tests.core.desk import FollowedDesk
from tests.core.test_rights import ANN, BOB, people

DRIVER = clients.Options(once=True, depth=steps.DRIVER_DEPTH)
RUNNER = 77


def do(client, step):
    answer = client.ask("script", step=step)
    return answer.error or answer.value


def submitted(desk, number=10, ticket=ANN, **fields):
    submitter = desk.client(number, ticket=ticket)
    key = submitter.submit(options=DRIVER)
    answer = do(submitter, steps.Adopt(key, 1, **fields))
    assert do(submitter, steps.Adopt(key, 1, **fields)) == answer
    submitter.say(clients.Goodbye())
    return key, answer


def begun(desk, key, number=20, runner=RUNNER):
    desk.handle(events.WorkerSpoke("w", [workers.Seceded(key)]))
    driver = desk.client(number, ticket=TASK_TICKET + (key >> 32))
    permit = do(driver, steps.Begin(key, runner, "w"))
    assert do(driver, steps.Begin(key, runner, "w")) == permit and permit["run"]
    return driver


def crash(desk, key):
    desk.handle(events.WorkerSpoke("w", [workers.Erred(key, Failure(Cause.CRASHED, "fell. Do"))]))
    desk.wait(1)


def state_of(client, job="10-0"):
    return do(client, steps.List(job))[0]["state"]


@pytest.fixture
def desk():
    desk = FollowedDesk()
    desk.worker("w", slots=4)
    desk.operator, desk.ann, desk.bob = people(desk)
    yield desk
    ours, standbys = desk.machine.durable.scripts, desk.standby.durable.scripts
    assert (standbys.all, standbys.pieces, standbys.live) == (ours.all, ours.pieces, ours.live)


def test_output_is_read_only_once_it_is_on_disk(desk):
    key, _ = submitted(desk)
    driver = begun(desk, key)
    do(driver, steps.Write(key, RUNNER, 0, b"one"))
    desk.syncing = False
    driver.pose("script", step=steps.Write(key, RUNNER, 3, b"two"))
    assert do(desk.ann, steps.Read("10-0", 0))["data"] == b"one"
    desk.syncing = True
    desk.wait(1)
    assert do(desk.ann, steps.Read("10-0", 3))["data"] == b"two"


def test_an_end_is_told_only_once_it_is_on_disk(desk):
    key, _ = submitted(desk)
    driver = begun(desk, key)
    waiting = desk.ann.pose("script", step=steps.Wait("10-0"))
    do(driver, steps.Exit(key, RUNNER, -9))
    desk.syncing = False
    crash(desk, key)  # of its driver, which changes nothing now
    assert desk.ann.answer(waiting) is None
    assert state_of(desk.ann) == "running"
    assert not do(desk.ann, steps.Read("10-0", 0))["has_ended"]
    desk.syncing = True
    desk.wait(1)
    told = desk.ann.answer(waiting).value
    assert (told["state"], told["exit_status"]) == ("failed", 137)
    assert key not in desk.cluster.tasks
    assert do(desk.restarted().client(5, ticket=ANN), steps.Wait("10-0")) == told


def test_only_its_owner_or_an_operator_sees_a_script(desk):
    key, _ = submitted(desk, id="night")
    do(begun(desk, key), steps.Write(key, RUNNER, 0, b"secret"))
    for step in steps.List("10-0"), steps.Read("10-0"), steps.Wait("10-0"):
        assert do(desk.bob, step) == "job 10-0 is ann's, and you are bob"
    assert "is ann's" in desk.bob.ask("cancel_job", job="10-0").error
    assert do(desk.bob, steps.List()) == do(desk.bob, steps.List("night")) == []
    for reader in desk.ann, desk.operator:
        assert do(reader, steps.Read("night"))["data"] == b"secret"
    submitted(desk, 11, BOB, id="night")
    assert "give 10-0 or 11-0" in do(desk.operator, steps.Read("night"))


def test_a_second_submit_with_an_id_never_starts(desk):
    submitted(desk, id="night", digest="a")
    rival = desk.client(11, ticket=ANN)
    key = rival.submit(options=DRIVER)
    driver = desk.client(21, ticket=TASK_TICKET + 11)
    begin = driver.pose("script", step=steps.Begin(key, RUNNER, "w"))
    assert do(rival, steps.Adopt(key, 2, "night", "a"))["job"] == "10-0"
    assert "another script" in do(rival, steps.Adopt(key, 2, "night", "b"))
    assert driver.answer(begin) is None
    rival.say(clients.Goodbye())
    desk.wait(0.1)
    assert "no longer wanted" in driver.answer(begin).error


def test_a_lost_driver_starts_again_only_if_its_script_had_not_begun(desk):
    key, _ = submitted(desk)
    crash(desk, key)
    assert desk.cluster.tasks[key].state == RUNNING and state_of(desk.ann) == "queued"
    begun(desk, key)
    crash(desk, key)
    view = do(desk.ann, steps.Wait("10-0"))
    assert (view["state"], view["runs"], view["reason"]) == ("failed", 1, "on w, its driver fell")


def test_false_starts_are_bounded(desk):
    key, _ = submitted(desk)
    for _ in range(drivers.MOST_FALSE_STARTS):
        assert state_of(desk.ann) == "queued"
        crash(desk, key)
    assert state_of(desk.ann) == "failed"


def test_a_script_that_no_disk_takes_fails_with_the_cause(desk):
    key, _ = submitted(desk)
    failure = Failure(Cause.RAISED, "ScriptNotStored: no space")
    for _ in range(drivers.MOST_FALSE_STARTS):
        assert state_of(desk.ann) == "queued"
        desk.handle(events.WorkerSpoke("w", [workers.Erred(key, failure)]))
        desk.wait(1)
    assert "no space" in do(desk.ann, steps.Wait("10-0"))["reason"]


def test_a_script_past_its_users_quota_fails_with_the_cause(desk):
    kept = desk.ann.submit()
    desk.handle(events.WorkerSpoke("w", [Done(kept, 1, 30 * MIB, 7, 0, 0.1)]))
    desk.operator.ask("set_user", name="ann", kept_quota=20 * MIB)
    desk.wait(1)
    submitted(desk)
    desk.wait(desk.cluster.settings.full_timeout + 5)
    assert state_of(desk.ann) == "failed"
    assert "of a quota of 20 MiB" in do(desk.ann, steps.Wait("10-0"))["reason"]


def test_a_script_that_only_full_workers_could_take_fails_with_the_cause(desk):
    health = workers.Health(paused="its disk is full", out_of_room=True)
    desk.handle(events.WorkerSpoke("w", [health]))
    submitted(desk)
    for _ in range(int(desk.cluster.settings.full_timeout) + 5):
        desk.handle(events.WorkerSpoke("w", [health]))
        desk.wait(1)
    assert state_of(desk.ann) == "failed"
    assert "its disk is full" in do(desk.ann, steps.Wait("10-0"))["reason"]


def test_a_restart_waits_for_the_last_runs_tasks_and_shuts_that_run_out(desk):
    key, _ = submitted(desk, restarts=1)
    script = begun(desk, key)
    fired = script.submit()
    script.change(clients.Detach, [fired])
    crash(desk, key)
    assert any(fired in each.keys and each.stop for each in desk.heard("w", workers.Recall))
    assert desk.cluster.tasks[key].state != RUNNING and state_of(desk.ann) == "queued"
    desk.handle(events.WorkerSpoke("w", [workers.Returned([fired])]))
    desk.wait(1)
    second = begun(desk, key, 21, RUNNER + 1)
    assert "given up" in do(second, steps.Exit(key, RUNNER, 0))
    crash(desk, key)
    assert state_of(desk.ann) == "failed"


def test_a_cancellation_between_two_runs_holds(desk):
    key, _ = submitted(desk, restarts=1)
    script = begun(desk, key)
    script.change(clients.Detach, [fired := script.submit()])
    crash(desk, key)
    desk.ann.ask("cancel_job", job="10-0")
    desk.handle(events.WorkerSpoke("w", [workers.Returned([fired])]))
    desk.wait(1)
    assert state_of(desk.ann) == "cancelled"


@pytest.mark.parametrize("how", ["cancel", "revoke"])
def test_its_clients_end_as_soon_as_its_process_has_and_no_sooner(desk, how):
    key, _ = submitted(desk, restarts=3)
    script = begun(desk, key)
    held = script.literal()
    desk.wait(1)
    if how == "cancel":
        desk.ann.ask("cancel_job", job="10-0")
        desk.wait(1)
        assert script.number in desk.cluster.sessions
    else:
        desk.operator.ask("set_user", name="ann", ticket=0)
        desk.wait(1)
    assert state_of(desk.operator) == "running"
    desk.handle(events.WorkerSpoke("w", [workers.Returned([key])]))
    desk.wait(1)
    assert state_of(desk.operator) == "cancelled" and held not in desk.cluster.tasks


def test_scripts_that_have_or_await_a_place_call_for_workers(desk):
    desk.worker("roomy", resources={"scripts": 2})
    placed = replace(DRIVER, resources={"scripts": 1})
    for _ in range(7):
        desk.handle(events.WorkerSpoke("roomy", [workers.Seceded(desk.ann.submit(options=placed))]))
        desk.wait(0.5)
    assert len(desk.cluster.workers["roomy"].seceded) == 1
    assert desk.ann.ask("status").value["wanted_workers"] == 5  # with the places kept for others


def scripts_started(desk, client, count):
    keys = [client.submit(options=replace(DRIVER, resources={"scripts": 1})) for _ in range(count)]
    desk.wait(1)
    return [key for key in keys if desk.cluster.tasks[key].state == RUNNING]


def test_no_users_scripts_take_every_place(desk):
    desk.worker("roomy", slots=16, resources={"scripts": 10})
    desk.operator.ask("set_user", name="night", min_slots=1)
    anns = scripts_started(desk, desk.ann, 20)
    late = [desk.bob, desk.client(30, "cat"), desk.client(31, "night")]
    assert [len(anns), *(len(scripts_started(desk, each, 2)) for each in late)] == [8, 1, 0, 1]
    for key in anns[:2]:
        desk.handle(events.WorkerSpoke("roomy", [workers.Erred(key, Failure(Cause.RAISED, ""))]))
    desk.wait(1)
    users = [each.group.session.user for each in desk.machine.engine.reservations.booked]
    assert sorted(users) == ["ann"] * 6 + ["bob", "cat", "night"]


def test_a_lone_user_has_every_place_and_a_lone_place_is_not_kept():
    desk = FollowedDesk()
    desk.worker("one", slots=8, resources={"scripts": 1})
    desk.worker("four", slots=8, resources={"scripts": 4})
    assert len(scripts_started(desk, desk.client(1), 6)) == 5
    desk = FollowedDesk()
    desk.worker("one", slots=8, resources={"scripts": 1})
    (ann := desk.client(1)).ask("set_user", name="night", min_slots=1)
    assert len(scripts_started(desk, ann, 2)) == 1


def test_a_disk_that_refuses_one_users_script_is_offered_anothers(desk):
    desk.worker("tight", slots=2, resources={"scripts": 5})
    ann = desk.client(10, ticket=ANN)
    key = ann.submit(options=replace(DRIVER, resources={"scripts": 1}))
    do(ann, steps.Adopt(key, 1))
    desk.wait(1)
    failure = Failure(Cause.RAISED, "ScriptNotStored: no space")
    desk.handle(events.WorkerSpoke("tight", [workers.Erred(key, failure)]))
    desk.wait(1)
    assert "spill disk" in do(ann, steps.List("10-0"))[0]["waits_for"]
    assert len(scripts_started(desk, desk.bob, 1)) == 1


def read_all(client, job):
    place, found = 0, {}
    while (excerpt := do(client, steps.Read(job, place)))["data"]:
        found |= dict(enumerate(excerpt["data"], excerpt["start"]))
        place = excerpt["start"] + len(excerpt["data"])
    return found


@pytest.mark.parametrize("seed", range(4))
def test_the_start_and_the_end_of_the_output_are_kept_whatever_is_repeated(desk, seed, monkeypatch):
    for name, size in {"HEAD": 500, "TAIL": 2_000, "SMALL": 40, "EXCERPT": 300}.items():
        monkeypatch.setattr(output, f"{name}_BYTES", size)
    key, _ = submitted(desk)
    driver, rng, sent = begun(desk, key), random.Random(seed), 0
    printed = rng.randbytes(1_500 * (1 + seed**2))
    while sent < len(printed):
        start = max(sent - rng.choice([0, 0, 5, 200]), 0)
        piece = printed[start : start + rng.choice([1, 20, 150])]
        assert do(driver, steps.Write(key, RUNNER, start, piece)) is None
        sent = max(sent, start + len(piece))
    kept = read_all(desk.ann, "10-0")
    assert all(printed[at] == byte for at, byte in kept.items())
    assert {*range(500), *range(sent)[-2_000:]} <= kept.keys() and len(kept) < 2_900
    assert read_all(desk.restarted().client(5, ticket=ANN), "10-0") == kept


def test_a_flood_of_output_or_of_scripts_costs_only_its_own_user(desk, monkeypatch):
    monkeypatch.setattr(output, "MOST_BYTES", 100_000)
    monkeypatch.setattr(drivers, "MOST_ENDED", 3)
    for number, ticket in enumerate([BOB, ANN, ANN, ANN, ANN], 10):
        key, _ = submitted(desk, number, ticket)
        driver = begun(desk, key, number + 10)
        for start in range(0, 30_000, 5_000):
            do(driver, steps.Write(key, RUNNER, start, bytes(5_000)))
        do(driver, steps.Exit(key, RUNNER, 0))
        crash(desk, key)
    sizes = [len(read_all(desk.operator, f"{number}-0")) for number in (10, 11, 14)]
    assert sizes == [30_000, 0, 30_000] and desk.machine.durable.scripts.total <= 100_000
    assert do(desk.ann, steps.Read("11-0"))["start"] == 30_000
    desk.wait(drivers.SWEEP_SECONDS + 1)
    assert [each["job"] for each in do(desk.operator, steps.List())] == ["10-0", "13-0", "14-0"]


@pytest.mark.parametrize(
    "state",
    [(0, ""), (1 << 40, "has a failing disk"), (1 << 40, "", "can't reach etcd")],
)
def test_trouble_with_the_journal_deletes_no_stored_output(desk, state):
    key, _ = submitted(desk)
    driver, piece = begun(desk, key), bytes(steps.PIECE_BYTES)
    size = 2 * output.LEAST_BYTES
    for start in range(0, size, len(piece)):
        do(driver, steps.Write(key, RUNNER, start, piece))
    before = desk.machine.durable.scripts.total
    desk.handle(events.DiskState(*state))
    do(driver, steps.Write(key, RUNNER, size, b"more"))
    desk.wait(2 * drivers.SWEEP_SECONDS)
    assert desk.machine.durable.scripts.total > before >= size


def test_an_end_that_a_worker_brings_counts_once_and_only_for_the_current_run(desk):
    key, _ = submitted(desk)
    do(begun(desk, key), steps.Write(key, RUNNER, 0, b"one"))
    ended = ScriptEnded(key, RUNNER, 3, [(0, b"one"), (3, b"two")])
    stale = ScriptEnded(key, RUNNER + 1, 0, [(6, b"old")])
    desk.handle(events.WorkerSpoke("w", [ended, ended, stale]))
    crash(desk, key)
    assert do(desk.ann, steps.Wait("10-0"))["exit_status"] == 3
    assert do(desk.ann, steps.Read("10-0"))["data"] == b"onetwo"


@pytest.mark.parametrize("how", ["cancelled", "lost"])
def test_a_script_that_is_cut_short_spares_the_fired_tasks_of_one_that_it_submitted(desk, how):
    key, _ = submitted(desk)
    launcher = begun(desk, key)
    inner_key, _ = submitted(desk, 11, TASK_TICKET + 10)
    inner = begun(desk, inner_key, 21)
    own, inners = launcher.submit(), inner.submit()
    launcher.change(clients.Detach, [own])
    inner.change(clients.Detach, [inners])
    do(inner, steps.Exit(inner_key, RUNNER, 0))
    crash(desk, inner_key)
    assert state_of(desk.ann, "11-0") == "finished"
    if how == "cancelled":
        desk.ann.ask("cancel_job", job="10-0")
        desk.handle(events.WorkerSpoke("w", [workers.Returned([key])]))
        desk.wait(1)
    else:
        crash(desk, key)
    stopped = {key for each in desk.heard("w", workers.Recall) if each.stop for key in each.keys}
    assert stopped & {own, inners} == {own}
