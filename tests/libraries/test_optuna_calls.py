"""Optuna's storage, when a call is refused or cut short."""

import contextlib
import pickle
import sqlite3
import threading
from functools import partial

import pytest

from slackwater import ClusterError, DataLost
from slackwater.bridge import optuna as bridge

# `load_if_exists` tries to make the study, and Optuna's storage refuses that call.


optuna = pytest.importorskip("optuna")
storages = pytest.importorskip("optuna_integration.dask")


@pytest.fixture
def study(fleet):
    fleet.start(workers=0)
    with fleet.client(set_as_default=True):
        study = optuna.create_study(storage=storages.DaskStorage(name="shared"), study_name="study")
        study.tell(study.ask(), 2.0)
        yield study


def test_a_study_is_loaded_if_it_exists(study):
    storage = storages.DaskStorage(name="shared")
    again = optuna.create_study(storage=storage, study_name="study", load_if_exists=True)
    assert again.best_value == 2.0


@pytest.mark.parametrize("is_refused", [False, True])
def test_no_trial_is_missed_after_a_refused_call(study, is_refused):
    running, storage = study.ask(), storages.DaskStorage(name="shared")
    watched = optuna.load_study(storage=storage, study_name="study")
    if is_refused:
        with contextlib.suppress(optuna.exceptions.DuplicatedStudyError):
            optuna.create_study(storage=storage, study_name="study")
    study.tell(running, 1.0)
    assert watched.best_value == 1.0


# A fault comes while a call of Optuna's storage waits for its database.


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


def test_a_call_that_may_have_been_made_is_repeated_only_if_that_is_safe():
    scheduler = bridge._new_scheduler()
    bridge._register(scheduler, storage := optuna.storages.InMemoryStorage(), "storage")

    def again(handler, **options):
        call = partial(bridge._handle, f"optuna_{handler}")
        return bridge._again(call, scheduler, options | {"storage_name": "storage"})

    number = again("create_new_study", study_name="search", directions=["MINIMIZE"])
    with pytest.raises(ClusterError, match="may have taken effect"):  # or another client made it
        again("create_new_study", study_name="search", directions=["MINIMIZE"])
    with pytest.raises(ClusterError, match="may have taken effect"):
        again("delete_study", study_id=number)
    storage.delete_study(number)
    assert again("delete_study", study_id=number) is None


ANOTHER_OBJECT = pytest.mark.xfail(
    strict=True, raises=DataLost, reason="journal/bugs/first-user-ends-a-study-in-files.md"
)


@pytest.mark.parametrize("is_in_memory", [True, pytest.param(False, marks=ANOTHER_OBJECT)])
def test_a_study_outlasts_the_first_user(fleet, is_in_memory):
    fleet.start(workers=0)
    in_file = partial(optuna.storages.RDBStorage, f"sqlite:///{fleet.folder}/studies.db")
    given = optuna.storages.InMemoryStorage() if is_in_memory else in_file()
    with fleet.client(set_as_default=True):
        storage = storages.DaskStorage(given)
        optuna.create_study(storage=storage, study_name="study").ask()
        pickled = pickle.dumps(storage)
    assert fleet.command("user", "add", "ann", "--timeout=60").returncode == 0
    with fleet.client(set_as_default=True):
        assert len(optuna.load_study(study_name="study", storage=pickle.loads(pickled)).trials) == 1
