from slackwater.protocol import clients, workers
from slackwater.protocol.base import Ping
from slackwater.runtime.mail import MOST_MESSAGES, frames_of


def test_a_large_message_ends_its_frame():
    file, ping, value = workers.File("a.py", b""), Ping(), clients.Value(1, 1, 1, None, "")
    few, many = clients.Collected(1, [value]), clients.Collected(2, [value] * 100)
    assert list(frames_of([ping, file, file])) == [[ping, file], [file]]
    assert list(frames_of([few, many, few, ping])) == [[few, many], [few, ping]]


def test_no_frame_is_empty_or_long():
    assert not list(frames_of([]))
    assert list(map(len, frames_of([Ping()] * (MOST_MESSAGES + 1)))) == [MOST_MESSAGES, 1]
