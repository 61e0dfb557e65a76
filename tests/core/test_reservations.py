"""Tasks that need more than a slot: resources, gangs, results that stay, and tasks that wait."""

from unittest.mock import ANY

import pytest
from core.graph_rig import Rig, holders, sent, state

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SettingError, WorkerSettings
from slackwater.core.scheduler.base.tuning import GANG_SECONDS
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.workers import Erred, Health, Recall, Returned, Run, Seceded


def where(result):
    return result.task.worker.name


def start_ranks(rig):
    """They are sent once the journal says that they may have begun."""
    rig.pass_time(0.25)
    rig.history.take()
    rig.history.confirm(rig.history.taken)


def gang(rig, *names, number=1):
    ranks = [rig.submit(on=name, gang=(number, len(names))) for name in names]
    start_ranks(rig)
    return ranks


def test_tasks_run_only_where_their_resource_is_free():
    rig = Rig("plain")
    rig.join("gpu", GPU=1)
    first, second = (rig.submit(resources={"GPU": 1}) for _ in range(2))
    assert (where(first), state(second)) == ("gpu", "reserving")
    rig.finish(first)
    assert where(second) == "gpu"


def test_a_task_waits_for_a_worker_with_enough_and_frees_it_when_cancelled():
    rig = Rig()
    rig.join("small", GPU=1)
    first, second = (rig.submit(resources={"GPU": 2}) for _ in range(2))
    assert state(first) == "reserving"
    rig.join("large", GPU=2)
    rig.pass_time(0.25)
    rig.cancel(first)
    assert where(second) == "large"


def test_users_take_turns_at_a_resource():
    rig = Rig()
    rig.join("a", GPU=2)
    anns = [rig.submit(resources={"GPU": 1}) for _ in range(4)]
    bobs = rig.submit(resources={"GPU": 1}, session=rig.client("bob"))
    rig.finish(anns[0])
    assert (state(bobs), state(anns[2])) == ("running", "reserving")


def test_resources_are_read_as_people_type_them():
    assert WorkerSettings(resources="GPU = 2, MEM=1e9").resource_amounts == {"GPU": 2, "MEM": 1e9}
    for wrong in ("GPU", "GPU=two", "GPU=-1"):
        with pytest.raises(SettingError, match="resources must be"):
            WorkerSettings(resources=wrong)


def test_ranks_start_only_when_all_are_ready():
    rig = Rig("a", "b")
    data = rig.submit(on="b")
    early, late = rig.submit(on="a", gang=(1, 2)), rig.submit(data, on="b", gang=(1, 2))
    rig.pass_time(2 * GANG_SECONDS)
    assert state(early) == "reserving"
    rig.finish(data)
    start_ranks(rig)
    assert state(early) == state(late) == "running"
    assert sent(rig.cluster.workers["a"], Run)[-1].once


def test_two_gangs_never_share_a_worker():
    rig = Rig("a", "b", "c")
    first, second = gang(rig, "a", "b"), gang(rig, "b", "c", number=2)
    assert [state(each) for each in second] == ["reserving"] * 2
    rig.finish(first[1])
    rig.pass_time(0.25)
    assert [state(each) for each in second] == ["running"] * 2


def test_a_lost_rank_ends_the_others_and_is_not_run_again():
    rig = Rig("a", "b")
    lost, other = gang(rig, "a", "b")
    rig.kill("a")
    rig.join("a")
    rig.pass_time(0.25)
    assert lost.error.cause is other.error.cause is Cause.CRASHED
    assert f"the rank {lost.name} was lost with a" in other.error.text
    assert Recall([other.key], stop=True, runs=ANY) in sent(rig.cluster.workers["b"], Recall)
    assert not sent(rig.cluster.workers["a"], Run)


def test_a_rank_that_raises_keeps_its_own_exception_whatever_its_retries():
    rig = Rig("a", "b")
    raising, other = (rig.submit(gang=(1, 2), retries=3) for _ in range(2))
    start_ranks(rig)
    assert {where(raising), where(other)} == {"a", "b"}
    rig.raise_in(raising)
    rig.pass_time(0.25)
    assert (raising.error.cause, other.error.cause) == (Cause.RAISED, Cause.CRASHED)


def test_a_rank_that_is_handed_back_unstarted_is_sent_again():
    rig = Rig("a", "b")
    ranks = gang(rig, "a", "b")
    rig.say(rig.cluster.workers["a"], Returned([ranks[0].key]))
    rig.pass_time(0.25)
    assert [where(each) for each in ranks] == ["a", "b"]


def test_the_lost_result_of_a_rank_is_not_made_again():
    rig = Rig("a", "b")
    ranks = gang(rig, "a", "b")
    for each in ranks:
        rig.finish(each)
    rig.kill("a")
    rig.pass_time(10)
    assert ranks[0].error.cause is Cause.LOST


@pytest.mark.parametrize(
    ("names", "size", "text"),
    [(["a", "z"], 2, "needs z"), (["a", "a"], 2, "all at once"), (["a"], 2, "only 1 of its 2")],
)
def test_a_gang_that_can_never_start_fails(names, size, text):
    rig = Rig("a")
    ranks = [rig.submit(on=name, gang=(1, size)) for name in names]
    rig.pass_time(GANG_SECONDS + 1)
    assert all(text in each.error.text for each in ranks)


