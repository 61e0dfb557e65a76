"""What a second run of a finished task may do to files, tables and objects."""

import ctypes
import fcntl
import fileinput
import logging.handlers
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from task.fake_worker import Died, FakeWorker

from slackwater.config.limits import MIB
from slackwater.dask_compat.writing.drafts import save_array
from slackwater.protocol.own_files import lent_by
from slackwater.system import writes
from tests.libraries.s3 import S3


@pytest.fixture
def worker(tmp_path_factory):
    with closing(FakeWorker(tmp_path_factory.mktemp("worker"), most=2_000 * MIB)) as worker:
        yield worker


@pytest.fixture
def attributes(tmp_path):
    try:
        os.setxattr(tmp_path, "user.test", b"")
    except OSError:
        pytest.skip("this file system keeps no extended attributes")


def is_stopped(worker, deed, own_files=b""):
    try:
        assert worker.run(lambda: (deed(), None)[1], fenced=True, own_files=own_files) is None
    except Died:
        assert worker.gate.overreached
        return True
    return False


def first_run(worker, deed):
    assert worker.run(lambda: (deed(), bytes(5_000))[1]) == bytes(5_000)
    return worker.end.own_files


def shell(line, **options):
    return lambda path: subprocess.run(["sh", "-ec", line, path], check=True, **options)


def replace(path):
    (draft := path.with_name("draft")).write_text("new")
    draft.replace(path)


def patch(path):
    with path.open("r+") as file:
        file.write("new")


def in_place(write):
    def harm(path):
        (source := path.with_name("source")).write_text("new")
        with path.open("r+") as target, source.open() as new:
            write(target.fileno(), new.fileno())

    return harm


HARMS = {
    "freopen": shell('echo new | uniq - "$0"'),
    "hole": shell('fallocate --punch-hole --length 2 "$0"'),
    "pwritev": in_place(lambda target, _: os.pwritev(target, [b"new"], 0)),
    "sendfile": in_place(lambda target, new: os.sendfile(target, new, 0, 3)),
    "copy_file_range": in_place(lambda target, new: os.copy_file_range(new, target, 3)),
    "rewrite": lambda path: path.write_text("new"),
    "replace": replace,
    "patch": patch,
    "truncate": lambda path: os.truncate(path, 1),
    "clear": lambda path: shutil.rmtree(path.parent),
    "no environment": shell('rm "$0"', env={"PATH": os.defpath}),
    "env": shell('env -i rm "$0"'),
    "move": shell('mv "${0%/*}" "${0%/*}.old"'),
    "sed": shell('sed -i s/rows/new/ "$0"'),
}


@pytest.mark.parametrize("name", HARMS)
def test_it_is_stopped_before_it_harms_a_file_of_others(worker, tmp_path, name):
    (path := tmp_path / ".cache" / "export" / "part").parent.mkdir(parents=True)
    path.write_text("rows")
    assert is_stopped(worker, partial(HARMS[name], path))
    assert path.read_text() == "rows"


