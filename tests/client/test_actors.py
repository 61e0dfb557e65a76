"""Objects that stay on a worker."""

import os
import signal
import sys

import cloudpickle
import pytest

from slackwater import Actor, DataLost

cloudpickle.register_pickle_by_value(sys.modules[__name__])


class Log:
    def __init__(self, *entries):
        self.entries = list(entries)

    def add(self, entry):
        self.entries.append(entry)
        return len(self.entries)

    def fail(self):
        raise KeyError("as asked")

    async def process(self):
        return os.getpid()


def test_calls_run_once_and_in_order_until_the_actor_is_lost(fleet):
    client = fleet.start(workers=2, cap="1GiB", slots=2)
    future = client.submit(Log, "first", actor=True, workers=["w0"])
    log = future.result(60)
    assert isinstance(log, Actor) and dir(log) == ["add", "fail", "process"]
    failed = log.fail()
    for number in range(50):
        log.add(number)
    with pytest.raises(KeyError, match="as asked"):
        failed.result(60)
    assert log.entries == ["first", *range(50)]

    other = client.submit(Log, actor=True, workers=["w0"]).result(60)
    places = client.map(lambda _: os.getpid(), range(8), workers=["w0"])
    own = {log.process().result(60), other.process().result(60)}
    assert len(own) == 2 and own.isdisjoint(client.gather(places))
    adding = client.map(lambda n, log: log.add(n).result(), range(3), log=future)
    assert sorted(client.gather(adding)) == [52, 53, 54]

    os.kill(other.process().result(60), signal.SIGKILL)
    with pytest.raises(DataLost, match="never made again"):
        other.add("lost").result(120)
    fleet.restart("scheduler")
    assert log.add("after").result(120) == 55
