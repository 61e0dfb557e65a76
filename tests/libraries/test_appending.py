"""Writers whose partitions share a file or a table add each row once."""

import gzip
import os
import signal
import zipfile
from collections import Counter

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd
import pytest
from dask._task_spec import convert_legacy_graph
from dask.base import get_annotations
from dask.core import flatten, toposort

from slackwater import Event
from slackwater.client.session.state import Session
from slackwater.dask_compat.writing import sql
from slackwater.dask_compat.writing.drafts import home_of
from slackwater.dask_compat.writing.stages import Stage
from slackwater.graph import compile_graph
from tests.libraries.databases import execute, postgres, tables
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(400), "b": [0.5, 1.5] * 200})
ADDED = list(ROWS.itertuples(index=False, name=None))


@pytest.fixture
def s3():
    with S3() as store:
        yield store


@pytest.fixture(scope="module")
def server():
    with postgres() as uri:
        yield uri


@pytest.fixture(params=["sqlite", "postgresql"])
def uri(request, tmp_path):
    if request.param == "sqlite":
        return f"sqlite:///{tmp_path}/rows.db"
    uri = request.getfixturevalue("server").format("owner")
    execute(uri, "drop schema public cascade; create schema public")
    return uri


@pytest.fixture
def twice():
    """A scheduler on which each task's first run ends well, but is never heard of."""

    def get(graph, keys, **_):
        tasks, results = convert_legacy_graph(dict(graph.__dask_graph__())), {}
        for key in toposort(tasks):
            tasks[key](results)
            results[key] = tasks[key](results)
        return dask.local.nested_get(keys, results)

    get.runs_exchanges = True
    with dask.config.set(scheduler=get):
        yield


def frame():
    return dd.from_pandas(ROWS, 4)


def rows_in(uri):
    return sorted(execute(uri, "select a, b from t"))


def runs_once(write):
    graph = dask.base.collections_to_expr(write).optimize()
    keys = list(flatten(graph.__dask_keys__()))
    batches = compile_graph(graph, keys, lambda _: 1, None, get_annotations()).batches()
    once = [task for each in batches for task in each.tasks if task.options and task.options.once]
    assert not 0 < len(once) < frame().npartitions
    return bool(once)


@pytest.mark.parametrize("parallel", [False, True])
def test_repeated_steps_add_no_rows_to_a_table(twice, uri, parallel):
    frame().to_sql("t", uri, parallel=parallel)
    assert rows_in(uri) == ADDED
    again = frame().to_sql("t", uri, if_exists="append", parallel=parallel, compute=False)
    assert not runs_once(again)
    assert again.compute() == again.compute() == [100] * 4
    assert Counter(rows_in(uri)) == Counter(ADDED * 3)
    frame().to_sql("t", uri, if_exists="replace", parallel=parallel, method="multi", chunksize=30)
    assert rows_in(uri) == ADDED and tables(uri) == ["t"]


def test_a_step_that_is_given_other_rows_than_it_committed_fails(uri):
    ledger, options = sql.Ledger(uri, {}, None), {"name": "t", "index": False}
    sql.begin(ledger, "x")
    for same in (ROWS, pd.concat([ROWS[:1], ROWS[1:]])):
        assert sql.to_sql(same, ledger, "x", 0, options, None) == len(ROWS)
    with pytest.raises(RuntimeError, match="partition 0's rows from a run that was lost"):
        sql.to_sql(ROWS + 1, ledger, "x", 0, options, None)
    assert rows_in(uri) == ADDED


def test_a_failed_write_leaves_no_ledger(default, uri):
    frame().to_sql("t", uri, parallel=True)
    with pytest.raises(ValueError, match="already exists"):
        frame().to_sql("t", uri)
    assert rows_in(uri) == ADDED and tables(uri) == ["t"]


@pytest.mark.parametrize("by_cursor", [False, True])
def test_a_method_that_commits_and_is_stopped_is_not_started_again(default, uri, by_cursor):
    def insert(table, connection, keys, rows):
        connection.execute(table.table.insert(), [dict(zip(keys, r, strict=True)) for r in rows])
        (connection.connection.cursor() if by_cursor else connection).connection.commit()
        os.kill(os.getpid(), signal.SIGKILL)

    with pytest.raises(RuntimeError, match="may have some of partition 0's rows"):
        frame().to_sql("t", uri, method=insert, chunksize=10)
    assert rows_in(uri) == ADDED[:10]


def test_a_method_may_commit(twice, uri):
    def insert(table, connection, keys, rows):
        connection.execute(table.table.insert(), [dict(zip(keys, r, strict=True)) for r in rows])
        connection.commit()

    frame().to_sql("t", uri, method=insert, chunksize=30)
    assert rows_in(uri) == ADDED


