"""A dropped tiny result is released a moment late, but before anyone can look for it."""

from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.client.session.state import MOST_LINGERING, Session
from slackwater.protocol.clients import Ask, Collect, Release, Value, Want


def drop(session, ids, data=b"tiny"):
    leases = session.holds.lease(ids)
    session.holds.deliver([Value(id, 4, 7, data, "") for id in ids])
    leases.clear()


def kinds(session):
    return [type(message) for message in session.next_frame()]


def test_only_a_few_tiny_results_linger():
    session = Session(lambda: None)
    drop(session, [1], data=None)
    assert kinds(session) == [Release]
    drop(session, range(2, MOST_LINGERING + 5))
    (release,) = session.next_frame()
    assert len(release.keys) == 3
    session.stop_lingering()
    (release,) = session.next_frame()
    assert len(release.keys) == MOST_LINGERING


def test_a_release_comes_before_a_later_question_and_after_an_earlier_change():
    session = Session(lambda: None)
    session.send(Want(UNNUMBERED, [1]))
    drop(session, [1])
    session.collect([2], 0)
    session.pose("workers", {})
    assert kinds(session) == [Want, Collect, Release, Ask]
