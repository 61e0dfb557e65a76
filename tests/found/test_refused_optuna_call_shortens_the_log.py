"""`load_if_exists` tries to make the study, and Optuna's storage refuses that call."""

import contextlib

import pytest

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
