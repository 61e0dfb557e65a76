"""Work that the state folder has no room for fails with ClusterFull, however it is asked for."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from operator import neg

import numpy as np
import pytest
from client.scripted import TOKEN, Scripted

from slackwater import Client, ClusterFull
from slackwater.client import link
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Ack, Collect, Collected, Confirmed, Failed, Refused, Submit
from tests.cluster.rig import eventually

FULL, RELEASED = Failure(Cause.NO_ROOM, "no room"), Failure(Cause.LOST, "was released")


@pytest.fixture
def linked():
    with (
        contextlib.closing(Scripted()) as scheduler,
        ThreadPoolExecutor() as pool,
        Client(scheduler.address, token=TOKEN, set_as_default=False) as client,
    ):
        yield scheduler, client, pool


def test_what_waits_for_a_refused_task_is_not_told_that_it_was_lost(linked):
    scheduler, client, pool = linked
    first = client.submit(neg, 1)
    refused = scheduler.expect(Submit)
    waiting = pool.submit(first.result)
    request = scheduler.expect(Collect).request
    second = client.submit(neg, first)
    keys = scheduler.expect(Submit).want
    scheduler.say(Refused(refused.seq, FULL), Collected(request, [], failure=RELEASED))
    scheduler.expect(Confirmed)
    third = client.submit(neg, second)
    scheduler.say(Failed(keys + scheduler.expect(Submit).want, RELEASED))
    assert all(isinstance(each.exception(), ClusterFull) for each in (waiting, second, third))


def test_an_upload_waits_for_room_and_then_fails(linked, monkeypatch):
    scheduler, client, pool = linked
    monkeypatch.setattr(link, "FULL_RETRY_SECONDS", 0.01)
    scheduler.put_error, scheduler.put_full = "the disk is full", True
    call = pool.submit(client.submit, neg, np.arange(100_000))
    eventually(lambda: len(scheduler.puts) > 2)
    scheduler.put_error, scheduler.put_full = "", False
    scheduler.say(Ack(scheduler.expect(Submit).seq))
    future = call.result()

    monkeypatch.setattr(link, "FULL_SECONDS", 0.05)
    scheduler.put_error, scheduler.put_full = "the disk is full", True
    with pytest.raises(ClusterFull, match="the disk is full"):
        client.submit(neg, np.arange(100_001)).result(30)
    assert future.status == "pending"
