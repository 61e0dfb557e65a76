"""What was made from a lost result is given up only once it is known that it can be redone."""

import pytest
from core.graph_rig import Rig, copy_of, holders, state, told_finished

from slackwater.core.scheduler.trials import PATIENCE_SECONDS
from slackwater.protocol.base import Cause

FIRST, SECOND = 111, 222  # two generations' checksums


def model_of_a_sample_and_a_released_table(reads_table=False):
    """The sample is on a, and the model on b."""
    rig = Rig("a")
    sample = rig.made(checksum=FIRST)
    rig.join("b"), rig.join("c")
    table = rig.made(checksum=FIRST, on="c")
    if reads_table:
        rig.collect(table)
    model = rig.made(table, sample, on="b")
    rig.release(table)
    return rig, sample, table, model


@pytest.mark.parametrize("table_fails", ["raises", "differs"])
@pytest.mark.parametrize("comes_back", [False, True])
def test_a_result_stands_if_its_other_input_can_not_be_made_again(table_fails, comes_back):
    rig, sample, table, model = model_of_a_sample_and_a_released_table(reads_table=True)
    original = copy_of(sample)
    rig.freeze("a") if comes_back else rig.kill("a")
    rig.finish(sample, SECOND)
    rig.pass_time(1)
    rig.raise_in(table) if table_fails == "raises" else rig.finish(table, SECOND)
    rig.pass_time(3 * PATIENCE_SECONDS)
    if comes_back:
        rig.join("a", holding=[original])
        assert (sample.ready, sample.checksum) == (True, FIRST)
    else:
        assert sample.error.cause is Cause.DIVERGED
    assert (model.ready, holders(model), table.holds) == (True, {"b"}, 0)


def test_it_is_redone_once_its_other_input_has_been_made_again():
    rig, sample, table, model = model_of_a_sample_and_a_released_table()
    rig.kill("a")
    rig.finish(sample, SECOND)
    rig.pass_time(1)
    assert (model.ready, state(sample), state(table)) == (True, "missing", "running")
    rig.finish(table, FIRST)
    rig.pass_time(1)
    assert state(table) == "released"  # as all such inputs together might not fit
    rig.finish(sample, SECOND)
    rig.finish(table, FIRST)
    assert (sample.checksum, state(model), holders(model)) == (SECOND, "running", set())


def test_two_inputs_that_both_differ_do_not_wait_for_each_other():
    rig, sample, table, model = model_of_a_sample_and_a_released_table()
    rig.kill("a")
    for _ in range(5):
        for each in sample, table:
            if state(each) == "running":
                rig.finish(each, SECOND)
        rig.pass_time(1)
    assert (sample.checksum, table.checksum, state(model)) == (SECOND, SECOND, "running")
    assert not table.holds


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_users_result_stands_for_a_while_if_its_inputs_holder_may_be_back(comes_back):
    rig = Rig("a")
    original = copy_of(sample := rig.made(checksum=FIRST))
    rig.join("b")
    model = rig.made(sample, on="b")
    rig.freeze("a")
    rig.finish(sample, SECOND)
    rig.pass_time(PATIENCE_SECONDS - 1)
    if comes_back:
        rig.join("a", holding=[original])
        rig.pass_time(PATIENCE_SECONDS)
        assert (sample.checksum, holders(model)) == (FIRST, {"b"})
    else:
        rig.pass_time(2)
        rig.finish(sample, SECOND)
        assert (sample.checksum, state(model)) == (SECOND, "running")


def two_results_on_a():
    rig = Rig("a")
    first, second = rig.made(checksum=FIRST), rig.made(checksum=FIRST)
    for name in "bcd":
        rig.join(name)
    return rig, first, second


def test_a_new_generation_waits_only_for_its_own_owed_tasks():
    rig, first, second = two_results_on_a()
    slow, quick = rig.made(first, on="b"), rig.made(second, on="c")
    rig.kill("a")
    rig.finish(first, SECOND), rig.finish(second, SECOND)
    of_first, of_second = rig.made(first, on="d"), rig.made(second, on="d")
    assert not {of_first.key, of_second.key} & {*told_finished(rig.session)}
    rig.finish(quick)
    assert {of_first.key, of_second.key} & {*told_finished(rig.session)} == {of_second.key}
    rig.finish(slow)
    assert of_first.key in told_finished(rig.session)


def test_it_waits_for_a_task_that_was_undone_already_for_another_input():
    rig, first, second = two_results_on_a()
    written = rig.made(first, second, on="b")
    rig.kill("a")
    rig.finish(first, SECOND), rig.finish(second, SECOND)
    rig.pass_time(1)  # as each was on trial for lack of the other
    rig.finish(first, SECOND), rig.finish(second, SECOND)
    later = rig.made(second, on="d")
    assert later.key not in told_finished(rig.session)
    rig.finish(written)
    assert later.key in told_finished(rig.session)


@pytest.mark.xfail(strict=True, reason="its copies go before its task has run again")
def test_a_result_stands_if_its_own_task_fails_the_second_time():
    rig = Rig("a")
    sample = rig.made(checksum=FIRST)
    rig.join("b")
    model = rig.made(sample, on="b")
    rig.kill("a")
    rig.finish(sample, SECOND)
    rig.raise_in(model)
    assert model.ready


def manifest_of_a_released_sample():
    rig = Rig("a")
    sample = rig.made(checksum=FIRST)
    manifest = rig.made(sample)
    rig.release(sample)
    rig.join("b")
    return rig, sample, manifest, copy_of(manifest)


@pytest.mark.parametrize("is_back_first", [False, True])
def test_a_held_result_outlives_a_pause_though_its_released_input_differs(is_back_first):
    rig, sample, manifest, original = manifest_of_a_released_sample()
    rig.freeze("a")
    if is_back_first:
        rig.join("a", holding=[original])
        rig.pass_time(1)
        assert not manifest.ready  # the sample's task may be half way through its files
    rig.finish(sample, SECOND)
    rig.pass_time(1)
    if not is_back_first:
        rig.join("a", holding=[original])
    assert (manifest.ready, manifest.checksum) == (True, original.checksum)
    assert (sample.checksum, state(sample)) == (FIRST, "released")


def test_the_holder_of_a_descendant_is_awaited_only_until_its_process_is_seen_to_end():
    rig, sample, _, _ = manifest_of_a_released_sample()
    rig.hang_up("a")
    rig.finish(sample, SECOND)
    rig.pass_time(2)
    (process,) = rig.engine.failures.suspects()
    rig.engine.failures.absences.process_ended(process)
    rig.pass_time(1)
    rig.finish(sample, SECOND)
    assert sample.checksum == SECOND


def test_a_result_that_is_away_for_long_stands_if_one_of_its_inputs_has_been_read():
    rig = Rig("a")
    read, unread = rig.made(), rig.made()
    joined = rig.made(read, unread)
    rig.collect(read)
    rig.release(read, unread)
    original, other = copy_of(joined), rig.join("b")
    rig.freeze("a")
    for _ in range(round(3 * PATIENCE_SECONDS)):
        for task in list(other.assigned.values()):
            rig.finish(task.result, SECOND)
        rig.pass_time(1)
    rig.join("a", holding=[original])
    assert (joined.ready, joined.checksum) == (True, original.checksum)
