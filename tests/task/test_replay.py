"""A second run whose first run left files changes none, and makes none."""

import ctypes
import fileinput
import logging
import os
import shutil
import subprocess
import sys
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from pickle import PicklingError

import pytest
from task.second_runs import STOPPED, files_in, first_run, new_process, outcome, second_run, worker

from slackwater.protocol.base import Cause, Fence
from slackwater.protocol.slots import Raised
from slackwater.system import writes

__all__ = ["worker"]


def shell(line, **options):
    return lambda path: subprocess.check_output(["sh", "-ec", line, path], **options)


def add(path, mode="a"):
    with path.open(mode) as file:
        return file.write("row")


def replace(path):
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as draft:
        draft.write(b"new")
    os.chmod(draft.name, 0o644), os.replace(draft.name, path)
    return path.read_text()


def refill_folder(path):
    shutil.rmtree(path, ignore_errors=True)
    (path / "inner").mkdir(parents=True)
    return (path / "inner" / "rows").write_text("row")


def publish_folder(path):
    Path(draft := tempfile.mkdtemp(dir=path.parent), "rows").write_text("row")
    os.rename(draft, path)


def unpack(path):
    add(path)
    with tempfile.TemporaryDirectory() as folder:
        shutil.unpack_archive(shutil.make_archive(f"{folder}/all", "tar", folder), f"{folder}/in")
        return sorted(os.listdir(folder)), shell('cd "$0"; echo a > b; mv b c; cat c; ls')(folder)


def by_size(path):
    with path.open("w") as file:
        file.write("tail" if os.path.getsize(path) else "headtail")
    return path.read_text()


def by_native_code(path):
    import pyarrow as pa

    with path.open("w") as file:
        print("head", end="", file=file, flush=True)
        return pa.OSFile(str(path)).read()


def as_map(path):
    import numpy as np

    np.memmap(path, mode="w+", shape=10).fill(1)
    return int(np.memmap(path).sum())


def as_parquet(path):
    import pandas as pd

    pd.DataFrame({"n": [1, 2]}).to_parquet(path, partition_cols=["n"])


def as_netcdf(path):
    with pytest.importorskip("netCDF4").Dataset(path, "w") as file:
        file.createDimension("x", 1)


def as_hdf5(path):
    import h5py

    with h5py.File(path, "w") as file:
        file["a"] = [1]
    with h5py.File(path, "r+") as file:
        file["b"] = [2]
        return sorted(file)


def as_dasks_draft(path):
    from slackwater.dask_compat.writing.drafts import save_array

    save_array(str(path), [1, 2])


def log_on(path):
    """As `logging` does, it leaves the file open."""
    sys.kept_log = logging.FileHandler(path)
    sys.kept_log.emit(logging.makeLogRecord({"msg": "line"}))


def log_in_c(path):
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    libc.fputs(b"line", stream := ctypes.c_void_p(libc.fopen(bytes(path), b"a")))
    libc.fflush(stream)


def leave_in_buffer(path):
    sys.kept_file = path.open("a")
    sys.kept_file.write("row")


WRITES = {
    "rewrite": lambda path: path.write_text("new"),
    "exclusive": partial(add, mode="x"),
    "append": add,
    "append and read": partial(add, mode="a+"),
    "new name": lambda path: path.with_name(uuid.uuid4().hex).write_text("row"),
    "new folder": lambda path: refill_folder(path / uuid.uuid4().hex),
    "replace": replace,
    "remove first": lambda path: (path.unlink(missing_ok=True), path.exists(), add(path)),
    "copy": lambda path: shutil.copy2(os.__file__, path).stat().st_mtime,
    "link": shell('ln -sf rows "$0"; readlink "$0"'),
    "hard link": shell('echo rows > "$0.a"; ln -f "$0.a" "$0"; rm "$0.a"; cat "$0"'),
    "shell": shell('echo rows > "$0"; cat "$0" > "$0.copy"; sed -i s/rows/new/ "$0"; cat "$0"'),
    "shell adds": shell('/usr/bin/printf row >> "$0"'),
    "no environment": shell('echo row >> "$0"', env={"PATH": os.defpath}),
    "script": shell('echo echo ran > "$0"; chmod +x "$0"; "$0"'),
    "freopen": shell('echo rows | uniq - "$0.draft"; mv "$0.draft" "$0"'),
    "many": lambda path: [path.with_name(str(each)).write_text("row") for each in range(500)],
}
_NAMED = refill_folder, publish_folder, unpack, by_size, by_native_code
_FORMATS = as_map, as_parquet, as_netcdf, as_hdf5, as_dasks_draft
WRITES |= {each.__name__: each for each in _NAMED + _FORMATS}


