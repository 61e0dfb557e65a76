"""Plugins as they are written for Dask's one process give its rows, or say what to change."""

import asyncio
import atexit
import contextlib
import ctypes
import logging
import os
import shutil
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from slackwater import TeardownError, WorkerPlugin, get_worker
from tests.libraries.s3 import S3

ROWS = list("abcdef")


class Plugin(WorkerPlugin):
    name = "plugin"

    def __init__(self, path):
        self.path = path

    def add(self, row):
        self.rows.append(row)

    def write(self, mode="a"):
        rows, self.rows = self.rows, []
        with self.path.open(mode) as file:
            file.writelines(f"{each}\n" for each in rows)


class Logging(Plugin):
    def setup(self, worker):
        self.handler = logging.FileHandler(self.path)
        logging.getLogger("audit").addHandler(self.handler)

    def add(self, row):
        logging.getLogger("audit").warning(row)

    def teardown(self, worker):
        logging.getLogger("audit").removeHandler(self.handler)
        self.handler.close()


class LoggingInEachProcess(Logging):
    scope = "process"


class LoggingOnlyOnce(LoggingInEachProcess):
    def setup(self, worker):
        if not hasattr(logging, "is_set_up"):
            logging.is_set_up = True
            super().setup(worker)

    def teardown(self, worker):
        pass


class Flushing(Plugin):
    async def setup(self, worker):
        self.rows, self.task = [], asyncio.create_task(self.flush_often())

    async def flush_often(self):
        while True:
            await asyncio.sleep(0.01)
            self.flushed = True

    def add(self, row):
        self.flushed = False
        while not self.flushed:
            time.sleep(0.01)
        super().add(row)

    async def teardown(self, worker):
        self.task.cancel()
        await asyncio.wait([self.task])
        self.write()


class Connected(Plugin):
    async def setup(self, worker):
        self.rows, self.server = [], await asyncio.start_server(lambda *_: None, "127.0.0.1", 0)
        _, self.link = await asyncio.open_connection(*self.server.sockets[0].getsockname())

    async def teardown(self, worker):
        self.link.close()
        await self.link.wait_closed()
        self.write()


class Stdio(Plugin):
    def setup(self, worker):
        self.libc = ctypes.CDLL(None)
        self.libc.fopen.restype = ctypes.c_void_p
        self.file = ctypes.c_void_p(self.libc.fopen(bytes(self.path), b"a"))

    def add(self, row):
        self.libc.fputs(f"{row}\n".encode(), self.file)


class AtExit(Plugin):
    def setup(self, worker):
        self.rows = []
        atexit.register(self.write)


class Finalised(Plugin):
    def setup(self, worker):
        self.rows = []

    def __del__(self):
        if getattr(self, "rows", None):
            self.write()


class Extending(Finalised):
    def setup(self, worker):
        self.rows, os.environ["COPIES"] = [], os.getenv("COPIES", "") + "1"

    def add(self, row):
        super().add(row * int(os.environ["COPIES"]))


def add(row):
    get_worker().plugins["plugin"].add(row)


def gather(client, *batches):
    for rows in batches:
        client.gather(client.map(add, rows))
        client.run(int)  # which replaces the task processes


@pytest.mark.parametrize(
    "kind",
    [
        *(Logging, LoggingInEachProcess, LoggingOnlyOnce, Flushing, Connected, Stdio),
        *(AtExit, Finalised, Extending),
    ],
)
def test_each_row_is_written_once(fleet, kind):
    client, path = fleet.start(1, slots=2), fleet.folder / "rows"
    client.register_plugin(kind(path))
    gather(client, ROWS[:3], ROWS[3:])
    client.unregister_worker_plugin("plugin")
    if kind is AtExit:
        fleet.stop("w0")
    assert sorted(path.read_text().split()) == ROWS


def test_a_stream_of_cs_that_could_overwrite_fails_its_task(fleet):
    class Overwriting(Stdio):
        def setup(self, worker):
            super().setup(worker)
            self.file = ctypes.c_void_p(self.libc.fopen(bytes(self.path), b"r+"))

    client, path = fleet.start(1), fleet.folder / "rows"
    client.register_plugin(Overwriting(path))
    assert str(path) in client.submit(add, "a").exception(60).__notes__[-1]


@pytest.mark.parametrize("keep", [lambda it: it, lambda it: [(statistics, "mean", it)]])
def test_a_patch_is_applied_once(fleet, keep):
    class Doubling(WorkerPlugin):
        def setup(self, worker):
            self.kept = keep(mean := statistics.mean)
            statistics.mean = lambda numbers: 2 * mean(numbers)

        def teardown(self, worker):
            statistics.mean = self.kept if callable(self.kept) else self.kept[0][2]

    client = fleet.start(1)
    client.register_plugin(Doubling())
    assert client.submit(lambda: statistics.mean([1])).result(60) == 2


