"""Prefect and Optuna, which make clients and scheduler extensions of their own."""

import json
import os
import pickle
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from slackwater import Client, DataLost, LocalCluster

NO_TELEMETRY = {
    "DO_NOT_TRACK": "1",
    "PREFECT_SERVER_ANALYTICS_ENABLED": "false",
    "PREFECT_CLOUD_ENABLE_ORCHESTRATION_TELEMETRY": "false",
}


needs_prefect = pytest.mark.skipif(not find_spec("prefect_dask"), reason="needs prefect-dask")


@pytest.fixture
def env(tmp_path):
    unset = {name: value for name, value in os.environ.items() if not name.startswith("PREFECT_")}
    return unset | NO_TELEMETRY | {"PREFECT_HOME": str(tmp_path)}


@needs_prefect
def test_a_prefect_flow_outlasts_a_worker(tmp_path, env):
    command = [sys.executable, "-m", "tests.libraries.prefect_loss", tmp_path]
    subprocess.run(command, env=env, cwd=Path(__file__).parents[2], check=True)


@needs_prefect
def test_prefect_runs_a_flow_by_address_and_by_cluster_class(tmp_path, env):
    script, report = Path(__file__).with_name("prefect_flows.py"), tmp_path / "report.html"
    with LocalCluster(n_workers=1, memory_limit="1GiB", env=env) as cluster:
        command = [sys.executable, script, cluster.scheduler_address, report]
        printed = subprocess.check_output(command, env=env, cwd=tmp_path)
    assert json.loads(printed.splitlines()[-1]) == 2 * [[6, "KeyError('0')"]]
    assert "increment" in report.read_text()


def objective(trial):
    x = trial.suggest_float("x", -10, 10)
    trial.set_user_attr("process", os.getpid())
    return (x - 2) ** 2


@pytest.mark.filterwarnings("ignore:.*DaskStorage is experimental")
def test_optuna_shares_a_study_between_tasks_and_across_a_restart(tmp_path):
    integration = pytest.importorskip("optuna_integration")
    import optuna

    url = f"sqlite:///{tmp_path}/studies.db"
    with LocalCluster(n_workers=2, memory_limit="512MiB") as cluster, Client(cluster) as client:
        storages = integration.DaskStorage(), integration.DaskStorage(url, name="kept")
        studies = [optuna.create_study(storage=each, study_name="s") for each in storages]
        for study in studies:
            calls = [
                client.submit(study.optimize, objective, n_trials=3, workers=worker, pure=False)
                for worker in client.nthreads()
            ]
            client.gather(calls)
            assert len({trial.params["x"] for trial in study.trials}) == 6
            assert len({trial.user_attrs["process"] for trial in study.trials}) == 2
            assert study.best_value == min(trial.value for trial in study.trials)
        assert len(storages[0].get_base_storage().get_all_trials(0)) == 6

        before = [study.trials for study in studies]
        given = integration.DaskStorage(optuna.storages.InMemoryStorage(), name="given")
        scheduler = cluster.scheduler_process
        scheduler.kill()
        scheduler.wait()
        assert [study.trials for study in studies] == before
        again = optuna.load_study(study_name="s", storage=pickle.loads(pickle.dumps(storages[0])))
        client.submit(again.optimize, objective, n_trials=1).result()
        assert len(studies[0].trials) == 7
        with pytest.raises(DataLost, match="'given' was given an object"):
            given.get_all_studies()
        assert len(studies[1].trials) == 6
