"""XGBoost and LightGBM, through their own Dask interfaces."""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import dask.array as da
import dask.dataframe as dd
import lightgbm
import numpy as np
import pytest
import xgboost
from sklearn.datasets import make_classification
from xgboost import dask as dxgb
from xgboost.collective import Config

from slackwater import Client, ClusterError, LocalCluster, get_worker
from slackwater.bridge import retraining
from slackwater.system import writes
from tests.deploy.processes import eventually

X, Y = make_classification(4_000, 8, random_state=0)
ERRORS = (ClusterError, xgboost.core.XGBoostError, lightgbm.basic.LightGBMError)


def spread(client):
    """The data, with a half on each worker."""
    halves = list(zip(client.nthreads(), np.split(X, 2), np.split(Y, 2), strict=True))

    def on(worker, part):
        future = client.submit(np.array, part, workers=worker, allow_other_workers=True)
        return da.from_delayed(future, part.shape, part.dtype)

    return [da.concatenate([on(half[0], half[at]) for half in halves]) for at in (1, 2)]


def accuracy(predicted):
    return ((np.asarray(predicted) > 0.5) == Y).mean()


def test_xgboost_trains_and_predicts_as_well_as_in_one_process(default):
    x, y = spread(default)
    matrix, options = dxgb.DaskDMatrix(default, x, y), {"objective": "binary:logistic"}
    assert len(matrix.worker_map) == 2
    trained = dxgb.train(default, options, matrix, 10, evals=[(matrix, "all")], verbose_eval=False)
    alone = xgboost.train(options | {"nthread": 1}, xgboost.DMatrix(X, Y), 10)
    expected = trained["booster"].inplace_predict(X)
    assert accuracy(expected) == pytest.approx(accuracy(alone.inplace_predict(X)), abs=0.01)
    assert len(trained["history"]["all"]["logloss"]) == 10
    scattered = default.scatter(trained["booster"])
    for model, data in [(trained, matrix), (scattered, x)]:
        assert dxgb.predict(default, model, data).compute() == pytest.approx(expected)


def test_xgboost_estimators_take_frames_and_an_asynchronous_client(default):
    x, y = spread(default)
    frame, labels = dd.from_dask_array(x, columns=list("abcdefgh")), dd.from_dask_array(y)
    model = dxgb.DaskXGBClassifier(n_estimators=10).fit(frame, labels)
    assert accuracy(model.predict(frame).compute()) > 0.9

    async def train():
        async with Client(default.cluster, asynchronous=True) as client:
            model = await dxgb.DaskXGBClassifier(n_estimators=10)
            model.client = client
            await model.fit(x, y)
            return await client.compute(await model.predict(x))

    assert accuracy(asyncio.run(train())) > 0.9


def test_lightgbm_trainings_that_start_at_once_are_as_good_as_in_one_process(default):
    x, y = spread(default)
    options = {"n_estimators": 10, "verbose": -1}
    alone = lightgbm.LGBMClassifier(n_jobs=1, **options).fit(X, Y)
    with ThreadPoolExecutor() as pool:
        fits = pool.map(lambda _: lightgbm.DaskLGBMClassifier(**options).fit(x, y), range(2))
    for model in fits:
        assert accuracy(model.predict(x).compute()) == pytest.approx(alone.score(X, Y), abs=0.01)


def test_lightgbm_trains_on_workers_that_go_by_a_host_name():
    with (
        LocalCluster(
            n_workers=2, threads_per_worker=1, memory_limit="1GiB", host="localhost"
        ) as cluster,
        Client(cluster) as client,
    ):
        assert all("localhost" in address for address in client.nthreads())
        x, y = spread(client)
        model = lightgbm.DaskLGBMClassifier(n_estimators=10, verbose=-1).fit(x, y)
        assert accuracy(model.to_local().predict(X)) > 0.7


