"""A fault comes while a call of Optuna's storage waits for its database."""

import contextlib
import sqlite3
import threading

import pytest

from slackwater import ClusterError

optuna = pytest.importorskip("optuna")
storages = pytest.importorskip("optuna_integration.dask")

FAULTS = {
    "none": lambda fleet: None,
    "reset": lambda fleet: fleet.wires["client"].reset(),
    "restart": lambda fleet: fleet.restart("scheduler"),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_study_goes_on(fleet, fault):
    fleet.start(workers=0)
    path = fleet.folder / "studies.db"
    with (
        fleet.client(wired_as="client", set_as_default=True),
        contextlib.closing(sqlite3.connect(path, check_same_thread=False)) as database,
    ):
        study = optuna.create_study(storage=storages.DaskStorage(f"sqlite:///{path}?timeout=120"))

        def interrupt():
            FAULTS[fault](fleet)
            database.rollback()

        timer = threading.Timer(2, interrupt)  # by when the next call is usually under way

        def objective(trial):
            database.execute("BEGIN EXCLUSIVE")
            timer.start()
            try:
                return trial.suggest_float("x", 1, 2)
            finally:
                timer.join()

        study.optimize(objective, n_trials=1)
        assert study.best_value >= 1


@pytest.mark.xfail(strict=False, raises=ClusterError, reason="the call may have taken effect")
def test_a_study_is_made_though_the_scheduler_restarts(fleet):
    fleet.start(workers=0)
    path = fleet.folder / "studies.db"
    with (
        fleet.client(set_as_default=True),
        contextlib.closing(sqlite3.connect(path, check_same_thread=False)) as database,
    ):
        storage = storages.DaskStorage(f"sqlite:///{path}?timeout=120")
        assert optuna.get_all_study_names(storage) == []
        database.execute("BEGIN EXCLUSIVE")
        timer = threading.Timer(2, lambda: (fleet.restart("scheduler"), database.rollback()))
        timer.start()
        try:
            optuna.create_study(storage=storage, study_name="search")
        finally:
            timer.join()
        assert optuna.get_all_study_names(storage) == ["search"]
