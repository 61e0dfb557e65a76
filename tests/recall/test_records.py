"""What the scheduler keeps for a script's next run and for the cache, and when it lets that go."""

from array import array

import pytest

from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.recall import heritage
from slackwater.protocol import clients, recall, workers
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import TASK_TICKET, basis_of
from slackwater.protocol.changes import path_digest
from slackwater.protocol.recall import FOUND, NAME, NAMED, Finding
from slackwater.protocol.tasks import Acted, Done
from tests.core.desk import Desk, FollowedDesk
from tests.core.test_rights import ANN, BOB, people
from tests.core.test_submitted_scripts import RUNNER, begun, crash, do, submitted

CACHED = clients.Options(cache=100)


@pytest.fixture
def desk():
    desk = FollowedDesk()
    desk.worker("w", slots=8)
    desk.operator, desk.ann, desk.bob = people(desk)
    yield desk
    desk.wait(1)
    desk.machine.engine.validate()


def name(text, files=0):
    return NAME.pack(text.encode(), files, 0)


def submit(client, text, deps=(), options=None, **fields):
    spec = client.spec(deps, options=options)
    client.seq += 1
    batch = clients.Submit(client.seq, client.seq, "job", 0, ["group"], [spec], [spec.key])
    for field, value in {"names": NAMED.pack(name(text), 0), "notes": b"?", **fields}.items():
        setattr(batch, field, value)
    client.say(batch)
    return spec.key


def finish(desk, key, data=None, **fields):
    basis = basis_of(each.checksum for each in desk.cluster.tasks[key].deps)
    done = Done(key, key % 1_000 + 1, len(data) if data else 9_000, 5, basis, 0.1, data, **fields)
    desk.handle(events.WorkerSpoke("w", [done]))
    desk.wait(0.5)


def look(names, script=0, run=0):
    repeats = array("I", [0] * len(names)).tobytes() if script else b""
    return recall.Look(1, b"".join(names), bytes([not script] * len(names)), script, run, repeats)


def findings(answer):
    assert not answer.error
    return [(key, finding) for key, _, finding in FOUND.iter_unpack(answer.value["findings"])]


def found(client, *names, **fields):
    return findings(client.ask("recall", step=look(names, **fields)))


def runs_of(desk, key):
    return sum(each.key == key for each in desk.heard("w", workers.Run))


def running_script(desk):
    script, _ = submitted(desk, restarts=1)
    return script, begun(desk, script), desk.client(30, ticket=TASK_TICKET + 10)


def next_run(desk, script):
    crash(desk, script)
    desk.wait(1)
    assert runs_of(desk, script) == 2
    return begun(desk, script, 21, RUNNER + 1), desk.client(31, ticket=TASK_TICKET + 10)


def test_a_lost_runs_results_are_held_until_the_next_has_taken_what_it_needs(desk):
    script, _, first = running_script(desk)
    freed, needed = (submit(first, each, script=script, run=1) for each in "ab")
    finish(desk, freed)
    finish(desk, needed)
    first.change(clients.Release, [freed])
    _, second = next_run(desk, script)
    assert found(second, name("a"), name("b"), name("c"), script=script, run=2) == [
        (freed, Finding.FREED),
        (needed, Finding.AT_HAND),
        (0, Finding.NEW),
    ]
    second.ask("recall", step=recall.Taken(1))
    desk.wait(1)
    assert not desk.cluster.result(needed).ready
    second.say(clients.Collect(5, [freed]))
    assert runs_of(desk, freed) == 2


def test_a_running_task_may_finish_before_the_next_run_but_not_for_ever(desk):
    def stopped():
        return [each.keys for each in desk.heard("w", workers.Recall) if each.stop]

    script, _, first = running_script(desk)
    quick, endless = (submit(first, each, script=script, run=1) for each in "ab")
    crash(desk, script)
    finish(desk, quick)
    assert not stopped() and runs_of(desk, script) == 1
    desk.wait(heritage.GRACE_SECONDS + 1)
    assert stopped() == [[endless]]
    assert desk.cluster.result(quick).ready


