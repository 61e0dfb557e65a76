"""Libraries carry on when results that they have already used must be made again."""

import dask.array as da
import numpy as np
import pytest
from dask_ml.model_selection import IncrementalSearchCV, methods
from sklearn.datasets import make_classification
from sklearn.linear_model import SGDClassifier
from xgboost import dask as boosting

from slackwater import wait

X, Y = make_classification(2_000, 200, random_state=0)


def chunked():
    return da.from_array(X, (500, -1)), da.from_array(Y, 500)


@pytest.mark.parametrize("seed", [0, None])
def test_an_incremental_search(fleet, seed):
    class Search(IncrementalSearchCV):
        def _additional_calls(self, info):
            calls = max(history[-1]["partial_fit_calls"] for history in info.values())
            if calls == 3:
                fleet.restart("w0")
            return dict.fromkeys(info, int(calls < 6))

    fleet.start(1, cap="1GiB")
    with fleet.client(set_as_default=True):
        search = Search(SGDClassifier(random_state=seed), {"alpha": [0.1, 1]}, 2, random_state=0)
        search.fit(*chunked(), classes=[0, 1])
    assert search.history_[-1]["partial_fit_calls"] == 6
    assert {type(entry["partial_fit_time"]) for entry in search.history_} == {float}


def test_a_grid_searchs_fit(fleet):
    client = fleet.start(1, cap="1GiB")
    fitted = client.submit(methods.fit, SGDClassifier(random_state=0), X, Y)

    def score():
        arguments = fitted, X, Y, None, None, SGDClassifier.score, "raise"
        return client.submit(methods.score, *arguments, pure=False).result(120)[1]

    first = score()
    fleet.restart("w0")
    assert score() == first


def test_xgboosts_predictions(fleet):
    fleet.start(2, cap="1GiB")
    with fleet.client(set_as_default=True) as client:
        matrix = boosting.DaskDMatrix(client, *chunked())
        model = boosting.train(client, {}, matrix, 3)
        before = boosting.predict(client, model, matrix)
        wait(before.persist())
        fleet.kill("w0")
        found = client.compute(before).result(120)
        assert np.array_equal(found, boosting.predict(client, model, matrix).compute())
    assert np.allclose(found, model["booster"].inplace_predict(X))
