"""Results whose finalisers delete files."""

import contextlib
import ctypes
import importlib
import json
import logging
import os
import shutil
import socket
import sqlite3
import subprocess
import sys
import tempfile
import warnings
import weakref
from os import getpid
from pathlib import Path

import dask
import numpy as np
import partd
import pytest

from slackwater import wait
from slackwater.task import staying
from tests.cluster.rig import MIB, Rig
from tests.deploy.processes import eventually

# A result keeps its folder, also if only the process that made it would delete that.


@pytest.mark.parametrize("checks", [False, "os.getpid", "getpid"])
def test_a_result_keeps_a_folder_that_only_its_maker_deletes(fleet, checks):
    client, parent = fleet.start(1), fleet.folder

    class Scratch:
        def __init__(self):
            self.path, self.maker = tempfile.mkdtemp(dir=parent), os.getpid()
            Path(self.path, "note").write_text("kept")

        def __del__(self):
            process = getpid() if checks == "getpid" else os.getpid()
            if not checks or self.maker == process:
                shutil.rmtree(self.path, ignore_errors=True)

    scratch = client.submit(Scratch)
    read = client.submit(lambda scratch: Path(scratch.path, "note").read_text(), scratch)
    assert read.result(60) == "kept"


def test_one_that_checks_and_has_no_folder_is_an_ordinary_result(fleet):
    client = fleet.start(2)

    class Scratch:
        def __init__(self):
            self.path, self.maker = None, os.getpid()

        def __del__(self):
            if self.maker == os.getpid() and self.path:
                shutil.rmtree(self.path)

    made = [client.submit(Scratch, workers=[f"w{at}"], pure=False) for at in range(2)]
    assert client.submit(lambda a, b: a.maker != b.maker, *made).result(60)


# A result whose finaliser destroys nothing is an ordinary one, whatever else that does.


WAYS = ["nothing", "makedirs", "scratch", "metric"]


def harmless_class(way, folder):
    class Model:
        def __init__(self, number):
            self.number, self.seen = number, []

        def __del__(self):
            if way == "makedirs":  # as before it writes a log
                os.makedirs(folder, exist_ok=True)
            elif way == "scratch":
                tempfile.TemporaryFile(dir=folder).close()
            elif way == "metric":
                with socket.socket(type=socket.SOCK_DGRAM) as sender:
                    sender.bind(("127.0.0.1", 0))
                    sender.sendto(b"models:-1|g", sender.getsockname())

    return Model


@pytest.mark.parametrize("way", WAYS)
def test_a_task_changes_only_its_own_harmless_copy(fleet, way):
    client = fleet.start(1)
    model = client.submit(harmless_class(way, fleet.folder), 1)

    def note(model, item):
        model.seen.append(item)
        return list(model.seen)

    assert [client.submit(note, model, at).result(60) for at in range(3)] == [[0], [1], [2]]


@pytest.mark.parametrize("way", WAYS[:2])
def test_a_task_takes_two_harmless_ones_from_different_workers(fleet, way):
    client, model = fleet.start(2), harmless_class(way, fleet.folder)
    models = [client.submit(model, at + 1, workers=[f"w{at}"]) for at in range(2)]
    assert client.submit(lambda a, b: a.number + b.number, *models).result(60) == 3


# The rehearsal of a result's finaliser costs its task nothing, and changes nothing.


@pytest.mark.parametrize("frees", [False, True])
def test_a_result_that_frees_its_parts_needs_room_only_once(fleet, frees):
    class Index:
        def __init__(self):
            self.rows = [bytearray(2000) for _ in range(150_000)]

        def __getstate__(self):
            return {"count": len(self.rows)}

        def __del__(self):
            if frees:
                self.rows = None

    client = fleet.start(1, cap="512MiB")
    assert client.submit(lambda it: it.count, client.submit(Index)).result(60) == 150_000


