"""Two names may differ only in their quotes."""

import pytest

from slackwater import Queue


@pytest.mark.xfail(strict=True, reason="`shared --clear` takes the first name that looks alike")
def test_clear_takes_the_exact_name(fleet):
    client = fleet.start(workers=0)
    text, number = Queue("2027", client=client), Queue(2027, client=client)
    text.put("wanted")
    number.put("junk")
    fleet.command("shared", "--timeout=60", "--clear", "queue 2027")
    assert (text.qsize(), number.qsize()) == (1, 0)
