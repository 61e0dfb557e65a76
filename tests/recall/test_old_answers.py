"""The cache gives no old answer, and a job runs one version of its code or is told."""

import ctypes
import importlib
import os
import shutil
import subprocess
import sys
import threading
import zipfile
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import dask
import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import WorkerPlugin, get_worker
from slackwater.protocol.recall import HITS
from tests.cluster.fleet import Fleet
from tests.libraries.s3 import S3
from tests.recall.conftest import await_look

LOADER = """
import functools, os
load = functools.cache(lambda path: int(open(path).read()))
names = functools.cache(lambda: sorted(os.listdir({0!r})))
def given(path): return load(path)
def rate(): return load({0!r} + "/0")
def total(folder): return sum(load(f"{{folder}}/{{at}}") for at in range(20))
def listing(_): return names()
def nothing(): pass
"""


def bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def is_told(job):
    return "has changed since this task was submitted" in str(job.exception())


class Desk:
    """One slot, and a folder of modules that both it and the client import."""

    def __init__(self, fleet, modules, data):
        self.fleet, self.modules, self.data = fleet, modules, data

    def start(self):
        self.fleet.start(1, f"--store={self.fleet.folder / 'store'}", cap="1GiB", slots=1)
        self.client = self.fleet.client()

    def module(self, text, name="old_rates"):
        (self.modules / f"{name}.py").write_text(text)
        importlib.invalidate_caches()
        return importlib.import_module(name)

    def cached(self, function, *arguments):
        """Its future is held, so that it can be found without a wait for the store."""
        with dask.annotate(cache=True):
            future = self.client.compute(dask.delayed(function)(*arguments))
        vars(self).setdefault("held", []).append(future)
        return future

    def is_hit(self, function, *arguments):
        self.cached(function, *arguments).result()
        return HITS in self.client.report()["cache"]

    @contextmanager
    def busy(self, name="pipe"):
        """What is submitted meanwhile waits."""
        os.mkfifo(pipe := self.fleet.folder / name)
        future = self.client.submit(Path.read_text, pipe)
        with pipe.open("w"):
            yield
        future.result()

    def await_arrival(self, future):
        """A question about it follows its submission."""
        self.client.who_has([future])

    def await_look(self):
        await_look(self.fleet)


@pytest.fixture
def idle(tmp_path, monkeypatch):
    with Fleet(tmp_path) as fleet:
        for name in ("store", "modules", "data"):
            (tmp_path / name).mkdir()
        for name in ("modules", "modules/rules.zip", "modules/current"):
            fleet.environment["PYTHONPATH"] += f":{tmp_path / name}"
            monkeypatch.syspath_prepend(tmp_path / name)
        yield (desk := Desk(fleet, tmp_path / "modules", tmp_path / "data"))
        desk.client.close()
    for name in [each for each in sys.modules if each.startswith("old_rates")]:
        del sys.modules[name]


@pytest.fixture
def desk(idle):
    idle.start()
    return idle


@pytest.fixture
def rates(desk):
    for at in range(20):
        (desk.data / str(at)).write_text("1")
    return desk.module(LOADER.format(str(desk.data)))


def test_a_file_that_an_earlier_cached_task_loaded_counts(desk, rates):
    desk.cached(rates.given, str(desk.data / "0")).result()
    desk.cached(rates.rate).result()
    (desk.data / "0").write_text("2")
    assert not desk.is_hit(rates.rate)


def test_a_listing_that_a_plain_task_left_counts(desk, rates):
    desk.cached(rates.nothing).result()
    desk.client.submit(rates.listing, 0).result()
    desk.cached(rates.listing, 1).result()
    (desk.data / "new").touch()
    assert not desk.is_hit(rates.listing, 1)


def test_the_twentieth_file_that_a_module_remembers_counts(desk, rates):
    desk.cached(rates.total, str(desk.data)).result()
    (desk.data / "19").write_text("100")
    total = desk.cached(rates.total, str(desk.data)).result()
    assert total == 119 or not desk.is_hit(rates.total, str(desk.data))


def test_a_module_that_was_absent_counts(desk):
    rate = desk.module(
        "def rate(customer):\n"
        "    try: return __import__(f'old_rates_{customer}').RATE\n"
        "    except ImportError: return 1"
    ).rate
    desk.cached(rate, "acme").result()
    desk.module("RATE = 2", "old_rates_acme")
    assert not desk.is_hit(rate, "acme")