@pytest.mark.parametrize("end", ["finishes", "never", "acts as it is stopped"])
def test_one_that_has_had_an_effect_is_never_stopped_and_run_again(desk, end):
    script, _, first = running_script(desk)
    key = submit(first, "a", script=script, run=1)
    if end != "acts as it is stopped":
        desk.handle(events.WorkerSpoke("w", [Acted(key)]))
    crash(desk, script)
    desk.wait(heritage.GRACE_SECONDS + 1)
    is_stopped = any(each.stop for each in desk.heard("w", workers.Recall))
    assert is_stopped == (end == "acts as it is stopped")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(heritage, "ACTING_SECONDS", heritage.GRACE_SECONDS + 1.25)
        if end == "finishes":
            finish(desk, key, b"x", had_effect=True)
        desk.wait(1)
    if end != "finishes":
        desk.handle(events.WorkerSpoke("w", [Acted(key), workers.Returned([key])]))
    desk.wait(1)
    assert runs_of(desk, script) == 1 + (end == "finishes")
    reason = desk.machine.durable.scripts.all[script].reason
    assert ("was stopped after a side effect" in reason) == (end != "finishes")


@pytest.mark.parametrize("is_undone", [False, True])
def test_effects_stay_on_record_through_a_restart_unless_the_script_undoes_any(desk, is_undone):
    script, driver, first = running_script(desk)
    before = submit(first, "a", script=script, run=1)
    if is_undone:
        do(driver, steps.Undone(script, RUNNER, "it clears"))
    after = submit(first, "b", script=script, run=1)
    for key in before, after:
        finish(desk, key, b"x", had_effect=True)
    first.say(clients.Goodbye())
    next_run(desk, script)
    desk = desk.restarted()
    desk.worker("w")
    second = desk.client(31, ticket=TASK_TICKET + 10)
    standing = [(before, Finding.HAD_EFFECT), (after, Finding.HAD_EFFECT)]
    expected = [(0, Finding.NEW)] * 2 if is_undone else standing
    assert found(second, name("a"), name("b", files=1), script=script, run=2) == expected


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_script_never_starts_over_once_a_once_task_may_have_begun(desk, has_begun):
    script, driver, first = running_script(desk)
    before = submit(first, "a", script=script, run=1)
    once = submit(first, "b", [before], clients.Options(once=True), script=script, run=1)
    for key in (before, once) * has_begun:
        finish(desk, key, b"x")
    do(driver, steps.Undone(script, RUNNER, "it clears"))
    first.say(clients.Goodbye())
    if not has_begun:
        desk.handle(events.WorkerSpoke("w", [workers.Returned([before])]))
    crash(desk, script)
    desk.wait(1)
    assert runs_of(desk, script) == 2 - has_begun
    assert ("`once` task" in desk.machine.durable.scripts.all[script].reason) == has_begun


def test_a_scripts_records_go_with_it_and_are_no_one_elses(desk, monkeypatch):
    script, driver, first = running_script(desk)
    assert desk.bob.ask("recall", step=look([name("a")], script, 2)).error
    recorded = submit(first, "a", script=script, run=1)
    strangers = submit(desk.bob, "b", script=script, run=1)
    monkeypatch.setattr(heritage, "MOST_RECORDED", 1)
    one_too_many = submit(first, "c", script=script, run=1)
    for client, key in (first, recorded), (desk.bob, strangers), (first, one_too_many):
        finish(desk, key, b"x")
        client.change(clients.Release, [key])
    desk.wait(1)
    assert set(desk.cluster.tasks) == {script, recorded}
    do(driver, steps.Exit(script, RUNNER, 0))
    finish(desk, script, b"x")
    desk.wait(1)
    assert not desk.cluster.tasks and not desk.machine.durable.named.batches
    assert not desk.standby.durable.named.records


def test_of_two_clients_that_look_at_once_only_one_submits(desk):
    other = desk.client(40, ticket=ANN)
    assert found(desk.ann, name("a")) == [(0, Finding.NEW)]
    waiting = other.pose("recall", step=look([name("a")]))
    assert found(desk.client(41, ticket=BOB), name("a")) == [(0, Finding.NEW)]
    desk.wait(1)
    assert other.answer(waiting) is None
    key = submit(desk.ann, "a", options=CACHED)
    desk.ann.ask("recall", step=recall.Taken(1))
    desk.wait(0.1)
    assert findings(other.answer(waiting)) == [(key, Finding.CACHED)]


