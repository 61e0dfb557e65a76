"""Arguments whose finalisers delete files."""

import contextlib
import ctypes
import gc
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from pathlib import Path

import dask
import pytest
from dask.task_spec import DataNode

from slackwater import wait
from tests.deploy.processes import eventually

WAYS = ["tree", "each file", "program", "cycle", "slots", "as close", "unheld"]


def scratch_in(parent, way="tree"):
    def remove(self):
        if way == "each file":
            for each in Path(self.path).iterdir():
                each.unlink()
            os.rmdir(self.path)
        elif way == "program":
            subprocess.run(["rm", "-rf", self.path], check=True)
        else:
            shutil.rmtree(parent / self.path, ignore_errors=True)

    body = {"__del__": remove if way == "as close" else lambda self: remove(self), "close": remove}
    made = type("Scratch", (), body | ({"__slots__": ("path",)} if way == "slots" else {}))()
    made.path = tempfile.mkdtemp(dir=parent)
    Path(made.path, "rows").touch()
    if way == "unheld":
        made.path = os.path.basename(made.path)
    if way == "cycle":
        made.itself = made
    return made


def counter(parent):
    def count(*_):
        gc.collect()
        return len(list(parent.glob("*/rows")))

    return count


def is_emptied(folder):
    gc.collect()
    return not os.listdir(folder)


@pytest.mark.parametrize("way", WAYS)
def test_only_the_original_deletes(fleet, tmp_path_factory, way):
    client, parent = fleet.start(1), tmp_path_factory.mktemp("parent")
    scratch = scratch_in(parent, way)
    assert client.gather(client.map(counter(parent), [scratch] * 3, range(3))) == [1, 1, 1]
    del scratch
    eventually(lambda: is_emptied(parent))


@pytest.mark.parametrize("how", ["scattered", "returned", "delayed", "data", "in a closure"])
def test_however_it_travels(client, tmp_path, how):
    scratch, count = scratch_in(tmp_path), counter(tmp_path)
    if how == "delayed":
        parts = [dask.delayed(count)(scratch, at) for at in range(20)]
        assert sum(client.gather(client.compute(parts))) == 20
    elif how == "data":
        graph = {"scratch": DataNode("scratch", scratch)}
        graph |= {f"count-{at}": (count, "scratch") for at in range(20)}
        assert sum(client.get(graph, list(graph)[1:])) == 20
    elif how == "in a closure":
        assert sum(client.gather(client.map(lambda _: count(scratch), range(20)))) == 20
    else:
        sent = client.scatter(scratch) if how == "scattered" else client.submit(list, [scratch])
        assert sum(client.gather(client.map(count, [sent] * 20, range(20)))) == 20
        sent.result(60)
        del sent
    assert client.submit(count, pure=False).result(60) == count() == 1


@pytest.mark.parametrize("make", [scratch_in, lambda at: tempfile.TemporaryDirectory(dir=at)])
def test_one_that_the_script_drops_lasts_until_its_tasks_are_done(fleet, tmp_path_factory, make):
    client, parent = fleet.start(0), tmp_path_factory.mktemp("parent")
    last = client.submit(abs, client.submit(lambda _: len(os.listdir(parent)), make(parent)))
    gc.collect()
    fleet.worker("w0")
    assert last.result(60) == 1
    eventually(lambda: is_emptied(parent))


@pytest.mark.parametrize("is_named", [False, True])
def test_a_task_may_still_close_it(client, tmp_path, is_named):
    scratch = scratch_in(tmp_path, "as close")
    client.submit((lambda it: it.close()) if is_named else type(scratch).close, scratch).result(60)
    assert not os.listdir(tmp_path)


def test_one_that_comes_back_keeps_its_original(client, tmp_path):
    [copy] = client.submit(list, [scratch_in(tmp_path)]).result(60)
    assert not is_emptied(tmp_path)
    del copy
    eventually(lambda: is_emptied(tmp_path))


def test_a_copy_still_writes_its_rows_and_removes_what_it_made(client, tmp_path):
    class Writer:
        def __init__(self):
            self.folder, self.spool, self.rows = tmp_path, None, []

        def add(self, row):
            self.spool = tempfile.mkdtemp(dir=self.folder)
            Path(self.spool, "part").touch()
            self.rows.append(row)

        def __del__(self):
            if self.rows:
                tempfile.NamedTemporaryFile(dir=self.folder).close()
                shutil.rmtree(self.spool)
                (self.folder / "rows").write_text(*self.rows)

    client.submit(Writer.add, Writer(), "row").result(60)
    eventually(lambda: os.listdir(tmp_path) == ["rows"])


def test_a_copy_keeps_a_table_and_saves_only_rows_of_its_own(client, tmp_path):
    def execute(statement):
        opened = sqlite3.connect(tmp_path / "database", timeout=60, isolation_level=None)
        with contextlib.closing(opened):
            return opened.execute(statement).fetchall()

    class Staging:
        row = None

        def __del__(self):
            execute(f"insert into rows values ({self.row})" if self.row else "drop table rows")

    execute("create table rows as select 1")
    staging = Staging()
    counts = client.map(lambda *_: len(execute("select * from rows")), [staging] * 20, range(20))
    assert client.gather(counts) == [1] * 20
    client.submit(setattr, staging, "row", 2).result(60)
    eventually(lambda: execute("select * from rows") == [(1,), (2,)])
    client.submit(lambda each: setattr(type(each), "row", 3), staging).result(60)
    eventually(lambda: execute("select * from rows") == [(1,), (2,), (3,)])


