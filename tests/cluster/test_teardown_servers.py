"""The teardowns of a worker's processes never replace each other's files or objects unseen."""

import atexit
import contextlib
import fcntl
import shutil
import socket
import subprocess
import sys
import uuid

import pytest

from slackwater import TeardownError
from tests.cluster.test_ordinary_plugins import Saving, gather
from tests.libraries.s3 import S3


def tear_down(fleet, plugin, complaint="", batches="ab"):
    client = fleet.start(1, cap="1GiB")
    client.register_plugin(plugin)
    gather(client, *batches)
    with pytest.raises(TeardownError, match=complaint) if complaint else contextlib.nullcontext():
        client.unregister_worker_plugin("plugin")


def test_with_no_scope_a_server_hears_of_all_rows_at_once(fleet):
    class Setting(Saving):
        scope = None

        def setup(self, worker):
            self.rows, self.server = [], socket.create_connection(self.path)

        def teardown(self, worker):
            self.server.sendall(f"SET rows {''.join(self.rows)}".encode())
            self.server.close()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        tear_down(fleet, Setting(listener.getsockname()))
        with listener.accept()[0] as connection:
            assert connection.recv(100) == b"SET rows ab"


@pytest.mark.parametrize("way", ["move", "arrow", "remove", "remove one", "move aside"])
def test_anothers_object_is_neither_moved_over_nor_removed(fleet, way):
    class Publishing(Saving):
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


@pytest.mark.parametrize("line", ["tee rows", "cat > $$; mv $$ rows", "cat >> rows"])
def test_a_program_replaces_no_others_rows_though_its_status_is_ignored(fleet, line):
    class Piping(Saving):
        def teardown(self, worker):
            if rows := "".join(self.rows).encode():
                subprocess.run(line, shell=True, input=rows, cwd=self.path, env={}, check=False)

    appends = ">>" in line
    tear_down(fleet, Piping(fleet.folder), "another's rows" * (not appends))
    assert len((fleet.folder / "rows").read_text()) == 1 + appends


@pytest.mark.parametrize("mode", "wax")
def test_anothers_file_is_not_removed_with_the_older_ones(fleet, mode):
    class Clearing(Saving):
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
