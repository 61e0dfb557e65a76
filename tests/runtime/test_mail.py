import random

import pytest
from msgspec.msgpack import decode

from slackwater.protocol.workers import File
from slackwater.runtime.scheduler.mail import MOST_BYTES, encode, frames_of


@pytest.mark.parametrize("seed", range(20))
def test_mail_keeps_its_order_and_only_a_lone_message_makes_a_large_frame(seed):
    rng = random.Random(seed)
    mail = [File(str(n), bytes(int(2 ** rng.uniform(0, 19)))) for n in range(1 + 3 * seed)]
    frames = [decode(each, type=list[File]) for each in frames_of(encode(mail))]
    assert [message for frame in frames for message in frame] == mail
    for frame in frames:
        assert len(frame) == 1 or 0 < sum(map(len, map(encode, frame))) <= MOST_BYTES
    assert len(frames) <= 1 + 2 * len(encode(mail)) // MOST_BYTES