def test_a_file_that_is_younger_than_the_run_is_not_its_own(worker, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    path = tmp_path / "part"
    with subprocess.Popen(["sh", "-c", f"exec 3> {pipe}; echo rows > {path}"]):
        assert is_stopped(worker, lambda: (pipe.read_text(), path.unlink()))
    assert path.exists()


REWRITES = {
    "rewrite": HARMS["rewrite"],
    "replace": replace,
    "copy": lambda path: shutil.copy2(__file__, path),
    "shell": shell('echo rows > "$0"; cat "$0" > "$0.copy"; sed -i s/rows/new/ "$0"'),
    "freopen": shell('echo rows | uniq - "$0.draft"; mv "$0.draft" "$0"'),
    "map": lambda path: np.memmap(path, mode="w+", shape=10).fill(1),
    "many": lambda path: [path.with_name(str(each)).write_text("row") for each in range(500)],
}


@pytest.mark.parametrize("name", REWRITES)
def test_it_may_write_again_what_its_last_run_left(worker, tmp_path, name):
    deed = partial(REWRITES[name], tmp_path / "part")
    assert not is_stopped(worker, deed, first_run(worker, deed))


def test_it_may_read_lock_log_and_use_temporary_files(worker, tmp_path):
    for name in ("rows", "rows.lock", "log"):
        (tmp_path / name).write_text("old")

    def read():
        with (tmp_path / "rows.lock").open("w") as lock, (tmp_path / "log").open("a") as log:
            fcntl.flock(lock, fcntl.LOCK_EX)
            log.write(str(np.memmap(tmp_path / "rows").sum()))
            os.unlink(lock.name)
        with tempfile.TemporaryDirectory() as folder:
            replace(Path(shutil.copy(tmp_path / "rows", folder)))
            os.symlink("rows", f"{folder}/link")

    assert not is_stopped(worker, read)


def log(kind, path, **options):
    with closing(kind(path, **options)) as handler:
        handler.emit(logging.makeLogRecord({"msg": "second"}))


def test_it_adds_to_a_log_that_it_would_empty(worker, tmp_path):
    (path := tmp_path / "log").write_text("first\n")
    deed = partial(log, logging.FileHandler, path, mode="w")
    assert not is_stopped(worker, deed)
    assert path.read_text() == "first\nsecond\n"
    first_run(worker, deed)
    assert path.read_text() == "second\n"


def test_it_may_rotate_a_log(worker, tmp_path):
    (path := tmp_path / "log").write_text("first\n")
    deed = partial(log, logging.handlers.RotatingFileHandler, path, maxBytes=9, backupCount=1)
    assert is_stopped(worker, lambda: (deed(), os.remove(f"{path}.1")))
    assert [each.read_text() for each in sorted(tmp_path.iterdir())] == ["second\n", "first\n"]


def test_it_may_read_an_hdf_store_that_is_open_for_appending(worker, tmp_path):
    pd, _ = pytest.importorskip("pandas"), pytest.importorskip("tables")

    def use(act):
        with pd.HDFStore(tmp_path / "rows.h5") as store:
            return act(store)

    first_run(worker, partial(use, lambda store: store.put("rows", pd.Series([1]))))
    assert not is_stopped(worker, partial(use, lambda store: list(store["rows"])))
    assert is_stopped(worker, partial(use, lambda store: store.remove("rows")))
    with pd.HDFStore(tmp_path / "rows.h5", "r") as store:
        assert "rows" in store


def through_sqlalchemy(path, *statements):
    import sqlalchemy

    engine = sqlalchemy.create_engine(f"sqlite:///{path}", poolclass=sqlalchemy.NullPool)
    with engine.begin() as connection:
        for each in statements:
            connection.exec_driver_sql(each)


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_it_may_change_any_table_of_a_database_that_is_its_own(worker, tmp_path, mode):
    refill = "create table if not exists t (n)", "delete from t", "insert into t values (1)"
    path = tmp_path / "own.db"
    deed = partial(through_sqlalchemy, path, f"pragma journal_mode = {mode}", *refill)
    assert not is_stopped(worker, deed)
    assert not is_stopped(worker, deed, first_run(worker, deed))
    own = first_run(worker, deed)
    sqlite(path, "insert into t values (zeroblob(9000))")
    assert is_stopped(worker, deed, own)
    assert len(sqlite(path, "")) == 2


@pytest.mark.parametrize("change", ["insert into t values (1)", "update t set n = n + 1"])
def test_it_does_not_change_older_rows_again_though_it_wrote_last(worker, tmp_path, change):
    sqlite(path := tmp_path / "shared.db", "create table t as select 0 n")
    own = first_run(worker, deed := partial(through_sqlalchemy, path, change))
    rows = sqlite(path, "")
    assert is_stopped(worker, deed, own)
    assert sqlite(path, "") == rows


def test_it_may_fill_a_database_that_it_found_empty(worker, tmp_path):
    fill = "create table if not exists t (n)", "insert into t values (1)"
    assert not is_stopped(worker, partial(through_sqlalchemy, tmp_path / "new.db", *fill))


@pytest.mark.parametrize("is_its_own", [False, True])
def test_it_does_not_add_rows_again_through_sqlite3_though_it_wrote_last(
    worker, tmp_path, is_its_own
):
    path, create = tmp_path / "rows.db", "create table if not exists t as select 0 n"
    if not is_its_own:
        sqlite(path, create)
    deed = partial(sqlite, path, f"{create}; insert into t values (1)")
    assert is_stopped(worker, deed, first_run(worker, deed))
    assert len(sqlite(path, "")) == 2


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_it_refills_its_table_in_an_older_database_until_another_adds_rows(worker, tmp_path, mode):
    sqlite(path := tmp_path / "rows.db", f"pragma journal_mode = {mode}; create table t (n)")
    deed = partial(through_sqlalchemy, path, "delete from t", "insert into t values (1)")
    assert not is_stopped(worker, deed, first_run(worker, deed))
    own = first_run(worker, deed)
    with closing(sqlite3.connect(path)) as other:  # whose rows stay in the log
        other.executescript("insert into t values (zeroblob(9000))")
        assert is_stopped(worker, deed, own)
    assert len(sqlite(path, "")) == 2


@pytest.mark.parametrize("copier", ["itself", "its input"])
def test_it_may_add_rows_to_a_fresh_copy_of_a_database(worker, tmp_path, copier):
    sqlite(template := tmp_path / "template.db", "create table t as select 0 n")
    copy = partial(shutil.copy, template, path := tmp_path / "rows.db")
    add = partial(through_sqlalchemy, path, "insert into t values (1)")

    def both():
        copy(), add()

    if copier == "itself":
        assert not is_stopped(worker, both, first_run(worker, both))
    else:
        assert not is_stopped(worker, add, lent_by([first_run(worker, copy)]))
    assert len(sqlite(path, "")) == 2


@pytest.mark.parametrize("change", [patch, shell('echo more >> "$0"')])
def test_a_file_is_not_its_own_for_a_part_that_it_wrote(worker, tmp_path, change):
    (path := tmp_path / "part").write_text("the rows of others")
    assert is_stopped(worker, path.unlink, first_run(worker, partial(change, path)))


def test_a_file_that_it_empties_after_opening_it_is_its_own(worker, tmp_path):
    (path := tmp_path / "part").write_text("old")

    def rewrite():
        with path.open("a") as file:  # as one does to lock it first
            file.truncate(0)
            file.write("new")

    assert not is_stopped(worker, rewrite, first_run(worker, rewrite))
    assert path.read_text() == "new"


def test_it_does_not_take_a_second_line_from_a_file_that_it_updates(worker, tmp_path):
    (path := tmp_path / "jobs").write_text("a\nb\nc\n")

    def take():
        with path.open("r+") as file:
            rest = file.readlines()[1:]
            file.truncate(file.seek(0))
            file.writelines(rest)

    assert is_stopped(worker, take, first_run(worker, take))
    assert path.read_text() == "b\nc\n"


def test_it_does_not_count_twice_in_a_file_that_it_reads_and_then_rewrites(worker, tmp_path):
    (path := tmp_path / "count").write_text("0")

    def count():
        path.write_text(str(int(path.read_text()) + 1))

    is_stopped(worker, count, first_run(worker, count))
    assert path.read_text() == "1"


def test_it_does_not_count_twice_in_a_file_that_it_reads_and_then_truncates(worker, tmp_path):
    (path := tmp_path / "count").write_text("0")

    def count():
        with path.open("a") as file:
            number = int(path.read_text())
            file.truncate(0)
            file.write(str(number + 1))

    is_stopped(worker, count, first_run(worker, count))
    assert path.read_text() == "1"


def count_anew(path):
    path.write_text(str(int(path.read_text()) + 1 if path.exists() else 1))


def count_in_place(path):
    with path.open("a+") as file:
        file.seek(0)
        number = int(file.read() or 0)
        file.truncate(0)
        file.write(str(number + 1))


def count_by_a_draft(path):
    number = int(subprocess.run(["cat", path], capture_output=True).stdout or 0)
    (draft := path.with_name("draft")).write_text(str(number + 1))
    draft.replace(path)


def count_after_removal(path):
    number = int(path.read_text()) if path.exists() else 0
    path.unlink(missing_ok=True)
    path.write_text(str(number + 1))


@pytest.mark.parametrize(
    "count",
    [
        count_anew,
        count_in_place,
        count_after_removal,
        count_by_a_draft,
        pytest.param(
            shell('n=$(cat "$0" || echo 0); printf $((n + 1)) > "$0"'),
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bugs/second-run-updates-a-file-again.md",
            ),
        ),
    ],
)
def test_it_does_not_count_twice_in_a_file_that_its_first_run_created(worker, tmp_path, count):
    deed = partial(count, path := tmp_path / "count")
    assert is_stopped(worker, deed, first_run(worker, deed))
    assert path.read_text() == "1"


