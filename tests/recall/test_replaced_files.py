"""Files that a task replaces whole."""

import importlib
import os
import shutil
import sys

import pytest

from .test_old_answers import desk, idle  # noqa: F401
from .test_restarts import STARTS_OVER, night, shared_fleet  # noqa: F401


def test_a_task_imports_the_module_that_the_task_before_it_copied_in(desk):  # noqa: F811
    def use(_):
        sys.modules.pop("old_rates", None)
        importlib.invalidate_caches()
        return importlib.import_module("old_rates").RATE

    for rate in (1, 22):
        (source := desk.data / f"{rate}.py").write_text(f"RATE = {rate}")
        os.utime(source, (10**9 + rate, 10**9 + rate))
        with desk.busy(f"pipe-{rate}"):
            copied = desk.client.submit(shutil.copy2, source, desk.modules / "old_rates.py")
            desk.await_arrival(used := desk.client.submit(use, copied))
        assert used.exception() is None and used.result() == rate


RENAME = "(new := FOLDER / 'new').write_text({}); new.replace(out)"
REPLACING = {
    "emptied": "out.write_text('rows'); out.read_text()",
    "renamed": RENAME.format("'rows'") + "; out.read_text()",
    "hdf5": "file = __import__('h5py').File(out, 'w'); file['a'] = [1]; file.close()",
}
COPY = (
    "file, new = os.open(out, os.O_RDWR), os.open(FOLDER, os.O_RDWR | os.O_TMPFILE); {}; "
    "os.close(file); out.write_bytes(os.pread(new, 99, 0) + b'row'); os.close(new)"
)
UPDATING = {
    "renamed": RENAME.format("out.read_text() + 'row'"),
    "at an offset": "file = os.open(out, os.O_RDWR); old = os.pread(file, 99, 0); os.close(file); "
    "out.write_bytes(old + b'row')",
    "mapped": "file = open(out, 'r+'); old = __import__('mmap').mmap(file.fileno(), 0)[:]; "
    "file.close(); out.write_bytes(old + b'row')",
    "sent": COPY.format("os.sendfile(new, file, 0, 99)"),
    "copied": COPY.format("os.copy_file_range(file, new, 99, 0)"),
}
WRITES = """
out = FOLDER / "out"
def write(_):
    {}

(FOLDER / "first").write_text("")
client.submit(lambda _: write(_) or (FOLDER / "first").write_text("x"), 0).result()
lose()
"""


@pytest.mark.parametrize("how", REPLACING)
def test_a_task_that_replaces_a_file_and_reads_it_back_adds_nothing(night, tmp_path, how):  # noqa: F811
    if how == "hdf5":
        pytest.importorskip("h5py")
    (tmp_path / "out").write_text("last night")
    night(WRITES.format(REPLACING[how]), says=STARTS_OVER)


@pytest.mark.parametrize("how", UPDATING)
def test_one_that_has_read_it_first_is_not_repeated(night, tmp_path, how):  # noqa: F811
    (tmp_path / "out").write_text("head ")
    night(WRITES.format(UPDATING[how]), status=125, says="was not seen to clear")
    assert (tmp_path / "out").read_text() == "head row"
