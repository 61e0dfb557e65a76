"""Files that a task replaces whole."""

import importlib
import os
import shutil
import sys

import pytest

from .test_old_answers import desk, idle  # noqa: F401
from .test_restarts import STARTS_OVER, UNCLEARED, night, shared_fleet  # noqa: F401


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
@pytest.mark.parametrize("clears", [False, True])
def test_a_task_that_replaces_a_file_is_repeated_only_if_that_is_cleared(
    night,  # noqa: F811
    tmp_path,
    how,
    clears,
):
    if how == "hdf5":
        pytest.importorskip("h5py")
    for name in "out", "first":
        (tmp_path / name).write_text("last night")
    source = "(FOLDER / 'out').write_text('')" * clears + WRITES.format(REPLACING[how])
    night(source, status=0 if clears else 125, says=STARTS_OVER if clears else UNCLEARED)
    assert (tmp_path / "out").read_bytes().startswith(b"\x89HDF" if how == "hdf5" else b"rows")


@pytest.mark.parametrize("how", UPDATING)
def test_one_that_has_read_it_first_is_not_repeated(night, tmp_path, how):  # noqa: F811
    (tmp_path / "out").write_text("head ")
    night(WRITES.format(UPDATING[how]), status=125, says=UNCLEARED)
    assert (tmp_path / "out").read_text() == "head row"
