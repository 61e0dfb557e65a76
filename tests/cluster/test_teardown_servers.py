"""Teardowns that may have replaced each other's rows on a server say so, and others are quiet."""

import atexit
import contextlib
import fcntl
import os
import shutil
import socket
import sqlite3
import subprocess
import sys
import uuid

import pytest

from slackwater import TeardownError
from tests.cluster.test_ordinary_plugins import Saving, gather
from tests.libraries.databases import execute, postgres
from tests.libraries.s3 import S3


@pytest.fixture
def server():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener.getsockname()


def tear_down(fleet, plugin, complaint="", batches="ab"):
    client = fleet.start(1, cap="1GiB")
    client.register_plugin(plugin)
    gather(client, *batches)
    with pytest.raises(TeardownError, match=complaint) if complaint else contextlib.nullcontext():
        client.unregister_worker_plugin("plugin")


class Setting(Saving):
    def key(self, worker):
        return "rows"

    def teardown(self, worker):
        with socket.create_connection(self.path) as server:
            server.sendall(f"SET {self.key(worker)} {self.rows}".encode())


class Connected(Saving):
    def setup(self, worker):
        self.rows, self.server = [], socket.create_connection(self.path)

    def teardown(self, worker):
        self.server.sendall(f"SET rows {self.rows}".encode())
        self.server.close()


class ByName(Setting):
    def key(self, worker):
        return worker.name


@pytest.mark.parametrize(
    ("kind", "scope", "complaint"),
    [
        (Setting, None, "under one key.*scope = 'process'"),
        (Connected, None, "under one key"),
        (ByName, None, "under one key"),
        (ByName, "process", ""),
    ],
)
def test_an_unknown_server_needs_a_scope(fleet, server, kind, scope, complaint):
    (plugin := kind(server)).scope = scope
    tear_down(fleet, plugin, complaint)


def upload(options, with_arrow):
    import pyarrow.fs
    import s3fs

    if with_arrow:
        place = {"endpoint_override": options["endpoint_url"], "region": "us-east-1"}
        files = pyarrow.fs.S3FileSystem(anonymous=True, **place)
        with files.open_output_stream(f"bucket/{uuid.uuid4()}") as file:
            file.write(b"done")
    else:
        s3fs.S3FileSystem(**options).pipe(f"bucket/{uuid.uuid4()}", b"done")


def test_uploads_through_two_clients_need_no_scope(fleet):
    class Uploading(Saving):
        def teardown(self, worker):
            for _ in self.rows:
                upload(self.path, with_arrow=False), upload(self.path, with_arrow=True)

    with S3() as s3:
        tear_down(fleet, Uploading(s3.options))
        assert len(s3.objects) == 4


def test_an_upload_hides_no_other_server(fleet, server):
    class Uploading(Setting):
        def teardown(self, worker):
            import s3fs

            s3fs.S3FileSystem(**options).pipe(f"bucket/{uuid.uuid4()}", b"done")
            Setting.teardown(self, worker)

    with S3() as s3:
        options = s3.options
        tear_down(fleet, Uploading(server), "under one key")


def test_a_connection_that_is_only_closed_needs_no_scope(fleet, server):
    class Appending(Connected):
        def teardown(self, worker):
            with path.open("a") as file:
                print(worker.name, *self.rows, file=file)
            self.server.close()

    path = fleet.folder / "rows"
    tear_down(fleet, Appending(server))
    assert {"a", "b"} <= set(path.read_text().split())


@pytest.mark.parametrize("existing", ["append", "replace"])
def test_only_sql_that_replaces_rows_needs_a_scope(fleet, existing):
    class Storing(Saving):
        def teardown(self, worker):
            with contextlib.closing(sqlite3.connect(self.path, timeout=30)) as database, database:
                if existing == "replace":
                    database.execute("DELETE FROM rows")
                database.executemany("insert into rows values(?)", self.rows)

    with contextlib.closing(sqlite3.connect(path := fleet.folder / "rows")) as database:
        database.execute("create table rows(row)")
        tear_down(fleet, Storing(path), "may not delete rows" * (existing == "replace"))
        kept = sorted(row for (row,) in database.execute("select * from rows"))
    assert (kept == ["a", "b"]) == (existing == "append")


