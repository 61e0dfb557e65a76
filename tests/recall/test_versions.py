"""After a module is edited, reloaded or uploaded again, an answer comes from one version of it."""

import importlib
import os
import shutil
import sys

import dask.dataframe as dd
import pandas as pd
import pytest

SOURCE = """
def rate(*_):
    return {}
def score(part):
    return part.assign(score=part.x * rate())
"""


@pytest.fixture
def edit(modules, request):
    """Writes a module of the test's own, and loads it here."""
    name = f"prices_{abs(hash(request.node.name))}"

    def edit(rate, folder=modules, loads=True):
        (folder / f"{name}.py").write_text(SOURCE.format(rate))
        importlib.invalidate_caches()
        if name not in sys.modules:
            return importlib.import_module(name)
        return importlib.reload(sys.modules[name]) if loads else sys.modules[name]

    yield edit
    sys.modules.pop(name, None)


@pytest.mark.parametrize("loads", [True, False])
def test_a_job_runs_the_version_that_was_there_as_it_was_submitted(connect, edit, loads):
    client = connect()
    for rate in (1, 2, 3):
        module = edit(rate, loads=loads)
        assert set(client.gather(client.map(module.rate, range(40), pure=False))) == {rate}


def test_an_edit_does_not_reach_a_job_that_is_under_way(connect, edit, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    client, module = connect(), edit(1)
    assert client.submit(module.rate).result() == 1
    gate = client.submit(pipe.read_text)
    earlier = client.map(module.rate, [gate] * 20, range(20))
    client.submit(int).result()  # so the scheduler has them
    module = edit(20)
    assert set(client.gather(client.map(module.rate, range(20)))) == {20}
    pipe.write_text("")
    assert set(client.gather(earlier)) == {1}


@pytest.mark.parametrize("how", ["import", "reload"])
def test_a_task_runs_the_module_that_it_has_just_written(connect, modules, how):
    def generate(rate):
        (modules / f"generated_{how}.py").write_text(f"RATE = {rate}")
        importlib.invalidate_caches()
        if how == "import":
            sys.modules.pop("generated_import", None)
        module = importlib.import_module(f"generated_{how}")
        return (importlib.reload(module) if how == "reload" else module).RATE

    client = connect()
    assert [client.submit(generate, each).result() for each in range(4)] == [0, 1, 2, 3]


def test_an_equal_call_is_another_after_a_reload(connect, edit):
    client = connect()
    first = client.submit(edit(1).rate)
    assert (first.result(), client.submit(edit(20).rate).result()) == (1, 20)


@pytest.mark.parametrize("uploads", [True, False])
def test_a_frame_is_sorted_by_the_new_code(connect, edit, uploads):
    client, frames = connect(), []
    for rate in (1, -10):
        module = edit(rate)
        if uploads:
            client.upload_file(module.__file__)
        frame = dd.from_pandas(pd.DataFrame({"x": range(8)}), npartitions=4)
        frames.append(frame.map_partitions(module.score))
        scores = frames[-1].set_index("score").compute(scheduler=client).index.tolist()
        assert scores == sorted(each * rate for each in range(8))


@pytest.mark.parametrize("is_on_path", [True, False])
def test_submitting_raises_after_a_reload_of_a_module_that_was_zipped_before_its_import(
    connect, edit, tmp_path, monkeypatch, is_on_path
):
    (folder := tmp_path / "code").mkdir()
    with monkeypatch.context() as patch:
        patch.syspath_prepend(folder)
        name = edit(1, folder).__name__
    del sys.modules[name]
    client = connect()
    if is_on_path:
        monkeypatch.syspath_prepend(folder)
    client.upload_file(shutil.make_archive(tmp_path / name, "zip", folder))
    monkeypatch.syspath_prepend(folder)
    assert client.submit(importlib.import_module(name).rate).result() == 1
    with pytest.raises(RuntimeError, match=r"Upload \w+\.zip again"):
        client.submit(edit(20, folder).rate)


def test_restart_gives_the_new_version_of_a_module_that_set_up_imported(connect, edit):
    client = connect()
    client.run(edit(1).rate)
    module = edit(20)
    client.restart()
    assert client.submit(module.rate).result() == 20


def test_a_worker_that_first_imports_a_module_after_an_edit_runs_the_jobs_version(
    connect, edit, tmp_path
):
    os.mkfifo(pipe := tmp_path / "pipe")
    client = connect()
    earlier = client.submit(edit(1).rate, client.submit(pipe.read_text))
    client.submit(int).result()  # so the scheduler has it
    edit(20)
    pipe.write_text("")
    assert earlier.result() == 1