def test_a_copy_keeps_what_an_asynchronous_file_system_would_remove(client, tmp_path):
    class Staged:
        def __del__(self):
            from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
            from fsspec.implementations.local import LocalFileSystem

            AsyncFileSystemWrapper(LocalFileSystem(), asynchronous=False).rm_file(str(path))

    (path := tmp_path / "object").touch()
    staged = Staged()
    assert all(client.gather(client.map(lambda *_: path.exists(), [staged] * 20, range(20))))
    del staged
    eventually(lambda: is_emptied(tmp_path))


NATIVE = """
import ctypes, gc, os, sys, distributed
class Owner:
    def __del__(self): ctypes.CDLL(None).unlink(self.path)
owner = Owner()
owner.path = sys.argv[1].encode()
with distributed.Client(n_workers=1, host="127.0.0.1", dashboard_address=None) as client:
    client.submit(id, owner).result()
    while os.path.exists(owner.path): client.run(gc.collect)
"""


def test_a_copy_deletes_in_native_code_as_on_distributed(client, tmp_path):
    class Owner:
        def __del__(self):
            ctypes.CDLL(None).unlink(bytes(path))

    pytest.importorskip("distributed")
    (path := tmp_path / "rows").touch()
    client.submit(id, owner := Owner()).result(60)
    eventually(lambda: not path.exists())
    del owner
    path.touch()
    subprocess.run([sys.executable, "-c", NATIVE, path], check=True, timeout=120)


def test_another_of_its_class_that_a_task_makes_deletes_its_own(client, tmp_path):
    def use(scratches):
        kind = type(scratches.pop())
        kind().path = tempfile.mkdtemp(dir=tmp_path)
        return len(os.listdir(tmp_path))

    scratch = scratch_in(tmp_path)
    wait(future := client.submit(use, [scratch]))
    assert future.result() == 1


def checkpoint_at(path):
    class Checkpoint:
        step = None

        def advance(self):
            self.step = "last"

        def __del__(self):
            if self.step:
                path.unlink()
                path.write_text(self.step)

    path.write_text("first")
    return Checkpoint()


@pytest.mark.parametrize("how", ["argument", "method", "returned", "scattered"])
def test_a_task_fails_if_its_copy_is_stopped_before_it_saves(client, tmp_path, how):
    checkpoint = checkpoint_at(path := tmp_path / "checkpoint")
    if how == "method":
        future = client.submit(checkpoint.advance)
    elif how == "returned":
        future = client.submit(lambda each: each.advance() or each, checkpoint)
    else:
        sent = client.scatter(checkpoint) if how == "scattered" else checkpoint
        future = client.submit(lambda each: each.advance(), sent)
    with pytest.raises(RuntimeError, match="Save and clean up in the task") as raised:
        future.result(60)
    assert f"Checkpoint.__del__ was stopped before it removed {path}" in str(raised.value)
    assert path.read_text() == "first"
    assert client.gather(client.map(abs, range(8))) == list(range(8))


@pytest.mark.parametrize("way", ["tree", "each file", "as close"])
def test_a_changed_copy_that_only_tidies_up_fails_nothing(client, tmp_path, way):
    scratch = scratch_in(tmp_path, way)
    client.gather(client.map(setattr, [scratch] * 3, "abc", range(3)))
    assert counter(tmp_path)() == 1


def test_a_changed_copy_in_a_cycle_saves_or_fails_its_task(fleet, tmp_path_factory):
    def advance(checkpoint):
        gc.disable()
        checkpoint.advance()
        checkpoint.itself = checkpoint

    client, path = fleet.start(1), tmp_path_factory.mktemp("parent") / "checkpoint"
    error = client.submit(advance, checkpoint_at(path)).exception(60)
    client.submit(lambda: gc.enable() or gc.collect()).result(60)
    assert error or path.read_text() == "last"


@pytest.mark.parametrize("holds_path", [True, False])
def test_a_copy_removes_a_file_that_its_task_made_only_if_it_holds_it(client, tmp_path, holds_path):
    class Lock:
        held = None

        def take(self):
            (path := tmp_path / "lock").touch()
            self.held = path if holds_path else True

        def __del__(self):
            if self.held:
                os.remove(tmp_path / "lock")

    client.submit(Lock.take, Lock()).result(60)
    assert os.listdir(tmp_path) == ([] if holds_path else ["lock"])


@pytest.mark.parametrize("sweeps", [True, False])
def test_a_file_that_a_copy_made_for_the_next_task_stays(client, tmp_path, sweeps):
    class Parts:
        count = 0

        def add(self):
            self.count += 1
            (path := tmp_path / f"part-{self.count}").touch()
            return path

        def __del__(self):
            for each in tmp_path.glob("part-*" if sweeps else f"part-{self.count}"):
                os.remove(each)

    parts = Parts()
    assert client.submit(os.path.exists, client.submit(Parts.add, parts)).result(60)
