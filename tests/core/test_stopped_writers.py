"""A write is told of the earlier writers of its target that could still commit."""

import pytest

from slackwater.core.scheduler.base import events
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Ping
from slackwater.protocol.intents import Intent

from .desk import Desk
from .test_keeping import report, say

OUT = ["/lake/out"]


def write(client, job=0, **options):
    spec = client.spec(options=clients.Options(**options or {"writes": True}))
    client.seq += 1
    client.say(clients.Submit(client.seq, job, "job", 1, ["g"], [spec], [spec.key], targets=OUT))
    return spec.key


def left(client, targets=OUT, **more):
    return client.ask("writers_ended", targets=targets, **more).value


@pytest.fixture
def desk():
    (desk := Desk()).worker("a")
    return desk


@pytest.mark.parametrize("mark", ["writes", "once", "urgent"])
def test_the_answer_waits_for_an_unwanted_writers_report(desk, mark):
    ann, bob = desk.client(1), desk.client(2)
    key = write(ann, **{mark: True})
    (run,) = desk.heard("a", workers.Run)
    ann.change(clients.Release, [key])
    asked = {each: each.pose("writers_ended", targets=OUT, seconds=60) for each in (ann, bob)}
    desk.wait(3)
    ann.say(Ping())
    desk.wait(1)
    for client, request in asked.items():
        assert (client.answer(request) is None) == (mark != "urgent")
    say(desk, "a", workers.Returned([key], runs=[run.number]))
    desk.wait(1)
    assert [client.answer(request).value for client, request in asked.items()] == [[], []]


def test_only_writes_at_above_or_below_the_target_are_held_up(desk):
    (ann := desk.client(1)).change(clients.Release, [write(ann)])
    for path in ("/lake/out", "/lake", "/lake/out/part.0.csv"):
        assert left(ann, [path]) == ["a writer of job 1-0 to stop on a"]
    assert left(ann, ["/lake/out2", "lake/out"]) == []


def test_a_wanted_write_holds_up_nobody_once_its_client_is_heard(desk):
    ann, bob = desk.client(1), desk.client(2)
    write(ann)
    assert left(ann) == []
    request = bob.pose("writers_ended", targets=OUT, seconds=60)
    desk.wait(1)
    assert bob.answer(request) is None
    ann.say(Ping())
    desk.wait(1)
    assert bob.answer(request).value == []


def test_an_absent_clients_write_holds_up_all_but_its_own_tasks(desk):
    ann, bob = desk.client(1), desk.client(2)
    key = write(ann)
    desk.handle(events.Closed(ann.link))
    (why,) = left(bob, seconds=5)
    assert "job 1-0, whose client is away" in why and left(bob, parent=key) == []


def left_though_heard(desk, asker, heard, **more):
    request = asker.pose("writers_ended", targets=OUT, seconds=2, **more)
    desk.wait(1)
    heard.say(Ping())
    desk.wait(2)
    return asker.answer(request).value


def test_every_announced_job_is_waited_for_though_its_client_returns(desk):
    ann, bob = desk.client(1), desk.client(2)
    for job in range(6):
        write(ann, job)
    assert len(announced := left(bob)) == 6
    assert left_though_heard(desk, bob, ann, announced=announced) == announced
    assert left_though_heard(desk, bob, ann) == []


@pytest.mark.parametrize("fault", ["silence", "reconnection"])
def test_so_is_one_whose_client_was_back_before_the_question(desk, fault):
    ann, bob = desk.client(1), desk.client(2)
    write(ann)
    desk.wait(4 if fault == "silence" else 0.5)
    ann = ann if fault == "silence" else desk.client(1)
    ann.say(Ping())
    assert "job 1-0" in left_though_heard(desk, bob, ann)[0]


def test_of_two_tasks_that_would_wait_for_each_others_jobs_only_the_first_does(desk):
    ann, bob = desk.client(1), desk.client(2)
    desk.worker("b")
    anns, bobs = write(ann), write(bob)
    desk.wait(4)
    assert "job 1-0" in left_though_heard(desk, bob, ann, parent=bobs)[0]
    assert left_though_heard(desk, ann, bob, parent=anns) == []