def test_xgboost_meets_where_the_workers_are_reached_unless_told_otherwise(default):
    def tracker_at(**chosen):
        meeting = default.sync(dxgb._get_rabit_args, default, 1, coll_cfg=Config(**chosen))
        return meeting["dmlc_tracker_uri"]

    assert tracker_at() == "127.0.0.1"
    assert tracker_at(tracker_host_ip="127.0.0.2") == "127.0.0.2"
    assert not default.run_on_scheduler(lambda: "dask.dataframe" in __import__("sys").modules)


def train_xgboost(client, x, y, objective):
    def loss(predicted, matrix):
        return objective(matrix.get_label(), predicted)

    trained = dxgb.train(client, {}, dxgb.DaskDMatrix(client, x, y), 10, obj=loss)
    return trained["booster"].inplace_predict


def train_lightgbm(client, x, y, objective):
    model = lightgbm.DaskLGBMRegressor(n_estimators=20, objective=objective, verbose=-1)
    model.set_params(client=client).fit(x, y)
    return model.to_local().predict


def start_two(fleet):
    fleet.scheduler()
    for name in "w0", "w1":
        fleet.worker(name, cap="1GiB", flags=["--host=127.0.0.1"])  # LightGBM wants an interface
    (client := fleet.client(set_as_default=True)).wait_for_workers(2, 120)
    return client


@pytest.mark.parametrize("train", [train_xgboost, train_lightgbm])
def test_training_outlasts_a_workers_death(tmp_path, train):
    with (
        LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="1GiB") as cluster,
        Client(cluster) as client,
    ):
        name, victim = min(cluster.workers.items())
        pid, killed = victim.pid, tmp_path / "killed"

        def objective(labels, predicted):
            if get_worker().name == name and not killed.exists():
                killed.touch()
                os.killpg(pid, signal.SIGKILL)
            return predicted - labels, np.ones_like(labels)

        with pytest.warns(RuntimeWarning, match="a training will start again"):
            model = train(client, *spread(client), objective)
        assert killed.exists() and accuracy(model(X)) > 0.7


@pytest.mark.parametrize("train", [train_xgboost, train_lightgbm])
def test_training_goes_on_without_a_worker_that_stays_away(fleet, train, monkeypatch):
    monkeypatch.setattr(retraining, "RETURN_SECONDS", 0)
    client, folder = start_two(fleet), fleet.folder
    pid = fleet.processes["w0"].pid

    def objective(labels, predicted):
        (folder / f"rows {len(labels)}").touch()
        if get_worker().name == "w0":
            os.kill(pid, signal.SIGKILL)
        return predicted - labels, np.ones_like(labels)

    with pytest.warns(RuntimeWarning, match="a training will start again"):
        model = train(client, *spread(client), objective)
    assert (folder / f"rows {len(Y)}").exists() and accuracy(model(X)) > 0.7


@pytest.mark.parametrize("train", [train_xgboost, train_lightgbm])
def test_training_outlasts_a_restart_of_the_scheduler(fleet, train):
    client, began, restarted = start_two(fleet), fleet.folder / "began", fleet.folder / "restarted"

    def objective(labels, predicted):
        began.touch()
        while not restarted.exists():
            time.sleep(0.05)
        return predicted - labels, np.ones_like(labels)

    with ThreadPoolExecutor(1) as pool:
        training = pool.submit(train, client, *spread(client), objective)
        try:
            eventually(began.exists, 120)
            fleet.kill("scheduler")
            fleet.scheduler()
        finally:
            restarted.touch()
        assert accuracy(training.result(180)(X)) > 0.7


@pytest.mark.parametrize("victim", [min, max])
def test_training_starts_again_if_a_pause_interrupts_a_ranks_link(default, tmp_path, victim):
    address, struck = victim(default.nthreads()), tmp_path / "struck"

    def objective(labels, predicted):
        if get_worker().address == address and not struck.exists():
            struck.touch()
            text = "Socket recv error, Interrupted system call (code: 4)"
            raise lightgbm.basic.LightGBMError(text)
        return predicted - labels, np.ones_like(labels)

    with pytest.warns(RuntimeWarning, match="a training will start again"):
        assert accuracy(train_lightgbm(default, *spread(default), objective)(X)) > 0.7


