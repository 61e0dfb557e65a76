"""A call on a queue or a variable keeps to its own time, however often the link is replaced."""

from types import SimpleNamespace

from slackwater.client.session import state as sessions
from slackwater.protocol.coordination import Append, Coordinate, Item, Read, receipt_number


def steps_sent(session):
    return [each for each in session.next_frame() if isinstance(each, Coordinate)]


def test_a_call_that_was_given_up_while_disconnected_is_never_sent():
    session = sessions.Session(lambda: None)
    for was_sent_before in (False, True):
        request, _ = session.coordinate(Append("queue", Item(b"value"), 0), 1.0)
        assert not was_sent_before or steps_sent(session)
        session.settle(receipt_number(session.number, request), undo=True)
        assert session.resume(0) and not steps_sent(session)


def test_a_wait_that_is_sent_again_has_only_the_time_that_is_left(monkeypatch):
    monkeypatch.setattr(sessions, "time", SimpleNamespace(monotonic=lambda: now))
    session, now = sessions.Session(lambda: None), 100.0
    session.coordinate(Read("event"), 20.0)
    assert steps_sent(session)[0].seconds == 20
    now += 14
    assert session.resume(0) and steps_sent(session)[0].seconds == 6
