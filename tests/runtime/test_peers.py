import random
import socket

import pytest

from slackwater.config.limits import MIB
from slackwater.runtime.peers import _send_briefly


def test_a_sender_thread_gives_up_its_turn_and_says_how_far_it_came():
    data, (ours, theirs) = random.Random(1).randbytes(8 * MIB), socket.socketpair()
    with ours, theirs:
        sent = _send_briefly(ours.dup(), memoryview(data))
        assert 0 < sent < len(data)
        assert _send_briefly(ours.dup(), memoryview(data)[sent:]) == 0
        assert theirs.recv(len(data)) == data[:sent]
        theirs.close()
        with pytest.raises(ConnectionError):
            _send_briefly(ours.dup(), memoryview(data))
