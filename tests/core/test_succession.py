"""Who may lead, and when a leader may acknowledge."""

import pytest

from slackwater.core.scheduler.accounts import keeping
from slackwater.core.scheduler.succession import (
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
    assert next_step(head, has_data, False, seen, vacant_for=1.0) is step


@pytest.fixture
def term():
    term = Term(epoch=5, cluster=7, now=0.0)
    term.joined("link", "b:1")
    term.stored(1)
    term.heard("link", 1)
    assert term.next_mark() == Head(5, 1, 7)
    term.marked()
    return term


def test_a_write_waits_for_this_disk_the_standby_and_the_mark(term):
    term.stored(2)
    assert term.next_mark() is None
    term.heard("link", 3)
    assert term.next_mark() == Head(5, 2, 7) and term.confirmed(0.0) == 1
    term.marked()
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