@pytest.mark.parametrize("has_key", [False, True])
def test_a_run_that_stalls_neither_holds_up_the_next_nor_adds_rows_after_it(uri, has_key):
    execute(uri, f"create table t (a int {'primary key' * has_key}, b float)")
    ledger, options = (
        sql.Ledger(uri, {}, None),
        {"name": "t", "if_exists": "append", "index": False},
    )

    def stall(table, connection, keys, rows):
        assert sql.to_sql(ROWS, ledger, "x", 0, options, None) == len(ROWS)
        connection.execute(table.table.insert(), [dict(zip(keys, r, strict=True)) for r in rows])

    sql.begin(ledger, "x")
    assert sql.to_sql(ROWS, ledger, "x", 0, options | {"method": stall}, None) == len(ROWS)
    assert rows_in(uri) == ADDED


def test_without_transactions_a_write_runs_once(default, uri):
    options = {"isolation_level": "AUTOCOMMIT"}
    write = frame().to_sql("t", uri, engine_kwargs=options, compute=False)
    assert runs_once(write) and write.compute() == [100] * 4
    assert rows_in(uri) == ADDED and tables(uri) == ["t"]


@pytest.mark.parametrize("uri", ["postgresql"], indirect=True)
def test_a_user_who_may_not_make_tables_appends_once(default, uri, server):
    frame().to_sql("t", uri)
    execute(
        uri, "create user clerk; grant usage on schema public to clerk; grant all on t to clerk"
    )
    write = frame().to_sql("t", server.format("clerk"), if_exists="append", compute=False)
    assert runs_once(write) and write.compute() == [100] * 4
    assert Counter(rows_in(uri)) == Counter(ADDED * 2)


@pytest.mark.parametrize("uri", ["postgresql"], indirect=True)
def test_no_ledger_is_sent_to_logical_replicas(default, uri):
    execute(uri, "create publication everything for all tables")
    try:
        assert runs_once(frame().to_sql("t", uri, compute=False))
    finally:
        execute(uri, "drop publication everything")


def test_a_write_that_is_marked_once_keeps_no_ledger(default, tmp_path):
    with dask.annotate(once=True):
        write = frame().to_sql("t", f"sqlite:///{tmp_path}/db", compute=False)
    assert runs_once(write) and not os.listdir(tmp_path)


@pytest.mark.parametrize("modes", [("a", "a"), ("x", "at", "w"), ("wb", "ab")])
@pytest.mark.parametrize("options", [{}, {"encoding": "utf-8-sig"}, {"compression": "gzip"}])
@pytest.mark.parametrize("is_object", [False, True])
def test_repeated_steps_leave_dasks_csv_file(twice, tmp_path, s3, modes, options, is_object):
    folder, storage = ("s3://bucket/out", s3.options) if is_object else (tmp_path / "new", {})
    fs, root = fsspec.url_to_fs(str(folder), **storage)
    decode = gzip.decompress if "compression" in options else bytes
    options = options | {"single_file": True, "storage_options": storage}
    for mode in modes:
        with dask.config.set(scheduler="sync"):
            frame().to_csv(f"{folder}/theirs", mode=mode, **options)
        assert frame().to_csv(f"{folder}/ours", mode=mode, **options) == [f"{root}/ours"]
        fs.invalidate_cache()
        assert decode(fs.cat_file(f"{root}/ours")) == decode(fs.cat_file(f"{root}/theirs"))
        assert sorted(fs.ls(root, detail=False)) == [f"{root}/ours", f"{root}/theirs"]
    assert [key for key, _ in s3.commits].count("out/ours") <= 2 * len(modes)


def test_each_partition_is_appended_to_its_own_file(twice, tmp_path):
    paths = frame().to_csv(f"{tmp_path}/*.csv", index=False)
    writes = frame().to_csv(paths, mode="a", index=False, header=False, compute=False)
    assert not runs_once(writes) and list(dask.compute(*writes)) == paths
    for path, part in zip(paths, frame().partitions, strict=True):
        assert pd.read_csv(path).a.tolist() == part.a.compute().tolist() * 2


def test_a_zip_archive_has_every_row(twice, tmp_path):
    frame().to_csv(path := tmp_path / "rows.zip", single_file=True, compression="zip")
    with zipfile.ZipFile(path) as archive:
        assert [archive.read(name).decode() for name in archive.namelist()] == [ROWS.to_csv()]
    assert runs_once(
        frame().to_csv(path, single_file=True, mode="a", compression="zip", compute=False)
    )


def test_appends_at_the_same_time_keep_all_their_rows(default, tmp_path):
    path = tmp_path / "rows.csv"
    dask.compute(
        [frame().to_csv(path, single_file=True, mode="a", compute=False) for _ in range(12)]
    )
    assert path.read_text() == ROWS.to_csv() * 12 and os.listdir(tmp_path) == ["rows.csv"]


@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_failed_write_leaves_the_file_as_it_was(default, tmp_path, mode):
    (path := tmp_path / "rows.csv").write_text("older\n")
    rows = frame().map_partitions(lambda part: part if part.a.min() < 300 else 1 / 0, meta=ROWS)
    with pytest.raises(ZeroDivisionError):
        rows.to_csv(path, single_file=True, mode=mode)
    assert path.read_text() == "older\n" and os.listdir(tmp_path) == ["rows.csv"]