def test_it_may_replace_its_file_through_a_library_that_looks_at_the_format(worker, tmp_path):
    pytest.importorskip("netCDF4")

    def save():
        import netCDF4

        netCDF4.Dataset(tmp_path / "grid.nc", "w").close()

    assert not is_stopped(worker, save, first_run(worker, save))


def edit_in_place(path):
    with fileinput.input(path, inplace=True) as lines:
        for line in lines:
            print(line * (lines.lineno() > 1), end="")


@pytest.mark.parametrize("take", [shell('sed -i 1d "$0"'), edit_in_place])
def test_it_does_not_take_a_second_line_by_way_of_another_file(worker, tmp_path, take):
    (path := tmp_path / "jobs").write_text("a\nb\nc\n")
    deed = partial(take, path)
    assert is_stopped(worker, deed, first_run(worker, deed))
    assert path.read_text() == "b\nc\n"


def test_it_may_read_back_what_it_has_written(worker, tmp_path):
    (path := tmp_path / "part").write_text("old")

    def write_and_check():
        path.write_text("rows"), path.read_text(), replace(path), path.read_text()

    assert not is_stopped(worker, write_and_check, first_run(worker, write_and_check))


HARMLESS = {
    "link": shell('ln -sf rows "$0.link"'),
    "link in Python": lambda path: (
        (link := path.with_name("link")).unlink(missing_ok=True),
        link.symlink_to("rows"),
    ),
    "download": lambda path: replace(path.with_name("download")),
    "temporary table": lambda path: through_sqlalchemy(
        path, "drop table if exists draft", "create temp table draft (n)"
    ),
}


