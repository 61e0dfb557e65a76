import os

import numpy as np
import pytest
from joblib import Parallel, delayed, parallel_config
from sklearn.linear_model import Ridge
from sklearn.model_selection import cross_val_score

import slackwater.joblib  # noqa: F401


def test_joblib_runs_its_calls_on_the_cluster(client):
    x = np.random.default_rng(0).random((20_000, 10))
    y = np.sin(x).sum(axis=1)
    expected = cross_val_score(Ridge(), x, y)
    with parallel_config(backend="slackwater", client=client):
        assert os.getpid() not in Parallel()(delayed(os.getpid)() for _ in range(4))
        assert Parallel()(delayed(pow)(n, exp=2) for n in range(500)) == [n * n for n in range(500)]
        with pytest.raises(ZeroDivisionError):
            Parallel()(delayed(divmod)(1, n) for n in range(20))
        assert cross_val_score(Ridge(), x, y, n_jobs=-1) == pytest.approx(expected)


def test_a_large_argument_is_sent_once_and_its_changes_are_seen(client, monkeypatch):
    array, table, sent = np.zeros(200_000), dict.fromkeys(range(300_000), 0), []
    scatter = client.scatter
    monkeypatch.setattr(client, "scatter", lambda data: sent.append(1) or scatter(data))
    with parallel_config(backend="dask", client=client), Parallel() as parallel:
        for value in (1, 2):
            array[:], table[7] = value, value
            assert parallel(delayed(array.item)(n) for n in range(9)) == [value] * 9
            assert parallel(delayed(dict.get)(table, 7) for _ in range(3)) == [value] * 3
    assert len(sent) == 4


def test_calls_that_fill_every_slot_can_use_the_backend_themselves(client):
    def inner(count):
        with parallel_config(backend="dask"):
            return sum(Parallel(n_jobs=-1)(delayed(abs)(-n) for n in range(count)))

    with parallel_config(backend="dask", client=client):
        assert Parallel()(delayed(inner)(n) for n in range(6)) == [0, 0, 1, 3, 6, 10]