def test_a_result_that_stays_draws_its_users_to_it_and_is_never_copied():
    rig = Rig("a", "b")
    socket = rig.submit(on="b")
    rig.finish(socket, size=100, stays=True)
    users = [rig.submit(socket) for _ in range(3)]
    for each in users:
        assert where(each) == "b"
        rig.finish(each)
    assert not rig.engine.arbiter.add(socket, rig.cluster.workers["a"], "")
    assert "stay on b" in rig.submit(socket, on="a").error.text


def test_its_waiting_users_follow_it_when_it_is_made_again():
    rig = Rig("a")
    socket = rig.submit()
    rig.finish(socket, stays=True)
    users = [rig.submit(socket) for _ in range(3)]
    rig.join("b")
    rig.kill("a")
    rig.finish(socket, stays=True)
    rig.pass_time(0.25)
    for each in users:
        rig.finish(each)
    assert all(holders(each) == {"b"} for each in users)


def test_tasks_that_wait_leave_room_for_any_number_of_children():
    rig = Rig("a")
    parents = []
    for depth in range(40):
        parents.append(rig.submit(depth=depth))
        assert state(parents[-1]) == "running"
        rig.say(rig.cluster.workers["a"], Seceded(parents[-1].key))
    rig.finish(parents.pop())
    rig.join("b")
    rig.kill("a")
    assert all(state(each) in ("queued", "running") for each in parents)


def test_a_task_fails_if_the_only_worker_with_its_resource_stays_out_of_room():
    rig = Rig("plain")
    rig.say(rig.join("gpu", GPU=1), Health(paused="full", stalled=True, out_of_room=True))
    task = rig.submit(resources={"GPU": 1})
    rig.pass_time(rig.cluster.settings.full_timeout + 1)
    assert task.error.cause is Cause.NO_ROOM


def test_a_task_that_does_not_fit_is_not_kept_for_a_larger_worker_that_lacks_its_resource():
    rig = Rig()
    rig.join("large").memory_limit *= 2
    small, task = rig.join("small", GPU=1), rig.submit(resources={"GPU": 1})
    rig.say(small, Erred(task.key, Failure(Cause.MEMORY, "does not fit")))
    assert task.error.cause is Cause.MEMORY


def test_a_shunned_worker_is_taken_back_for_a_task_that_needs_its_resource():
    rig = Rig("plain")
    rig.engine.membership.shun(rig.join("gpu", GPU=1))
    task = rig.submit(resources={"GPU": 1})
    rig.pass_time(1)
    assert where(task) == "gpu"


def test_distinct_amounts_share_few_queues_and_one_that_fits_nowhere_blocks_none():
    rig = Rig()
    rig.join("a", MEM=700)
    too_large = rig.submit(resources={"MEM": 701})
    tasks = [rig.submit(resources={"MEM": 600 + n}) for n in range(100)]
    assert len(rig.engine.reservations._queues) == 2
    for task in tasks:
        assert state(task) == "running"
        rig.finish(task)
    rig.join("b", MEM=800)
    rig.pass_time(0.25)
    assert where(too_large) == "b"


def test_tasks_with_a_resource_wait_for_the_holder_of_their_inputs_unless_copying_is_sooner():
    for size, moved in (2 * GIB, False), (MIB, True):
        rig = Rig()
        rig.join("a", GPU=1), rig.join("b", GPU=1)
        parts = [rig.submit(on="a") for _ in range(2)]
        for part in parts:
            rig.finish(part, size=size)
        first, second = (rig.submit(part, resources={"GPU": 1}) for part in parts)
        assert (where(first), state(second)) == ("a", "running" if moved else "reserving")
        rig.finish(first)
        assert where(second) == ("b" if moved else "a")


def test_what_is_learnt_of_a_task_leaves_its_options_as_they_were():
    rig = Rig("small")
    task = rig.submit(retries=1)
    options = task.task.options
    rig.join("large").memory_limit *= 2
    for cause in Cause.MEMORY, Cause.RAISED:
        rig.say(task.task.worker, Erred(task.key, Failure(cause, "failed")))
        assert where(task) == "large" and task.task.options is options
    rig.say(task.task.worker, Erred(task.key, Failure(Cause.RAISED, "failed")))
    assert state(task) == "failed"


def test_a_gang_that_can_never_fit_does_not_wait_for_a_resource_that_it_does_not_want():
    rig = Rig()
    rig.join("a", GPU=1)
    rig.submit(resources={"GPU": 1})
    ranks = gang(rig, "a", "a")
    rig.pass_time(GANG_SECONDS + 1)
    assert all("all at once" in each.error.text for each in ranks)


def test_a_task_with_several_slots_keeps_others_off_them():
    rig = Rig()
    worker = rig.join("a", slots=4)
    worker.all_slots = 4
    rig.engine.membership.fit_slots(worker)
    first, second = (rig.submit(resources={"slots": 3}) for _ in range(2))
    assert (where(first), state(second), worker.slots) == ("a", "reserving", 2)
    rig.finish(first)
    assert (where(second), worker.slots) == ("a", 2)
    rig.finish(second)
    assert worker.slots == rig.cluster.slots == 4


@pytest.mark.parametrize("slots", [1, 4])
def test_a_task_that_waits_for_its_child_gives_up_all_its_slots(slots):
    rig = Rig()
    worker = rig.join("a", slots=4)
    worker.all_slots = 4
    rig.engine.membership.fit_slots(worker)
    parent, child = rig.submit(resources={"slots": slots}), rig.submit(resources={"slots": 4})
    assert state(child) == "reserving"
    rig.say(worker, Seceded(parent.key))
    assert (where(child), worker.slots) == ("a", 1)
    rig.finish(child)
    assert worker.slots == 4
    rig.finish(parent)
    assert worker.slots == rig.cluster.slots == 4