@pytest.mark.parametrize("writer", ["python", "arrow"])
def test_a_finaliser_writes_its_row_once(fleet, writer):
    client, path = fleet.start(1, cap="512MiB"), fleet.folder / "rows"

    class Logged:
        def __del__(self):
            import pyarrow

            with (pyarrow.OSFile if writer == "arrow" else open)(str(path), "ab") as file:
                file.write(b"row\n")

    wait(client.submit(Logged))
    assert client.submit(path.read_text).result(60) == "row\n"


@pytest.mark.parametrize("first", ["nothing", "updates", "sizes"])
def test_a_result_keeps_a_folder_that_its_finaliser_removes_last(fleet, first):
    """A result keeps its folder, whatever its finaliser writes before it removes that."""
    client, folder, record = fleet.start(1), fleet.folder / "scratch", fleet.folder / "record"

    class Scratch:
        def __init__(self):
            folder.mkdir()
            (folder / "state").write_text("{}")

        def __del__(self):
            if first == "updates":
                with open(folder / "state", "r+") as file:
                    state = json.load(file)
                    file.seek(0)
                    json.dump({**state, "closed": True}, file)
            elif first == "sizes":
                record.write_text("done")
                print(record.stat().st_size, "bytes written")
            shutil.rmtree(folder)

    scratch = client.submit(Scratch)
    assert client.submit(lambda _: folder.exists(), scratch).result(60)


# A result that owns no file is an ordinary one, whatever its class could delete.


def model_class(has_del):
    class Model:
        def __init__(self, number):
            self.number, self.scratch, self.seen = number, None, []

        def close(self):
            if self.scratch:
                os.unlink(self.scratch)

    if has_del:
        Model.__del__ = lambda self: self.close()
    return Model


@pytest.mark.parametrize("has_del", [False, True])
def test_a_task_takes_two_from_different_workers(fleet, has_del):
    client, model = fleet.start(2), model_class(has_del)
    models = [client.submit(model, at + 1, workers=[f"w{at}"]) for at in range(2)]
    assert client.submit(lambda a, b: a.number + b.number, *models).result(60) == 3


@pytest.mark.parametrize("has_del", [False, True])
def test_a_task_changes_only_its_own_view(fleet, has_del):
    client = fleet.start(1)
    model = client.submit(model_class(has_del), 1)

    def note(model, item):
        model.seen.append(item)
        return list(model.seen)

    assert [client.submit(note, model, at).result(60) for at in range(3)] == [[0], [1], [2]]


@pytest.mark.parametrize("has_del", [False, True])
def test_it_is_made_again_when_its_worker_is_lost(fleet, has_del):
    client = fleet.start(2)
    model = client.submit(model_class(has_del), 1, workers=["w0"], allow_other_workers=True)
    wait(model)
    assert client.submit(lambda each: each.number, model, workers=["w0"]).result(60) == 1
    fleet.kill("w0")
    assert client.submit(lambda each: each.number + 1, model).result(60) == 2


def test_a_store_on_a_given_path_moves_and_keeps_its_files(fleet):
    def store(name):
        (made := partd.File(str(fleet_folder / name))).append({"rows": name.encode()})
        return made

    client, fleet_folder = fleet.start(2), fleet.folder
    stores = [client.submit(store, f"s{at}", workers=[f"w{at}"]) for at in range(2)]
    assert client.submit(lambda a, b: a.get("rows") + b.get("rows"), *stores).result(60) == b"s0s1"


def test_one_that_owns_a_file_keeps_it_inside_one_that_does_not(fleet):
    client, model, path = fleet.start(1), model_class(True), fleet.folder / "scratch"

    def make():
        outer, inner = model(1), model(2)
        outer.seen, inner.scratch = [inner], str(path)
        path.touch()
        return outer

    wait(made := client.submit(make))
    assert client.submit(lambda it: os.path.exists(it.seen[0].scratch), made).result(60)


def test_a_large_one_needs_no_room_for_a_second_process():
    model = model_class(True)

    def make():
        return model(np.ones(400 * MIB, "u1"))

    with Rig(1, slots=1, cap=700 * MIB) as rig:
        made = rig.client.submit(make)
        assert rig.client.submit(lambda it: len(it.number), made).result(120) == 400 * MIB