def test_a_client_that_leaves_as_it_looks_holds_no_one_up(desk):
    other = desk.client(40, ticket=ANN)
    found(other, name("a"))
    other.say(clients.Goodbye())
    assert found(desk.ann, name("a")) == [(0, Finding.NEW)]


def test_cancelling_a_shared_task_spares_it(desk):
    key, other = submit(desk.ann, "a", options=CACHED), desk.client(40, ticket=ANN)
    other.change(clients.Want, [key])
    desk.ann.change(clients.Cancel, [key])
    desk.ann.ask("cancel_job", job=desk.cluster.result(key).group.job.id)
    assert desk.cluster.result(key).error is None
    other.say(clients.Goodbye())
    desk.ann.change(clients.Cancel, [key])
    assert found(desk.ann, name("a")) == [(0, Finding.FAILED)]


def test_each_miss_has_its_reason(desk):
    def reason(text, files=0):
        ((_, finding),) = found(desk.ann, name(text, files))
        desk.ann.ask("recall", step=recall.Taken(1))
        return finding

    finish(desk, key := submit(desk.ann, "a", options=CACHED))
    finish(desk, submit(desk.ann, "b", [key], options=clients.Options(cache=2)))
    assert (reason("a"), reason("a", files=1)) == (Finding.CACHED, Finding.OTHER_FILES)
    desk.wait(2)
    assert reason("b") == Finding.EXPIRED
    desk.ann.change(clients.Release, [key])
    desk.wait(1)
    assert reason("a") == Finding.NOT_KEPT
    assert "ann's" in desk.bob.ask("recall", step=recall.Clear("ann")).error
    desk.ann.ask("recall", step=recall.Clear())
    assert reason("a") == Finding.CLEARED


def test_a_result_is_found_up_to_the_moment_that_it_expires(desk):
    expiry = desk.now + CACHED.cache
    finish(desk, key := submit(desk.ann, "a", options=CACHED))
    desk.now = expiry - 0.001
    assert found(desk.ann, name("a")) == [(key, Finding.CACHED)]
    desk.now = expiry
    assert found(desk.ann, name("a")) == [(0, Finding.EXPIRED)]


def test_with_a_store_the_oldest_go_past_the_limit_and_the_rest_as_they_expire():
    desk = Desk(store="/store", cache_per_user=20_000)
    desk.worker("w", slots=8)
    client = desk.client(1)
    keys = [submit(client, each, options=clients.Options(cache=5)) for each in "abc"]
    for key in keys:
        finish(desk, key)
    client.say(clients.Goodbye())
    desk.wait(1)
    assert set(desk.cluster.tasks) == set(keys[1:])
    desk.wait(5)
    assert not desk.cluster.tasks


@pytest.mark.parametrize("path", [b"/written", b"/other"])
def test_a_removal_undoes_a_task_that_was_still_on_its_way(desk, path):
    script, driver, first = running_script(desk)
    earlier = submit(first, "a", script=script, run=1)
    finish(desk, earlier, b"x")
    assert driver.ask("recall", step=recall.Written(script, [earlier + 1])).value["is_busy"]
    do(driver, steps.Changing(script, RUNNER, path_digest(path)))
    late = submit(first, "b", script=script, run=1)
    finish(desk, late, b"x", had_effect=True, wrote=path_digest(b"/written"))
    assert not driver.ask("recall", step=recall.Written(script, [late])).value["is_busy"]
    first.say(clients.Goodbye())
    _, second = next_run(desk, script)
    expected = (0, Finding.NEW) if path == b"/written" else (late, Finding.HAD_EFFECT)
    assert found(second, name("b"), script=script, run=2) == [expected]


def test_a_once_task_that_the_record_has_no_room_for_bars_the_next_run(desk, monkeypatch):
    script, _, first = running_script(desk)
    finish(desk, submit(first, "a", script=script, run=1), b"x")
    monkeypatch.setattr(heritage, "MOST_RECORDED", 1)
    finish(desk, submit(first, "b", options=clients.Options(once=True), script=script, run=1), b"x")
    crash(desk, script)
    desk.wait(1)
    assert runs_of(desk, script) == 1
    assert "`once` task" in desk.machine.durable.scripts.all[script].reason
