"""dask-ml, and scikit-learn through joblib."""

import dask.array as da
import dask.bag as db
import joblib
import numpy as np
import pytest
from dask_ml import model_selection as searches
from dask_ml.feature_extraction.text import CountVectorizer
from dask_ml.linear_model import LogisticRegression
from sklearn import model_selection
from sklearn.datasets import make_classification
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import SGDClassifier

X, Y = make_classification(1_000, 8, random_state=0)
GRID = {"alpha": [1e-4, 1e-2, 1, 100]}


def chunked():
    return da.from_array(X, (250, -1)), da.from_array(Y, 250)


def test_a_grid_search_scores_as_scikit_learns_does(default):
    model = SGDClassifier(random_state=0)
    expected = model_selection.GridSearchCV(model, GRID, cv=3).fit(X, Y)
    found = searches.GridSearchCV(model, GRID, cv=3, iid=False).fit(X, Y)
    scores = [search.cv_results_["mean_test_score"] for search in (found, expected)]
    assert scores[0] == pytest.approx(scores[1])
    assert (found.predict(X) == expected.predict(X)).all()


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        (searches.IncrementalSearchCV, {"n_initial_parameters": 4, "decay_rate": None}),
        (searches.SuccessiveHalvingSearchCV, {"n_initial_parameters": 4, "n_initial_iter": 2}),
        (searches.HyperbandSearchCV, {}),
    ],
)
@pytest.mark.filterwarnings("ignore:The total space of parameters")
def test_incremental_searches_find_a_good_model(default, kind, options):
    search = kind(SGDClassifier(random_state=0), GRID, max_iter=9, random_state=0, **options)
    search.fit(*chunked(), classes=[0, 1])
    assert search.best_params_["alpha"] < 100
    assert search.best_estimator_.score(X, Y) > 0.85


def test_estimators_that_scatter_their_state(default):
    model = LogisticRegression(solver="lbfgs", max_iter=5).fit(*chunked())
    assert (model.predict(chunked()[0]).compute() == Y).mean() > 0.85
    texts = db.from_sequence(["aa bb", "bb cc", "cc cc"], npartitions=2)
    for vocabulary in (None, {"aa": 0, "bb": 1, "cc": 2}):
        counts = CountVectorizer(vocabulary=vocabulary).fit_transform(texts).compute()
        assert counts.toarray().tolist() == [[1, 1, 0], [0, 1, 1], [0, 0, 2]]


def test_scikit_learn_through_joblibs_dask_backend(default):
    def search():
        forest = RandomForestClassifier(5, random_state=0, n_jobs=-1)
        grid = model_selection.GridSearchCV(forest, {"max_depth": [1, 4]}, cv=2, n_jobs=-1)
        return grid.fit(X, Y).predict_proba(X)

    with joblib.parallel_config(backend="dask"):
        found = search()
    with joblib.parallel_config(backend="sequential"):
        assert np.allclose(found, search())
