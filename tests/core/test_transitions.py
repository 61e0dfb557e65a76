"""A task's life, by example. Every step also checks the scheduler's invariants."""

from unittest.mock import ANY

import pytest
from core.graph_rig import Rig, holders, sent, state

from slackwater.config.limits import MIB
from slackwater.core.scheduler.tasks import transitions
from slackwater.core.state.records import DONE, QUEUED
from slackwater.protocol.base import Cause
from slackwater.protocol.workers import Recall, Returned


def test_a_task_waits_for_its_input_runs_finishes_and_is_forgotten():
    rig = Rig()
    source = rig.submit()
    total = rig.submit(source)
    assert (state(source), state(total)) == ("queued", "waiting")
    rig.join("a")
    assert (state(source), state(total)) == ("running", "waiting")
    rig.finish(source)
    assert (state(source), state(total)) == ("finished", "running")
    rig.finish(total)
    rig.release(source)
    assert (state(source), holders(source)) == ("released", set())  # kept, to make `total` again
    rig.release(total)
    assert (state(source), state(total)) == ("forgotten", "forgotten")
    assert not rig.cluster.tasks


def test_a_lost_result_is_made_again_from_its_released_ancestors():
    rig = Rig("a")
    total = rig.made(source := rig.made())
    rig.release(source)
    rig.join("b")
    rig.kill("a")
    assert (state(source), state(total)) == ("running", "waiting")
    rig.finish(source)
    rig.finish(total)
    assert (state(source), holders(total)) == ("released", {"b"})


def test_a_failure_reaches_all_that_waits_for_it():
    rig = Rig("a")
    last = rig.submit(rig.submit(first := rig.submit()))
    rig.raise_in(first)
    assert state(last) == "failed"
    assert last.error.task == first.name


def test_a_running_task_that_is_released_may_finish():
    rig = Rig("a")
    writer = rig.submit()
    rig.release(writer)
    assert state(writer) == "running"
    assert sent(rig.cluster.workers["a"], Recall) == [Recall([writer.key], stop=False, runs=ANY)]
    rig.finish(writer)
    assert state(writer) == "forgotten"


def test_a_released_task_that_had_not_started_is_given_back_and_forgotten():
    rig = Rig("a")
    rig.release(writer := rig.submit())
    rig.say(rig.cluster.workers["a"], Returned([writer.key]))
    assert state(writer) == "forgotten"


@pytest.mark.parametrize("why", ["cancelled", "client gone"])
def test_only_a_cancellation_or_its_clients_end_stops_a_running_task(why):
    rig = Rig("a")
    writer = rig.submit()
    if why == "cancelled":
        rig.cancel(writer)
    else:
        rig.release(writer)
        del rig.cluster.sessions[rig.session.number]
        rig.pass_time(0.25)
    assert sent(rig.cluster.workers["a"], Recall)[-1] == Recall(
        [writer.key], stop=True, deserted=why == "client gone", runs=ANY
    )
    assert not rig.cluster.workers["a"].assigned


def test_a_cancelled_input_is_freed_but_can_be_made_again_for_what_came_from_it():
    rig = Rig("a")
    total = rig.made(source := rig.made())
    unfinished = rig.submit(source)
    rig.cancel(source)
    assert unfinished.error.cause is Cause.CANCELLED
    assert not holders(source)
    rig.join("b")
    rig.kill("a")
    rig.finish(source)
    assert rig.collect(source).failure.cause is Cause.CANCELLED
    assert rig.submit(source).error.cause is Cause.CANCELLED
    rig.finish(total)
    assert (holders(source), holders(total)) == (set(), {"b"})


def exchange_of_two_blocks(rig):
    blocks = [rig.made(on="a"), rig.made(on="b")]
    parts = rig.submit(*blocks, sections=[0, 1, 2]).task.results
    rig.release(*blocks)
    assert state(parts[0]) == "running"  # it is being measured, in no slot
    rig.engine.generations.finish_exchange(parts[0].task, [MIB, 2 * MIB, 3 * MIB])
    rig.settle()
    return blocks, parts


def test_an_exchange_has_several_results_and_keeps_its_inputs_while_any_is_needed():
    rig = Rig("a", "b")
    blocks, parts = exchange_of_two_blocks(rig)
    assert [(part.ready, part.size // MIB) for part in parts] == [(True, 1), (True, 2), (True, 3)]
    assert len({part.checksum for part in parts}) == 3
    reader = rig.submit(parts[1])
    rig.release(*parts)
    assert all(block.ready for block in blocks)
    rig.finish(reader)
    assert not any(each.ready for each in [*blocks, *parts])
    rig.release(reader)
    assert not rig.cluster.tasks and not rig.cluster.further_results


def test_a_move_that_is_not_in_the_table_is_refused():
    rig = Rig("a")
    result = rig.made()
    assert QUEUED not in transitions.ALLOWED[DONE]
    with pytest.raises(KeyError):
        rig.engine.states.book(result.task)


@pytest.mark.parametrize(("field", "value"), [("refs", 5), ("children", 0), ("ready", False)])
def test_validation_notices_a_wrong_record(field, value):
    rig = Rig("a")
    rig.submit(source := rig.made())
    setattr(source, field, value)
    with pytest.raises(AssertionError):
        rig.engine.validate()


def test_validation_notices_a_ready_result_with_no_holder():
    rig = Rig("a")
    rig.submit(source := rig.made())
    rig.cluster.strike_all(source)
    with pytest.raises(AssertionError, match="is nowhere"):
        rig.engine.validate()
