"""A result that can't be made again outlasts its holder's absence, however long that is."""

import os
import time
from pathlib import Path

import pytest

from slackwater import ResultDiverged, fire_and_forget, get_worker
from tests.cluster.fleet import given_up, holders, worker_names
from tests.deploy.processes import eventually


def freeze_the_only_holder(fleet):
    client = fleet.start(2, "--policies=none")
    model = client.submit(os.urandom, 50_000, pure=False, workers=["w0"], allow_other_workers=True)
    expected = model.result(60)
    (holder,) = holders(client, model)
    fleet.freeze(holder)
    given_up(client, holder)
    return client, model, expected, holder


def test_a_fired_task_runs_once_the_holder_is_back_and_status_names_the_wait(fleet):
    client, model, expected, holder = freeze_the_only_holder(fleet)
    path = fleet.folder / "exported"
    fire_and_forget(client.submit(lambda data: Path(path).write_bytes(data), model))
    eventually(lambda: client.ask("status")["awaited"])
    assert f"1 worker awaited ({holder})" in fleet.command("status", "--timeout=60").stdout
    with pytest.raises(TimeoutError):
        client.submit(len, model).result(0.5)
    del model
    fleet.thaw(holder)
    eventually(lambda: path.exists() and path.read_bytes() == expected)


def test_an_operator_ends_the_wait(fleet):
    client, model, _, holder = freeze_the_only_holder(fleet)
    size = client.submit(len, model)
    eventually(lambda: client.ask("status")["awaited"])
    (other,) = worker_names(client)
    refused = fleet.command("retire", "--gone", other, "--timeout=60")
    assert refused.returncode and "it is connected" in refused.stderr
    assert fleet.command("retire", "--gone", holder, "--timeout=60").returncode == 0
    with pytest.raises(ResultDiverged):
        size.result(60)


def fit(folder):
    name = get_worker().name
    os.makedirs(f"{folder}/began-{name}", exist_ok=True)  # which is not seen as an effect
    while name != "w0" and not os.path.exists(f"{folder}/go"):
        time.sleep(0.01)
    return os.urandom(50_000)


def test_a_second_run_never_replaces_the_original_that_was_copied_to_its_worker(fleet):
    client = fleet.start(1, "--policies=none")
    model = client.submit(fit, str(fleet.folder))
    expected = model.result(60)
    fleet.worker("w1", slots=2, machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.freeze("w0")
    eventually((fleet.folder / "began-w1").exists)
    fleet.thaw("w0")
    eventually(lambda: "w0" in holders(client, model))
    assert fleet.stop("w0") == 0
    assert holders(client, model) == {"w1"}
    (fleet.folder / "go").touch()
    eventually(lambda: client.ask("workers")[0]["slots"] == 2)
    assert client.submit(bytes, model).result(60) == expected
