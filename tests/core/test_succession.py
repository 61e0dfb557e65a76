"""Who may lead, and when a leader may acknowledge."""

from copy import deepcopy

import pytest

from slackwater.core.scheduler.accounts import keeping
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.succession import (
    LEASE_SECONDS,
    SILENT_BEATS,
    STUCK_BEATS,
    Seen,
    Step,
    Term,
    next_step,
)
from slackwater.core.state.stored import Head
from slackwater.protocol.clients import Goodbye
from tests.core.desk import FollowedDesk

MARK = Head(epoch=5, position=40, cluster=7)


@pytest.mark.parametrize(
    ("head", "has_data", "seen", "step"),
    [
        (MARK, True, Seen("", MARK), Step.CAMPAIGN),
        (Head(6, 1, 7), True, Seen("", MARK), Step.CAMPAIGN),
        (Head(5, 39, 7), True, Seen("", MARK), Step.BEHIND),
        (Head(4, 99, 7), True, Seen("", MARK), Step.BEHIND),
        (Head(), False, Seen("", MARK), Step.BEHIND),
        (Head(), False, Seen("a:1", MARK), Step.FOLLOW),
        (Head(), True, Seen("a:1", MARK), Step.FOREIGN),
        (Head(9, 9, 8), True, Seen("", MARK), Step.FOREIGN),
        (Head(), True, Seen("", None), Step.CAMPAIGN),
        (Head(), False, Seen("", None), Step.WAIT),
    ],
)
def test_only_a_journal_that_has_reached_the_mark_may_lead(head, has_data, seen, step):
    assert next_step(Ancestry(head), has_data, False, seen, vacant_for=1.0) is step


@pytest.fixture
def term():
    term = Term(Ancestry(), chance=4, cluster=7, now=0.0)
    term.joined("link", "b:1", Head())
    term.stored(1)
    term.heard("link", 1)
    assert term.next_mark() == Head(5, 1, 7)
    term.marked(), term.noted(1)
    return term


def test_a_write_waits_for_this_disk_the_standby_and_the_mark(term):
    term.stored(2)
    assert term.next_mark() is None
    term.heard("link", 3)
    assert term.next_mark() == Head(5, 2, 7) and term.confirmed(0.0) == 1
    note = term.marked()
    assert Ancestry.of(note).acknowledged == Head(5, 2, 7) and term.confirmed(0.0) == 1
    term.noted(2)
    assert term.confirmed(0.0) == 2 and term.view().in_step == ["b:1"]


def test_a_silent_standby_is_left_behind_and_waited_for_again_when_it_is_back(term):
    term.stored(2)
    for _ in range(SILENT_BEATS + 1):
        term.beat(now=1.0)
    assert term.next_mark() is None  # it may be this leader that is deaf
    term.renewed(asked_at=1.1)
    term.beat(now=1.2)
    assert term.next_mark() == Head(5, 2, 7) and term.view().behind == ["b:1"]
    term.marked()
    term.heard("link", 1)
    term.stored(3)
    assert term.next_mark() is None and term.view().behind == ["b:1"]


def test_a_standby_whose_link_has_closed_is_waited_for_until_etcd_answers_again(term):
    term.stored(2)
    term.left("link")
    term.beat(now=1.0)
    assert term.next_mark() is None and term.view().in_step == []
    term.renewed(asked_at=1.1)
    term.beat(now=1.2)
    assert term.next_mark() == Head(5, 2, 7)


def test_a_leader_whose_disk_is_stuck_yields_only_to_a_standby_that_is_ahead(term):
    for stored, yields in ((1, False), (2, True)):
        for _ in range(STUCK_BEATS + 1):
            term.heard("link", stored)
            term.beat(now=0.5)
        assert term.is_outrun() is yields


@pytest.mark.parametrize(
    ("stored", "brought", "room", "yields"),
    [(1, 0, 100, True), (1, 0, 99, False), (0, 0, 100, False), (0, 1, 100, True)],
)
def test_a_full_leader_yields_only_to_a_standby_with_room_and_the_mark(
    term, stored, brought, room, yields
):
    term.joined("link", "b:1", Head(5, brought, 7))
    for _ in range(STUCK_BEATS + 1):
        term.heard("link", stored, room)
        term.beat(now=0.5, wants=100)
    assert term.is_outrun() is yields


def led(folder, writes, chance):
    """A copy of the folder after one more term."""
    term = Term(deepcopy(folder), chance, cluster=7, now=0.0)
    for number in range(1, writes + 1):
        term.with_head(number, [])
    return term.folder


@pytest.mark.parametrize("chances", [(10, 20), (20, 10)])
def test_folders_that_have_parted_lack_each_others_writes_whichever_head_is_greater(chances):
    backup = led(Ancestry(), 5, chance=1)
    one, other = (led(led(backup, 3, chance), 3, chance=100) for chance in chances)
    assert one.has(backup.head) and not one.lacks(backup.head) and not one.lacks(Head())
    assert one.lacks(other.head) and other.lacks(one.head)
    assert one.lacks(led(Ancestry(), 6, chance=1).head)
    assert next_step(one, True, True, Seen("", other.head), vacant_for=9.0) is Step.BEHIND


def test_a_folder_that_is_newer_than_etcd_does_not_leave_the_vacancy_to_an_old_one():
    newer = Head(5, 90, 7)
    assert next_step(Ancestry(newer, newer), True, False, Seen("", MARK), 0.0) is Step.CAMPAIGN
    assert next_step(Ancestry(MARK, MARK), True, False, Seen("", MARK), 0.0) is Step.WAIT


def test_nothing_is_acknowledged_once_the_lease_may_have_run_out(term):
    assert term.confirmed(LEASE_SECONDS) == 0
    term.renewed(asked_at=1.0)
    assert term.confirmed(LEASE_SECONDS) == 1


def test_a_standby_keeps_nothing_of_work_that_is_over(monkeypatch):
    monkeypatch.setattr(keeping, "REMEMBERED_JOBS", 2)
    desk = FollowedDesk()
    for number in range(1, 20):
        client = desk.client(number)
        client.submit([client.literal()])
        client.say(Goodbye())
        desk.wait(2)
    standby = desk.standby
    assert not (standby.cluster.tasks or standby.durable.batches)
    assert not standby.cluster.users["ann"].stored and len(standby.cluster.jobs) < 7
