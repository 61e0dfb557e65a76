"""Results that come out differently the second time, or can't be made again at all."""

import pytest
from core.graph_rig import Rig, copy_of, holders, sent, state
from msgspec.structs import replace

from slackwater.core.replicas.tuning import RECEIVERS, TREE_BYTES
from slackwater.core.scheduler.base.tuning import FAILED_RELAY_SECONDS, RETURN_SECONDS
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Collected
from slackwater.protocol.workers import Damaged, Fetched, Locate, Source

FIRST, SECOND = 111, 222  # two generations' checksums


def model_on_a(checksum=FIRST):
    rig = Rig("a")
    model = rig.made(checksum=checksum)
    rig.join("b")
    return rig, model


def test_a_result_made_from_stale_inputs_is_thrown_away_and_made_again():
    rig, model = model_on_a()
    score = rig.submit(model, on="b")
    rig.finish(score, basis=SECOND)
    assert (state(score), score.checksum) == ("running", 0)
    assert [key for key, _ in rig.cluster.workers["b"].struck] == [score.key]


def test_a_copy_of_another_generation_is_not_put_on_record():
    rig, model = model_on_a()
    late = rig.join("c", holding=[replace(copy_of(model), checksum=SECOND)])
    assert (holders(model), late.struck) == ({"a"}, [(model.key, 1)])
    rig.join("d", holding=[copy_of(model)])
    assert holders(model) == {"a", "d"}


def test_an_answer_waits_for_the_disk_if_the_client_holds_other_keys():
    rig, model = model_on_a()
    score = rig.made(model)
    assert rig.collect(score) is None
    assert score.delivered
    rig.history.take()
    after_disk = rig.history.confirm(rig.history.taken)
    assert any(isinstance(message, Collected) for _, message in after_disk)


def test_an_answer_goes_at_once_if_the_client_holds_nothing_else():
    rig, model = model_on_a()
    assert rig.collect(model).final


def test_what_came_from_an_old_generation_is_redone():
    rig = Rig("a")
    rig.waits = False
    model = rig.made(checksum=FIRST)
    rig.join("b")
    score = rig.made(model, on="b")
    rig.kill("a")
    rig.finish(model, SECOND)
    assert (model.checksum, state(score), holders(score)) == (SECOND, "running", set())


@pytest.mark.parametrize("how", ["collected", "waited for and released"])
def test_a_new_generation_is_refused_once_a_user_has_something_of_the_old(how):
    rig, model = model_on_a()
    written = rig.made(model, on="b")
    rig.collect(written) if how == "collected" else rig.release(written)
    rig.kill("a")
    rig.finish(model, SECOND)
    rig.pass_time(rig.cluster.settings.worker_timeout + 1)
    assert model.error.cause is Cause.DIVERGED


def test_other_bytes_with_the_same_meaning_are_no_new_generation():
    rig = Rig("a")
    rig.finish(masked := rig.submit(), FIRST, meaning=7)
    rig.join("b")
    rig.collect(total := rig.made(masked, on="b"))
    rig.kill("a")
    rig.finish(masked, SECOND, meaning=7)
    rig.engine.generations.seen_as(masked, FIRST)
    assert (masked.ready, masked.checksum, total.ready) == (True, SECOND, True)


def test_a_generation_that_users_disagree_on_is_never_revived():
    rig, model = model_on_a()
    copy = copy_of(model)
    rig.engine.generations.seen_as(model, SECOND)
    rig.join("c", holding=[copy])
    assert model.error.cause is Cause.DIVERGED


@pytest.fixture(params=["differs", "raises"])
def second_run(request):
    return lambda rig, it: (
        rig.finish(it, SECOND) if request.param == "differs" else rig.raise_in(it)
    )


def test_an_irreplaceable_result_waits_for_its_frozen_holder(second_run):
    rig, model = model_on_a()
    rig.collect(model)
    original = copy_of(model)
    rig.freeze("a")
    second_run(rig, model)
    assert (state(model), model.error) == ("missing", None)
    back = rig.join("a", holding=[original])
    assert (model.ready, model.checksum, back.struck) == (True, FIRST, [])


