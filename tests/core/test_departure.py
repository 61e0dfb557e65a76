"""A worker's end, and what the next one in its folder finds."""

import pytest
from msgspec.structs import replace

from slackwater.config.limits import MIB
from slackwater.core.worker import effects, events
from slackwater.protocol import workers as link
from slackwater.protocol.base import Output
from tests.core.node import CHECKSUM, Node
from tests.core.test_admission import Busy


def test_told_to_stop_while_the_scheduler_is_away_it_waits_and_then_hands_over():
    node = Node()
    copy = node.acquire(MIB)
    node.tell(events.Signal.DISCONNECTED, events.Signal.TERMINATED)
    node.finish_writes()
    node.wait(20)
    assert not node.take(effects.Exit)
    assert copy.key in node.connect(scheduler=2) and node.greeting[-1].health.draining
    node.tell(link.Free([(copy.key, copy.number)]), link.Stop())
    assert node.take(effects.Exit)


def test_it_writes_its_results_out_while_nobody_takes_them_and_goes_on_waiting():
    node = Node()
    copy = node.acquire(MIB)
    node.tell(events.Signal.TERMINATED)
    node.wait(6)
    node.finish_writes()
    assert copy.disk >= 0 and not node.take(effects.Exit)


def test_with_nothing_to_hand_over_it_does_not_wait():
    node = Node()
    node.tell(events.Signal.DISCONNECTED, events.Signal.TERMINATED)
    assert node.take(effects.Exit)


def test_it_waits_no_longer_than_drain_timeout():
    node = Node(drain_timeout=10)
    node.acquire(MIB)
    node.tell(events.Signal.DISCONNECTED, events.Signal.TERMINATED)
    node.wait(10)
    assert [each.left for each in node.take(effects.Exit)] == [1]


def test_a_dismissed_worker_says_what_may_be_only_in_its_folder():
    for told, expected in (link.Stop(), 0), (link.Stop(True), 1), (events.Signal.DISCONNECTED, 1):
        node = Node(drain_timeout=10)
        node.spill(node.acquire(MIB))
        node.tell(events.Signal.DISMISSED, told)
        node.wait(10)
        assert node.take(effects.Exit)[0] == effects.Exit(in_folder=expected)


def test_it_says_which_tasks_it_kills_at_drain_timeout():
    node = Busy(slots=1)
    node.run(1), node.run(2)
    node.tell(events.Signal.DISMISSED)
    node.wait(60)
    assert [each.killed for each in node.take(effects.Exit)] == [1]
    assert [each.key for each in node.take(Output)] == [1]


@pytest.mark.parametrize("then", [events.Signal.TERMINATED, events.Signal.REPLACED])
def test_sigterm_waits_for_a_long_task_and_saves_results_meanwhile(then):
    node = Busy(slots=1)
    copy = node.acquire(MIB)
    node.run(1)
    node.tell(events.Signal.TERMINATED, then)
    node.wait(31)
    node.finish_writes()
    assert copy.disk >= 0
    node.wait(200)
    assert not node.take(effects.Exit)
    node.finishes(0)
    node.wait(50)  # for its result to be taken
    assert not node.take(effects.Exit)
    node.wait(11)
    node.finish_writes()
    assert node.take(effects.Exit)[0].killed == 0


def store_a_part(node, copies, turn):
    node.tell(events.PartStored(copies[0].key, turn))


def hand_one_over(node, copies, turn):
    node.tell(link.Free([(copies[turn].key, copies[turn].number)]))


def store_a_part_again(node, copies, _):
    store_a_part(node, copies, 0)


