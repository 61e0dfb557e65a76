"""A second run and its tasks change nothing: their writes are left out, or they are stopped.

Each case is a generator. It yields the step of a parent task, then acts between that task's runs,
and after a second `yield` checks what is left. All cases share one cluster and one lost worker.
"""

import re
import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

import dask.array as da
import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import Client, DataLost, Event, Queue, Variable, get_client, worker_client
from tests.cluster.fleet import TOKEN

LARGE, NO_SAVES = 1_000_000, "--saved-per-user=0"


def failures_of_second_runs(fleet, cases):
    def parent(step):
        with worker_client() as own:
            step(own)
        return bytes(LARGE)

    client, futures, going = fleet.start(1, NO_SAVES, cap="2GiB", slots=2), {}, []
    for case in cases:
        (folder := fleet.folder / case.__name__).mkdir()
        going.append(case(client, folder / "out"))
        futures[case.__name__] = future = client.submit(parent, next(going[-1]), pure=False)
        assert future.exception(120) is None, case
    for each in going:
        next(each, None)
    fleet.restart("w0")
    errors = {name: client.submit(len, each).exception(120) for name, each in futures.items()}
    for each in going:
        next(each, None)
    return {name: kind_of(error) for name, error in errors.items() if error}


def kind_of(error):
    """With the name of what the replay raised, if that is the cause."""
    raised = re.search(r"left out, and raised (?:\w+\.)*(\w+)", str(error))
    return (type(error), raised[1]) if raised else type(error)


def frame():
    return dd.from_pandas(pd.DataFrame({"n": [1, 2]}), 2)


def by_a_program(address, statement):
    program = (
        "import pathlib, slackwater\n"
        f"with slackwater.Client({address!r}, token={TOKEN!r}) as client:\n    {statement}"
    )
    return lambda _: subprocess.run([sys.executable, "-c", program], check=True)


def test_a_parent_is_replayed_with_its_children_unless_they_are_dasks_writers(fleet):
    table = frame()

    def rewrite(_, out):
        yield lambda own: own.submit(out.write_text, "same").result()

    def cached(_, out):
        def load_or_save():
            return out.read_text() if out.exists() else out.write_text("kept")

        yield lambda own: (own.submit(load_or_save).result(), out.read_text())

    def grandchild(_, out):
        def child():
            get_client().submit(out.write_text, "inner").result()

        yield lambda own: (own.submit(child).result(), out.write_text("outer"))

    def scratch(_, out):
        def step(own):
            with TemporaryDirectory(dir=out.parent) as folder:
                own.submit(Path(folder, "part").write_text, "part").result()

        yield step

    def merged(_, out):
        def step(own):
            with TemporaryDirectory(dir=out.parent) as folder:
                own.submit((part := Path(folder, "part")).write_text, "part").result()
                out.write_text(part.read_text())

        yield step

    def handover(_, out):
        yield lambda own: (out.write_text("input"), own.submit(out.unlink).result())

    def siblings(_, out):
        yield lambda own: own.submit(
            lambda _: out.unlink(), own.submit(out.write_text, "x")
        ).result()

    def added_to(_, out):
        def add():
            with out.open("a") as file:
                file.write("row")

        yield lambda own: (out.write_text("header"), own.submit(add).result())
        yield
        assert out.read_text() == "headerrow"

    def csv(_, out):
        yield lambda _: table.assign(at=time.time()).to_csv(str(out), single_file=True)

    def parquet(_, out):
        yield lambda _: (shutil.rmtree(out, ignore_errors=True), table.to_parquet(out))

    def zarr(_, out):
        yield lambda _: da.ones(4, chunks=2).to_zarr(out, mode="w")

    def new_table(_, out):
        yield lambda _: table.to_sql("t", f"sqlite:///{mkdtemp(dir=out.parent)}/db")

    def filled_database(_, out):
        def execute(path, statement):
            with closing(sqlite3.connect(path)) as connection, connection:
                connection.execute(statement)

        def step(own):
            with TemporaryDirectory(dir=out.parent) as folder:
                execute(f"{folder}/db", "CREATE TABLE t (n)")
                own.submit(execute, f"{folder}/db", "INSERT INTO t VALUES (1)").result()

        yield step

    def own_client(_, out):
        def step(_, address=fleet.address):
            with Client(address, token=TOKEN, set_as_default=False) as own:
                own.submit(out.write_text, "same").result()

        yield step

    replayed = [rewrite, grandchild, added_to, own_client, cached]
    failing = dict.fromkeys([csv, parquet, zarr, new_table], DataLost)
    # A replay's new files are its own process's, so these can't pass theirs on.
    failing |= dict.fromkeys([scratch, handover, siblings, merged], (DataLost, "FileNotFoundError"))
    failing[filled_database] = DataLost, "OperationalError"
    failures = failures_of_second_runs(fleet, [*replayed, *failing])
    assert failures == {case.__name__: error for case, error in failing.items()}