@pytest.mark.parametrize("way", ["append", "replace", "insert", "upsert"])
def test_likewise_on_a_database_server(fleet, way):
    class Storing(Saving):
        def teardown(self, worker):
            import pandas
            import psycopg2

            if way in ("append", "replace"):
                frame = pandas.DataFrame({"id": os.getpid(), "row": self.rows})
                frame.to_sql("rows", self.path, if_exists=way, index=False)
                return
            with psycopg2.connect(self.path.replace("+psycopg2", "")) as database:
                text = "insert into rows values(%s, %s)"
                if way == "upsert":
                    text += " on conflict (id) do update set row = excluded.row"
                database.cursor().execute(text, (os.getpid() * (way == "insert"), str(self.rows)))

    with postgres() as uri:
        execute(uri := uri.format("owner"), "create table rows(id int primary key, row text)")
        replaces = way in ("replace", "upsert")
        tear_down(fleet, Storing(uri), "plugin" * replaces)
        assert replaces or {"a", "b"} <= set(str(execute(uri, "select row from rows")))


@pytest.mark.parametrize("is_guarded", [False, True])
def test_a_teardown_without_rows_may_wipe_the_only_ones(fleet, server, is_guarded):
    class Guarded(Setting):
        def teardown(self, worker):
            if self.rows or not is_guarded:
                Setting.teardown(self, worker)

    tear_down(fleet, Guarded(server), "" if is_guarded else "under one key", batches="a")


def test_a_database_hides_no_other_server_on_a_unix_socket(fleet):
    class Both(Saving):
        def teardown(self, worker):
            execute(uri, "insert into log values(1)")
            with socket.socket(socket.AF_UNIX) as server:
                server.connect(self.path)
                server.sendall(f"SET rows {self.rows}".encode())

    with postgres() as uri, socket.socket(socket.AF_UNIX) as listener:
        execute(uri := uri.format("owner"), "create table log(done int)")
        listener.bind(path := uri.partition("host=")[2] + "/other")
        listener.listen()
        tear_down(fleet, Both(path), "under one key")


@pytest.mark.parametrize("way", ["move", "arrow", "remove", "remove one", "move aside"])
def test_anothers_object_is_neither_moved_over_nor_removed(fleet, way):
    class Publishing(Saving):
        scope = "process" if way.startswith("remove") else None

        def teardown(self, worker):
            import pyarrow.fs
            import s3fs

            if not self.rows:
                return
            files, own = s3fs.S3FileSystem(**self.path), f"bucket/{uuid.uuid4()}"
            files.pipe(own, "".join(self.rows).encode())
            if way == "arrow":
                place = {"endpoint_override": self.path["endpoint_url"], "region": "us-east-1"}
                pyarrow.fs.S3FileSystem(anonymous=True, **place).move(own, "bucket/rows")
            elif way.startswith("move"):
                files.mv(own, "bucket/rows" if way == "move" else f"{own}.done")
            else:
                for old in set(files.find("bucket")) - {own}:
                    files.rm(old) if way == "remove" else files.rm_file(old)

    with S3() as s3:
        tear_down(fleet, Publishing(s3.options), "another's rows" * (way != "move aside"))
        assert sorted(s3.objects.values()) == [b"a", b"b"]


def test_an_idle_unix_socket_needs_no_scope(fleet):
    class Idle(Saving):
        def setup(self, worker):
            self.rows, self.server = [], socket.socket(socket.AF_UNIX)
            self.server.connect(place)

        def teardown(self, worker):
            self.write("a")

    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(place := f"\0{uuid.uuid4()}")
        listener.listen()
        tear_down(fleet, Idle(fleet.folder / "rows"))


