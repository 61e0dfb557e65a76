"""A finished result that a user holds or has written from is never undone. Inner ones are."""

import pytest
from core.graph_rig import Rig, copy_of, holders, sent, state

from slackwater.protocol.base import Cause
from slackwater.protocol.workers import Run

FIRST, SECOND = 111, 222  # two generations' checksums


def model_of_an_inner_sample(is_held=True, had_effect=False, **options):
    """The sample is on a, and the model on b."""
    rig = Rig("a")
    rig.waits = False
    sample = rig.made(checksum=FIRST)
    rig.join("b")
    rig.waits = is_held
    rig.finish(model := rig.submit(sample, on="b", **options), had_effect=had_effect)
    return rig, sample, model


@pytest.mark.parametrize("comes_back", [False, True])
@pytest.mark.parametrize(
    "how", [{}, {"is_held": False, "had_effect": True}, {"is_held": False, "writes": True}], ids=str
)
def test_a_result_stands_if_it_is_held_or_has_written(how, comes_back):
    rig, sample, model = model_of_an_inner_sample(**how)
    original = copy_of(sample)
    rig.freeze("a") if comes_back else rig.kill("a")
    rig.finish(sample, SECOND)
    rig.pass_time(100)
    if comes_back:
        rig.join("a", holding=[original])
        assert (sample.ready, sample.checksum) == (True, FIRST)
    else:
        assert sample.error.cause is Cause.DIVERGED
    assert (model.ready, holders(model)) == (True, {"b"})
    assert [run.key for run in sent(rig.cluster.workers["b"], Run)].count(model.key) == 1


@pytest.mark.parametrize("how", [{"is_held": False}, {"repeatable": True}], ids=str)
def test_an_inner_or_repeatable_result_is_redone(how):
    rig, sample, model = model_of_an_inner_sample(**how)
    rig.kill("a")
    rig.finish(sample, SECOND)
    assert (sample.checksum, state(model), holders(model)) == (SECOND, "running", set())


@pytest.mark.parametrize("differs", [False, True])
def test_a_chain_goes_on_from_an_inner_step_only_with_the_same_inputs(differs):
    rig = Rig("a")
    rig.waits = False
    sample = rig.made(checksum=FIRST)
    rig.finish(chain := rig.submit(sample), progress=b"one step")
    other = rig.join("b")
    rig.kill("a")
    rig.finish(sample, SECOND if differs else FIRST)
    run = sent(other, Run)[-1]
    assert (run.key, run.progress) == (chain.key, b"" if differs else b"one step")


def test_a_held_result_is_not_replaced_though_nobody_has_read_it():
    """It may be one partition of many, which would then be of two versions."""
    rig = Rig("a")
    partition = rig.made(checksum=FIRST)
    rig.join("b")
    rig.kill("a")
    rig.finish(partition, SECOND)
    rig.pass_time(10)
    assert partition.error.cause is Cause.DIVERGED


@pytest.mark.parametrize("is_back_first", [False, True])
def test_an_original_is_kept_but_withheld_once_a_differing_run_has_written(is_back_first):
    rig = Rig("a")
    original = copy_of(model := rig.made(checksum=FIRST))
    rig.join("b")
    rig.freeze("a")
    if is_back_first:
        rig.join("a", holding=[original])
    rig.finish(model, SECOND, had_effect=True)
    if not is_back_first:
        rig.join("a", holding=[original])
    assert (model.error.cause, holders(model)) == (Cause.DIVERGED, {"a"})


def test_a_second_run_is_fenced_once_a_writer_has_followed_the_first():
    rig, folder, _ = model_of_an_inner_sample(had_effect=True)
    rig.kill("a")
    rig.settle()
    assert [(run.key, bool(run.fence)) for run in sent(folder.task.worker, Run)][-1] == (
        folder.key,
        True,
    )


def test_no_run_begins_that_only_an_original_which_is_back_needs():
    rig = Rig("a")
    parts = [rig.made() for _ in range(6)]
    original = copy_of(whole := rig.made(*parts))
    rig.release(*parts)
    other = rig.join("b")
    rig.freeze("a")
    begun = list(other.assigned.values())
    back = rig.join("a", holding=[original])
    for task in begun:
        assert not whole.ready
        rig.finish(task.result)
    rig.pass_time(1)
    assert whole.ready and len(sent(other, Run) + sent(back, Run)) == len(begun) < len(parts)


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
    assert (sample.checksum, sample.ready) == (FIRST, False)


def test_the_holder_of_a_descendant_is_awaited_only_until_its_process_is_seen_to_end():
    rig, sample, manifest, _ = manifest_of_a_released_sample()
    rig.hang_up("a")
    rig.finish(sample, SECOND)
    rig.pass_time(2)
    (process,) = rig.engine.failures.suspects()
    rig.engine.failures.absences.process_ended(process)
    rig.pass_time(rig.cluster.settings.worker_timeout + 1)
    assert manifest.error.cause is Cause.DIVERGED


def test_a_result_that_is_away_for_long_stands_if_one_of_its_inputs_has_been_read():
    rig = Rig("a")
    read, unread = rig.made(), rig.made()
    joined = rig.made(read, unread)
    rig.collect(read)
    rig.release(read, unread)
    original, other = copy_of(joined), rig.join("b")
    rig.freeze("a")
    for _ in range(90):
        for task in list(other.assigned.values()):
            rig.finish(task.result, SECOND)
        rig.pass_time(1)
    rig.join("a", holding=[original])
    assert (joined.ready, joined.checksum) == (True, original.checksum)


def test_nor_does_what_was_lost_with_it_count_once_a_differing_run_has_written():
    rig, sample, manifest, original = manifest_of_a_released_sample()
    rig.freeze("a")
    rig.finish(sample, SECOND, had_effect=True)
    rig.join("a", holding=[original])
    assert manifest.error.cause is Cause.DIVERGED
