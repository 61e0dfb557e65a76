"""A job takes along its client's versions of the user's own modules."""

import importlib
import os
import sys
from importlib.util import LazyLoader, find_spec, module_from_spec
from pathlib import Path

import dask
import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from slackwater import Event
from slackwater.client import editions
from slackwater.client.editions import MOST_TEXT, Edition
from slackwater.config.limits import MAX_BATCH_TASKS
from slackwater.core.worker.files import PLAIN, Files
from slackwater.protocol.kits import KIT_FILE, Kit, read_edition
from slackwater.protocol.tasks import File, Run
from slackwater.serialization import serialize
from slackwater.serialization.picklers import NAMED

from .test_old_answers import bug, desk, idle, is_told  # noqa: F401

PROJECT = {
    "old_rates/__init__.py": "",
    "old_rates/main.py": (
        "import json, old_rates_a as a\nclass Rate: pass\n"
        "def rate():\n    from . import (\n        late,\n    )\n    from .deep.er import thing"
    ),
    "old_rates/late.py": "import importlib; importlib.import_module('old_rates_b')",
    "old_rates/deep/__init__.py": "",
    "old_rates/deep/er.py": "from ..main import Rate as thing",
    "old_rates_a.py": "",
    "old_rates_b.py": "",
}


def edition_of(value):
    naming = NAMED.set(named := set())
    serialize(value)
    NAMED.reset(naming)
    return Edition().with_all(named)


