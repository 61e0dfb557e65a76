"""Objects that stay on a worker."""

import os
import signal
import sys

import cloudpickle
import pytest

from slackwater import Actor, DataLost, Event, as_completed, wait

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


class HeldLog(Log):
    def hold(self):
        Event("go").wait()


def test_wait_and_as_completed_take_calls(fleet):
    client = fleet.start(workers=1, cap="1GiB", slots=2)
    log = client.submit(HeldLog, actor=True).result(60)
    added, failed, held, last = log.add("a"), log.fail(), log.hold(), log.add("b")
    with pytest.raises(TimeoutError):
        wait([added, held], timeout=0.01)
    assert wait([added, held], 120, "FIRST_COMPLETED") == ({added}, {held})
    assert wait([failed, held], 120, "FIRST_EXCEPTION") == ({failed}, {held})
    with pytest.raises(TimeoutError):
        wait([added, held], 0.01, "FIRST_EXCEPTION")
    Event("go", client=client).set()
    everything = [added, failed, held, last, plain := client.submit(abs, -7)]
    assert wait(everything, 120) == (set(everything), set())
    assert set(as_completed(everything)) == set(everything)

    found = dict(as_completed(everything, with_results=True, raise_errors=False))
    assert found.pop(failed)[0] is KeyError
    assert found == {added: 1, held: None, last: 2, plain: 7}
    with pytest.raises(KeyError, match="as asked"):
        next(as_completed([failed], with_results=True))