def test_a_failed_write_is_cleared_only_once_its_other_steps_have_ended(
    default, tmp_path, monkeypatch
):
    """tests/core/test_stopped_writers.py shows when the scheduler answers."""
    asked, ask = [], Session.ask

    def note(session, verb, *rest):
        answer = ask(session, verb, *rest)
        asked.append((verb, bool(os.listdir(tmp_path))))
        return answer

    class Signal:
        def __str__(self):
            return str(Event("staging").set())

    def rows(part):
        if part.a.min():
            Event("staging").wait()
            raise ValueError
        return part.assign(b=Signal())

    failing = dd.from_pandas(ROWS, 2).map_partitions(rows, meta=ROWS.astype({"b": object}))
    monkeypatch.setattr(Session, "ask", note)
    with pytest.raises(ValueError):
        failing.to_csv(tmp_path / "rows.csv", single_file=True)
    assert ("writers_ended", True) in asked and not os.listdir(tmp_path)


def test_a_failed_write_is_cleared_though_ctrl_c_ends_its_wait(default, tmp_path, monkeypatch):
    def interrupt(session, verb, *rest):
        if verb == "writers_ended" and os.listdir(tmp_path):  # so not the wait before the write
            raise KeyboardInterrupt
        return ask(session, verb, *rest)

    ask = Session.ask
    monkeypatch.setattr(Session, "ask", interrupt)
    with pytest.raises(KeyboardInterrupt):
        dd.from_pandas(ROWS, 1).to_csv(tmp_path / "rows.csv", single_file=True, columns=["absent"])
    assert not os.listdir(tmp_path)


def staged(path, token, text):
    stage = Stage(fsspec.filesystem("file"), str(path), token)
    stage.begin()
    stage.note("0", text)
    return stage


def cut_short(path, monkeypatch):
    """An append that was stopped in the middle of a row."""

    def pieces(*_):
        yield b"1,2\n3"
        raise KeyboardInterrupt

    path.write_text("a,b\n")
    stage = staged(path, "first", "1,2\n3,4\n")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Stage, "pieces", pieces)
        stage.append(1)
    assert path.read_text() == "a,b\n1,2\n3"
    return stage


def test_a_write_that_was_stopped_as_it_began_leaves_no_folder(tmp_path):
    os.mkdir(home_of(path := str(tmp_path / "rows.csv")))
    Stage(fsspec.filesystem("file"), path, "first").clear()
    assert not os.listdir(tmp_path)


def test_an_append_that_is_given_up_leaves_no_half_row(tmp_path, monkeypatch):
    cut_short(path := tmp_path / "rows.csv", monkeypatch).clear()
    assert path.read_text() == "a,b\n" and os.listdir(tmp_path) == ["rows.csv"]


@pytest.mark.parametrize("other", ["", "1,2\n"])
def test_a_stopped_append_is_taken_back_by_whichever_comes_next(tmp_path, monkeypatch, other):
    first = cut_short(path := tmp_path / "rows.csv", monkeypatch)
    if other:
        staged(path, "second", other).append(1)
    first.append(1)
    assert path.read_text() == f"a,b\n{other}1,2\n3,4\n"


def test_a_stopped_append_fails_on_another_programs_bytes(tmp_path, monkeypatch):
    first = cut_short(path := tmp_path / "rows.csv", monkeypatch)
    with path.open("a") as file:
        file.write("8,9\n")
    with pytest.raises(OSError, match="something else changed"):
        first.append(1)
    assert path.read_text() == "a,b\n1,2\n38,9\n"


def tables_in(folder):
    found = {}
    for name in os.listdir(folder):
        with pd.HDFStore(folder / name, "r") as store:
            found |= {(name, key): store[key].to_dict("split") for key in store}
    return found


@pytest.mark.parametrize(("name", "key"), [("a.h5", "/k"), ("a.h5", "/k*"), ("*.h5", "/k")])
def test_repeated_steps_leave_dasks_hdf_files(twice, tmp_path, name, key):
    (ours := tmp_path / "ours").mkdir()
    (theirs := tmp_path / "theirs").mkdir()
    for options in ({}, {"append": True}, {"key": "/other" + key}, {"mode": "w"}):
        options = {"key": key} | options
        names = frame().to_hdf(theirs / name, scheduler="sync", **options)
        assert frame().to_hdf(ours / name, **options) == [
            each.replace("theirs", "ours") for each in names
        ]
        assert tables_in(ours) == tables_in(theirs)


def test_hdf_writes_at_the_same_time_keep_all_their_keys(default, tmp_path):
    writes = [frame().to_hdf(tmp_path / "a.h5", f"/k{n}", compute=False) for n in range(4)]
    assert not runs_once(writes)
    default.gather(default.compute(writes))
    assert tables_in(tmp_path) == {("a.h5", f"/k{n}"): ROWS.to_dict("split") for n in range(4)}


def test_an_hdf_file_that_is_open_is_not_replaced(default, tmp_path):
    with pd.HDFStore(tmp_path / "a.h5"), pytest.raises(OSError, match="is open in another"):
        frame().to_hdf(tmp_path / "a.h5", "/k")