@pytest.mark.parametrize("name", HARMLESS)
def test_it_may_repeat_a_change_that_does_no_harm(worker, tmp_path, name):
    own = first_run(worker, deed := partial(HARMLESS[name], tmp_path / "part"))
    replace(tmp_path / "download")  # as other tasks do
    sqlite(tmp_path / "part", "create table t (n)")
    assert not is_stopped(worker, deed, own)


def test_it_does_not_gain_a_file_by_replacing_it_with_its_equal(worker, tmp_path):
    replace(path := tmp_path / "part")
    assert is_stopped(worker, lambda: (replace(path), path.unlink()))
    assert path.read_text() == "new"


def test_it_does_not_put_an_old_status_in_place_of_a_later_one(worker, tmp_path):
    own = first_run(worker, deed := partial((tmp_path / "status").write_text, "running"))
    (tmp_path / "status").write_text("done")
    assert is_stopped(worker, deed, own)
    assert (tmp_path / "status").read_text() == "done"


def test_it_does_not_turn_back_a_link_that_another_has_moved(worker, tmp_path):
    own = first_run(worker, deed := partial(HARMLESS["link"], tmp_path / "part"))
    shell('ln -sf later "$0.link"')(tmp_path / "part")
    assert is_stopped(worker, deed, own)
    assert os.readlink(tmp_path / "part.link") == "later"


def test_dasks_writer_may_run_again_though_its_last_run_left_no_stamps(worker, tmp_path):
    save_array(path := str(tmp_path / "0.npy"), np.ones(3))
    assert not is_stopped(worker, partial(save_array, path, np.ones(3)))
    assert is_stopped(worker, lambda: (save_array(path + "2", np.ones(3)), os.remove(path)))


def test_dasks_writer_may_change_its_part_of_a_file_again(worker, tmp_path):
    (path := tmp_path / "part").write_text("rows")

    def write():
        with writes.unfenced():
            patch(path)

    assert not is_stopped(worker, write, first_run(worker, write))


def test_statements_are_still_read_after_those_of_dasks_writer(worker, tmp_path):
    sqlite(path := tmp_path / "rows.db", "create table t (n)")

    def write_and_clear():
        with writes.unfenced():
            through_sqlalchemy(path, "insert into t values (1)")
        through_sqlalchemy(path, "create table draft (n)", "delete from t")

    assert is_stopped(worker, write_and_clear)


def test_it_is_stopped_before_it_writes_to_a_map_of_others(worker, tmp_path):
    (path := tmp_path / "part").write_text("rows")
    assert is_stopped(worker, lambda: np.memmap(path).fill(0))
    assert path.read_text() == "rows"


def test_a_writer_may_read_a_map_of_others_and_leave_it_to_a_later_task(worker, tmp_path):
    (path := tmp_path / "part").write_text("rows")

    def copy():
        sys.kept_map = np.memmap(path)
        sys.kept_map.tofile(tmp_path / "copy")

    assert not is_stopped(worker, copy, first_run(worker, copy))
    first_run(worker, lambda: sys.kept_map.fill(ord("x")))
    assert path.read_text() == "xxxx"


