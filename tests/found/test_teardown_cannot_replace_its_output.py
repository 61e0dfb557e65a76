"""What a teardown has removed is gone, so that it can be made again."""

import contextlib
import os
import shutil
import threading
import time

import pytest

from slackwater import WorkerPlugin, get_worker
from tests.deploy.processes import eventually

ENDS = pytest.mark.parametrize("end", ["stop", "unregister", "early"])


def run_with_rows(fleet, save, end):
    class Rows(WorkerPlugin):
        name = "rows"

        def setup(self, worker):
            self.rows = []
            if end == "early":  # so that it is torn down with each task process
                threading.Thread(target=threading.Event().wait, daemon=True).start()

        def teardown(self, worker):
            if self.rows:
                save("".join(self.rows))

    client = fleet.start(1)
    client.register_plugin(Rows())
    for row in "abc":
        client.submit(lambda row: get_worker().plugins["rows"].rows.append(row), row).result(60)
    if end != "stop":
        pid = client.submit(os.getpid).result(60)
        client.run(int) if end == "early" else client.unregister_worker_plugin("rows")
        eventually(lambda: not os.path.exists(f"/proc/{pid}"))
    fleet.stop("w0")


@ENDS
@pytest.mark.parametrize("has_run_before", [False, True])
def test_it_replaces_the_folder_of_an_earlier_run(fleet, has_run_before, end):
    folder = fleet.folder / "out"
    if has_run_before:
        folder.mkdir()
        (folder / "rows").write_text("old")

    def save(rows):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        (folder / "rows").write_text(rows)

    run_with_rows(fleet, save, end)
    assert [each.read_text() for each in folder.glob("*")] == ["abc"]


@ENDS
@pytest.mark.parametrize("has_run_before", [False, True])
def test_it_replaces_the_file_of_an_earlier_run(fleet, has_run_before, end):
    path = fleet.folder / "out"
    if has_run_before:
        path.write_text("old")

    def save(rows):
        path.unlink(missing_ok=True)
        with path.open("a") as file:
            file.write(rows)

    run_with_rows(fleet, save, end)
    assert path.read_text() == "abc"


SEEMS = pytest.mark.xfail(strict=True, reason="an early teardown's removals only seem to be done")


@pytest.mark.parametrize("end", ["stop", "unregister", pytest.param("early", marks=SEEMS)])
def test_it_moves_a_new_folder_into_the_place_of_the_old(fleet, end):
    folder, new = fleet.folder / "out", fleet.folder / "new"
    folder.mkdir()
    (folder / "rows").write_text("old")

    def save(rows):
        new.mkdir()
        (new / "rows").write_text(rows)
        shutil.rmtree(folder)
        shutil.move(new, folder)

    run_with_rows(fleet, save, end)
    assert [each.name for each in folder.iterdir()] == ["rows"]
    assert (folder / "rows").read_text() == "abc"


@SEEMS
def test_it_gives_up_a_lock_file_that_its_own_set_up_made(fleet):
    client, folder = fleet.start(1), fleet.folder

    class Device(WorkerPlugin):
        name = "device"

        def setup(self, worker):
            for number in range(4):
                with contextlib.suppress(FileExistsError):
                    (claim := folder / f"device-{number}").touch(exist_ok=False)
                    self.claim = claim
                    break
            else:
                raise RuntimeError("no device is free")
            self.thread = threading.Thread(target=time.sleep, args=(600,), daemon=True)
            self.thread.start()

        def teardown(self, worker):
            self.claim.unlink()

    def look():
        return os.getpid(), get_worker().plugins["device"].thread.is_alive()

    client.register_plugin(Device())
    for _ in range(5):
        pid, has_thread = client.submit(look, pure=False).result(60)
        assert has_thread
        client.run(int)  # which replaces the task process
        eventually(lambda pid=pid: not os.path.exists(f"/proc/{pid}"))