def overwrite_all(folder):
    for each in folder.rglob("*"):
        if each.is_file():
            each.write_text("later work")


def remove_all(folder):
    shutil.rmtree(folder), folder.mkdir()


@pytest.mark.parametrize("later", [overwrite_all, remove_all])
@pytest.mark.parametrize("name", WRITES)
def test_it_gives_the_same_value_and_leaves_later_work_alone(worker, tmp_path, name, later):
    value, fence = first_run(worker, deed := partial(WRITES[name], tmp_path / "out"))
    later(tmp_path)
    assert second_run(deed, fence, partial(files_in, tmp_path)) == value


@pytest.mark.parametrize("log", [log_on, log_in_c, leave_in_buffer])
def test_one_that_only_logged_adds_no_line_and_has_real_scratch_files(worker, tmp_path, log):
    """Its result is never saved, and may differ, so nothing that it could see is altered."""

    def load():
        log(tmp_path / "log"), add(tmp_path / "part.csv")
        return [each.unlink() for each in tmp_path.glob("*.csv")]

    assert first_run(worker, load) == ([None], Fence.QUIET)
    overwrite_all(tmp_path)
    assert second_run(load, Fence.QUIET, partial(files_in, tmp_path)) == [None]
    assert second_run(partial(add, tmp_path / "log", "w"), Fence.QUIET, int) == STOPPED


def take_line(path):
    with path.open("r+") as file:
        rest = file.readlines()[1:]
        file.truncate(file.seek(0))
        file.writelines(rest)


def edit_in_place(path):
    with fileinput.input(path, inplace=True) as lines:
        for line in lines:
            print(line * (lines.lineno() > 1), end="")


def count_in_place(path, mode):
    with path.open(mode) as file:
        number = int(path.read_text().split()[0])
        file.truncate(0), file.write(str(number + 1))


def merge(path):
    parts = [each for each in [path] if each.exists()]
    path.with_name("all").write_text("".join(each.read_text() for each in parts))
    for each in parts:
        each.unlink()


UPDATES = {
    "count": lambda path: path.write_text(str(len(path.read_text()))),
    "count by a shell": shell('n=$(wc -c < "$0"); printf $((n + 1)) > "$0"'),
    "count by appending": partial(count_in_place, mode="a"),
    "count with a+": partial(count_in_place, mode="a+"),
    "take a line": take_line,
    "sed": shell('sed -i 1d "$0"'),
    "fileinput": edit_in_place,
    "back up": lambda path: (shutil.copy(path, f"{path}.old"), path.write_text("new")),
    "rotate": lambda path: (path.rename(f"{path}.old"), path.write_text("new")),
    "merge and remove": merge,
    "drain": lambda path: (shutil.copy(path, f"{path}.old"), os.truncate(path, 0)),
}


@pytest.mark.parametrize("name", UPDATES)
def test_it_applies_no_update_twice(worker, tmp_path, name):
    (path := tmp_path / "out").write_text("1\n2\n3\n")
    _, fence = first_run(worker, deed := partial(UPDATES[name], path))
    found = second_run(deed, fence, partial(files_in, tmp_path))
    assert (found == STOPPED) == (name in ("take a line", "drain"))


def test_it_does_not_bring_back_a_file_that_it_only_touched(worker, tmp_path):
    (path := tmp_path / "flag").touch()
    first_run(worker, partial(time.sleep, 0.02))  # past a tick of the files' clock
    _, fence = first_run(worker, path.touch)
    path.unlink()
    assert second_run(path.touch, fence, partial(files_in, tmp_path)) is None


def test_its_own_link_leads_to_no_new_file(tmp_path):
    def write():
        (tmp_path / "link").symlink_to(tmp_path / "absent"), add(tmp_path / "link")

    assert second_run(write, Fence.REPLAY, partial(files_in, tmp_path)) == STOPPED


def test_one_that_raises_or_dies_leaves_its_file_whole(tmp_path):
    (path := tmp_path / "out").write_text("rows")
    look = partial(files_in, tmp_path)
    raised = second_run(lambda: path.write_text("") / 0, Fence.REPLAY, look)
    assert type(raised) is ZeroDivisionError
    assert second_run(lambda: (add(path, "w"), writes.overreach()), Fence.REPLAY, look) == STOPPED