def test_training_starts_again_if_a_lease_lapses_on_a_worker_that_stays(default, tmp_path):
    address, struck = max(default.nthreads()), tmp_path / "struck"

    def objective(labels, predicted):
        if get_worker().address == address and not struck.exists():
            struck.touch()
            writes.tasks_page().overheld = 1  # as the guard does
            os.kill(os.getpid(), signal.SIGKILL)
        return predicted - labels, np.ones_like(labels)

    with pytest.warns(RuntimeWarning, match="a training will start again"):
        assert accuracy(train_xgboost(default, *spread(default), objective)(X)) > 0.7


@pytest.mark.parametrize("train", [train_xgboost, train_lightgbm])
def test_a_training_that_fails_by_itself_is_not_repeated(default, tmp_path, train):
    def objective(labels, predicted):
        with (tmp_path / get_worker().name).open("a") as file:
            file.write(".")
        raise ValueError("a mistake")

    with pytest.raises((ValueError, *ERRORS)):
        train(default, *spread(default), objective)
    assert {path.read_text() for path in tmp_path.iterdir()} == {"."}


@pytest.mark.parametrize("train", [train_xgboost, train_lightgbm])
def test_a_worker_that_dies_in_every_attempt_gives_an_error_and_frees_the_others(
    train, monkeypatch
):
    monkeypatch.setattr(retraining, "MOST_REPEATS", 1)
    with (
        LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="1GiB") as cluster,
        Client(cluster) as client,
    ):
        name, rounds = min(cluster.workers), []

        def objective(labels, predicted):
            from distributed import get_worker

            rounds.append(None)
            if len(rounds) == 3 and (get_worker().name == name or len(labels) == len(Y)):
                os.killpg(os.getppid(), signal.SIGKILL)
            return predicted - labels, np.ones_like(labels)

        with pytest.raises(ERRORS):
            train(client, *spread(client), objective)
        client.wait_for_workers(2)
        after = [client.submit(abs, -1, workers=each, pure=False) for each in client.nthreads()]
        assert client.gather(after) == [1, 1]


def test_ranks_get_even_shares_of_parts_that_are_unevenly_held(default, tmp_path):
    first, second = default.nthreads()

    def lopsided(data):
        parts = zip(np.split(data, 8), [first] * 7 + [second], strict=True)
        futures = [default.submit(np.array, part, workers=worker) for part, worker in parts]
        shape = (500, *data.shape[1:])
        return da.concatenate([da.from_delayed(each, shape, data.dtype) for each in futures])

    def objective(labels, predicted):
        (tmp_path / str(len(labels))).touch()
        return predicted - labels, np.ones_like(labels)

    for train in (train_xgboost, train_lightgbm):
        train(default, lopsided(X), lopsided(Y), objective)
    assert [path.name for path in tmp_path.iterdir()] == ["2000"]


@pytest.mark.parametrize("train", [train_xgboost, train_lightgbm])
def test_each_holder_gets_a_rank_wherever_data_and_labels_were_paired(
    default, tmp_path, monkeypatch, train
):
    x, y = spread(default)
    compute, pairs_go_to = default.compute, min(default.nthreads())

    def compute_on_one_worker(what):
        return compute(what, workers=pairs_go_to if isinstance(what, list) else None)

    def objective(labels, predicted):
        (tmp_path / f"{get_worker().name} {len(labels)}").touch()
        return predicted - labels, np.ones_like(labels)

    monkeypatch.setattr(default, "compute", compute_on_one_worker)
    train(default, x, y, objective)
    assert [path.name.split()[1] for path in tmp_path.iterdir()] == ["2000", "2000"]