def test_a_library_that_ctypes_loads_counts(desk):
    def build(rate):
        command = "cc", "-xc", "-", "-shared", "-fPIC", "-o", desk.data / "rate.so"
        subprocess.run(command, input=b"int rate() { return %d; }" % rate, check=True)

    def rate(parts):
        return ctypes.CDLL(os.sep.join(parts)).rate()

    build(1)
    desk.cached(rate, parts := str(desk.data / "rate.so").split(os.sep)).result()
    build(2)
    assert not desk.is_hit(rate, parts)


@pytest.mark.parametrize("how", ["httpx.get(URL).text", "Pool(1).apply(get)"])
def test_a_web_page_counts_however_it_is_fetched(desk, how):
    pytest.importorskip("httpx")
    handler = partial(SimpleHTTPRequestHandler, directory=desk.data)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (desk.data / "rate").write_text("1")
        module = desk.module(
            "import httpx, multiprocessing, urllib.request\n"
            "Pool = multiprocessing.get_context('fork').Pool\n"
            f"URL = 'http://127.0.0.1:{server.server_port}/rate'\n"
            "def get(): return urllib.request.urlopen(URL).read()\n"
            f"def rate(): return {how}"
        )
        desk.cached(module.rate).result()
        (desk.data / "rate").write_text("2")
        is_hit = desk.is_hit(module.rate)
        server.shutdown()
    assert not is_hit


def test_an_archive_on_the_import_path_counts(idle):
    def deploy(rate):
        with zipfile.ZipFile(idle.modules / "rules.zip", "w") as file:
            file.writestr("old_rates.py", f"def a(): return {rate}\ndef b(): return {rate}")

    deploy(1)
    idle.start()
    importlib.invalidate_caches()
    module = importlib.import_module("old_rates")
    idle.client.submit(module.a).result()
    idle.cached(module.b).result()
    deploy(2)
    assert not idle.is_hit(module.b)


def test_an_answer_is_not_kept_under_a_plugin_that_it_did_not_run_with(desk):
    class Rate(WorkerPlugin):
        def __init__(self, rate):
            self.rate = rate

        def setup(self, worker):
            worker.rate = self.rate

    def rate():
        return get_worker().rate

    desk.client.register_plugin(Rate(1), name="rate")
    with desk.busy():
        desk.await_arrival(first := desk.cached(rate))
        desk.client.register_plugin(Rate(2), name="rate")
    first.result()
    desk.client.register_plugin(Rate(1), name="rate")
    assert desk.cached(rate).result() == 1


def test_an_answer_is_not_kept_under_a_call_of_run_that_another_followed(desk):
    def use(rate, dask_worker):
        dask_worker.rate = rate

    def rate():
        return get_worker().rate

    with desk.client as earlier:
        earlier.run(use, 1)
        with desk.busy():
            desk.await_arrival(first := desk.cached(rate))
            earlier.run(use, 2)
        assert first.result() == 2
        desk.client = desk.fleet.client()
        desk.client.run(use, 1)
        assert desk.cached(rate).result() == 1


def test_an_answer_is_not_kept_under_a_folder_that_lacks_an_object_that_it_found(desk):
    def count(system, folder):
        return len(system.ls(folder, refresh=True))

    with S3() as s3:
        system = pytest.importorskip("s3fs").S3FileSystem(**s3.options)
        system.pipe("bucket/in/day", b"1")
        with desk.busy():
            desk.await_arrival(first := desk.cached(count, system, "bucket/in"))
            system.pipe("bucket/in/hold", b"1")
        first.result()
        system.rm("bucket/in/hold")
        assert desk.cached(count, system, "bucket/in").result() == 1


def test_an_answer_is_not_kept_under_the_absence_of_an_object_that_it_found(desk):
    def is_held(system, path):
        return system.exists(path)

    with S3() as s3:
        system = pytest.importorskip("s3fs").S3FileSystem(**s3.options)
        system.pipe("bucket/in/day", b"1")
        with desk.busy():
            desk.await_arrival(first := desk.cached(is_held, system, "bucket/in/hold"))
            system.pipe("bucket/in/hold", b"1")
        first.result()
        system.rm("bucket/in/hold")
        assert not desk.cached(is_held, system, "bucket/in/hold").result()