def test_it_does_not_list_what_it_has_removed(worker, tmp_path):
    def rewrite():
        import zarr

        zarr.open_array(tmp_path, mode="w", shape=4, chunks=2, dtype="i8")[:] = 3  # clears twice
        (tmp_path / "zarr.json").unlink()
        return os.listdir(tmp_path)

    assert first_run(worker, rewrite) == (["c"], Fence.REPLAY)
    (tmp_path / "zarr.json").write_text("later")
    assert second_run(rewrite, Fence.REPLAY, partial(files_in, tmp_path)) == ["c"]


def test_others_see_nothing_of_it_while_it_runs(tmp_path_factory):
    pipes, folder = tmp_path_factory.mktemp("pipes"), tmp_path_factory.mktemp("output")
    os.mkfifo(begun := pipes / "begun"), os.mkfifo(seen := pipes / "seen")
    (folder / "out").write_text("rows")

    def export():
        with (folder / "out").open("w"), (folder / "new").open("w"):
            begun.write_text(""), seen.read_text()

    def look():
        return begun.read_text(), files_in(folder), seen.write_text("")

    with ThreadPoolExecutor() as pool:
        meanwhile = pool.submit(look)
        assert second_run(export, Fence.REPLAY, partial(files_in, folder)) is None
    assert meanwhile.result()[1] == files_in(folder)


def test_it_leaves_the_drafts_of_a_later_writer(tmp_path):
    from slackwater.dask_compat.writing.drafts import on_disk

    with on_disk(str(path := tmp_path / "out")) as draft:
        draft.write(b"later")
        look = partial(files_in, tmp_path)
        assert second_run(partial(as_dasks_draft, path), Fence.REPLAY, look) is None
    assert path.read_text() == "later"


@pytest.mark.parametrize("mode", ["w", "a", "a+"])
def test_it_adds_nothing_through_a_file_that_was_open_before(tmp_path, mode):
    def open_log():
        sys.kept_log = open(tmp_path / "log", mode)  # noqa: SIM115

    def log():
        print("line", file=sys.kept_log, flush=True)

    with new_process() as worker:
        first_run(worker, open_log)
        assert first_run(worker, log) == (None, Fence.QUIET)
        assert outcome(worker, log, Fence.QUIET) is outcome(worker, log, Fence.REPLAY) is None
    assert (tmp_path / "log").read_text() == "line\n"


def test_its_thread_writes_nothing_once_it_has_ended(tmp_path_factory):
    pipes, folder = tmp_path_factory.mktemp("pipes"), tmp_path_factory.mktemp("output")
    os.mkfifo(go := pipes / "go"), os.mkfifo(done := pipes / "done")

    def begin():
        steps = go.read_text, partial(add, folder / "out"), partial(done.write_text, "")
        sys.pool = ThreadPoolExecutor()
        sys.pool.submit(lambda: [step() for step in steps])

    with new_process() as worker:
        assert outcome(worker, begin, Fence.REPLAY) is None
        go.write_text(""), done.read_text()
    assert not os.listdir(folder)


def test_the_next_finds_real_files_or_has_a_new_process(tmp_path):
    for name in ("log", "out", "old"):
        (tmp_path / name).write_text("later")

    def write():
        add(tmp_path / "log"), replace(tmp_path / "out"), os.remove(tmp_path / "old")

    def read():
        return [each.read_text() for each in tmp_path.iterdir()]

    with new_process() as worker:
        assert outcome(worker, write, Fence.REPLAY) is None and not worker.end.tainted
        assert outcome(worker, read, Fence.REPLAY) == ["later"] * 3
        outcome(worker, tempfile.mkdtemp, Fence.REPLAY)
        assert worker.end.tainted


def test_its_result_may_not_stay_in_its_process(tmp_path):
    with new_process() as worker:
        outcome(worker, partial(open, tmp_path / "log", "a"), Fence.REPLAY)
        assert isinstance(worker.end, Raised) and worker.end.failure.cause is Cause.LOST


def test_it_does_not_begin_in_a_process_that_keeps_a_result(tmp_path):
    with new_process() as worker:
        with pytest.raises(PicklingError, match="stays in the process"):
            outcome(worker, partial(open, tmp_path / "log", "a"), Fence.NONE)
        outcome(worker, partial(add, tmp_path / "out"), Fence.REPLAY)
        assert isinstance(worker.end, Raised) and worker.end.failure.cause is Cause.LOST
    assert os.listdir(tmp_path) == ["log"]