@pytest.mark.parametrize("with_arrow", [False, True])
def test_an_upload_hides_no_other_host_with_the_same_port(fleet, with_arrow):
    class Uploading(Setting):
        def teardown(self, worker):
            upload(options, with_arrow)
            Setting.teardown(self, worker)

    with S3() as s3:
        options = s3.options
        other = "127.0.0.2", int(options["endpoint_url"].rpartition(":")[2])
        with socket.create_server(other):
            tear_down(fleet, Uploading(other), "under one key")


@pytest.mark.parametrize("line", ["tee rows", "cat > $$; mv $$ rows", "cat >> rows"])
def test_a_program_replaces_no_others_rows_though_its_status_is_ignored(fleet, line):
    class Piping(Saving):
        def teardown(self, worker):
            if rows := "".join(self.rows).encode():
                subprocess.run(line, shell=True, input=rows, cwd=self.path, env={}, check=False)

    appends = ">>" in line
    tear_down(fleet, Piping(fleet.folder), "another's rows" * (not appends))
    assert len((fleet.folder / "rows").read_text()) == 1 + appends


def test_a_program_that_talks_to_a_server_needs_a_scope(fleet, server):
    class Piping(Saving):
        def teardown(self, worker):
            line = f"import socket; socket.create_connection({server}).send(b'SET rows')"
            subprocess.run([sys.executable, "-c", line, *self.rows], check=True)

    tear_down(fleet, Piping(server), "under one key")


@pytest.mark.parametrize("mode", "wax")
def test_anothers_file_is_not_removed_with_the_older_ones(fleet, mode):
    class Clearing(Saving):
        scope = "process"

        def teardown(self, worker):
            if self.rows:
                with self.path.with_suffix(".lock").open("w") as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX)
                    shutil.rmtree(self.path)
                    self.path.mkdir()
                    with (self.path / self.rows[0]).open(mode) as file:
                        file.write(self.rows[0])

    (folder := fleet.folder / "saved").mkdir()
    tear_down(fleet, Clearing(folder), "another's rows")
    assert [each.read_text() for each in folder.iterdir()] in (["a"], ["b"])


@pytest.mark.parametrize("text", ["insert or ignore {}", "insert {} on conflict do nothing"])
def test_an_insert_that_yields_to_anothers_row_needs_a_scope(fleet, text):
    class Storing(Saving):
        def teardown(self, worker):
            with contextlib.closing(sqlite3.connect(self.path, timeout=30)) as database, database:
                database.executemany(text.format("into rows values(0, ?)"), self.rows)

    with contextlib.closing(sqlite3.connect(path := fleet.folder / "rows")) as database:
        database.execute("create table rows(id primary key, row)")
    tear_down(fleet, Storing(path), "under one key")


@pytest.mark.parametrize("is_own", [False, True])
def test_a_programs_log_needs_a_name_of_its_own(fleet, is_own):
    class Piping(Saving):
        def teardown(self, worker):
            log = f"log-{worker.name}" if is_own else "log"
            for row in self.rows:
                line = f"printf saving > {log} && echo {row} > {row}.row"
                subprocess.run(line, shell=True, cwd=self.path, check=True)

    tear_down(fleet, Piping(fleet.folder), "" if is_own else "did not run to its end")
    assert len(list(fleet.folder.glob("*.row"))) == 1 + is_own


def test_a_file_whose_rows_are_still_in_a_buffer_stays_claimed(fleet):
    class LeavingOpen(Saving):
        def teardown(self, worker):
            sys.saved_rows = self.path.open("w")
            sys.saved_rows.writelines(self.rows)

    tear_down(fleet, LeavingOpen(fleet.folder / "rows"), "another's rows")


def test_a_file_whose_rows_are_still_in_a_program_stays_claimed(fleet):
    class Sorting(Saving):
        def teardown(self, worker):
            with self.path.open("w") as file:
                program = subprocess.Popen(["sort"], stdin=subprocess.PIPE, stdout=file, text=True)
            program.stdin.writelines(self.rows)
            atexit.register(program.communicate)

    tear_down(fleet, Sorting(fleet.folder / "rows"), "another's rows")