def test_a_metric_that_can_be_registered_only_once_is_inherited(fleet):
    class Metrics(WorkerPlugin):
        def setup(self, worker):
            import prometheus_client

            self.count = prometheus_client.Counter("rows", "")

        def teardown(self, worker):
            print(self.count)

    client = fleet.start(1)
    client.register_plugin(Metrics(), name="metrics")
    assert client.submit(abs, -1).result(60) == 1


class Saving(Plugin):
    scope = "process"

    def setup(self, worker):
        self.rows = []

    def teardown(self, worker):
        self.write("w")


@pytest.mark.parametrize("end", ["unregister", "stop"])
def test_a_teardown_replaces_an_older_file_and_one_without_rows_leaves_that(fleet, end):
    client, path = fleet.start(1), fleet.folder / "rows"
    path.write_text("old")
    client.register_plugin(Saving(path))
    gather(client, ROWS)
    client.unregister_worker_plugin("plugin") if end == "unregister" else fleet.stop("w0")
    assert sorted(path.read_text().split()) == ROWS
    client.close()


class SavingFromDuckDB(Saving):
    def setup(self, worker):
        import duckdb

        self.database = duckdb.connect().execute("create table rows(row text)")

    def add(self, row):
        self.database.execute(f"insert into rows values('{row}')")

    def teardown(self, worker):
        self.path.write_text(" ".join(row for (row,) in self.database.sql("from rows").fetchall()))


@pytest.mark.parametrize("kind", [Saving, SavingFromDuckDB])
def test_no_teardown_overwrites_anothers_rows(fleet, kind):
    client, path = fleet.start(1, cap="1GiB"), fleet.folder / "rows"
    client.register_plugin(kind(path))
    gather(client, "a", "b")
    with pytest.raises(TeardownError, match=r"rows'.*overwritten another's rows.*uuid4"):
        client.unregister_worker_plugin("plugin")
    assert path.read_text().split() in (["a"], ["b"])


@pytest.mark.parametrize("batches", ["a", "ab"])
def test_no_teardown_replaces_anothers_rows_in_s3(fleet, batches):
    class Uploading(Saving):
        def teardown(self, worker):
            import fsspec

            with fsspec.open("s3://bucket/rows", "w", **options) as file:
                file.writelines(self.rows)

    client = fleet.start(1, cap="512MiB")
    with S3() as s3:
        options = s3.options
        client.register_plugin(Uploading(None))
        gather(client, *batches)
        loss = pytest.raises(TeardownError, match=r"s3://bucket/rows.*another's rows")
        with loss if batches == "ab" else contextlib.nullcontext():
            client.unregister_worker_plugin("plugin")
        assert s3.objects["rows"] in (b"a", b"b")


class Replacing(Saving):
    def teardown(self, worker):
        if self.rows:
            shutil.rmtree(self.path.parent)
            self.path.parent.mkdir()
            self.write("w")


@pytest.mark.parametrize("end", ["unregister", "stop"])
def test_it_replaces_the_folder_of_an_earlier_run_if_it_is_each_processs(fleet, end):
    client, path = fleet.start(1), fleet.folder / "out" / "rows"
    path.parent.mkdir()
    (path.parent / "old").touch()
    client.register_plugin(Replacing(path))
    gather(client, ROWS)
    client.unregister_worker_plugin("plugin") if end == "unregister" else fleet.stop("w0")
    assert list(path.parent.iterdir()) == [path] and sorted(path.read_text().split()) == ROWS


def test_a_teardown_without_rows_does_not_remove_anothers(fleet):
    class Removing(Saving):
        def teardown(self, worker):
            self.path.unlink(missing_ok=True)
            self.write("w")

    client = fleet.start(1)
    client.register_plugin(Removing(path := fleet.folder / "rows"))
    gather(client, "a")
    client.unregister_worker_plugin("plugin")
    assert path.read_text() == "a\n"


def test_a_teardown_that_has_moved_anothers_rows_away_is_reported(fleet):
    class Removing(Saving):
        def teardown(self, worker):
            with contextlib.suppress(FileNotFoundError):
                self.path.rename(self.path.with_suffix(".old"))
            self.write("w")

    client = fleet.start(1)
    client.register_plugin(Removing(fleet.folder / "rows"))
    gather(client, "a")
    with pytest.raises(TeardownError, match="another's rows"):
        client.unregister_worker_plugin("plugin")


def test_teardowns_pass_their_rows_through_one_file_in_turn(fleet):
    class Staging(Saving):
        def teardown(self, worker):
            self.write("w")
            with sent.open("a") as file:
                file.write(self.path.read_text())
            self.path.unlink()

    client, sent = fleet.start(1), fleet.folder / "sent"
    client.register_plugin(Staging(fleet.folder / "batch"))
    gather(client, ROWS)
    client.unregister_worker_plugin("plugin")
    assert sorted(sent.read_text().split()) == ROWS


