"""Whatever keeps a stored result under a name returns only once the store has a new stamp."""

import asyncio
import os

import pytest

from slackwater import ClusterError, Queue, Variable, wait
from slackwater.client import receipts
from slackwater.client.datasets import await_stamp


def test_a_variable_or_a_queue_waits_for_the_stamp_and_says_so(fleet, caplog, monkeypatch):
    def stamps():
        small = (each for each in store.rglob("*") if each.is_file())
        return {each: each.read_bytes() for each in small if each.stat().st_size < 1000}

    (store := fleet.folder / "store").mkdir()
    client = fleet.start(1, f"--store={store}")
    wait(model := client.submit(os.urandom, 100_000), timeout=60)
    assert fleet.stop("w0") == 0  # which leaves it in the store
    client.publish_dataset(model=model)
    for keep in Variable("model", client=client).set, Queue("models", client=client).put:
        before = stamps()
        keep(model, timeout=0)  # which is for its turn, as no store answers in no time
        assert stamps() != before

    def with_no_grace(client, keys, what, limit):
        await_stamp(client, keys, what, limit and limit - receipts.ANSWER_SECONDS)

    monkeypatch.setattr(receipts, "await_stamp", with_no_grace)
    store.rename(fleet.folder / "away")
    store.touch()
    Variable("plain", client=client).set(1)
    with pytest.raises(ClusterError, match="'model' has its value, but an old copy"):
        Variable("model", client=client).set(model, timeout=2)
    assert "waits for the store to take a stamp" in caplog.text

    async def put_and_count():
        async with fleet.client(asynchronous=True) as other:
            queue = Queue("later", client=other)
            with pytest.raises(ClusterError, match="'later' has its value"):
                await queue.put(await other.get_dataset("model"), timeout=0.5)
            return await queue.qsize()

    assert asyncio.run(put_and_count()) == 1
