"""Two names may differ only in their quotes."""

from slackwater import Queue


def test_clear_takes_the_exact_name(fleet):
    client = fleet.start(workers=0)
    text, number = Queue("2027", client=client), Queue(2027, client=client)
    text.put("wanted")
    number.put("junk")
    fleet.command("shared", "--timeout=60", "--clear", "queue 2027")
    assert (text.qsize(), number.qsize()) == (1, 0)


def test_clear_refuses_a_name_that_could_be_either(fleet):
    client = fleet.start(workers=0)
    queues = [Queue(name, client=client) for name in ("its", "it's")]
    for queue in queues:
        queue.put("wanted")
    refusal = fleet.command("shared", "--timeout=60", "--clear", "queue its")
    assert "could be more than one thing" in refusal.stderr
    assert [queue.qsize() for queue in queues] == [1, 1]