def test_a_folder_beside_a_working_thread_outlives_a_task_process_if_it_is_the_workers(fleet):
    class Spool(Plugin):
        scope = "worker"

        def setup(self, worker):
            self.path.mkdir(exist_ok=True)
            threading.Thread(target=lambda: time.sleep(600), daemon=True).start()

        def add(self, row):
            (self.path / row).touch()

        def teardown(self, worker):
            sent.write_text(" ".join(each.name for each in self.path.iterdir()))
            shutil.rmtree(self.path)

    client, sent = fleet.start(1), fleet.folder / "sent"
    client.register_plugin(Spool(fleet.folder / "spool"))
    gather(client, *ROWS[:3])
    fleet.stop("w0")
    assert sorted(sent.read_text().split()) == ROWS[:3] and not (fleet.folder / "spool").exists()


def test_work_that_a_task_leaves_in_a_plugins_pool_is_finished_by_its_teardown(fleet):
    class Uploading(Plugin):
        def setup(self, worker):
            self.ends, self.pool = threading.Event(), ThreadPoolExecutor()

        def add(self, row):
            self.pool.submit(lambda: self.ends.wait() and self.path.write_text(row))

        def teardown(self, worker):
            self.ends.set()
            self.pool.shutdown()

    client = fleet.start(1)
    client.register_plugin(Uploading(path := fleet.folder / "rows"))
    client.submit(add, "a").result(60)
    client.unregister_worker_plugin("plugin")
    assert path.read_text() == "a"


@pytest.mark.parametrize("buffer", ["rows", "write_cache"])
@pytest.mark.parametrize("scope", [None, "process"])
def test_each_process_spools_in_its_own_folder_and_saves_under_its_own_name(fleet, buffer, scope):
    class Spooling(Plugin):
        def setup(self, worker):
            setattr(self, buffer, [])
            self.spool = Path(worker.local_directory, "spool")
            self.prefix = Path(worker.local_directory, "prefix.txt").read_text()

        def add(self, row):
            getattr(self, buffer).append(f"{self.prefix}{row}\n")

        def teardown(self, worker):
            with self.spool.open("a") as file:
                file.writelines(getattr(self, buffer))
            shutil.copy(self.spool, self.path / f"{get_worker().name}.rows")

    client = fleet.start(1, slots=2)
    (upload := fleet.folder / "prefix.txt").write_text("+")
    client.upload_file(str(upload))
    Spooling.scope = scope
    client.register_plugin(Spooling(fleet.folder))
    gather(client, ROWS[:3], ROWS[3:])
    assert client.submit(lambda: get_worker().name).result(60) == "w0"
    client.unregister_worker_plugin("plugin")
    saved = "".join(each.read_text() for each in fleet.folder.glob("w0*.rows"))
    assert sorted(saved.split()) == [f"+{row}" for row in ROWS]


def test_a_processs_folder_has_what_the_workers_set_up_left_in_its_own(fleet):
    class Reading(Saving):
        def setup(self, worker):
            self.rows, self.rate = [], Path(worker.local_directory, "rate").read_text()

    client = fleet.start(1)
    client.run(lambda dask_worker: Path(dask_worker.local_directory, "rate").write_text("7"))
    client.register_plugin(Reading(fleet.folder / "rows"))
    assert client.submit(lambda: get_worker().plugins["plugin"].rate).result(60) == "7"


def test_a_later_call_gives_every_processs_plugin_a_new_value_but_changes_none_in_place(fleet):
    class Rates(Saving):
        def setup(self, worker):
            self.rows, self.rates = [], {"EUR": 1}

    def rates():
        return get_worker().plugins["plugin"].rates

    client = fleet.start(1)
    client.register_plugin(Rates(fleet.folder / "rows"))
    client.run(lambda: rates().update(EUR=2))
    for _ in range(2):
        with pytest.raises(RuntimeError, match="changed its `rates` in place"):
            client.submit(rates, pure=False).result(60)
    client.run(lambda: setattr(get_worker().plugins["plugin"], "rates", {"EUR": 3}))
    assert client.submit(rates, pure=False).result(60) == {"EUR": 3}


def test_a_native_librarys_file_is_written_by_each_process_under_its_name(fleet):
    import h5py

    class Dataset(Plugin):
        scope = "process"

        def setup(self, worker):
            self.file = h5py.File(self.path / f"{worker.name}.h5", "w")

        def add(self, row):
            self.file.attrs[row] = 1

        def teardown(self, worker):
            self.file.close()

    client = fleet.start(1, cap="512MiB")
    client.register_plugin(Dataset(fleet.folder))
    gather(client, "a", "b")
    client.unregister_worker_plugin("plugin")
    files = [h5py.File(each) for each in fleet.folder.glob("*.h5")]
    assert sorted(row for each in files for row in each.attrs) == ["a", "b"]