def test_a_second_run_changes_no_name_though_only_its_own_tasks_have(fleet):
    def progress(client, _):
        yield lambda own: (Variable("at").set(50), own.submit(Variable("at").set, 100).result())
        assert Variable("at", client).get() == 100

    def shared_future(*_):
        def step(own):
            Variable("data").set(future := own.submit(abs, -1))
            own.publish_dataset(data=future, override=True)
            assert own.submit(lambda: Variable("data").get().result()).result() == 1

        yield step

    def private_queue(*_):
        yield lambda own: (own.submit(Queue("own").put, 1).result(), Queue("own").get())

    def private_event(*_):
        yield lambda own: (Event("go").clear(), own.submit(Event("go").set).result())

    def passing_names(*_):
        def step(own):
            own.submit(Variable("busy").set, True).result(), own.publish_dataset(draft=1)
            Variable("busy").delete(), own.unpublish_dataset("draft")

        yield step

    def waiting_item(client, _):
        yield lambda _: Queue("waiting").put("first")
        yield
        assert Queue("waiting", client).get(batch=True) == ["first"]

    def taken_item(client, _):
        yield lambda own: own.submit(Queue("taken").put, "first").result()
        yield Queue("taken", client).get()
        assert not Queue("taken", client).qsize()

    cases = [progress, shared_future, private_queue, private_event, waiting_item, taken_item]
    cases.append(passing_names)
    assert failures_of_second_runs(fleet, cases) == {case.__name__: DataLost for case in cases}