def test_one_that_only_talks_as_it_goes_is_ordinary_wherever_it_is(fleet):
    client, log = fleet.start(2), fleet.folder / "log"

    class Talking:
        def __del__(self):
            print("going", flush=True)
            warnings.warn("going", stacklevel=1)
            logging.getLogger("talking").error("going")
            with log.open("a") as file:
                file.write(f"{len(os.listdir(log.parent))}\n")
            raise ValueError("gone")

    made = [
        client.submit(lambda: np.array([Talking()]), workers=w, pure=False) for w in ("w0", "w1")
    ]
    wait(made)
    assert len(log.read_text().split()) == 2
    assert client.submit(lambda a, b: len(a) + len(b), *made).result(60) == 2


REMOVALS = [
    "logs first",
    "program",
    "finalize",
    "in an array",
    "in a cycle",
    "ignores all",
    "slots",
]


@pytest.mark.parametrize("way", REMOVALS)
def test_one_keeps_its_file_however_it_would_remove_it(client, tmp_path, way):
    path = tmp_path / "scratch"

    def tidy():
        if way == "logs first":
            path.with_name("log").write_text("going")
        if way == "program":
            subprocess.run(["rm", "-f", path], check=True)
        elif way == "ignores all":
            with contextlib.suppress(BaseException):
                path.unlink()
        else:
            path.unlink(missing_ok=True)

    def make():
        path.touch()
        body = {} if way == "finalize" else {"__del__": lambda _: tidy()}
        made = type("Owner", (), body | ({"__slots__": ()} if way == "slots" else {}))()
        if way == "finalize":
            weakref.finalize(made, lambda: tidy())
        if way == "in a cycle":
            made.itself = made
        return np.array([made]) if way == "in an array" else made

    made = client.submit(make)
    for _ in range(2):
        assert client.submit(lambda _: path.exists(), made, pure=False).result(60)
    del made
    eventually(lambda: not path.exists())


def test_a_removal_by_native_code_is_named(client, tmp_path):
    class Owner:
        def __init__(self):
            self.path = tmp_path / "scratch"
            self.path.touch()

        def __del__(self):
            ctypes.CDLL(None).unlink(bytes(self.path))

    with pytest.raises(RuntimeError, match=r"finaliser of its Owner deleted .*scratch"):
        client.submit(lambda _: None, client.submit(Owner)).result(60)


def test_a_folder_that_native_code_empties_is_named(client, tmp_path):
    class Owner:
        def __init__(self):
            self.folder = bytes(tmp_path)
            (tmp_path / "rows").touch()

        def __del__(self):
            ctypes.CDLL(None).unlink(self.folder + b"/rows")

    with pytest.raises(RuntimeError, match="finaliser of its Owner deleted the files in"):
        client.submit(Owner).result(60)


def test_native_code_may_remove_a_file_that_nobody_needs(client, tmp_path):
    """So the removal of a file that a result doesn't name can't be made an error."""

    class Store:
        def __init__(self):
            self.database = sqlite3.connect(tmp_path / "database")
            self.database.executescript("pragma journal_mode=wal; create table rows (row)")
            assert (tmp_path / "database-wal").exists()

        def __getstate__(self):
            return {"database": None}

        def __del__(self):
            if self.database:
                self.database.close()

    assert client.submit(lambda _: os.listdir(tmp_path), client.submit(Store)).result(60) == [
        "database"
    ]


@pytest.mark.parametrize("hides", ["a folder", "a file", "its ownership"])
def test_one_keeps_what_its_pickle_leaves_out(client, tmp_path, hides):
    class Data:
        def __init__(self):
            make = tempfile.NamedTemporaryFile if hides == "a file" else tempfile.TemporaryDirectory
            if hides == "its ownership":
                self.path, self.owner = tempfile.mkdtemp(dir=tmp_path), True
            else:
                self.owner = make(dir=tmp_path)
                self.path = self.owner.name

        def __getstate__(self):
            return {"path": self.path, "owner": None}

    if hides == "its ownership":
        Data.__del__ = lambda self: self.owner and os.rmdir(self.path)
    data = client.submit(Data)
    assert client.submit(lambda it: os.path.exists(it.path), data).result(60)
    del data
    eventually(lambda: not os.listdir(tmp_path))


