"""Changes share a write, unless their client is waiting."""

from concurrent.futures import Future

import pytest

from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.client.session.state import Session
from slackwater.protocol.clients import Ack, Release
from tests.core.desk import Desk


@pytest.mark.parametrize("waiting", [False, True])
def test_only_a_change_that_is_waited_for_is_written_at_once(waiting):
    desk, session = Desk(), Session(lambda: None)
    client = desk.client(session.number)
    session.send(Release(UNNUMBERED, []), reply=Future() if waiting else None)
    sent = desk.now
    client.say(*session.next_frame())
    assert Ack(1) in client.heard(Ack) and (desk.now == sent) is waiting