def test_a_second_run_disturbs_nothing_that_came_later(fleet):
    table = frame()

    def put(client, _):
        yield lambda _: Queue("times").put(time.time())
        yield Queue("times", client).get()
        assert not Queue("times", client).qsize()

    def get(client, _):
        (work := Queue("work", client)).put("first")
        yield lambda own: own.submit(Queue("work").get).result()
        yield work.put("later")
        assert work.get(batch=True) == ["later"]

    def clear(client, _):
        yield lambda _: (Event("ready").clear(), Event("ready").set())
        yield Event("ready", client).set()
        assert Event("ready", client).is_set()

    def signal(client, _):
        yield lambda _: Event("done").set()
        yield Event("done", client).clear()
        assert not Event("done", client).is_set()

    def counter(client, _):
        (count := Variable("count", client)).set(0)
        yield lambda own: own.submit(count.set, count.get() + 1).result()
        yield
        assert count.get() == 1

    def status(client, _):
        yield lambda _: [Variable("status").set(each) for each in ("busy", "done")]
        yield Variable("status", client).set("busy")
        assert Variable("status", client).get() == "busy"

    def deleted(client, _):
        yield lambda _: Variable("job").set("to do")
        yield Variable("job", client).delete()
        with pytest.raises(TimeoutError):
            Variable("job", client).get(0)

    def replaced_and_deleted(client, _):
        yield lambda own: own.submit(Variable("turn").set, "first").result()
        yield Variable("turn", client).set("later"), Variable("turn", client).delete()

    def unpublished(client, _):
        yield lambda own: own.publish_dataset(job=1)
        yield client.unpublish_dataset("job")
        assert not client.list_datasets()

    def toggle(client, _):
        yield lambda _: Event("on").clear() if Event("on").is_set() else Event("on").set()
        yield
        assert Event("on", client).is_set()

    def csv(_, out):
        yield lambda _: table.to_csv(str(out), single_file=True)
        yield out.write_text("later")
        assert out.read_text() == "later"

    def update(_, out):
        def step(own):
            text = out.read_text()
            out.unlink()
            own.submit(out.write_text, text + "x").result()

        out.write_text("x")
        yield step
        yield
        assert out.read_text() == "xx"

    def siblings_update(_, out):
        def add(text):
            out.write_text(text + "x")

        out.write_text("x")
        yield lambda own: own.submit(add, own.submit(out.read_text)).result()
        yield
        assert out.read_text() == "xx"

    def parents_update(_, out):
        out.write_text("x")
        yield lambda own: out.write_text(own.submit(out.read_text).result() + "x")
        yield
        assert out.read_text() == "xx"

    def childs_update(_, out):
        out.write_text("x")
        yield lambda own: own.submit(out.write_text, out.read_text() + "x").result()
        yield
        assert out.read_text() == "xx"

    def to_a_running_child(_, out):
        def step(own):
            event, queue = Event(), Queue()
            child = own.submit(lambda: (event.set(), out.write_text(queue.get() + "x")))
            event.wait(), queue.put(out.read_text()), child.result()

        out.write_text("x")
        yield step
        yield
        assert out.read_text() == "xx"

    def from_a_running_child(_, out):
        def step(own):
            event, queue = Event(), Queue()
            child = own.submit(lambda: (queue.put(out.read_text()), event.wait()))
            out.write_text(queue.get() + "x"), event.set(), child.result()

        out.write_text("x")
        yield step
        yield
        assert out.read_text() == "xx"

    def in_an_error(_, out):
        def fail():
            raise ValueError(out.read_text())

        out.write_text("x")
        yield lambda own: out.write_text(own.submit(fail).exception().args[0] + "x")
        yield
        assert out.read_text() == "xx"

    def more_csv(_, out):
        yield lambda _: table.to_csv(str(out), single_file=True, mode="a")
        yield
        assert len(pd.read_csv(out)) == 2

    def more_rows(_, out):
        yield lambda _: table.to_sql("t", f"sqlite:///{out}", if_exists="append")
        yield
        with closing(sqlite3.connect(out)) as connection:
            assert len(connection.execute("SELECT * FROM t").fetchall()) == 2

    def programs_name(client, _):
        yield by_a_program(fleet.address, "slackwater.Variable('out').set('first')")
        yield Variable("out", client).set("later")
        assert Variable("out", client).get() == "later"

    def programs_task(_, out):
        write = f"pathlib.Path({str(out)!r}).write_text"
        yield by_a_program(fleet.address, f"client.submit({write}, 'first').result()")
        yield out.write_text("later")
        assert out.read_text() == "later"

    cases = [put, get, clear, signal, counter, status, csv, more_csv, more_rows, programs_name]
    cases += [deleted, replaced_and_deleted, unpublished, toggle]
    cases += [to_a_running_child, from_a_running_child]
    replayed = [update, siblings_update, parents_update, childs_update, in_an_error, programs_task]
    failures = failures_of_second_runs(fleet, cases + replayed)
    assert failures == {case.__name__: DataLost for case in cases}


def test_a_childs_own_second_run_does_not_undo_its_sibling(fleet):
    client, out = fleet.start(1, NO_SAVES), fleet.folder / "out"

    def parent():
        with worker_client() as own:
            first = own.submit(lambda: (out.write_text("first"), bytes(LARGE)))
            own.submit(lambda _: out.write_text("later"), first).result()
            own.publish_dataset(first=first)
        return bytes(LARGE)

    assert (held := client.submit(parent)).exception(60) is None
    fleet.restart("w0")
    assert client.get_dataset("first").result(60) == (5, bytes(LARGE))
    assert out.read_text() == "later", held
