"""What a task's name does not cover is not kept, and all else is."""

import functools
import glob
import importlib
import os
import random
import runpy
import sqlite3
import subprocess
import tempfile
import threading
import warnings
import zipfile
from collections import OrderedDict
from contextlib import ExitStack, closing
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import urlopen

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from slackwater import WorkerPlugin, get_worker, worker_client
from slackwater.protocol.recall import HITS, UNCOVERED
from tests.deploy.processes import eventually
from tests.libraries.s3 import S3


def hidden(text):
    """In a form in which no search finds it."""
    return int.from_bytes(os.fsencode(text), "big")


def shown(number):
    return os.fsdecode(number.to_bytes(number.bit_length() // 8 + 1, "big").lstrip(b"\0"))


def read(path):
    return Path(path).read_text()


def cached(client, function, *arguments):
    """The answer of a job of its own, and what the cache did."""
    with dask.annotate(cache=True):
        future = client.compute(dask.delayed(function)(*arguments))
    return future.result(), client.report()["cache"]


class World:
    """Files, objects and a module, each of which holds a number."""

    def __init__(self, rng, folder, modules, s3):
        self.rng, self.folder, self.s3 = rng, folder, s3
        self.system = pytest.importorskip("s3fs").S3FileSystem(**s3.options)
        self.module = modules / f"rules_{rng.getrandbits(40):x}.py"
        for name in ("a", "b"):
            (folder / name).mkdir()
            for file in ("0", "1"):
                self.write(folder / name / file)
                self.system.pipe(f"bucket/{name}/{file}", b"%d" % self.number())
        (folder / "latest").symlink_to("a")
        self.edit()

    def number(self):
        return self.rng.randrange(10**5, 10**6)

    def path(self, files="01"):
        return self.folder / self.rng.choice(["a", "b", "latest"]) / self.rng.choice(files)

    def key(self, files="01"):
        return f"bucket/{self.rng.choice('ab')}/{self.rng.choice(files)}"

    def write(self, path):
        path.write_text(str(self.number()))

    def edit(self):
        self.module.write_text(f"RATE = {self.number()}\n")

    def swap(self):
        aside = (self.folder / "a").rename(self.folder / "aside")
        (self.folder / "b").rename(self.folder / "a")
        aside.rename(self.folder / "b")

    def relink(self):
        target = "ab".replace(os.readlink(link := self.folder / "latest"), "")
        link.unlink()
        link.symlink_to(target)

    def change(self):
        self.rng.choice(
            [
                lambda: self.write(self.path("012")),
                lambda: self.path().write_text(""),
                lambda: self.path("2").unlink(missing_ok=True),
                lambda: self.system.pipe(self.key("012"), b"%d" % self.number()),
                *(self.edit, self.swap, self.relink),
            ]
        )()

    def look(self):
        """A function and its arguments."""
        path, maybe, key, options = self.path(), self.path("2"), self.key(), self.s3.options
        fresh = partial(type(self.system), skip_instance_cache=True, **options)
        on_disk = [
            (read, path),
            (os.path.getsize, path),
            (os.path.exists, maybe),
            (lambda at: sorted(os.listdir(at)), path.parent),
            (lambda at: [*map(read, sorted(glob.glob(at)))], path.parent / "*"),
            (lambda at: subprocess.check_output(["cat", at]), path),
            (lambda at: len(fresh().ls(at)), os.path.dirname(key)),
            (lambda at: fresh().cat_file(at), key),
        ]
        function, place = self.rng.choice(on_disk)
        return self.rng.choice(
            [
                *[(function, str(place))] * 3,
                *[(lambda number: function(shown(number)), hidden(place))] * 3,
                (lambda file: file.open().read(), fsspec.open(f"s3://{key}", **options)),
                (lambda system, at: system.cat_file(at), fresh(), key),
                (rate_of, self.module.stem),
                (lambda number: rate_of(shown(number)), hidden(self.module.stem)),
            ]
        )


def rate_of(name):
    return importlib.import_module(name).RATE


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", "2"))))
def test_a_random_program_gives_a_plain_runs_answer_after_any_change(
    connect, tmp_path, modules, seed
):
    with S3() as s3:
        rng, client, hits = random.Random(seed), connect(), 0
        world = World(rng, tmp_path, modules, s3)
        steps = [dask.delayed(each[0])(*each[1:]) for each in (world.look() for _ in range(16))]
        for _ in range(8):
            steps.append(dask.delayed(repr)(rng.sample(steps, 2)))
        for _ in range(5):
            with dask.annotate(cache=True):
                answers = client.gather(client.compute(steps))
            hits += client.report()["cache"].get(HITS, 0)
            assert answers == client.gather(client.compute(steps))
            world.change()
            world.change()
        assert hits


def in_sqlite(url):
    with closing(sqlite3.connect(url.removeprefix("sqlite:///"))) as base:
        return base.execute("select * from rates").fetchall()


FORMS = {
    "a record array": (lambda path: np.array([(path,)], "U200,"), lambda it: it[0][0]),
    "an Arrow list": (lambda path: pa.array([[path]]), lambda it: it[0][0].as_py()),
    "bytes in a dict": (lambda path: OrderedDict(at=os.fsencode(path)), lambda it: it["at"]),
    "a number": (hidden, shown),
}


@pytest.mark.parametrize("form", FORMS)
def test_a_file_that_no_search_finds_is_read_again_and_is_named(connect, tmp_path, form):
    client, path, (wrap, unwrap) = connect(), tmp_path / "rates", FORMS[form]
    for text in ("old", "new"):
        path.write_text(text)
        answer, outcomes = cached(client, lambda it: read(os.fsdecode(unwrap(it))), wrap(str(path)))
        assert answer == text
        assert any(why.startswith(f"{UNCOVERED}looked at {path},") for why in outcomes)


def test_a_database_in_a_file_is_read_again(connect, tmp_path):
    client = connect()
    with closing(sqlite3.connect(path := tmp_path / "rates.db", isolation_level=None)) as base:
        base.execute("create table rates (rate)")
        for count in range(2):
            assert len(cached(client, in_sqlite, f"sqlite:///{path}")[0]) == count
            base.execute("insert into rates values (1)")


class Tagging(SimpleHTTPRequestHandler):
    def end_headers(self):
        self.send_header("ETag", read(self.translate_path(self.path)))
        super().end_headers()


@pytest.fixture
def rates_url(tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(Tagging, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/rates"
        server.shutdown()


def test_a_web_page_is_fetched_again(connect, tmp_path, rates_url):
    client = connect()
    for text in (b"old", b"new"):
        (tmp_path / "rates").write_bytes(text)
        assert cached(client, lambda at: urlopen(shown(at)).read(), hidden(rates_url))[0] == text


def test_a_readers_web_file_counts_by_its_tag(connect, tmp_path, rates_url):
    pytest.importorskip("aiohttp")
    client = connect()
    for text, is_hit in ("old", False), ("old", True), ("new", False):
        (tmp_path / "rates").write_text(text)
        with dask.annotate(cache=True):
            assert client.compute(db.read_text(rates_url)).result() == [text]
        assert (HITS in client.report()["cache"]) == is_hit


def with_own_files(path):
    with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile() as file:
        Path(folder, "copy").write_text(read(path))
        warnings.warn("which fetches its line", stacklevel=1)
        return read(Path(folder, "copy")) + read(file.name)


COVERED = {
    "its own temporary files": lambda at: dask.delayed(with_own_files)(str(at / "0.csv")),
    "a path that it resolves": lambda at: dask.delayed(lambda e: read(e.resolve()))(at / "link"),
    "a path from another task": lambda at: db.from_sequence([str(at / "0.csv")]).map(read),
    "a file in a folder": lambda at: dask.delayed(lambda e: read(f"{e}/0.csv"))(str(at)),
    "a pattern": lambda at: dask.delayed(lambda e: [*map(read, glob.glob(e))])(f"{at}/*.csv"),
    "an absent file": lambda at: dask.delayed(os.path.exists)(str(at / "absent")),
    "a program": lambda at: dask.delayed(subprocess.check_output)(["cat", str(at / "0.csv")]),
    "a step's text": lambda at: db.from_sequence([1]).map(str).fold(max),
    "a database": lambda at: dask.delayed(in_sqlite)(str(at / "rates.db")),
    "read_csv": lambda at: dd.read_csv(at / "*.csv").v.sum(),
    "read_text": lambda at: db.read_text(at / "*.csv").count(),
    "read_parquet": lambda at: dd.read_parquet(at / "days").groupby("k").v.sum(),
    "Arrow's reader": lambda at: dd.read_parquet(at / "days", filesystem="arrow").v.sum(),
    "a shuffle": lambda at: dd.read_parquet(at / "days").shuffle("v").v.sum(),
    "from_npy_stack": lambda at: da.from_npy_stack(at / "stack").sum(),
}


@pytest.mark.parametrize("work", COVERED)
@pytest.mark.filterwarnings("ignore:which fetches")
def test_what_reads_only_what_it_is_given_is_kept(connect, tmp_path, work):
    frame = pd.DataFrame({"k": [0, 1], "v": [1, 2]})
    frame.to_csv(tmp_path / "0.csv")
    frame.to_parquet(tmp_path / "days", partition_cols=["k"])
    (tmp_path / "link").symlink_to("0.csv")
    with closing(sqlite3.connect(tmp_path / "rates.db")) as base:
        frame.to_sql("rates", base)
    with dask.config.set(scheduler="sync"):
        da.to_npy_stack(tmp_path / "stack", da.arange(4, chunks=2))
    client, collection, outcomes = connect(), COVERED[work](tmp_path), []
    for _ in range(2):
        with dask.annotate(cache=True):
            client.compute(collection).result()
        outcomes += client.report()["cache"]
    assert outcomes == ["with new code, arguments or inputs", HITS]


def test_what_follows_an_uncovered_task_runs_again_and_its_sibling_does_not(
    connect, tmp_path, runs
):
    client, path = connect(), tmp_path / "rates"
    for text, count in ("old", 2), ("new", 1):
        path.write_text(text)
        first = dask.delayed(lambda at: read(shown(at)))(hidden(path))
        steps = [first, dask.delayed(runs.note)(first), dask.delayed(runs.note)(1)]
        with dask.annotate(cache=True):
            assert client.gather(client.compute(steps)) == [text, text, 1]
        assert runs.take() == count


def test_what_is_shuffled_from_an_uncovered_task_runs_again(connect, tmp_path):
    client, number = connect(), hidden(path := tmp_path / "rates")
    for text in ("1", "2"):
        path.write_text(text)
        frame = dd.from_map(
            lambda k: pd.DataFrame({"k": [k], "v": int(read(shown(number)))}), [0, 1]
        )
        with dask.annotate(cache=True):
            assert client.compute(frame.shuffle("k")).result().v.tolist() == [int(text)] * 2


def test_a_task_that_is_shared_after_it_has_read_a_file_runs_again(connect, tmp_path):
    (path := tmp_path / "rates").write_text("old")
    os.mkfifo(pipe := tmp_path / "pipe")

    def read_and_wait(number):
        if (text := read(shown(number) + "/rates")) == "old":
            read(shown(number) + "/pipe")
        return text

    with dask.annotate(cache=True):
        first = connect().submit(read_and_wait, hidden(tmp_path))
        with open(pipe, "w"):  # it has read the file
            path.write_text("new")
            second = (other := connect()).submit(read_and_wait, hidden(tmp_path))
            assert other.report()["cache"] == {HITS: 1}
    assert (second.result(), first.result()) == ("new", "new")


def test_a_task_that_submits_tasks_is_not_kept(connect, tmp_path):
    def read_elsewhere(number):
        with worker_client() as inner:
            return inner.submit(read, shown(number), pure=False).result()

    client = connect()
    for text in ("old", "new"):
        (tmp_path / "rates").write_text(text)
        assert cached(client, read_elsewhere, hidden(tmp_path / "rates"))[0] == text


LOADER = """
import functools
@functools.cache
def rates(path={path!r}):
    with open(path) as file:
        return file.read()
def convert(amount, *path):
    return rates(*path)
"""


@pytest.mark.parametrize("loaded_by", ["an uncached task", "a cached task", "its argument"])
def test_what_a_module_has_kept_of_a_file_is_not_cached(connect, tmp_path, modules, loaded_by):
    (path := tmp_path / "rates").write_text("old")
    name, client = f"loader_{len(loaded_by)}", connect()
    (modules / f"{name}.py").write_text(LOADER.format(path=str(path)))
    importlib.invalidate_caches()
    convert = importlib.import_module(name).convert
    given = [str(path)] if loaded_by == "its argument" else []
    with dask.annotate(cache=loaded_by != "an uncached task"):
        client.gather([client.submit(convert, each, *given) for each in range(8)])
    path.write_text("new")
    for _ in range(2):
        answer, outcomes = cached(client, convert, "once more", *given)
        assert answer == "new" or any(why.startswith(UNCOVERED) for why in outcomes)
        assert given or HITS not in outcomes


def test_what_a_module_has_kept_for_a_sibling_is_not_cached(connect, tmp_path, modules):
    (modules / "siblings.py").write_text(
        LOADER.format(path="") + "def with_first(path): return rates(path[:-1] + '0') + rates(path)"
    )
    importlib.invalidate_caches()
    client, with_first = connect(), importlib.import_module("siblings").with_first
    paths = [tmp_path / str(each) for each in range(6)]
    for path in paths:
        path.write_text("")
    for text in ("old", "new"):
        paths[0].write_text(text)
        with dask.annotate(cache=True):
            answers = client.gather(client.map(with_first, [*map(str, paths)]))
        assert HITS not in client.report()["cache"]
        assert answers[0] == text * 2


@pytest.mark.parametrize("is_on_s3", [False, True])
def test_what_a_library_has_kept_of_a_given_file_is_not_used_once_that_changes(
    connect, tmp_path, is_on_s3
):
    def load_once(file):
        kept = vars(functools).setdefault("loaded_rates", {})
        if file.path not in kept:
            with file as opened:
                kept[file.path] = opened.read()
        return kept[file.path]

    with S3() as s3:
        url, options = ("s3://bucket/rates", s3.options) if is_on_s3 else (tmp_path / "rates", {})
        client, file = connect(), fsspec.open(str(url), **options)
        for text in (b"old", b"new"):
            file.fs.pipe(file.path, text)
            with dask.annotate(cache=True):
                futures = client.map(lambda it, _: load_once(it), [file] * 8, range(8))
            assert set(client.gather(futures)) == {text}


class Rates(WorkerPlugin):
    name, scope = "rates", "worker"

    def __init__(self, place):
        self.place = place

    def setup(self, worker):
        worker.rates = read(self.place if type(self.place) is str else shown(self.place))


@pytest.mark.parametrize("form", [str, hidden])
@pytest.mark.parametrize("how", ["run", "plugin"])
def test_a_file_that_set_up_reads_counts(connect, tmp_path, how, form):
    def night():
        with connect() as client, ExitStack() as stack:
            if how == "run":
                client.run(lambda it, dask_worker: it.setup(dask_worker), Rates(form(path)))
            else:
                client.register_plugin(Rates(form(path)))
                stack.callback(client.unregister_worker_plugin, "rates")
            answer, outcomes = cached(client, lambda: get_worker().rates)
            return answer, HITS in outcomes

    (path := tmp_path / "rates").write_text("old")
    assert [night(), night()] == [("old", False), ("old", form is str)]
    path.write_text("new")
    assert night() == ("new", False)


def test_a_file_that_changes_before_its_task_runs_is_not_kept(connect, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    for name in ("old", "new"):
        (tmp_path / name).write_text(name)
    (link := tmp_path / "current").symlink_to("old")
    client, read_after = connect(), lambda path, _: read(path)
    gate = client.submit(read, pipe)

    def answer(target):
        with dask.annotate(cache=True):
            future = client.submit(read_after, str(link), gate)
        if target:
            link.unlink()
            link.symlink_to(target)
            pipe.write_text("")
        return future.result()

    assert answer("new") == "new"
    link.unlink()
    link.symlink_to("old")
    assert answer(None) == "old"


def test_an_uncovered_result_is_not_found_after_the_scheduler_restarts(fleet, tmp_path):
    client, load = fleet.start(1), lambda at: read(shown(at))
    (path := tmp_path / "rates").write_text("old")
    with dask.annotate(cache=True):
        held = client.submit(load, hidden(path))
        assert held.result() == "old"
        fleet.restart("scheduler")
        eventually(lambda: not client.ask("status")["recovering"])
        path.write_text("new")
        assert client.submit(load, hidden(path)).result() == "new"


def test_each_client_finds_the_answer_of_its_own_archive(connect, tmp_path):
    clients = connect(), connect()
    for rate, client in enumerate(clients):
        with zipfile.ZipFile(path := tmp_path / f"prices-{rate}.zip", "w") as archive:
            archive.writestr("zipped_prices.py", f"RATE = {rate}\n")
        client.upload_file(path)
    assert [cached(each, rate_of, "zipped_prices")[0] for each in clients] == [0, 1]


def test_a_colleagues_new_archive_counts(connect, tmp_path):
    client, colleague = connect(), connect("colleague")
    for rate in range(2):
        with zipfile.ZipFile(path := tmp_path / f"{tmp_path.name}.zip", "w") as archive:
            archive.writestr("team_prices.py", f"RATE = {rate}\n")
        colleague.upload_file(path)
        assert cached(client, rate_of, "team_prices")[0] == rate


def test_a_package_that_only_workers_have_counts(connect, tmp_path):
    (packages := tmp_path / "site-packages").mkdir()

    def installed_rate(number):
        return runpy.run_path(shown(number))["RATE"]

    client = connect()
    for rate in range(2):
        (packages / "prices.py").write_text(f"RATE = {rate}")
        assert cached(client, installed_rate, hidden(packages / "prices.py"))[0] == rate