def test_a_task_imports_the_module_that_the_task_before_it_wrote(desk):
    def use(_):
        sys.modules.pop("old_rates", None)
        importlib.invalidate_caches()
        return importlib.import_module("old_rates").RATE

    for rate in (1, 22):
        with desk.busy(f"pipe-{rate}"):
            path = desk.modules / "old_rates.py"
            written = desk.client.submit(Path.write_text, path, f"RATE = {rate}")
            desk.await_arrival(used := desk.client.submit(use, written))
        assert used.result() == rate


def test_a_task_imports_the_package_that_the_task_before_it_moved_in(desk):
    def deploy(package, rate):
        (draft := package.with_name("draft")).mkdir()
        (draft / "__init__.py").write_text(f"RATE = {rate}")
        shutil.rmtree(package, ignore_errors=True)
        draft.rename(package)

    def use(_):
        sys.modules.pop("old_rates", None)
        importlib.invalidate_caches()
        return importlib.import_module("old_rates").RATE

    for rate in (1, 22):
        with desk.busy(f"pipe-{rate}"):
            moved = desk.client.submit(deploy, desk.modules / "old_rates", rate)
            desk.await_arrival(used := desk.client.submit(use, moved))
        assert used.result() == rate


def test_a_job_runs_the_version_from_between_two_edits(desk):
    module = desk.module("def rate(_): return 1")
    desk.client.submit(module.rate, 0).result()
    with desk.busy():
        desk.module("def rate(_): return 22")
        job = desk.client.submit(module.rate, 1)
        desk.module("def rate(_): return 333")
    assert job.result() == 22


def test_a_job_that_waits_runs_its_version_of_a_module_that_its_client_did_not_read(desk):
    def rate(name, _):
        return __import__(name).RATE

    desk.module("RATE = 1")
    desk.client.submit(rate, "old_rates", 0).result()
    with desk.busy():
        desk.module("RATE = 22")
        desk.await_arrival(job := desk.client.submit(rate, "old_rates", 1))
        desk.await_look()
        desk.module("RATE = 333")
    assert job.result() == 22


def test_a_link_that_is_moved_does_not_reach_a_job_that_is_under_way(idle):
    for rate in "12":
        (idle.modules / rate).mkdir()
        (idle.modules / rate / "old_rates.py").write_text(f"def rate(_): return {rate}")
    (link := idle.modules / "current").symlink_to("1")
    idle.start()
    importlib.invalidate_caches()
    module = importlib.import_module("old_rates")
    idle.client.submit(module.rate, 0).result()
    with idle.busy():
        idle.await_arrival(job := idle.client.submit(module.rate, 1))
        link.unlink()
        link.symlink_to("2")
        idle.await_arrival(later := idle.client.submit(module.rate, 2, priority=100))
    assert (job.result(), later.result()) == (1, 2)


def test_an_archive_that_is_replaced_between_jobs_gives_its_new_version(idle):
    def deploy(rate):
        with zipfile.ZipFile(idle.modules / "rules.zip", "w") as file:
            file.writestr("old_rates.py", f"RATE = {rate}")

    deploy(0)
    idle.start()
    for rate in (1, 22):
        deploy(rate)
        assert idle.client.submit(lambda _: __import__("old_rates").RATE, rate).result() == rate


@pytest.mark.parametrize("how", ["client.submit(rate).result()", "__import__('old_rates_b').RATE"])
def test_an_edit_reaches_neither_a_tasks_own_tasks_nor_its_later_imports(desk, how):
    def save(rate):
        (desk.modules / "old_rates_b.py").write_text(f"RATE = {rate}")
        return desk.module(
            f"from slackwater import worker_client\ndef rate(): return {rate}\n"
            "def both(pipe):\n    pipe.read_text()\n"
            f"    with worker_client() as client: return rate(), {how}"
        )

    os.mkfifo(pipe := desk.data / "pipe")
    job = desk.client.submit(save(1).both, pipe)
    with pipe.open("w"):
        save(22)
    assert job.result() == (1, 1)


def test_to_hdf_writes_once_and_refuses_to_be_repeatable(desk):
    pytest.importorskip("tables")
    frame = dd.from_pandas(pd.DataFrame({"a": range(8)}), 2)
    write = partial(frame.to_hdf, f"{desk.data}/*.h5", "rows")
    with dask.config.set(scheduler=desk.client.get):
        with dask.annotate(repeatable=True), pytest.raises(Exception, match="be 'repeatable'"):
            write()
        assert not list(desk.data.iterdir())
        with dask.annotate(once=True):
            write()
    assert [len(pd.read_hdf(each)) for each in desk.data.glob("*.h5")] == [4, 4]