def test_a_crash_beside_such_a_map_is_still_a_crash(worker, tmp_path):
    (path := tmp_path / "part").write_text("rows")
    with pytest.raises(Died, match=f"-{signal.SIGSEGV:d}"):
        worker.run(lambda: (np.memmap(path), ctypes.string_at(8)), fenced=True)
    assert not worker.gate.overreached


@pytest.mark.xfail(strict=True, reason="nothing reads what a program sends to a server")
def test_its_program_is_stopped_before_it_removes_an_object(worker):
    with S3() as store:
        store.objects["part"], url = b"rows", f"{store.options['endpoint_url']}/bucket/part"
        line = f"from urllib.request import *; urlopen(Request({url!r}, method='DELETE'))"
        assert is_stopped(worker, partial(subprocess.run, [sys.executable, "-c", line]))


@pytest.mark.parametrize("is_elsewhere", [False, True])
@pytest.mark.usefixtures("attributes")
def test_it_may_write_again_what_a_stopped_run_left(worker, tmp_path_factory, is_elsewhere):
    path = tmp_path_factory.mktemp("output") / "part"
    own = first_run(worker, deed := partial(path.write_text, "whole"))
    with closing(FakeWorker(tmp_path_factory.mktemp("other"))) as other:
        other.run(lambda: path.write_text("cut") / 0, fenced=True, own_files=own)
        assert not is_stopped(worker if is_elsewhere else other, deed, own)


@pytest.mark.xfail(strict=True, reason="journal/bugs/stopped-second-run-disowns-its-file.md")
def test_likewise_on_a_file_system_that_keeps_no_attributes(worker, tmp_path_factory):
    path = tmp_path_factory.mktemp("output") / "part"
    own = first_run(worker, deed := partial(path.write_text, "whole"))
    with closing(FakeWorker(tmp_path_factory.mktemp("other"))) as other:
        other.run(lambda: path.write_text("cut") / 0, fenced=True, own_files=own)
    for name in os.listxattr(path):
        os.removexattr(path, name)
    assert not is_stopped(worker, deed, own)


@pytest.mark.parametrize("is_changed", [False, True])
@pytest.mark.usefixtures("attributes")
def test_a_file_that_a_stopped_run_finished_is_its_own_until_it_changes(
    worker, tmp_path_factory, is_changed
):
    own = first_run(worker, partial(replace, path := tmp_path_factory.mktemp("output") / "part"))
    with closing(FakeWorker(tmp_path_factory.mktemp("other"))) as other:
        other.run(lambda: replace(path) / 0, fenced=True, own_files=own)
    if is_changed:
        path.write_text("later work")
    assert is_stopped(worker, partial(path.write_text, "new"), own) == is_changed


@pytest.mark.usefixtures("attributes")
def test_it_may_write_again_a_file_that_a_killed_run_had_open(worker, tmp_path_factory):
    path = tmp_path_factory.mktemp("output") / "part"

    def write_and_die():
        with path.open("w") as file:
            print("cut", file=file, flush=True)
            os._exit(1)

    own = first_run(worker, deed := partial(path.write_text, "whole"))
    with closing(FakeWorker(tmp_path_factory.mktemp("other"))) as other, pytest.raises(Died):
        other.run(write_and_die, fenced=True, own_files=own)
    assert not is_stopped(worker, deed, own)


def sqlite(path, script):
    with closing(sqlite3.connect(path)) as database:
        database.executescript(script)
        return database.execute("select * from t").fetchall()


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_it_may_read_sqlite_but_not_empty_it(worker, tmp_path, mode):
    with closing(sqlite3.connect(tmp_path / "open.db")) as database:
        database.executescript(f"pragma journal_mode = {mode}; create table t as select 1")
        for each in list(tmp_path.iterdir()):  # as a killed writer leaves them
            shutil.copy(each, each.with_stem("left"))
    path = tmp_path / "left.db"
    assert not is_stopped(worker, partial(sqlite, path, ""))
    assert is_stopped(worker, partial(sqlite, path, "delete from t"))
    assert sqlite(path, "") == [(1,)]


