"""What one task leaves behind must not change the answers of another client or process."""

import atexit
import os
import subprocess
import threading
import weakref
from importlib import import_module
from multiprocessing.util import Finalize

import pyarrow
import pytest

from slackwater import Client, get_client
from slackwater.task.process.settings import Settings
from tests.cluster.rig import MIB, Rig, eventually


@pytest.mark.parametrize(
    ("module", "read", "change"),
    [
        ("os", lambda it: it.getcwd(), lambda it: it.chdir("/proc")),
        ("numpy", lambda it: it.geterr(), lambda it: it.seterr(all="raise")),
        (
            "pandas",
            lambda it: it.get_option("display.precision"),
            lambda it: it.set_option("display.precision", 1),
        ),
        (
            "dask.config",
            lambda it: it.get("array.chunk-size"),
            lambda it: it.set({"array.chunk-size": "1kB"}),
        ),
    ],
    ids=["folder", "numpy", "pandas", "dask"],
)
def test_a_tasks_setting_does_not_reach_another_client(module, read, change):
    def look(*_):
        return read(import_module(module))

    def meddle():
        before = read(library := import_module(module))
        change(library)
        return before

    with (
        Rig(1, cap=512 * MIB) as rig,
        Client(rig.client.scheduler.address, set_as_default=False) as other,
    ):
        rig.client.run(lambda: bool(import_module(module)))
        before = rig.client.submit(meddle).result()
        assert other.submit(look).result() == before
        rig.client.publish_dataset(kept=(kept := rig.client.submit(threading.Lock)))
        with pytest.raises(RuntimeError, match="another client's task has changed a setting"):
            other.submit(look, other.get_dataset("kept"), pure=False).result()
        assert rig.client.submit(look, kept, pure=False).result() != before


def test_importing_numpy_changes_no_setting():
    with Rig(1) as rig, Client(rig.client.scheduler.address, set_as_default=False) as other:
        pid = rig.client.submit(lambda: import_module("numpy") and os.getpid()).result()
        assert other.submit(os.getpid).result() == pid


def test_neither_dasks_imports_nor_a_tasks_client_change_a_setting():
    def task():
        settings = Settings()
        import_module("dask.dataframe"), import_module("dask.array"), import_module("dask.bag")
        with import_module("dask").config.set(scheduler="sync"):
            get_client()
        Client(get_client().scheduler.address)
        return settings.have_changed(1)

    with Rig(1, cap=512 * MIB) as rig:
        assert not rig.client.submit(task).result()


def test_a_task_may_leave_its_process_in_a_folder_that_is_gone(tmp_path):
    (folder := tmp_path / "gone").mkdir()
    with Rig(1) as rig:
        assert rig.client.submit(lambda: os.chdir(folder) or folder.rmdir() or 1).result() == 1


def test_a_working_folder_does_not_come_with_an_unpicklable_result(tmp_path):
    with Rig(1) as rig, Client(rig.client.scheduler.address, set_as_default=False) as other:
        kept = rig.client.submit(lambda: os.chdir(tmp_path) or threading.Lock())
        rig.client.publish_dataset(kept=kept)
        folder = other.submit(lambda _: os.getcwd(), other.get_dataset("kept"))
        assert "has changed a setting" in str(folder.exception())


def end_with(handler):
    end_after(lambda: atexit.register(handler))


def end_after(task):
    with Rig(1) as rig:
        pid = rig.client.submit(lambda: (task(), os.getpid())[1]).result()
        rig.client.run(int)
        eventually(lambda: not os.path.exists(f"/proc/{pid}"))


def test_a_spool_that_an_exit_handlers_program_has_saved_is_removed(tmp_path):
    def save():
        subprocess.run(["cp", spool, tmp_path / "saved"], check=True)
        spool.unlink()

    (spool := tmp_path / "spool").write_text("row")
    end_with(save)
    assert os.listdir(tmp_path) == ["saved"]


def test_what_an_exit_handlers_program_removes_is_gone(tmp_path):
    (scratch := tmp_path / "scratch").touch()
    end_with(lambda: subprocess.run(["rm", scratch], check=True))
    assert not scratch.exists()


def test_a_spool_that_only_native_code_has_read_stays(tmp_path):
    def save():
        (tmp_path / "saved").write_bytes(pyarrow.OSFile(str(spool)).read())
        spool.unlink()

    (spool := tmp_path / "spool").write_text("row")
    end_with(save)
    assert sorted(os.listdir(tmp_path)) == ["saved", "spool"]


def test_one_finalisers_program_lets_no_other_remove_a_file(tmp_path):
    def save():
        subprocess.run(["cp", spool, tmp_path / "saved"], check=True)
        spool.unlink()

    def task():
        weakref.finalize(os, scratch.unlink)
        weakref.finalize(os, save)  # which runs first

    (spool := tmp_path / "spool").touch()
    (scratch := tmp_path / "scratch").touch()
    end_after(task)
    assert sorted(os.listdir(tmp_path)) == ["saved", "scratch"]


def test_a_handler_that_has_started_any_program_removes_its_file(tmp_path):
    (scratch := tmp_path / "scratch").touch()
    end_with(lambda: (subprocess.run(["true"], check=True), scratch.unlink()))
    assert not scratch.exists()


def test_a_spool_that_only_another_handlers_program_has_read_stays(tmp_path):
    def task():
        atexit.register(spool.unlink)
        atexit.register(subprocess.run, ["cp", spool, tmp_path / "saved"])

    (spool := tmp_path / "spool").touch()
    end_after(task)
    assert sorted(os.listdir(tmp_path)) == ["saved", "spool"]


def test_a_handler_may_be_named_like_the_runner_of_finalisers(tmp_path):
    def _exitfunc():
        subprocess.run(["cp", spool, tmp_path / "saved"], check=True)
        spool.unlink()

    (spool := tmp_path / "spool").touch()
    end_with(_exitfunc)
    assert os.listdir(tmp_path) == ["saved"]


def test_multiprocessings_finalisers_are_each_judged_alone(tmp_path):
    def task():
        Finalize(None, scratch.unlink, exitpriority=1)
        Finalize(None, subprocess.run, [["true"]], exitpriority=2)  # which runs first

    (scratch := tmp_path / "scratch").touch()
    end_after(task)
    assert scratch.exists()