@pytest.fixture
def project(tmp_path, monkeypatch):
    for name, text in (PROJECT | {"old_rates/unused.py": "", "old_rates_unused.py": ""}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module("old_rates.main")
    for name in [each for each in sys.modules if each.startswith("old_rates")]:
        del sys.modules[name]


def sources_in(folder, edition):
    sources = read_edition(edition.packed).files
    return {os.path.relpath(e.path, folder): e for e in sources if e.path.startswith(str(folder))}


@pytest.mark.parametrize("how", ["function", "object", "module", "statement"])
def test_an_edition_has_what_a_pickle_names_and_all_that_that_imports(project, tmp_path, how):
    def with_statement():
        from old_rates import main  # noqa: F401

    values = project.rate, [project.Rate()], lambda: (os.sep, project.rate), with_statement
    value = dict(zip(["function", "object", "module", "statement"], values, strict=True))[how]
    sources = sources_in(tmp_path, edition_of(value))
    assert {name: each.text.decode() for name, each in sources.items()} == PROJECT


def test_an_edition_lacks_the_source_of_what_only_its_client_imports(project, tmp_path):
    importlib.import_module("old_rates_unused")
    assert sources_in(tmp_path, edition_of(project.rate))["old_rates_unused.py"].text is None


def test_work_with_none_of_the_users_modules_has_no_edition():
    assert not edition_of([dask.delayed(sum)([1]), lambda: __import__("json")]).files


def test_an_edition_leaves_out_what_pip_has_installed_in_any_folder(project, tmp_path):
    (tmp_path / "old_rates-1.dist-info").mkdir()
    assert not edition_of(project.rate).files


def test_a_large_projects_edition_has_the_nearest_files(project, tmp_path, monkeypatch):
    monkeypatch.setattr(editions, "MOST_FILES", 2)
    names = sources_in(tmp_path, edition_of(project.rate)).keys()
    assert names == {"old_rates/__init__.py", "old_rates/main.py"}


def test_an_edition_gains_what_its_client_imports_later(project, tmp_path):
    first = edition_of(project.rate)
    importlib.import_module("old_rates.unused")
    assert "old_rates/unused.py" in sources_in(tmp_path, first.renewed().with_all(set()))


def test_an_edition_is_read_again_only_after_an_edit(project, tmp_path):
    first = edition_of(project.rate)
    assert first.renewed().packed == first.packed
    (tmp_path / "old_rates_b.py").write_text("RATE = 2")
    assert sources_in(tmp_path, first.renewed())["old_rates_b.py"].text == b"RATE = 2"


def test_a_later_batch_of_a_graph_brings_its_own_modules(desk):  # noqa: F811
    def first(number):
        return number

    rate = desk.module("def rate(_): return 1").rate
    graph = {("n", at): (first, at) for at in range(MAX_BATCH_TASKS + 1)}
    graph |= {"all": (len, list(graph)), "rate": (rate, "all"), "both": (list, ["all", "rate"])}
    with desk.busy():
        job = desk.client.get(graph, "both", sync=False)
        desk.module("def rate(_): return 22")
    assert job.result() == [MAX_BATCH_TASKS + 1, 1]


def test_a_module_that_is_too_long_to_send_runs_from_a_copy_or_fails_its_job(desk):  # noqa: F811
    def save(rate):
        return desk.module(f"def rate(_): return {rate}\n#{'-' * MOST_TEXT}").rate

    with desk.busy("first"):
        unseen = desk.client.submit(save(1), 0)
        save(22)
    assert is_told(unseen)
    assert desk.client.submit(save(22), 1).result() == 22
    with desk.busy("second"):
        job = desk.client.submit(save(22), 2)
        desk.await_arrival(later := desk.client.submit(save(333), 3, priority=100))
    assert (job.result(), later.result()) == (22, 333)


def test_a_worker_with_another_disk_runs_its_own_file(desk, monkeypatch):  # noqa: F811
    def elsewhere(*arguments, read=editions._file_at):
        file = read(*arguments)
        return file._replace(source=replace(file.source, disk=1, digest=1, text=b"RATE = 22"))

    monkeypatch.setattr(editions, "_file_at", elsewhere)
    module = desk.module("RATE = 1")
    assert desk.client.submit(lambda: module.RATE).result() == 1


def test_a_tasks_own_tasks_run_its_version_of_a_module_that_its_client_lacks(desk):  # noqa: F811
    source = (
        "from slackwater import worker_client\ndef rate(): return {}\n"
        "def both(pipe):\n    pipe.read_text()\n"
        "    with worker_client() as client: return rate(), client.submit(rate).result()"
    )
    desk.module(source.format(1))
    os.mkfifo(pipe := desk.data / "pipe")
    job = desk.client.submit(lambda name: __import__(name).both(pipe), "old_rates")
    with pipe.open("w"):
        desk.module(source.format(22))
    assert job.result() == (1, 1)


def test_a_task_replaces_a_module_that_its_job_has_used(desk):  # noqa: F811
    def rate(*_):
        return __import__("old_rates").RATE

    def write(_):
        Path(path).write_text("RATE = 22")

    path = desk.module("RATE = 1").__file__
    before = dask.delayed(rate)()
    after = dask.delayed(rate)(dask.delayed(write)(before))
    assert desk.client.gather(desk.client.compute([before, after])) == [1, 22]


def test_a_tasks_own_tasks_run_the_module_that_it_has_written(desk):  # noqa: F811
    def generate():
        Path(path).write_text("RATE = 22")
        with __import__("slackwater").worker_client() as client:
            return client.submit(lambda: __import__("old_rates").RATE).result()

    path = desk.module("RATE = 1").__file__
    assert desk.client.submit(generate).result() == 22


STATEFUL = "base = 0\ndef load(*_): global base; base = 100\ndef rate(_): return base + {}"


def test_restart_renews_set_ups_module_for_its_own_client_until_that_sets_it_up(desk):  # noqa: F811
    client, module = desk.client, desk.module(STATEFUL.format(1))
    client.run(module.load)
    desk.module(STATEFUL.format(22))
    with desk.fleet.client() as other:
        assert client.submit(module.rate, 0).result() == 101
        client.restart()
        assert client.submit(module.rate, 1).result() == 22
        assert other.submit(module.rate, 2).result() == 101
    client.run(module.load)
    assert client.submit(module.rate, 3).result() == 122
    desk.module(STATEFUL.format(333))
    assert client.submit(module.rate, 4).result() == 122


def test_restart_leaves_a_module_of_set_ups_that_has_not_been_edited(desk):  # noqa: F811
    desk.client.run((module := desk.module(STATEFUL.format(1))).load)
    desk.client.restart()
    assert desk.client.submit(module.rate, 0).result() == 101


@pytest.mark.parametrize("why", ["a plugin or a preload may have kept", "division by zero"])
def test_a_task_is_told_if_restart_cannot_renew_a_module(desk, why):  # noqa: F811
    module = desk.module(STATEFUL.format(1))
    if "plugin" in why:
        desk.client.register_worker_callbacks(module.load)
    desk.client.run(module.load)
    desk.module("1 / 0")
    desk.client.restart()
    for number in range(2):
        assert why in str(desk.client.submit(module.rate, number).exception())


@bug("first-import-runs-a-later-edit")
def test_a_first_import_after_an_edit_runs_the_jobs_version_of_a_module_that_its_client_lacks(desk):  # noqa: F811
    desk.module("RATE = 1")
    with desk.busy():
        desk.await_arrival(job := desk.client.submit(lambda e: __import__(e).RATE, "old_rates"))
        desk.module("RATE = 22")
    assert is_told(job) or job.result() == 1


def test_an_edition_needs_no_room_on_a_workers_disk():
    files = Files((effects := []).append)
    files.add(File(KIT_FILE, encode(Kit(edition=b"sources")), 7))
    run = Run(1, 0, b"", [], 1, 0, 0, False, 0, files=7)
    assert not (files.holds_up(run) or effects)
    assert (files.edition_of(run), files.outfit_of(run)) == (b"sources", PLAIN)


def test_restart_and_run_leave_the_modules_that_only_another_client_has_set_up(desk):  # noqa: F811
    theirs, own = desk.module(STATEFUL.format(1)), desk.module(STATEFUL.format(1), "old_rates_b")
    with desk.fleet.client() as other:
        other.run(theirs.load)
        desk.client.run(own.load)
        for name in ("old_rates", "old_rates_b"):
            desk.module(STATEFUL.format(22), name)
        desk.client.restart()
        desk.client.run(own.load)
        assert other.submit(theirs.rate, 0).result() == 101
        assert desk.client.submit(theirs.rate, 1).result() == 22
        assert desk.client.submit(own.rate, 2).result() == 122
        assert other.submit(theirs.rate, 3).result() == 101


def test_a_client_is_told_that_anothers_restart_has_renewed_a_module_of_both(desk):  # noqa: F811
    module = desk.module(STATEFUL.format(1))
    with desk.fleet.client() as other:
        other.run(module.load)
        desk.module(STATEFUL.format(22))
        desk.client.restart()
        desk.client.run(module.rate, 0)
        assert "Call client.run again" in str(other.submit(module.rate, 1).exception())
        other.run(module.load)
        assert other.submit(module.rate, 2).result() == 122


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("is_edited", [False, True])
def test_restart_and_run_heed_a_module_that_no_edition_names(desk, is_edited, is_first):  # noqa: F811
    def call(backwards, function):
        return getattr(importlib.import_module(backwards[::-1]), function)(0)

    name = desk.module(STATEFUL.format(1)).__name__[::-1]
    own = desk.module(STATEFUL.format(1), "old_rates_b")
    desk.client.run(own.load)
    if not is_first:
        desk.client.run(call, name, "rate")
    with desk.fleet.client() as other:
        other.run(call, name, "load")
        desk.module(STATEFUL.format(22), "old_rates" if is_edited else "old_rates_b")
        desk.client.restart()
        desk.client.run(own.load)
        assert other.submit(call, name, "rate").result() == 101
        assert desk.client.submit(call, name, "rate").result() == (22 if is_edited else 1)


def test_restart_has_no_bearing_on_an_edit_that_comes_after_it(desk):  # noqa: F811
    desk.client.restart()
    desk.client.register_worker_callbacks((module := desk.module(STATEFUL.format(1))).load)
    for rate in (22, 333, 4444):
        assert desk.client.submit(module.rate, rate).result() == 101
        desk.module(STATEFUL.format(rate))
    desk.client.restart()
    assert "a plugin or a preload" in str(desk.client.submit(module.rate, 0).exception())


def test_an_edition_loads_no_lazy_module(project, tmp_path):
    (tmp_path / "old_rates_b.py").write_text("1 / 0")
    spec = find_spec("old_rates_b")
    spec.loader = LazyLoader(spec.loader)
    sys.modules[spec.name] = module = module_from_spec(spec)
    spec.loader.exec_module(module)
    assert "old_rates" in edition_of(project.rate).tops


@pytest.mark.parametrize("folder", ["cafe", os.fsdecode(b"caf\xe9")], ids=["text", "bytes"])
def test_an_edition_bears_odd_folders_and_a_namespace_with_no_parent(project, tmp_path, folder):
    (inner := tmp_path / folder / "old_rates_c" / "inner").mkdir(parents=True)
    (inner / "deep.py").touch()
    (tmp_path / folder / "old_rates_d.py").touch()
    sys.path.append(str(tmp_path / folder))  # `project` puts the path back
    importlib.import_module("old_rates_c.inner.deep")
    del sys.modules["old_rates_c"]
    edition = Edition().with_all({"old_rates_c.inner.deep", "old_rates_d", "old_rates_a"})
    assert str(tmp_path / "old_rates_a.py") in [e.path for e in read_edition(edition.packed).files]


@pytest.mark.parametrize(
    "is_named", [False, pytest.param(True, marks=bug("pipe-does-not-publish-a-module"))]
)
def test_a_task_runs_the_module_that_one_which_is_still_running_has_written(idle, is_named):  # noqa: F811
    def write():
        Path(path).write_text("RATE = 22")
        written.write_text("")
        read.read_text()

    def rate():
        written.read_text()
        return __import__("old_rates").RATE

    def rate_of(name):
        written.read_text()
        return __import__(name).RATE

    client, path = idle.fleet.start(1, cap="1GiB", slots=2), idle.module("RATE = 1").__file__
    idle.client = client
    for pipe in (written := idle.data / "written", read := idle.data / "read"):
        os.mkfifo(pipe)
    reader = client.submit(rate) if is_named else client.submit(rate_of, "old_rates")
    _writer = client.submit(write)
    found = reader.result()
    read.write_text("")
    assert found == 22


def test_a_module_that_a_running_task_has_rewritten_counts_once_that_sets_an_event(idle):  # noqa: F811
    def write():
        Path(path).write_text("def rate(): return 22")
        Event("written").set()
        Event("read").wait()

    def rate(name):
        Event("written").wait()
        return __import__(name).rate()

    idle.client = idle.fleet.start(1, cap="1GiB", slots=2)
    path = idle.module("def rate(): return 1").__file__
    other = idle.module("def nothing(): pass", "old_rates_b")
    idle.client.submit(other.nothing).result()  # so the next job's edition has both
    jobs = idle.client.compute([dask.delayed(rate)("old_rates"), dask.delayed(write)()])
    found = jobs[0].result()
    Event("read", idle.client).set()
    assert found == 22