def test_one_keeps_its_table(client, tmp_path):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(tmp_path / "database")) as connection:
            return connection.execute(statement).fetchall()

    class Staging:
        def __init__(self):
            execute("create table staged as select 1")

        def __del__(self):
            execute("drop table if exists staged")

    table = client.submit(Staging)
    assert client.submit(lambda _: execute("select * from staged"), table).result(60) == [(1,)]
    del table
    eventually(lambda: not execute("select * from sqlite_master"))


def test_one_keeps_what_an_asynchronous_file_system_would_remove(client, tmp_path):
    path = tmp_path / "object"

    def remove():
        from fsspec.asyn import get_loop, sync

        async def request():
            path.unlink(missing_ok=True)

        sync(get_loop(), request)

    class Staged:
        def __init__(self):
            path.touch()
            importlib.import_module("fsspec.asyn").get_loop()

        def __del__(self):
            remove()

    assert client.submit(lambda _: path.exists(), client.submit(Staged)).result(60)


def test_one_that_a_global_holds_keeps_its_folder_for_good(fleet):
    client, path = fleet.start(1), fleet.folder / "cache"

    class Cache:
        def __del__(self):
            os.rmdir(path)

    def cached():
        path.mkdir()
        sys.cache = Cache()
        return [sys.cache]

    cache = client.submit(cached)
    for _ in range(2):
        assert client.submit(lambda _: path.exists(), cache, pure=False).result(60)
    del cache
    eventually(lambda: not client.submit(lambda: len(staying.kept), pure=False).result(60))
    assert path.exists()


def test_one_that_is_passed_on_outlives_the_first_result(fleet):
    client = fleet.start(1)
    first = client.submit(tempfile.TemporaryDirectory, dir=fleet.folder)
    wait(second := client.submit(lambda it: {"folder": it}, first))
    del first
    eventually(lambda: client.submit(lambda: len(staying.kept), pure=False).result(60) == 1)
    assert client.submit(lambda it: os.path.isdir(it["folder"].name), second).result(60)


def test_tasks_that_share_a_folder_may_be_retried(client, tmp_path):
    def mark(folder, name):
        if not (path := Path(folder.name, name)).exists():
            path.touch()
            raise ConnectionError
        return name

    folder = client.submit(tempfile.TemporaryDirectory, dir=tmp_path)
    assert client.gather(client.map(mark, [folder] * 3, "abc", retries=1)) == list("abc")


def test_a_clients_copy_deletes_nothing(client, tmp_path):
    class Scratch:
        def __init__(self):
            self.path = tempfile.mkdtemp(dir=tmp_path)

        def __del__(self):
            os.rmdir(self.path)

    scratch = client.submit(Scratch)
    copy = scratch.result(60)
    del copy
    assert client.submit(lambda it: os.path.exists(it.path), scratch).result(60)


@pytest.mark.parametrize("is_computed", [False, True])
def test_a_clients_copy_keeps_its_folder_until_it_is_dropped(fleet, tmp_path_factory, is_computed):
    client, parent = fleet.start(1), tmp_path_factory.mktemp("parent")

    def make():
        return [tempfile.TemporaryDirectory(dir=parent)]

    if is_computed:
        [copy] = dask.delayed(make)().compute(scheduler=client)
    else:
        [copy] = client.submit(make).result(60)
    assert len(client.futures) == 1
    assert any(client.has_what().values())
    assert client.submit(os.path.isdir, copy.name).result(60)
    del copy
    eventually(lambda: not os.listdir(parent))


def test_a_folder_that_its_task_left_as_garbage_is_not_the_results(client, tmp_path):
    class Model:
        def __getstate__(self):
            return {"is_loaded": True}

    def fit():
        cycle = [tempfile.TemporaryDirectory(dir=tmp_path)]
        cycle.append(cycle)
        return Model()

    model = client.submit(fit)
    assert client.submit(lambda it: setattr(it, "is_loaded", False), model).result(60) is None
    assert client.submit(lambda it: it.is_loaded, model).result(60)
