"""Work that the state folder has no room for fails with ClusterFull, however it is asked for."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from operator import neg

import numpy as np
import pytest
from client.scripted import TOKEN, Scripted

from slackwater import Client, ClusterError, ClusterFull, Queue, Variable, fire_and_forget
from slackwater.client.session import link
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import (
    Ack,
    Collect,
    Collected,
    Confirmed,
    Detach,
    Failed,
    Publish,
    Refused,
    Submit,
)
from slackwater.protocol.coordination import Coordinate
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


def put(client, future):
    queue = Queue("q", client)
    queue._maxsize = 0  # or it would ask first
    queue.put(future)


HANDING_ON = {
    "fire_and_forget": lambda client, future: fire_and_forget(client.submit(neg, future)),
    "publish": lambda client, future: client.publish_dataset(a=future, override=True),
    "variable": lambda client, future: Variable("v", client).set(future),
    "queue": put,
}


@pytest.mark.parametrize("is_known", [False, True], ids=["before the refusal", "after it"])
@pytest.mark.parametrize("way", HANDING_ON)
def test_a_refused_call_is_not_handed_on_unnoticed(linked, monkeypatch, way, is_known):
    scheduler, client, pool = linked
    monkeypatch.setattr(link, "FULL_RETRY_SECONDS", 0.01)
    monkeypatch.setattr(link, "FULL_SECONDS", 600)
    scheduler.put_error, scheduler.put_full = "no room", not is_known
    future = client.submit(neg, np.arange(100_000))
    assert not is_known or future.exception(30)
    call = pool.submit(HANDING_ON[way], client, future)
    eventually(lambda: is_known or any(each.reply for each in client.session._unsent.copy()))
    scheduler.put_full = False
    with contextlib.closing(client), pytest.raises(ClusterError, match="no room"):
        call.result(10)
    assert not any(
        isinstance(e, Detach | Publish | Coordinate) for e in scheduler.heard.queue.copy()
    )


def test_a_refused_call_can_be_made_again_while_its_future_is_held(linked):
    scheduler, client, _ = linked
    scheduler.put_error = "no room"
    assert (refused := client.submit(neg, np.arange(100_000))).exception(30)
    scheduler.put_error = ""
    again = client.submit(neg, np.arange(100_000))
    assert again.key == refused.key and again.status == "pending"
