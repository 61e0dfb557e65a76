"""What a link process holds back of a busy worker's reports."""

import pytest
from msgspec.structs import replace

from slackwater.protocol.observing import GroupTime, Seen, Sighting, Spent
from slackwater.protocol.tasks import Renew, Returned
from slackwater.protocol.workers import Fetched, Health, Spilled
from slackwater.runtime.scheduler.routine import Routine

PATIENCE = 1.0


def sifted(routine, now, *messages, patience=PATIENCE):
    routine.sift(list(messages), news := [], now, patience)
    return news


@pytest.fixture
def routine():
    routine = Routine()
    assert sifted(routine, 0.0, Health()) == [Health()]
    return routine


def test_with_no_patience_only_an_unchanged_heartbeat_is_left_out(routine):
    said = [Spilled([1], []), Health(room=1), Seen([], True), Renew(0.0), Spent([]), Health(room=2)]
    assert sifted(routine, 0.1, Health(), *said, patience=0.0) == said


def test_readings_pass_once_in_that_time_and_only_the_latest(routine):
    heard = []
    for tenth in range(1, 31):
        now, seen = tenth / 10, Seen([Sighting(tenth)], True)
        heard += sifted(routine, now, Health(in_memory=tenth), seen, Renew(now))
    assert [each.in_memory for each in heard if type(each) is Health] == [1, 11, 21]
    assert [each.groups[0].group for each in heard if type(each) is Seen] == [1, 11, 21]
    assert sum(type(each) is Renew for each in heard) == 30


@pytest.mark.parametrize(
    "change", [{"paused": "full"}, {"draining": True}, {"stalled": True}, {"lent": 1}]
)
def test_a_change_of_state_passes_at_once_and_no_older_reading_follows(routine, change):
    assert sifted(routine, 0.1, Health(room=1)) == []
    changed = replace(Health(room=2), **change)
    assert sifted(routine, 0.2, changed) == [changed]
    routine.release(rest := [], 5.0)
    assert rest == []


def test_a_spill_keeps_its_place_before_a_later_copy(routine):
    assert sifted(routine, 0.1, Spilled([1], []), Spilled([], [1])) == []
    assert sifted(routine, 0.2, Fetched(1, 2, 3)) == [
        Spilled([1], []),
        Spilled([], [1]),
        Fetched(1, 2, 3),
    ]


def test_time_that_was_held_is_dated_from_when_it_was_spent(routine):
    assert sifted(routine, 1.0, Spent([GroupTime(7, 0.5, 0.0, 0.5)])) == []
    assert sifted(routine, 1.25, Renew(0.0))[0] == Spent([GroupTime(7, 0.75, 0.25, 0.5)])


def test_unusual_news_follows_the_latest_readings(routine):
    sifted(routine, 0.1, Health(room=1), Renew(0.0))
    assert sifted(routine, 0.2, Health(room=2), Returned([1])) == [Health(room=2), Returned([1])]