@pytest.mark.parametrize("seen_to_end", [False, True])
def test_a_closed_link_is_waited_for_unless_its_process_has_ended(second_run, seen_to_end):
    rig, model = model_on_a()
    rig.collect(model)
    rig.hang_up("a")
    second_run(rig, model)
    (process,) = rig.engine.failures.suspects()
    if seen_to_end:
        rig.engine.failures.absences.process_ended(process)
    settings = rig.cluster.settings
    rig.pass_time(settings.worker_timeout + 1 if seen_to_end else settings.holder_timeout - 1)
    assert state(model) == ("failed" if seen_to_end else "missing")


def test_the_wait_does_not_run_out_while_the_scheduler_is_cut_off_from_everyone(second_run):
    rig, model = model_on_a()
    rig.collect(model)
    rig.hang_up("a"), rig.hang_up("b")
    rig.pass_time(2 * RETURN_SECONDS)
    rig.join("b")
    second_run(rig, model)
    assert state(model) == "missing"


def test_a_holder_that_returns_late_takes_the_failure_back(second_run):
    rig, model = model_on_a()
    rig.collect(model)
    original = copy_of(model)
    rig.freeze("a")
    score = rig.submit(model)
    second_run(rig, model)
    assert rig.engine.failures.absences.give_up("a") == ["a"]
    rig.pass_time(1)
    assert (state(model), state(score)) == ("failed", "failed")
    rig.join("a", holding=[original])
    assert (holders(model), model.error, state(score)) == ({"a"}, None, "running")


def test_a_result_waits_for_its_holder_when_it_is_its_ancestor_that_can_not_be_made(second_run):
    rig, data = model_on_a()
    model = rig.made(data, on=None)
    rig.release(data)
    rig.collect(model)
    original = copy_of(model)
    rig.freeze("a")
    second_run(rig, data)
    assert state(model) == "missing"
    rig.join("a", holding=[original])
    assert holders(model) == {"a"}


def fail_to_read(rig, result, seconds):
    for _ in range(int(seconds / 4) + 1):
        rig.engine.reachability.unreadable(rig.cluster.workers["a"], result.key)
        rig.pass_time(4)


def test_an_unreachable_last_copy_is_kept_while_another_is_made():
    rig, model = model_on_a()
    fail_to_read(rig, model, FAILED_RELAY_SECONDS)
    assert (model.task.worker.name, holders(model)) == ("b", {"a"})
    rig.finish(model, FIRST)
    assert holders(model) == {"a", "b"}
    assert rig.collect(model).values[0].source == "b:1"


@pytest.mark.parametrize("whose", ["its own", "a released input's"])
def test_an_unreachable_copy_is_awaited_before_a_side_effect_is_repeated(whose):
    rig = Rig("a")
    result = billed = rig.submit()
    rig.finish(billed, had_effect=True, sent=True)
    if whose != "its own":
        result = rig.made(billed)
        rig.release(billed)
    rig.join("b")
    fail_to_read(rig, result, rig.cluster.settings.holder_timeout - 10)
    assert result.ready and not rig.cluster.workers["b"].assigned
    fail_to_read(rig, result, 20)
    assert billed.task.worker.name == "b"


def test_an_unreachable_original_stands_if_it_can_not_be_made_again(second_run):
    rig, model = model_on_a()
    fail_to_read(rig, model, FAILED_RELAY_SECONDS)
    second_run(rig, model)
    assert (model.ready, model.checksum, holders(model)) == (True, FIRST, {"a"})
    assert not rig.cluster.workers["a"].struck


def test_a_result_is_not_made_again_on_top_of_its_only_copy():
    rig = Rig("a", "b")
    model = rig.made(on="a")
    reader = rig.submit(model, on="b")
    fail_to_read(rig, model, 300)
    assert rig.engine.reachability.give_up(rig.cluster.workers["a"])
    fail_to_read(rig, model, 8)
    assert model.ready and not rig.cluster.workers["a"].assigned
    assert reader.error.cause is Cause.LOST  # in the end its reader gives up, but the copy stays
    assert not sent(rig.session, Collected)


def test_a_reader_waits_for_the_only_copy_until_the_holder_timeout():
    rig = Rig("a", "b")
    model = rig.made(on="a")
    reader = rig.submit(model, on="b")
    fail_to_read(rig, model, 176)
    assert reader.error is None
    assert rig.engine.reachability.awaited() == {rig.cluster.workers["a"]: [model]}
    fail_to_read(rig, model, 20)
    assert reader.error.cause is Cause.LOST and model.holders


