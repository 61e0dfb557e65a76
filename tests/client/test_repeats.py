"""A large argument of many calls is sent once, and each call still has its own copy of it."""

import random

import numpy as np
import pandas as pd

from slackwater.client.transfers import Transfers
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

    with monkeypatch.context() as patch:
        patch.setattr(Transfers, "put", lambda it, these: sent.extend(these) or put(it, these))
        patch.setattr(client.session, "job_for_calls", lambda name: 1_000)
        patch.setattr(client.session.repeats, "forget", lambda older_than=0: None)
        futures = [client.submit(spoil, {"step": n}, np.full(20_000, 0.5), 0) for n in range(20)]
        assert client.gather(futures) == [(20_000 * (n + 0.5), 0) for n in range(20)]
    assert len(sent) == 2
    del futures
    eventually(lambda: not any((fleet.state / "blobs").iterdir()))