@pytest.mark.parametrize(
    ("signal", "settings", "step", "seconds"),
    [
        (events.Signal.TERMINATED, {}, store_a_part, 4 * 25 + 60),
        (events.Signal.TERMINATED, {}, hand_one_over, 4 * 25 + 60),
        (events.Signal.TERMINATED, {}, store_a_part_again, 25 + 60),
        (events.Signal.TERMINATED, {"drain_timeout": 60}, store_a_part, 60),
        (events.Signal.DISMISSED, {}, store_a_part, 60),
    ],
)
def test_sigterm_waits_for_as_long_as_the_handover_advances(signal, settings, step, seconds):
    node = Node(**settings)
    copies = [node.acquire(MIB) for _ in range(5)]
    for copy in copies:
        node.spill(copy)
    node.tell(signal)
    waited = 0
    while not node.take(effects.Exit):
        node.wait(1)
        if (waited := waited + 1) in (25, 50, 75, 100):
            step(node, copies, waited // 25 - 1)
    assert seconds <= waited <= seconds + 1


def test_sigusr1_ends_the_wait_for_a_task():
    node = Busy(slots=1)
    node.run(1)
    node.tell(events.Signal.TERMINATED)
    node.wait(100)
    node.tell(events.Signal.DISMISSED)
    node.wait(61)
    assert node.take(effects.Exit)[0].killed == 1


def test_it_does_not_wait_for_a_task_that_nobody_wants():
    node = Busy(slots=1)
    node.run(1)
    node.tell(events.Signal.TERMINATED)
    node.machine.assigned[1].abandoned = True
    node.wait(61)
    assert node.take(effects.Exit)


def test_it_says_once_that_nobody_takes_its_results():
    node = Node()
    node.acquire(MIB)
    node.tell(events.Signal.TERMINATED)
    node.wait(20)
    assert [each.results for each in node.take(effects.Stranded)] == [1]


def test_what_nobody_can_take_is_written_out_and_offered_by_the_next_worker():
    node = Node()
    keys = {node.acquire(size).key for size in (100, 5_000, MIB)}
    node.tell(events.Signal.TERMINATED, link.Stop())
    assert not node.take(effects.Exit)
    node.finish_writes()
    assert node.take(effects.Exit)
    rows = [replace(each.copy, number=0) for each in node.take(effects.Catalogue)]
    successor = Node(found=rows)
    assert successor.connect(scheduler=1).keys() == keys
    assert successor.store.disk.used == node.store.disk.used


def test_what_was_found_is_checked_in_idle_time():
    copy = effects.Copy(5, MIB, CHECKSUM, disk=0)
    node = Node(found=[copy])
    assert node.take(effects.Check) == [effects.Check(copy, offset=-1, disk=0)]
    node.tell(events.Checked(copy, in_memory=True, on_disk=False))
    assert node.take(link.Damaged) and not node.store.copies


def test_stale_rows_of_a_catalogue_are_left_out():
    newest = effects.Copy(5, MIB, CHECKSUM, disk=0)
    same_key = effects.Copy(5, MIB, CHECKSUM + 1, disk=2 * MIB)
    overlapping = effects.Copy(6, MIB, CHECKSUM, disk=MIB // 2)
    node = Node(found=[newest, same_key, overlapping], spill_limit=8 * MIB)
    assert node.store.copies == {5: newest}
    assert node.take(effects.Punch)[0].offset == MIB


def test_a_lower_limit_keeps_what_was_found_and_takes_no_more():
    found = [effects.Copy(100 + at, MIB, CHECKSUM, disk=2 * at * MIB) for at in range(4)]
    node = Node(found=found, spill_limit=3 * MIB)
    assert len(node.store.copies) == 4 and not node.take(effects.Uncatalogue)
    assert node.store.disk.room == 0 and node.store.disk.reserve(MIB, packed=False) is None
    node.tell(*(events.Checked(check.copy, True, True) for check in node.take(effects.Check)))
    node.tell(link.Free([(copy.key, copy.number) for copy in found[:2]]))
    assert node.spill(node.acquire(MIB)).disk >= 0


def test_a_disk_that_refuses_writes_is_tried_until_the_deadline():
    node = Node(drain_timeout=10)
    node.acquire(MIB)
    node.tell(events.Signal.TERMINATED, link.Stop())
    for _ in range(5):
        assert node.finish_writes(effects.DISK_FULL) and not node.take(effects.Exit)
        node.wait(2.1)
    node.finish_writes(effects.DISK_FULL)
    assert node.take(effects.Exit)[0] == effects.Exit(1, effects.DISK_FULL, left=1)


def test_a_disk_that_is_still_writing_at_the_deadline_is_waited_for():
    node = Node(drain_timeout=0)
    keys = {node.acquire(20 * MIB).key for _ in range(3)}
    node.tell(events.Signal.TERMINATED)
    for write in node.take(effects.Write):
        node.wait(4)
        assert not node.take(effects.Exit)
        node.tell(events.Written(write.copy, ""))
    assert node.take(effects.Exit)
    assert {each.copy.key for each in node.take(effects.Catalogue)} == keys


def test_a_result_that_comes_during_the_last_write_is_written_too():
    node = Node()
    node.store.put_on_disk(first := node.acquire(MIB))
    node.tell(events.Signal.TERMINATED, link.Stop())
    late = node.acquire(MIB)
    assert node.finish_writes() == [first] and not node.take(effects.Exit)
    assert node.finish_writes() == [late]
    assert node.take(effects.Exit)[0] == effects.Exit(0, "")


def test_a_busy_worker_gives_freed_blocks_back_once_the_disk_runs_short():
    node = Busy(slots=1)
    node.spill(copy := node.acquire(8 * MIB))
    node.run(1)
    node.tell(link.Free([(copy.key, copy.number)]))
    node.wait(2)
    assert node.store.disk.warm == 8 * MIB
    node.tell(events.Rates(0, 0, disk_free=MIB))
    node.wait(2)
    assert node.store.disk.warm == 0