@pytest.mark.parametrize("end", ["read", "damaged", "given up", "restarted without it"])
def test_a_copy_that_is_set_aside_is_awaited_until_its_fate_is_known(second_run, end):
    rig, model = model_on_a()
    rig.collect(model)
    holder, original = rig.cluster.workers["a"], copy_of(model)
    rig.say(holder, Damaged(model.key, model.holders[holder], True, FIRST))
    second_run(rig, model)
    rig.pass_time(rig.cluster.settings.holder_timeout - 10)
    assert state(model) == "missing"
    if end == "read":
        rig.say(holder, Fetched(model.key, original.copy + 1, FIRST, model.size))
    elif end == "damaged":
        rig.say(holder, Damaged(model.key, 0))
    elif end == "given up":
        assert rig.engine.failures.absences.give_up_unreadable(holder)
    else:
        rig.join("a")
    rig.pass_time(1)
    assert model.ready if end == "read" else state(model) == "failed"


def test_a_task_that_is_cancelled_while_it_must_run_again_is_let_go():
    rig = Rig("a")
    rig.waits = False
    model = rig.made(checksum=FIRST)
    rig.join("b")
    written = rig.made(model, on="b")
    rig.kill("a")
    rig.finish(model, SECOND)
    assert state(written) == "running"
    rig.cancel(written)
    assert state(written) == "released"


def test_an_answer_goes_at_once_if_the_disk_already_says_that_its_inputs_were_delivered():
    rig, model = model_on_a()
    rig.collect(model)
    assert rig.collect(rig.made(model)) is None
    rig.history.take()
    rig.history.confirm(rig.history.taken)
    assert rig.collect(rig.made(model)).final


def test_an_earlier_holder_is_waited_for_when_the_last_is_gone(second_run):
    rig, model = model_on_a()
    rig.collect(model)
    original = copy_of(model)
    rig.join("c", holding=[original])
    rig.freeze("a")
    rig.kill("c")
    second_run(rig, model)
    rig.pass_time(2 * RETURN_SECONDS)
    assert state(model) == "missing"
    rig.join("a", holding=[original])
    assert (holders(model), model.error) == ({"a"}, None)


def test_a_broadcast_ends_with_a_result_that_is_released_while_it_is_made_again():
    rig = Rig("a")
    rig.finish(model := rig.submit(), size=TREE_BYTES)
    receiver = rig.join("b")
    readers = [rig.submit(model, on="b") for _ in range(RECEIVERS + 1)]
    fail_to_read(rig, model, FAILED_RELAY_SECONDS)
    rig.say(receiver, Locate(key := model.key, model.checksum))
    assert not model.ready and sent(receiver, Source)[-1].turn
    for each in (*readers, model):
        rig.cancel(each)
        rig.release(each)
    rig.pass_time(1)
    assert rig.cluster.result(key) is None
    rig.kill("b")  # which ends its fetch
    assert not receiver.incoming


def held_results_of_a_sample():
    """The sample and the model are on a, and the score on b."""
    rig = Rig("a")
    sample = rig.made(checksum=FIRST)
    model = rig.made(sample)
    rig.join("b")
    return rig, sample, model, rig.made(sample, on="b")


def test_a_copy_that_is_out_of_reach_stands_though_its_input_writes_and_differs():
    rig, sample, model, score = held_results_of_a_sample()
    rig.release(sample)
    fail_to_read(rig, model, FAILED_RELAY_SECONDS)
    assert not model.ready
    rig.finish(sample, SECOND, had_effect=True)
    assert (model.ready, model.error, holders(model)) == (True, None, {"a"})
    assert (score.ready, score.error) == (True, None)


def test_so_does_what_was_made_only_from_results_that_stand():
    rig, sample, model, score = held_results_of_a_sample()
    inner, mixed = rig.made(score, on="b"), rig.made(score, sample, on="b")
    after_inner, after_mixed = rig.submit(inner, on="c"), rig.submit(mixed, on="c")
    rig.release(sample, inner, mixed)
    fail_to_read(rig, model, FAILED_RELAY_SECONDS)
    rig.finish(sample, SECOND, had_effect=True)
    assert (inner.ready, inner.error, after_inner.error) == (True, None, None)
    assert after_mixed.error.cause is Cause.DIVERGED