def test_a_job_counts_from_its_question_until_all_of_it_has_come_and_ended(desk):
    ann, bob = desk.client(1), desk.client(2)
    assert left(ann, job=0) == []
    assert "job 1-0" in left(bob, seconds=4)[0]
    spec = ann.spec(options=clients.Options(writes=True))
    ann.seq += 1
    ann.say(clients.Submit(ann.seq, 0, "job", 2, ["g"], [spec], [spec.key], targets=OUT))
    say(desk, "a", report(spec.key))
    assert left(ann, [], job=0) == []
    assert "job 1-0" in left_though_heard(desk, bob, ann)[0]


def test_one_that_is_never_sent_holds_up_nobody(desk):
    ann, bob = desk.client(1), desk.client(2)
    left(ann, job=0), left(ann, [], job=0)
    assert left(bob, seconds=4) == []


def test_nor_does_one_that_is_given_up_before_its_answer(desk):
    ann, bob = desk.client(1), desk.client(2)
    key = write(ann)
    desk.wait(4)
    request = bob.pose("writers_ended", targets=OUT, seconds=60, job=0)
    desk.wait(0.5)
    assert left(bob, [], job=0) == []
    say(desk, "a", report(key))
    ann.say(Ping())
    desk.wait(1)
    assert bob.answer(request).value == []
    assert left(ann, seconds=4) == []


def test_a_write_on_a_tasks_own_threads_is_waited_for_until_it_ends(desk):
    ann, bob = desk.client(1), desk.client(2)
    say(desk, "a", Intent(key := ann.submit(), targets=OUT))
    desk.wait(4)
    assert "job 1-" in left_though_heard(desk, bob, ann)[0]
    say(desk, "a", Intent(key, has_ended=True))
    assert left_though_heard(desk, bob, ann) == []


def test_a_restarted_scheduler_knows_the_targets(desk):
    write(desk.client(1))
    (desk := desk.restarted()).worker("a")
    bob = desk.client(2)
    assert "job 1-0" in left(bob, seconds=10)[-1] and left(bob, ["/other"]) == []


def test_a_lost_workers_writer_counts_while_its_lease_lasts(desk):
    key = write(ann := desk.client(1))
    desk.cluster.workers["a"].lease_ends = desk.now + 10
    desk.handle(events.Closed("a"))
    ann.change(clients.Release, [key])
    assert left(ann) == ["a writer of job 1-0 to stop on a"]
    request = ann.pose("writers_ended", targets=OUT, seconds=600)
    desk.wait(8)
    assert ann.answer(request) is None
    desk.wait(4)
    assert ann.answer(request).value == []


def test_a_write_that_an_unwanted_task_began_is_waited_for(desk):
    ann, inner = desk.client(1), desk.client(2)
    write(inner, writes=True, parent=(parent := ann.submit()))
    ann.change(clients.Release, [parent])
    request = ann.pose("writers_ended", targets=OUT, seconds=2)
    desk.wait(1)
    inner.say(Ping())
    desk.wait(2)
    assert ann.answer(request).value == ["job 2-0, which a task began that is no longer wanted"]


def test_an_unwanted_task_begins_no_write(desk):
    ann, inner = desk.client(1), desk.client(2)
    parent = ann.submit()
    assert left(inner, parent=parent) == []
    ann.change(clients.Release, [parent])
    assert "no longer wanted" in inner.ask("writers_ended", targets=OUT, parent=parent).error


def test_spared_tasks_wait_for_no_other_and_give_way_to_a_later_job(desk):
    ann, inner, bob = desk.client(1), desk.client(2), desk.client(3)
    desk.worker("b")
    ann.change(clients.Release, keys := [write(ann, once=True), write(ann, once=True)])
    assert left(ann) and [left(inner, parent=key) for key in keys] == [[], []]
    desk.wait(1)
    write(bob)
    assert "job 3-0 has written" in inner.ask("writers_ended", targets=OUT, parent=keys[0]).error
