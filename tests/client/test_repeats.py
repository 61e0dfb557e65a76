"""A large argument of many calls is sent once, and each call still has its own copy of it."""

import contextlib
import random
from operator import add, neg
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
from client.scripted import TOKEN, Scripted

from slackwater import Client
from slackwater.client.session.transfers import Transfers
from slackwater.protocol.clients import Submit
from slackwater.serialization import deserialize
from tests.cluster.rig import eventually


def test_repeated_arguments(fleet, monkeypatch):
    def spoil(options, one, other):
        one += options["step"]
        return float(np.sum(np.asarray(one))), float(np.sum(np.asarray(other)))

    client, sent, put = fleet.start(1, cap="1GiB", slots=2), [], Transfers.put
    chance = random.Random(0)
    values = [np.zeros(20_000), np.zeros(20_000), np.zeros(2_000), pd.DataFrame(np.zeros(20_000))]
    futures, expected = [], []
    for step in range(80):
        one, other = chance.choices(values, k=2)
        futures.append(client.submit(spoil, {"step": step}, one, other))
        expected.append(spoil({"step": step}, copy := one.copy(), copy if other is one else other))
        if chance.random() < 0.2:
            one += 1  # while its upload may be under way
    assert client.gather(futures) == expected

    def is_shared(one, other):
        return np.ravel(one)[0] is np.ravel(other)[0]

    inner = SimpleNamespace()
    for make in list, np.array, pd.Series, pd.DataFrame:
        assert client.submit(is_shared, make([inner]), make([inner])).result()

    with monkeypatch.context() as patch:
        patch.setattr(Transfers, "put", lambda *given: sent.extend(given[1]) or put(*given))
        patch.setattr(client.session.jobs, "for_calls", lambda name: 1_000)
        patch.setattr(client.session.repeats, "forget", lambda older_than=0: None)
        futures = [client.submit(spoil, {"step": n}, np.full(20_000, 0.5), 0) for n in range(20)]
        assert client.gather(futures) == [(20_000 * (n + 0.5), 0) for n in range(20)]
    assert len(sent) == 2
    del futures
    eventually(lambda: not any((fleet.state / "blobs").iterdir()))


@pytest.fixture
def linked():
    with (
        contextlib.closing(Scripted()) as scheduler,
        Client(scheduler.address, token=TOKEN, set_as_default=False) as client,
    ):
        yield scheduler, client


def test_an_upload_that_may_be_sent_again_is_as_it_was_at_its_call(linked, monkeypatch):
    (scheduler, client), sent, put = linked, [], Transfers.put
    monkeypatch.setattr(Transfers, "put", lambda *given: sent.extend(given[1]) or put(*given))
    client.submit(neg, array := np.zeros(20_000))
    array += 1
    scheduler.expect(Submit)
    assert not deserialize(memoryview(sent[0][1].tobytes())).any()


def test_no_call_shares_what_was_refused_or_is_another_jobs(linked, monkeypatch):
    (scheduler, client), array = linked, np.zeros(20_000)
    monkeypatch.setattr(client.session.jobs, "for_calls", {"add": 1, "neg": 2}.get)
    monkeypatch.setattr(client.session.repeats, "forget", lambda older_than=0: None)
    scheduler.put_error = "no room"
    assert all(client.submit(add, array, n).exception(30) for n in range(2))
    scheduler.put_error = ""
    futures = [*(client.submit(add, array, n) for n in range(3)), client.submit(neg, array)]
    eventually(lambda: sum(type(e) is Submit for e in scheduler.heard.queue.copy()) == len(futures))
    assert len(scheduler.puts) == 4
