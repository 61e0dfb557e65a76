"""An edit fails the jobs that it would mix, and no others."""

import os
import socket
import sys
from importlib.util import module_from_spec, spec_from_file_location

import dask
import pytest

from slackwater import Event, wait
from slackwater.task.uploads import on_disk

from .test_old_answers import bug, idle, is_told  # noqa: F401


def reader():
    def read(name, *_):
        return __import__(name).RATE

    return read


def on(worker, function, *arguments):
    with dask.annotate(workers=worker):
        return dask.delayed(function)(*arguments)


class Job:
    """A graph of one call on w0, and then of one on w1 once the test lets it."""

    def __init__(self, client, first, second):
        def pause(_):
            Event("paused").set()
            Event("go").wait()

        self.client, first = client, on("w0", *first)
        both = [first, on("w1", *second, on("w0", pause, first))]
        self.future = client.compute(on("w1", list, both), optimize_graph=False)
        Event("paused", client).wait()

    def end(self):
        Event("go", self.client).set()
        return "told" if is_told(self.future) else self.future.result()


@pytest.fixture
def pair(idle):  # noqa: F811
    idle.client = idle.fleet.start(2, cap="1GiB", slots=1)
    idle.write = lambda text, name="old_rates": (idle.modules / f"{name}.py").write_text(text)
    idle.write("RATE = 1")
    return idle


def call(client, worker, *words):
    return client.submit(*words, workers=worker, pure=False).result()


def test_a_function_that_imports_in_its_body_runs_two_edited_files_as_they_were(pair):
    def first():
        import old_rates

        return old_rates.RATE

    def second(_):
        import old_rates_b

        return old_rates_b.RATE

    pair.write("RATE = 1", "old_rates_b")
    job = Job(pair.client, [first], [second])
    pair.write("RATE = 22")
    pair.write("RATE = 22", "old_rates_b")
    assert job.end() == [1, 1]


@bug("first-import-runs-a-later-edit")
def test_two_edited_files_whose_names_are_worked_out_mix_no_job(pair):
    pair.write("RATE = 1", "old_rates_b")
    job = Job(pair.client, [reader(), "old_rates"], [reader(), "old_rates_b"])
    pair.write("RATE = 22")
    pair.write("RATE = 22", "old_rates_b")
    assert job.end() in ([1, 1], "told")


def test_a_worker_on_the_clients_disk_is_compared_with_the_others(pair):
    def leave_the_disk():
        on_disk._disk_of = lambda _: 1

    call(pair.client, "w1", leave_the_disk)
    module = pair.module("def rate(*_): return 1")
    job = Job(pair.client, [module.rate], [module.rate])
    pair.await_look()
    pair.write("def rate(*_): return 22")
    assert job.end() == "told"


@pytest.mark.parametrize(("name", "answer"), [("old_rates_b", [5, 5]), ("old_rates", "told")])
def test_anothers_edit_fails_only_a_job_that_imports_the_module(pair, name, answer):
    pair.write("RATE = 5", "old_rates_b")
    with pair.fleet.client() as other:
        assert call(other, "w0", reader(), "old_rates") == 1
        job = Job(pair.client, [reader(), name], [reader(), name])
        pair.await_look()
        pair.write("RATE = 22")
        assert call(other, "w1", reader(), "old_rates") == 22
        assert job.end() == answer


@pytest.mark.parametrize(
    ("name", "answer"),
    [
        ("math", [0, 0]),
        ("old_rates", "told"),
        pytest.param("old_rates_b", [5, 5], marks=bug("edit-fails-a-job-of-other-modules")),
    ],
)
def test_a_new_workers_version_fails_only_a_job_that_imports_it(idle, name, answer):  # noqa: F811
    def read(name, *_):
        return getattr(__import__(name), "RATE", 0)

    (idle.modules / "old_rates_b.py").write_text("RATE = 5")
    (path := idle.modules / "old_rates.py").write_text("RATE = 1")
    idle.start()
    call(idle.client, "w0", read, "old_rates")
    job = Job(idle.client, [read, name], [read, name])
    idle.await_look()
    path.write_text("RATE = 22")
    idle.fleet.worker("w1", cap="1GiB", machine=1)
    assert call(idle.client, "w1", read, "old_rates") == 22
    assert job.end() == answer


@pytest.mark.parametrize(("name", "answer"), [("math", [0, 0]), ("old_rates", "told")])
def test_a_process_that_cannot_end_fails_only_a_job_that_imports_its_old_module(pair, name, answer):
    def read(name, *_):
        return getattr(__import__(name), "RATE", 0)

    live = pair.client.submit(lambda at: (read(at), socket.socket()), "old_rates", workers="w0")
    wait(live)
    pair.write("RATE = 22")
    assert call(pair.client, "w1", read, "old_rates") == 22
    assert Job(pair.client, [read, name, live], [read, name]).end() == answer


@bug("process-that-cannot-end-runs-an-old-module")
def test_a_process_that_cannot_end_runs_no_old_module_for_a_later_job(pair):
    read = reader()
    live = pair.client.submit(lambda at: (read(at), socket.socket()), "old_rates", workers="w0")
    wait(live)
    pair.write("RATE = 22")
    later = pair.client.submit(read, "old_rates", live)
    assert later.exception() or later.result() == 22


def test_a_module_that_has_been_removed_fails_no_job(pair):
    call(pair.client, "w0", reader(), "old_rates")
    pair.write("RATE = 22")
    call(pair.client, "w1", reader(), "old_rates")
    (pair.modules / "old_rates.py").unlink()
    assert Job(pair.client, [abs, -1], [bool]).end() == [1, False]


def test_two_files_that_tasks_load_under_one_name_are_no_two_versions(pair):
    def load(path, *_):
        spec = spec_from_file_location("rules", path)
        sys.modules["rules"] = module = module_from_spec(spec)
        spec.loader.exec_module(module)
        return module.RATE

    job = Job(pair.client, [load, pair.modules / "old_rates.py"], [load, pair.data / "other.py"])
    (pair.data / "other.py").write_text("RATE = 22")
    assert job.end() == [1, 22]


def test_a_machines_own_settings_that_are_written_again_fail_no_job(pair):
    def read(folder, name, *_):
        sys.path.insert(0, str(folder))
        return __import__(name).RATE

    def crash_once(mark):
        if not mark.exists():
            mark.touch()
            os._exit(1)

    (path := pair.data / "old_rates.py").write_text("RATE = 22")
    call(pair.client, "w1", read, pair.data, "old_rates")
    job = Job(pair.client, [read, pair.modules, "old_rates"], [read, pair.data, "old_rates"])
    pair.await_look()
    path.write_text("RATE = 22")
    wait(pair.client.submit(crash_once, pair.fleet.folder / "crashed", workers="w1"))
    assert job.end() == [1, 22]