def test_it_may_read_duckdb_but_not_empty_it(worker, tmp_path):
    duckdb = pytest.importorskip("duckdb")

    def run(statement):
        with duckdb.connect(tmp_path / "rows.db", config={"threads": 1}) as database:
            return database.execute(statement).fetchall()

    run("create table t as select 1")
    assert not is_stopped(worker, partial(run, "select * from t"))
    assert is_stopped(worker, partial(run, "delete from t"))
    assert run("select * from t") == [(1,)]


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize("adds", [False, True])
def test_it_may_replace_its_table_in_duckdb_but_not_add_to_it(worker, tmp_path, adds, is_older):
    duckdb, pd = pytest.importorskip("duckdb"), pytest.importorskip("pandas")

    def run(text):
        frame = pd.DataFrame({"n": [1]})  # which DuckDB finds in its caller's frame
        with duckdb.connect(tmp_path / "rows.db", config={"threads": 1}) as database:
            return database.execute(text).fetchall(), len(frame)

    if is_older:
        run("create table other (n int)")
    text = f"create or replace table t as from frame; copy t to '{tmp_path}/t.csv'; checkpoint"
    if adds:
        text = "create table if not exists t (n int); insert into t from frame"
    deed = partial(run, text)
    assert is_stopped(worker, deed, first_run(worker, deed)) == adds
    assert run("from t") == ([(1,)], 1)


def test_it_may_refill_a_temporary_table_that_an_earlier_task_made(worker, tmp_path):
    sqlite(path := tmp_path / "rows.db", "create table t (n)")

    def connect():
        sys.kept_database = sqlite3.connect(path)
        sys.kept_database.execute("create temp table Wanted (n)")

    first_run(worker, connect)
    assert not is_stopped(worker, lambda: sys.kept_database.execute("delete from wanted"))


def test_a_bare_driver_changes_only_tables_that_it_has_made(worker):
    psycopg2 = pytest.importorskip("psycopg2")
    from tests.libraries.databases import execute, postgres

    def create_or_empty(table):
        with closing(psycopg2.connect(uri.replace("+psycopg2", ""))) as connection:
            connection.autocommit, cursor = True, connection.cursor()
            try:
                cursor.execute("drop table if exists absent")
                cursor.execute(f"create table {table} (n int)")
            finally:
                cursor.execute(f"truncate {table}")

    with postgres() as server:
        execute(uri := server.format("owner"), "create table t as select 1")
        assert not is_stopped(worker, partial(create_or_empty, "draft"))
        assert worker.end.had_effect
        assert is_stopped(worker, partial(create_or_empty, "t"))
        assert execute(uri, "select * from t") == [(1,)]


def put_with_s3fs(options, data=b"head"):
    import s3fs

    s3fs.S3FileSystem(**options).pipe("bucket/out/part", data)


def arrows(options):
    from pyarrow.fs import S3FileSystem

    url = options["endpoint_url"]
    return S3FileSystem(access_key="a", secret_key="b", region="us-east-1", endpoint_override=url)


def put_with_arrow(options):
    with arrows(options).open_output_stream("bucket/out/part") as file:
        file.write(b"head")


@pytest.mark.parametrize("put", [put_with_s3fs, put_with_arrow])
def test_it_writes_over_its_own_object_until_another_has(worker, put):
    with S3() as store:
        own = first_run(worker, deed := partial(put, store.options))
        assert not is_stopped(worker, deed, own)
        store.objects["out/part"] = b"head and rows"
        assert is_stopped(worker, deed, own)
        assert store.objects["out/part"] == b"head and rows"


def test_it_does_not_update_an_object_again(worker):
    def add(options):
        import s3fs

        put_with_s3fs(options, s3fs.S3FileSystem(**options).cat("bucket/out/part") + b"+")

    with S3() as store:
        store.objects["out/part"] = b"rows"
        deed = partial(add, store.options)
        assert is_stopped(worker, deed, first_run(worker, deed))
        assert store.objects["out/part"] == b"rows+"


def test_it_does_not_update_an_object_that_its_first_run_created(worker):
    def add(options):
        import s3fs

        found = s3fs.S3FileSystem(**options).cat(["bucket/out/part"], on_error="omit")
        put_with_s3fs(options, b"".join(found.values()) + b"+")

    with S3() as store:
        deed = partial(add, store.options)
        assert is_stopped(worker, deed, first_run(worker, deed))
        assert store.objects["out/part"] == b"+"


def test_arrow_does_not_clear_a_folder_in_s3(worker):
    with S3() as store:
        options, store.objects["out/part"] = store.options, b"rows"
        assert is_stopped(worker, lambda: arrows(options).delete_dir_contents("bucket/out"))
        assert "out/part" in store.objects
