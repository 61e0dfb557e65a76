"""Whatever keeps a stored result under a name returns only once the store has a new stamp."""

import os

import pytest

from slackwater import ClusterError, Queue, Variable, wait


def test_a_variable_or_a_queue_waits_for_the_stamp_and_says_so(fleet, caplog):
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
        keep(model)
        assert stamps() != before

    store.rename(fleet.folder / "away")
    store.touch()
    Variable("plain", client=client).set(1)
    with pytest.raises(ClusterError, match="'model' has its value, but an old copy"):
        Variable("model", client=client).set(model, timeout=2)
    assert "waits for the store to take a stamp" in caplog.text
